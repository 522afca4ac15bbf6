package dev.tuvalu.dataset;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.io.NumberInput;
import com.google.common.base.Throwables;
import de.siegmar.fastcsv.reader.CsvParseException;
import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.CsvRecord;
import de.siegmar.fastcsv.reader.FieldMismatchStrategy;
import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.StringIds;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.core.data.RowValuesBuilder;
import dev.tuvalu.core.data.Schema;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads a file in a format of {@link EmbeddingWriter} as operations that write new rows. Not thread-safe. */
public final class EmbeddingReader {
    private static final Set<String> IGNORED_COLUMNS = Set.of("shard", "version");
    private static final String EMBEDDING = "embedding";

    private final Path file;
    private final int feature;
    private final Consumer<RowOperation> consumer;

    /** The weights in the order of a row, then the ID, and then its alternative for a string: the hash. */
    private final List<String> columns = new ArrayList<>();

    private final @Nullable String[] values;
    private final boolean hasStringIds;
    private final int dimension;
    private final short[] weights;
    private final RowValuesBuilder rows;
    private long lineNumber = 1;
    private long rowCount;

    private EmbeddingReader(Path file, Schema schema, int feature, Consumer<RowOperation> consumer) {
        this.file = file;
        this.feature = schema.getFeature(feature).table();
        this.consumer = consumer;
        this.dimension = schema.dimension();
        IntStream.range(0, dimension).forEach(element -> columns.add(EMBEDDING + "_" + element));
        columns.add("bias");
        columns.addAll(EmbeddingWriter.listFurtherBiasColumns(schema.objectives()));
        columns.add("id");
        this.hasStringIds = schema.getFeature(feature).idType() == Schema.IdType.STRING;
        if (hasStringIds) {
            columns.add(EmbeddingWriter.ID_HASH_COLUMN);
        }
        this.values = new String[columns.size()];
        this.weights = new short[schema.getTableDimension() + 1];
        this.rows = new RowValuesBuilder(weights.length);
    }

    /** Passes the file's operations to {@code consumer} in order, and returns the number of rows. */
    public static long readFile(
            Path file, EmbeddingWriter.Format format, Schema schema, int feature, Consumer<RowOperation> consumer)
            throws IOException {
        var reader = new EmbeddingReader(file, schema, feature, consumer);
        try {
            if (format == EmbeddingWriter.Format.CSV) {
                reader.readCsv();
            } else {
                reader.readJsonLines();
            }
        } catch (CsvParseException error) {
            throw reader.createError(Throwables.getRootCause(error).getMessage());
        } catch (JsonProcessingException error) {
            reader.lineNumber = error.getLocation() == null
                    ? reader.lineNumber
                    : error.getLocation().getLineNr();
            throw reader.createError(error.getOriginalMessage());
        }
        reader.flushRows();
        return reader.rowCount;
    }

    private void readCsv() throws IOException {
        try (CsvReader<CsvRecord> reader = CsvReader.builder()
                .detectBomHeader(true)
                .allowUnclosedQuote(false)
                .extraFieldStrategy(FieldMismatchStrategy.IGNORE)
                .missingFieldStrategy(FieldMismatchStrategy.IGNORE)
                .ofCsvRecord(file)) {
            Iterator<CsvRecord> records = reader.iterator();
            if (!records.hasNext()) {
                throw createError("the header is missing");
            }
            List<String> header = records.next().getFields();
            var headerColumns = new int[header.size()];
            for (int field = 0; field < headerColumns.length; field++) {
                headerColumns[field] = findColumn(header.get(field));
            }
            while (records.hasNext()) {
                CsvRecord record = records.next();
                lineNumber = record.getStartingLineNumber();
                if (record.getFieldCount() != header.size()) {
                    throw createError(
                            "the line has %d fields; expected %d".formatted(record.getFieldCount(), header.size()));
                }
                for (int field = 0; field < headerColumns.length; field++) {
                    setValue(headerColumns[field], record.getField(field));
                }
                addRow();
                lineNumber++;
            }
        }
    }

    private void readJsonLines() throws IOException {
        try (JsonParser parser = new JsonFactory().createParser(Files.newInputStream(file))) {
            while (parser.nextToken() != null) {
                lineNumber = parser.currentTokenLocation().getLineNr();
                if (!parser.isExpectedStartObjectToken()) {
                    throw createError("expected a JSON object");
                }
                for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
                    if (parser.nextToken() == JsonToken.START_ARRAY && name.equals(EMBEDDING)) {
                        readJsonEmbedding(parser);
                    } else {
                        readJsonValue(parser, findColumn(name));
                    }
                }
                addRow();
            }
        }
    }

    private void readJsonEmbedding(JsonParser parser) throws IOException {
        for (int element = 0; parser.nextToken() != JsonToken.END_ARRAY; element++) {
            if (element == dimension) {
                throw createError("embedding has more elements than model.dimension, which is " + dimension);
            }
            readJsonValue(parser, element);
        }
    }

    private void readJsonValue(JsonParser parser, int column) throws IOException {
        if (!parser.currentToken().isScalarValue()) {
            throw createError("expected a number or a string, but found " + parser.getText());
        }
        setValue(column, parser.getValueAsString());
    }

    /** Returns -1 for an ignored column. */
    private int findColumn(String name) throws IOException {
        int column = columns.indexOf(name);
        if (column < 0 && !IGNORED_COLUMNS.contains(name)) {
            throw createError("%s is unknown; expected %s and an embedding of model.dimension = %d elements"
                    .formatted(
                            ErrorMessages.quoteValue(name),
                            String.join(
                                    ", ",
                                    columns.subList(dimension, columns.size()).reversed()),
                            dimension));
        }
        return column;
    }

    private void setValue(int column, @Nullable String value) throws IOException {
        if (column >= 0) {
            if (values[column] != null) {
                throw createError(columns.get(column) + " occurs twice");
            }
            values[column] = value;
        }
    }

    private void addRow() throws IOException {
        for (int column = 0; column < weights.length; column++) {
            weights[column] = (short) takeValue(column, EmbeddingReader::parseWeight);
        }
        rows.addRow(feature, takeId(), weights, 0, 0, 0);
        rowCount++;
        if (rows.getRowCount() == RowOperations.computeTargetRowCount(weights.length)) {
            flushRows();
        }
    }

    private long takeId() throws IOException {
        int idColumn = weights.length;
        if (!hasStringIds) {
            return takeValue(idColumn, DecimalNumbers::parseId);
        }
        if (values[idColumn + 1] == null) {
            return takeValue(idColumn, EmbeddingReader::hashStringId);
        }
        if (values[idColumn] != null) {
            throw createError("expected id or id_hash, but found both");
        }
        return takeValue(idColumn + 1, DecimalNumbers::parseId);
    }

    private static long hashStringId(String id) {
        StringIds.findProblem(id).ifPresent(problem -> {
            throw new IllegalArgumentException(problem);
        });
        return StringIds.hashId(id);
    }

    private long takeValue(int column, ToLongFunction<String> parse) throws IOException {
        String text = values[column];
        values[column] = null;
        if (text == null) {
            throw createError(columns.get(column) + " is missing");
        }
        try {
            return parse.applyAsLong(text);
        } catch (IllegalArgumentException error) {
            throw createError(
                    "%s: %s %s".formatted(columns.get(column), ErrorMessages.quoteValue(text), error.getMessage()));
        }
    }

    private static long parseWeight(String text) {
        float units;
        try {
            units = NumberInput.parseFloat(text, /* useFastParser= */ true) / RowBatch.WEIGHT_UNIT;
        } catch (NumberFormatException _) {
            units = Float.NaN;
        }
        checkArgument(Math.abs(units) <= -Short.MIN_VALUE, "is not a number from -8 to 8");
        return Math.min(Short.MAX_VALUE, Math.round(units));
    }

    private void flushRows() {
        if (rows.getRowCount() > 0) {
            consumer.accept(
                    RowOperation.newBuilder().setWrittenRows(rows.takeRows()).build());
        }
    }

    private IOException createError(@Nullable String problem) {
        return new IOException("%s, line %d: %s".formatted(file, lineNumber, problem));
    }
}
