package dev.tuvalu.dataset.embedding;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.tuvalu.api.v1.ExportShardResponse.DormantPart;
import dev.tuvalu.api.v1.RowKeys;
import dev.tuvalu.table.dormant.RowShape;
import dev.tuvalu.table.dormant.StoredRows;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** Keeps the dormant rows of the shard that is being downloaded in a file, because they exceed the memory. Not thread-safe. */
public final class DormantRowSpool implements Closeable {
    interface RowVisitor {
        void visitRow(StoredRows rows, int index) throws IOException;
    }

    private record RowKey(int feature, long id) {}

    private final FileChannel channel;

    /** By key, the number of the last part that removes it. The rows of earlier parts are obsolete. */
    private final Map<RowKey, Integer> lastRemovals = new HashMap<>();

    private int partCount;

    /** Takes over an existing file, and deletes it when it is closed. */
    public DormantRowSpool(Path file) throws IOException {
        channel = FileChannel.open(file, READ, WRITE, DELETE_ON_CLOSE);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    void clearRows() {
        lastRemovals.clear();
        partCount = 0;
    }

    void appendPart(DormantPart part) {
        RowKeys keys = part.getRemovedKeys();
        for (int index = 0; index < keys.getIdsCount(); index++) {
            lastRemovals.put(new RowKey(keys.getFeatures().byteAt(index), keys.getIds(index)), partCount);
        }
        try {
            if (partCount++ == 0) {
                channel.truncate(0);
            }
            part.writeDelimitedTo(Channels.newOutputStream(channel));
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    /** Visits the rows that are dormant after the last part. */
    void visitRows(RowShape shape, RowVisitor visitor) throws IOException {
        InputStream input = Channels.newInputStream(channel.position(0));
        for (int part = 0; part < partCount; part++) {
            var rows = new StoredRows(
                    shape, DormantPart.parseDelimitedFrom(input).getAddedRows().toByteArray());
            for (int index = 0; index < rows.getCount(); index++) {
                if (lastRemovals.getOrDefault(new RowKey(rows.getFeature(index), rows.getId(index)), 0) <= part) {
                    visitor.visitRow(rows, index);
                }
            }
        }
    }
}
