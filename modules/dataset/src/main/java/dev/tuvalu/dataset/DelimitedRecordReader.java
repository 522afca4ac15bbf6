package dev.tuvalu.dataset;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads delimited text. The header is the first line that names every required field, and determines the delimiter. */
final class DelimitedRecordReader implements RecordReader {
    private static final char[] DELIMITERS = {',', '\t', ';', '|'};

    private final Header header;
    private final int[] columnIndexes;
    private final Iterator<CsvRecord> records;
    private List<String> values = List.of();
    private long lineNumber;

    private record Header(int lineNumber, char delimiter, List<String> names) {}

    /**
     * @param preview the first characters of {@code text}, which must contain the header
     * @param requiredFieldCount the number of leading {@code fieldNames} that the header must have
     */
    DelimitedRecordReader(BufferedReader text, String preview, List<String> fieldNames, int requiredFieldCount)
            throws IOException {
        header = findHeader(preview.lines().toList(), fieldNames.subList(0, requiredFieldCount));
        for (String name : fieldNames) {
            if (header.names().indexOf(name) != header.names().lastIndexOf(name)) {
                throw new IOException("line %d: the header has the column \"%s\" more than once"
                        .formatted(header.lineNumber(), name));
            }
        }
        columnIndexes = fieldNames.stream().mapToInt(header.names()::indexOf).toArray();
        for (int line = 0; line < header.lineNumber(); line++) {
            text.readLine();
        }
        records = configureParser(header.delimiter()).ofCsvRecord(text).iterator();
    }

    @Override
    public boolean readRecord() throws IOException {
        try {
            while (records.hasNext()) {
                CsvRecord record = records.next();
                lineNumber = header.lineNumber() + record.getStartingLineNumber();
                values = record.getFields();
                int valueCount = countValues();
                // An unquoted delimiter inside a value would shift the following values into the wrong columns.
                if (valueCount > header.names().size()) {
                    throw new IOException("line %d has %d values; the header has %d columns"
                            .formatted(lineNumber, valueCount, header.names().size()));
                }
                if (valueCount > 0) {
                    return true;
                }
            }
            return false;
        } catch (CsvParseException error) {
            throw new IOException(
                    "the record after line %d has unbalanced quotes or is too long"
                            .formatted(Math.max(lineNumber, header.lineNumber())),
                    error);
        } catch (UncheckedIOException error) {
            throw new IOException(
                    "the text after line %d is unreadable: %s".formatted(lineNumber, error.getCause()), error);
        }
    }

    @Override
    public @Nullable String getValue(int field) {
        int column = columnIndexes[field];
        return column >= 0 && column < values.size() ? values.get(column) : null;
    }

    @Override
    public String describeLocation(int field) {
        return "line %d, column %d".formatted(lineNumber, columnIndexes[field] + 1);
    }

    /** Returns the number of values in the current record, without trailing blank ones. */
    private int countValues() {
        int count = values.size();
        while (count > 0 && values.get(count - 1).isBlank()) {
            count--;
        }
        return count;
    }

    private static Header findHeader(List<String> lines, List<String> requiredNames) throws IOException {
        List<String> fewestMissing = requiredNames;
        for (int index = 0; index < lines.size(); index++) {
            for (char delimiter : DELIMITERS) {
                List<String> names = parseNames(lines.get(index), delimiter);
                List<String> missing = requiredNames.stream()
                        .filter(name -> !names.contains(name))
                        .toList();
                if (missing.isEmpty()) {
                    return new Header(index + 1, delimiter, names);
                }
                fewestMissing = missing.size() < fewestMissing.size() ? missing : fewestMissing;
            }
        }
        throw new IOException("the header lacks the columns %s; expected CSV or TSV with the columns %s, or JSON Lines"
                .formatted(fewestMissing, requiredNames));
    }

    private static List<String> parseNames(String line, char delimiter) {
        List<String> names;
        try {
            names = line.isEmpty()
                    ? List.of()
                    : configureParser(delimiter).ofSingleCsvRecord(line).getFields();
        } catch (CsvParseException error) {
            // The line is a title, or has another delimiter.
            return List.of();
        }
        return names.stream().map(RecordReader::normalizeName).toList();
    }

    private static CsvReader.CsvReaderBuilder configureParser(char delimiter) {
        return CsvReader.builder()
                .fieldSeparator(delimiter)
                .allowUnclosedQuote(false)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE);
    }
}
