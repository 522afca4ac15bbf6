package dev.tuvalu.dataset.reader;

import static dev.tuvalu.api.ErrorMessages.quoteValue;

import com.google.common.collect.Iterables;
import de.siegmar.fastcsv.reader.CsvParseException;
import dev.tuvalu.dataset.InvalidRowException;
import dev.tuvalu.dataset.Notices;
import dev.tuvalu.dataset.ReadAheadIterator;
import dev.tuvalu.dataset.parser.DecimalNumbers;
import dev.tuvalu.dataset.reader.DelimitedTokenizer.Tokens;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads delimited text. Two kinds of line are not records of their own: a line above the header, and a line inside a
 * quoted value. Each is an error if it has the values of a record, and otherwise a notice. Concatenated files have
 * further headers, each of which applies to the lines below it.
 */
final class DelimitedRecordReader implements RecordReader {
    private static final String QUOTE_REMEDY = "write a quote inside a quoted value as \"\", not as \\\""
            + " (in Spark, set the option escape to \"), or use --no-quoting if no value is quoted";

    private static final Pattern DATE_START = Pattern.compile("\\d{4}[-/]\\d\\d");
    private static final int MAX_SAMPLED_VALUES = 4096;
    private static final int MAX_SAMPLED_LENGTH = 256;

    private record ColumnValue(int position, String text) {}

    private final String fileName;
    private final BufferedReader text;
    private final DelimitedHeader header;
    private final RecordType type;
    private final Notices notices;
    private final Iterator<Tokens> records;
    private final Set<ColumnValue> sampledValues = new HashSet<>();
    private int sampledValueCount;
    private List<String> columnNames;
    private int[] positions;

    /** The fewest fields of a record since the latest header, among the records that have all of its columns. */
    private int minFieldCount = Integer.MAX_VALUE;

    /** The first record with {@link #minFieldCount} fields, if it may be shifted; otherwise 0. */
    private long paddedLineNumber;

    private List<String> values = List.of();
    private BitSet quotedPositions = new BitSet();
    private long lineNumber;
    private boolean hasLineBreak;
    private boolean hasNumericColumns;

    /** {@code text} starts at the first line of the file. With {@code readsAhead}, a second thread tokenizes it, so it must not be a pipe. */
    DelimitedRecordReader(
            String fileName,
            BufferedReader text,
            DelimitedHeader header,
            RecordType type,
            Notices notices,
            boolean readsAhead)
            throws IOException {
        this.fileName = fileName;
        this.text = text;
        this.header = header;
        this.type = type;
        this.notices = notices;
        lineNumber = header.lineNumber();
        columnNames = List.copyOf(header.names());
        positions = type.getColumns()
                .findPositions(header.names(), lineNumber == 0 ? "--header" : describeLine() + ": the header");
        for (lineNumber = 1; lineNumber < header.lineNumber(); lineNumber++) {
            skipTitleLine(text.readLine());
        }
        if (header.lineNumber() > 0) {
            text.readLine();
        }
        lineNumber = header.lineNumber();
        Iterator<Tokens> tokens = DelimitedTokenizer.tokenizeText(header, text);
        records = readsAhead ? new ReadAheadIterator<>(tokens, Tokens::heapBytes) : tokens;
    }

    @Override
    public boolean readRecord() throws IOException {
        try {
            while (records.hasNext()) {
                Tokens record = records.next();
                lineNumber = header.lineNumber() + record.lineNumber();
                values = record.values();
                quotedPositions = record.quotedPositions();
                hasLineBreak = record.hasLineBreak();
                int valueCount = countValues(values);
                if (valueCount > 0 && !readRepeatedHeader()) {
                    sampleValues();
                    checkLineBreaks();
                    checkIndentedQuotes();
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

    String getDelimiter() {
        return header.delimiter();
    }

    @Override
    public List<String> getColumnNames() {
        return columnNames;
    }

    @Override
    public String getTextAt(int position) {
        return position < values.size() ? values.get(position) : "";
    }

    @Override
    public void close() throws IOException {
        if (records instanceof ReadAheadIterator<?> readAhead) {
            readAhead.close();
        }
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

    /** Returns false if the current values are not a header. */
    private boolean readRepeatedHeader() throws IOException {
        if (!values.equals(columnNames)) {
            List<String> absentNames = findAbsentNames();
            if (absentNames == null) {
                return false;
            }
            if (!absentNames.isEmpty()) {
                throw new IOException(
                        "%s is a header that lacks the columns %s of the lines above it; pass the parts as separate files"
                                .formatted(describeLine(), absentNames));
            }
            // Without a line break between two files, the last record and the header share a line.
            if (values.size() > columnNames.size() && countColumnNames(values.subList(0, columnNames.size())) < 2) {
                throw new IOException(
                        describeLine() + " has a header after other values; end each joined file with a line break");
            }
            int[] newPositions = type.getColumns().findPositions(values, describeLine() + ": the header");
            if (!Arrays.equals(positions, newPositions)) {
                if (header.lineNumber() == 0) {
                    throw new IOException(describeLine() + " is a header that differs from --header");
                }
                notices.recordOccurrence("further headers, which reorder the columns below them", this::describeLine);
            }
            positions = newPositions;
            columnNames = List.copyOf(values);
        }
        minFieldCount = Integer.MAX_VALUE;
        paddedLineNumber = 0;
        return true;
    }

    /** Returns the used columns that the current values do not name, or null if they name too few to be a header. */
    private @Nullable List<String> findAbsentNames() {
        Columns columns = type.getColumns();
        int namedCount = hasSeveralTexts() ? countColumnNames(values) : 0;
        if (namedCount < 2 && !isRenamedHeader()) {
            return null;
        }
        List<Integer> namedColumns = values.stream().map(columns::findColumn).toList();
        List<String> absentNames = IntStream.range(0, positions.length)
                .filter(column -> positions[column] >= 0 && !namedColumns.contains(column))
                .mapToObj(columns::getName)
                .toList();
        if (namedCount < 2) {
            return absentNames;
        }
        // An action can have the name of an objective, and a string ID that of any column.
        boolean namesMostColumns = absentNames.isEmpty() || namedCount > Math.max(2, absentNames.size());
        boolean isHeader = values.stream().anyMatch(DecimalNumbers::isNumber)
                ? namesMostColumns && (countValues(values) > columnNames.size() || !isRecord(values))
                : namesMostColumns || !isRecord(values);
        return isHeader ? absentNames : null;
    }

    /**
     * Tests whether the current values are an invalid record without a number or a label, and either repeat a name of
     * the header, or are distinct texts for all used columns, where an earlier record had several numbers. A header has no
     * date, and no value that an earlier record has in the same column.
     */
    private boolean isRenamedHeader() {
        if (Iterables.any(values, DelimitedRecordReader::isNumber)) {
            hasNumericColumns = hasNumericColumns
                    || values.stream().filter(DelimitedRecordReader::isNumber).count() > 1;
            return false;
        }
        if (type.hasLabel(column -> selectValue(values, column)) || isRecord(values) || hasDataValue()) {
            return false;
        }
        Set<String> names = values.stream()
                .filter(value -> !value.isBlank())
                .map(Columns::normalizeName)
                .collect(Collectors.toSet());
        long usedCount =
                Arrays.stream(positions).filter(position -> position >= 0).count();
        return names.size() > 1
                && (columnNames.stream().map(Columns::normalizeName).anyMatch(names::contains)
                        || (hasNumericColumns && names.size() >= usedCount));
    }

    private boolean hasDataValue() {
        return IntStream.range(0, values.size()).anyMatch(position -> {
            String text = values.get(position).strip();
            return !text.isEmpty()
                    && (DATE_START.matcher(text).lookingAt()
                            || sampledValues.contains(new ColumnValue(position, text)));
        });
    }

    private void sampleValues() {
        for (int position = 0; position < values.size() && sampledValueCount < MAX_SAMPLED_VALUES; position++) {
            sampledValueCount++;
            if (values.get(position).length() <= MAX_SAMPLED_LENGTH) {
                sampledValues.add(new ColumnValue(position, values.get(position).strip()));
            }
        }
    }

    /** The parser takes a quote after a space for a character of the value, so it would become a part of a string ID. */
    private void checkIndentedQuotes() throws InvalidRowException {
        for (int position : positions) {
            String value = position < 0 ? "" : getTextAt(position);
            if (header.quoting()
                    && !value.startsWith("\"")
                    && value.stripLeading().startsWith("\"")
                    && !quotedPositions.get(position)) {
                throw new InvalidRowException(
                        "%s, column %d has a space before its opening quote; remove the space, or use --no-quoting if the quotes belong to the value"
                                .formatted(describeLine(), position + 1));
            }
        }
    }

    private static boolean isNumber(String value) {
        return DecimalNumbers.parseShortInteger(value) >= 0 || DecimalNumbers.isNumber(value.strip());
    }

    /** Most records have at most one value that is not an integer, and so cannot name two columns. */
    private boolean hasSeveralTexts() {
        int textCount = 0;
        for (int position = 0; position < values.size() && textCount < 2; position++) {
            textCount += DecimalNumbers.parseShortInteger(values.get(position)) < 0 ? 1 : 0;
        }
        return textCount == 2;
    }

    /** Returns the number of distinct used columns that {@code texts} name. */
    private int countColumnNames(List<String> texts) {
        var namedColumns = new BitSet();
        for (String text : texts) {
            int column = DecimalNumbers.parseShortInteger(text) >= 0
                    ? -1
                    : type.getColumns().findColumn(text);
            if (column >= 0) {
                namedColumns.set(column);
            }
        }
        return namedColumns.cardinality();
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
    private void checkValueCount(int valueCount) throws IOException {
        if (valueCount > columnNames.size()) {
            throw new InvalidRowException(describeSurplus(lineNumber, valueCount));
        }
        int namedCount = countValues(columnNames);
        if (valueCount > namedCount) {
            notices.recordOccurrence("records with a value after the header's last name", this::describeLine);
        }
        if (values.size() < namedCount) {
            notices.recordOccurrence("records with fewer values than the header has columns", this::describeLine);
        } else if (values.size() != minFieldCount) {
            checkPadding();
        }
    }

    /** Empty fields after the last column show a surplus delimiter, unless every record has them. */
    private void checkPadding() throws IOException {
        boolean mayBeShifted = values.size() > columnNames.size() && (!requiresLastValue() || fitsEarlierColumn());
        if (values.size() > minFieldCount) {
            if (mayBeShifted) {
                throw new InvalidRowException(describeSurplus(lineNumber, values.size()));
            }
            notices.recordOccurrence("records with more empty fields at their end than others", this::describeLine);
            return;
        }
        if (paddedLineNumber > 0) {
            throw new IOException("%s, and line %d has %d values; quote each value that contains the delimiter"
                    .formatted(describeSurplus(paddedLineNumber, minFieldCount), lineNumber, values.size()));
        }
        if (values.size() > columnNames.size()) {
            notices.recordOccurrence(
                    "files whose first record has empty fields after the last column", this::describeLine);
        }
        minFieldCount = values.size();
        paddedLineNumber = mayBeShifted ? lineNumber : 0;
    }

    /** A record with a surplus delimiter ends in an empty field only if its last column is empty. */
    private boolean requiresLastValue() {
        List<Integer> labelPositions = type.listLabelColumns().stream()
                .map(column -> positions[column])
                .filter(position -> position >= 0)
                .toList();
        if (labelPositions.size() > 1 && labelPositions.contains(columnNames.size() - 1)) {
            return false;
        }
        List<String> valuesWithoutLast = new ArrayList<>(values);
        valuesWithoutLast.set(columnNames.size() - 1, "");
        return isRecord(values) && !isRecord(valuesWithoutLast);
    }

    /** Tests whether the last value may belong to an earlier column, in a record that also lacks its last value. */
    private boolean fitsEarlierColumn() {
        int lastPosition = columnNames.size() - 1;
        int surplusCount = values.size() - columnNames.size();
        return IntStream.range(Math.max(0, lastPosition - surplusCount), lastPosition)
                .anyMatch(position -> {
                    List<String> shiftedValues = new ArrayList<>(values);
                    shiftedValues.set(position, values.get(lastPosition));
                    return isRecord(shiftedValues);
                });
    }

    private String describeSurplus(long surplusLineNumber, int valueCount) {
        return "%s: line %d has %d values; the header has %d columns"
                .formatted(fileName, surplusLineNumber, valueCount, columnNames.size());
    }

    private boolean isRecord(String line) {
        return isRecord(header.splitLine(line));
    }

    private boolean isRecord(List<String> lineValues) {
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
}
