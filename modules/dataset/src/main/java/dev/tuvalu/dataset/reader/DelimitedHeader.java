package dev.tuvalu.dataset.reader;

import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.dataset.InputOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * The column names and the syntax of a delimited file.
 *
 * @param lineNumber the header's line, or 0 if the names come from {@link InputOptions#header}
 */
record DelimitedHeader(int lineNumber, List<String> names, String delimiter, boolean quoting) {
    private static final List<String> DELIMITERS = List.of(",", "\t", ";", "|", "::");
    /** A Unicode noncharacter, because the parser cannot run without a quote character. */
    private static final char NO_QUOTE = '\uFFFF';

    /** Returns the first of {@code lines} that names every required column, unless the options name the columns. */
    static DelimitedHeader findHeader(String fileName, List<String> lines, Columns columns, InputOptions options)
            throws IOException {
        if (!options.header().isEmpty()) {
            return createDeclaredHeader(lines, options);
        }
        List<DelimitedHeader> candidates = new ArrayList<>();
        for (int index = 0; index < lines.size(); index++) {
            for (DelimitedHeader header : splitWithEachDelimiter(index + 1, lines.get(index), options.quoting())) {
                if (columns.findMissingNames(header.names).isEmpty()) {
                    return header;
                }
                candidates.add(header);
            }
        }
        if (lines.stream().anyMatch(line -> line.indexOf('\0') >= 0)) {
            throw new IOException(fileName + " is binary, or UTF-16 without a byte order mark; expected delimited text"
                    + " or JSON in UTF-8, or Parquet");
        }
        DelimitedHeader closest = candidates.stream()
                .min(Comparator.comparingInt((DelimitedHeader header) ->
                                columns.findMissingNames(header.names).size())
                        .thenComparingInt(header -> -header.names.size()))
                .orElseThrow();
        if (lines.get(closest.lineNumber - 1).startsWith("{")) {
            throw new IOException("%s: line %d is JSON, but the file begins with %s; remove the text before the JSON"
                    .formatted(fileName, closest.lineNumber, ErrorMessages.quoteValue(lines.getFirst())));
        }
        throw new IOException("%s: line %d %s, or name the columns of a file without a header with --header"
                .formatted(fileName, closest.lineNumber, columns.describeMissingColumns(closest.names)));
    }

    CsvReader.CsvReaderBuilder configureParser() {
        return CsvReader.builder()
                .fieldSeparator(delimiter)
                .quoteCharacter(quoting ? '"' : NO_QUOTE)
                .allowUnclosedQuote(false)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE);
    }

    /** Returns the values of one line. If its quotes are malformed, they are ordinary characters. */
    List<String> splitLine(String line) {
        try {
            return line.isEmpty()
                    ? List.of()
                    : configureParser().ofSingleCsvRecord(line).getFields();
        } catch (CsvParseException error) {
            return quoting ? new DelimitedHeader(lineNumber, names, delimiter, false).splitLine(line) : List.of(line);
        }
    }

    /** Selects the delimiter that splits the first line into the number of values nearest to the header's. */
    private static DelimitedHeader createDeclaredHeader(List<String> lines, InputOptions options) {
        String firstLine =
                lines.stream().filter(line -> !line.isBlank()).findFirst().orElse("");
        DelimitedHeader closest = splitWithEachDelimiter(0, firstLine, options.quoting()).stream()
                .min(Comparator.comparing((DelimitedHeader split) -> split.names.size() == 1)
                        .thenComparingInt(split ->
                                Math.abs(split.names.size() - options.header().size())))
                .orElseThrow();
        return new DelimitedHeader(0, options.header(), closest.delimiter, options.quoting());
    }

    private static List<DelimitedHeader> splitWithEachDelimiter(int lineNumber, String line, boolean quoting) {
        return DELIMITERS.stream()
                .map(delimiter -> new DelimitedHeader(
                        lineNumber,
                        new DelimitedHeader(lineNumber, List.of(), delimiter, quoting).splitLine(line),
                        delimiter,
                        quoting))
                .toList();
    }
}
