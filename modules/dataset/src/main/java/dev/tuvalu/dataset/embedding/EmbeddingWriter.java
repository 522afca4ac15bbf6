package dev.tuvalu.dataset.embedding;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.MoreFiles;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.table.RowReader;
import dev.tuvalu.table.ShardTable;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;

/** Writes the rows of one feature as text, one line per row. */
public final class EmbeddingWriter {
    /** Replaces "id" for a feature with string IDs, where the digits of a hash would read as another string. */
    static final String ID_HASH_COLUMN = "id_hash";

    /** Formatting a float costs far more than the rest of a line, and a weight has only 65,536 values. */
    private static final String[] WEIGHT_TEXTS = IntStream.rangeClosed(Short.MIN_VALUE, Short.MAX_VALUE)
            .mapToObj(weight -> Float.toString(weight * RowBatch.WEIGHT_UNIT))
            .toArray(String[]::new);

    /** The text around a line's ID, bias and embedding; {@code afterId} is a format for the shard and the version, and
     * {@code beforeId} and {@code beforeFurtherBias} are formats for a column name. */
    public enum Format {
        CSV("", ",%s,%s,", ",", ",", "\n"),
        JSONL("{\"%s\":\"", "\",\"shard\":%s,\"version\":%s,\"bias\":", ",\"%s\":", ",\"embedding\":[", "]}\n");

        private final String beforeId;
        private final String afterId;
        private final String beforeFurtherBias;
        private final String afterBias;
        private final String afterEmbedding;

        Format(String beforeId, String afterId, String beforeFurtherBias, String afterBias, String afterEmbedding) {
            this.beforeId = beforeId;
            this.afterId = afterId;
            this.beforeFurtherBias = beforeFurtherBias;
            this.afterBias = afterBias;
            this.afterEmbedding = afterEmbedding;
        }
    }

    private final Writer output;
    private final Format format;
    private final int feature;
    private final String beforeId;
    private final int dimension;
    private final List<String> furtherBiasPrefixes;
    private final RowReader reader = new RowReader();
    private final KeyBatch keys = new KeyBatch();
    private final RowBatch rows;
    private final StringBuilder line = new StringBuilder();
    private long rowCount;

    /** Starts the file, with a header if the format has one. */
    public EmbeddingWriter(
            Writer output, Format format, int feature, boolean hasStringIds, int dimension, List<String> objectives)
            throws IOException {
        this.output = output;
        this.format = format;
        this.feature = feature;
        String idColumn = hasStringIds ? ID_HASH_COLUMN : "id";
        this.beforeId = format.beforeId.formatted(idColumn);
        this.dimension = dimension;
        List<String> biasColumns = listFurtherBiasColumns(objectives);
        this.furtherBiasPrefixes = biasColumns.stream()
                .map(column -> format.beforeFurtherBias.formatted(column))
                .toList();
        this.rows = new RowBatch(dimension + biasColumns.size());
        if (format == Format.CSV) {
            output.write(idColumn + ",shard,version,bias");
            for (String column : biasColumns) {
                output.write("," + column);
            }
            for (int element = 0; element < dimension; element++) {
                output.write(",embedding_" + element);
            }
            output.write('\n');
        }
    }

    public static Format selectFormat(Path file) {
        return switch (MoreFiles.getFileExtension(file).toLowerCase(Locale.ROOT)) {
            case "csv" -> Format.CSV;
            case "jsonl" -> Format.JSONL;
            default ->
                throw new IllegalArgumentException(
                        "FILE is %s; expected a name that ends in .csv or .jsonl".formatted(file));
        };
    }

    /** Returns the names of the biases of the objectives after the first. */
    static List<String> listFurtherBiasColumns(List<String> objectives) {
        return objectives.stream().skip(1).map(objective -> "bias_" + objective).toList();
    }

    public long getRowCount() {
        return rowCount;
    }

    /** Writes the feature's rows in a table that no other thread changes. */
    public void writeShard(int shard, ShardTable table) throws IOException {
        checkState(
                table.getMinVersion() == table.getMaxVersion(),
                "table is not at one version: minVersion=%s, maxVersion=%s",
                table.getMinVersion(),
                table.getMaxVersion());
        String afterId = format.afterId.formatted(shard, table.getMinVersion());
        for (int segment = 0; segment < table.getLayout().segmentCount(); segment++) {
            keys.clear();
            table.listKeys(segment, keys);
            rows.reserveRows(keys.getSize());
            reader.readRows(new ShardTable[] {table}, keys, rows, new long[1], false);
            for (int index = 0; index < keys.getSize(); index++) {
                if (keys.getFeature(index) == feature) {
                    writeRow(keys.getId(index), index, afterId);
                }
            }
        }
    }

    /** Writes the feature's rows that were downloaded with {@code table}. */
    public void writeDormantRows(int shard, ShardTable table, DormantRowSpool spool) throws IOException {
        String afterId = format.afterId.formatted(shard, table.getMinVersion());
        rows.reserveRows(1);
        spool.visitRows(table.getLayout().getRowShape(), (stored, index) -> {
            if (stored.getFeature(index) == feature) {
                stored.readWeights(index, rows.getWeights(), 0);
                writeRow(stored.getId(index), 0, afterId);
            }
        });
    }

    private void writeRow(long id, int index, String afterId) throws IOException {
        int offset = index * rows.getRowLength();
        line.setLength(0);
        line.append(beforeId).append(Long.toUnsignedString(id));
        line.append(afterId).append(formatWeight(offset + dimension));
        for (int bias = 0; bias < furtherBiasPrefixes.size(); bias++) {
            line.append(furtherBiasPrefixes.get(bias)).append(formatWeight(offset + dimension + 1 + bias));
        }
        for (int element = 0; element < dimension; element++) {
            line.append(element == 0 ? format.afterBias : ",").append(formatWeight(offset + element));
        }
        output.append(line.append(format.afterEmbedding));
        rowCount++;
    }

    private String formatWeight(int offset) {
        return WEIGHT_TEXTS[rows.getWeights()[offset] - Short.MIN_VALUE];
    }
}
