package dev.tuvalu.dataset.embedding;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.io.NumberInput;
import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.RowValuesBuilder;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.dataset.InputOptions;
import dev.tuvalu.dataset.InvalidRowException;
import dev.tuvalu.dataset.Notices;
import dev.tuvalu.dataset.parser.DecimalNumbers;
import dev.tuvalu.dataset.parser.IdParser;
import dev.tuvalu.dataset.parser.ListParser;
import dev.tuvalu.dataset.reader.Columns;
import dev.tuvalu.dataset.reader.RecordReader;
import dev.tuvalu.dataset.reader.RecordType;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Selects the columns that {@link EmbeddingWriter} writes, and converts their text to a row. */
final class EmbeddingParser implements RecordType {
    private static final String EMBEDDING = "embedding";

    private final Columns columns = new Columns();
    private final Notices notices;
    private final int table;
    private final IdParser idParser;
    private final ListParser listParser;

    /** -1 unless the IDs are strings. */
    private final int idHashColumn;

    private final int listColumn;
    private final int[] elementColumns;

    /** The column after the embedding's last, which only a file of another dimension has. */
    private final int surplusColumn;

    private final int[] biasColumns;
    private final short[] weights;

    /** The column that is being parsed, for the error message. */
    private int currentColumn;

    EmbeddingParser(Schema schema, int feature, InputOptions options, Notices notices) {
        Map<String, String> columnNames = options.columnNames();
        this.notices = notices;
        table = schema.getFeature(feature).table();
        boolean hasStringIds = schema.getFeature(feature).hasStringIds();
        List<String> biasFields = Lists.asList(
                "bias",
                EmbeddingWriter.listFurtherBiasColumns(schema.objectives()).toArray(String[]::new));
        Columns.checkColumnNames(
                columnNames,
                Stream.concat(Stream.of("id", EMBEDDING), biasFields.stream()).toList(),
                Set.of());
        idParser = new IdParser(
                Topology.Feature.newBuilder().setStringIds(hasStringIds).build(),
                columns.addRequiredColumn("id", columnNames.getOrDefault("id", "id")),
                options,
                notices);
        idHashColumn = hasStringIds ? columns.addOptionalColumn(EmbeddingWriter.ID_HASH_COLUMN) : -1;
        if (hasStringIds) {
            columns.addAlternative(idParser.getColumn());
            columns.addAlternative(idHashColumn);
        }
        listParser = new ListParser(options.values(), false);
        listColumn = columns.addColumn(EMBEDDING, /* optional= */ true, columnNames);
        elementColumns = IntStream.range(0, schema.dimension())
                .map(element -> columns.addOptionalColumn(EMBEDDING + "_" + element))
                .toArray();
        surplusColumn = columns.addOptionalColumn(EMBEDDING + "_" + schema.dimension());
        biasColumns = biasFields.stream()
                .mapToInt(field -> columns.addColumn(field, /* optional= */ true, columnNames))
                .toArray();
        weights = new short[schema.getTableDimension() + 1];
    }

    @Override
    public Columns getColumns() {
        return columns;
    }

    @Override
    public boolean isRecord(IntFunction<@Nullable String> values) {
        try {
            idParser.parseId(Strings.nullToEmpty(values.apply(idParser.getColumn())));
            parseEmbedding(values, null);
            return true;
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    @Override
    public void finishFile() throws IOException {
        idParser.finishFile();
    }

    @Override
    public void finishInput() throws IOException {
        idParser.finishInput();
    }

    void parseRow(RecordReader record, RowValuesBuilder rows) throws InvalidRowException {
        try {
            long id = parseId(record);
            parseEmbedding(record::getValue, record.getElements(listColumn));
            for (int index = 0; index < biasColumns.length; index++) {
                int column = biasColumns[index];
                currentColumn = column;
                String text = record.getValue(column);
                if (text == null) {
                    notices.recordOccurrence(
                            "rows without %s, which is set to 0".formatted(columns.getName(column)),
                            () -> record.describeLocation(column));
                }
                weights[elementColumns.length + index] = text == null ? 0 : parseWeight(text);
            }
            rows.addRow(table, id, weights, 0, 0, 0);
        } catch (IllegalArgumentException error) {
            throw columns.createRowError(record, currentColumn, error);
        }
    }

    private long parseId(RecordReader record) {
        String id = Strings.nullToEmpty(record.getValue(idParser.getColumn()));
        String idHash = idHashColumn < 0 ? "" : Strings.nullToEmpty(record.getValue(idHashColumn));
        currentColumn = idHash.isEmpty() ? idParser.getColumn() : idHashColumn;
        checkArgument(id.isEmpty() || idHash.isEmpty(), "accompanies an id; expected only one of them");
        long parsedId = idHash.isEmpty() ? idParser.parseId(id) : DecimalNumbers.parseId(idHash);
        idParser.recordId(
                idHash.isEmpty() ? id : idHash,
                () -> "%s (%s)".formatted(record.describeLocation(currentColumn), columns.getName(currentColumn)));
        return parsedId;
    }

    private void parseEmbedding(IntFunction<@Nullable String> values, @Nullable List<String> elements) {
        int dimension = elementColumns.length;
        currentColumn = surplusColumn;
        checkArgument(
                Strings.isNullOrEmpty(values.apply(surplusColumn)),
                "is beyond model.dimension, which is %s",
                dimension);
        currentColumn = listColumn;
        String list = values.apply(listColumn);
        List<String> texts = list == null ? null : listParser.parseList(list, elements);
        if (texts != null && texts.size() != dimension) {
            throw new IllegalArgumentException(
                    "has %d elements; model.dimension is %d".formatted(texts.size(), dimension));
        }
        for (int element = 0; element < dimension; element++) {
            if (texts == null) {
                currentColumn = elementColumns[element];
                weights[element] = parseWeight(Strings.nullToEmpty(values.apply(currentColumn)));
            } else {
                weights[element] = (short) ListParser.parseElement(texts.get(element), EmbeddingParser::parseWeight);
            }
        }
    }

    private static short parseWeight(String text) {
        float units;
        try {
            units = NumberInput.parseFloat(text, /* useFastParser= */ true) / RowBatch.WEIGHT_UNIT;
        } catch (NumberFormatException _) {
            units = Float.NaN;
        }
        checkArgument(Math.abs(units) <= -Short.MIN_VALUE, "is not a number from -8 to 8");
        return (short) Math.min(Short.MAX_VALUE, Math.round(units));
    }
}
