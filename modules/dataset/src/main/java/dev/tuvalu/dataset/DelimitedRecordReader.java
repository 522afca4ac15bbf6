package dev.tuvalu.dataset;

import static dev.tuvalu.api.ErrorMessages.quoteValue;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.CsvRecordHandler;
import de.siegmar.fastcsv.reader.FieldModifier;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads delimited text. Two kinds of line are not records of their own: a line above the header, and a line inside a
 * quoted value. Each is an error if it has the values of a record, and otherwise a notice.
 */
final class DelimitedRecordReader implements RecordReader {
    private static final String QUOTE_REMEDY = "write a quote inside a quoted value as \"\", not as \\\""
            + " (in Spark, set the option escape to \"), or use --no-quoting if no value is quoted";

    private final String fileName;
    private final BufferedReader text;
    private final DelimitedHeader header;
    private final RecordType type;
    private final Notices notices;
    private final int[] positions;
    private final Iterator<CsvRecord> records;
    private List<String> values = List.of();
    private long lineNumber;
    private boolean hasLineBreak;

    /** @param text starts at the first line of the file */
    DelimitedRecordReader(
            String fileName, BufferedReader text, DelimitedHeader header, RecordType type, Notices notices)
            throws IOException {
        this.fileName = fileName;
        this.text = text;
        this.header = header;
        this.type = type;
        this.notices = notices;
        lineNumber = header.lineNumber();
        positions = type.getColumns()
                .findPositions(header.names(), lineNumber == 0 ? "--header" : describeLine() + ": the header");
        for (lineNumber = 1; lineNumber < header.lineNumber(); lineNumber++) {
            skipTitleLine(text.readLine());
        }
        if (header.lineNumber() > 0) {
            text.readLine();
        }
        lineNumber = header.lineNumber();
        var handler = CsvRecordHandler.of(builder -> builder.fieldModifier(new LineBreakDetector()));
        records = header.configureParser().build(handler, text).iterator();
    }

    @Override
    public boolean readRecord() throws IOException {
        try {
            while (records.hasNext()) {
                CsvRecord record = records.next();
                lineNumber = header.lineNumber() + record.getStartingLineNumber();
                values = record.getFields();
                int valueCount = countValues(values);
                // Concatenated files repeat the header.
                if (valueCount > 0 && !values.equals(header.names())) {
                    checkLineBreaks();
                    checkValueCount(valueCount);
                    return true;
                }
            }
            return false;
        } catch (CsvParseException error) {
            throw new IOException(
                    "%s: the record after line %d has unbalanced quotes or is too long; %s"
                            .formatted(fileName, lineNumber, QUOTE_REMEDY),
                    error);
        } catch (UncheckedIOException error) {
            throw new IOException(
                    "%s: the text after line %d is unreadable: %s".formatted(fileName, lineNumber, error.getCause()),
                    error);
        }
    }

    @Override
    public @Nullable String getValue(int column) {
        return selectValue(values, column);
    }

    @Override
    public String describeLocation(int column) {
        return positions[column] < 0 ? describeLine() : describeLine() + ", column " + (positions[column] + 1);
    }

    @Override
    public List<String> getColumnNames() {
        return header.names();
    }

    @Override
    public void close() throws IOException {
        text.close();
    }

    private void skipTitleLine(String line) throws IOException {
        if (isRecord(line)) {
            throw new IOException("%s is an event, but the header is on line %d; move the header to the first line"
                    .formatted(describeLine(), header.lineNumber()));
        }
        if (countValues(header.splitLine(line)) > 0) {
            notices.recordOccurrence("ignored lines above the header", () -> describeLine() + ": " + quoteValue(line));
        }
    }

    /** A stray quote joins all lines up to the next quote into one well-formed record. */
    private void checkLineBreaks() throws IOException {
        if (!hasLineBreak) {
            return;
        }
        String[] lines = String.join(header.delimiter(), values).split("\r\n|\r|\n", -1);
        String location = "%s: lines %d to %d".formatted(fileName, lineNumber, lineNumber + lines.length - 1);
        if (Arrays.stream(lines).filter(this::isRecord).limit(2).count() > 1) {
            throw new IOException(location + ": a quoted value spans these lines, although several of them are events; "
                    + QUOTE_REMEDY);
        }
        notices.recordOccurrence("records with a quoted value that spans several lines", () -> location);
    }

    /** A surplus or missing delimiter shifts the following values into the wrong columns. */
    private void checkValueCount(int valueCount) throws InvalidRowException {
        if (valueCount > header.names().size()) {
            throw new InvalidRowException("%s has %d values; the header has %d columns"
                    .formatted(describeLine(), valueCount, header.names().size()));
        }
        if (values.size() < countValues(header.names())) {
            notices.recordOccurrence("records with fewer values than the header has columns", this::describeLine);
        }
    }

    private boolean isRecord(String line) {
        List<String> lineValues = header.splitLine(line);
        return type.isRecord(column -> selectValue(lineValues, column));
    }

    private @Nullable String selectValue(List<String> lineValues, int column) {
        int position = positions[column];
        return position >= 0 && position < lineValues.size()
                ? lineValues.get(position).strip()
                : null;
    }

    private String describeLine() {
        return fileName + ": line " + lineNumber;
    }

    /** Returns the number of values without the trailing blank ones. */
    private static int countValues(List<String> lineValues) {
        int count = lineValues.size();
        while (count > 0 && lineValues.get(count - 1).isBlank()) {
            count--;
        }
        return count;
    }

    /** Sees each value of the next record. Only a quoted value can have a line break. */
    private final class LineBreakDetector implements FieldModifier {
        @Override
        public String modify(long startingLineNumber, int position, boolean quoted, String value) {
            hasLineBreak = (position > 0 && hasLineBreak)
                    || (quoted && (value.indexOf('\n') >= 0 || value.indexOf('\r') >= 0));
            return value;
        }
    }
}
