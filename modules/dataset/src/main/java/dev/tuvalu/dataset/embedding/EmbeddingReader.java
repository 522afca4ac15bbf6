package dev.tuvalu.dataset.embedding;

import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.core.data.RowValuesBuilder;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.dataset.InputOptions;
import dev.tuvalu.dataset.Notices;
import dev.tuvalu.dataset.reader.InputScanner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** Reads files with the columns of {@link EmbeddingWriter} as operations that write new rows. */
public final class EmbeddingReader {
    /** {@code notices} says what was omitted from the input or assumed about it */
    public record Summary(long rowCount, List<String> notices) {}

    private final RowValuesBuilder rows;
    private final Consumer<RowOperation> consumer;
    private long rowCount;

    private EmbeddingReader(int weightCount, Consumer<RowOperation> consumer) {
        this.rows = new RowValuesBuilder(weightCount);
        this.consumer = consumer;
    }

    /** Passes the files' operations to {@code consumer} in order. */
    public static Summary readFiles(
            List<Path> files, InputOptions options, Schema schema, int feature, Consumer<RowOperation> consumer)
            throws IOException {
        var notices = new Notices();
        var parser = new EmbeddingParser(schema, feature, options, notices);
        int weightCount = schema.getTableDimension() + 1;
        var reader = new EmbeddingReader(weightCount, consumer);
        new InputScanner(parser, options, notices).scanFiles(files, (record, _) -> {
            parser.parseRow(record, reader.rows);
            if (reader.rows.getRowCount() == RowOperations.computeTargetRowCount(weightCount)) {
                reader.flushRows();
            }
        });
        reader.flushRows();
        return new Summary(reader.rowCount, notices.formatLines());
    }

    private void flushRows() {
        if (rows.getRowCount() > 0) {
            rowCount += rows.getRowCount();
            consumer.accept(
                    RowOperation.newBuilder().setWrittenRows(rows.takeRows()).build());
        }
    }
}
