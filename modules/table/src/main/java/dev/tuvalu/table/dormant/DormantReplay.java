package dev.tuvalu.table.dormant;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.core.proto.DormantChanges;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The dormant rows of some segments outside any node: pages of rows, and the changes of later steps, both off-heap. A change
 * replaces or removes a row by its key, so a page may already reflect it. Confined to the thread that creates it.
 */
public final class DormantReplay implements AutoCloseable {
    /** The first {@code removalCount} removed keys of the segment precede these rows. */
    private record Addition(int removalCount, MemorySegment rows) {}

    private record SegmentLog(List<MemorySegment> pages, KeyBatch removedKeys, List<Addition> additions) {}

    private final Arena arena = Arena.ofConfined();
    private final RowShape shape;
    private final int segmentMask;
    private final Map<Integer, SegmentLog> logs = new HashMap<>();

    public DormantReplay(RowShape shape, int segmentCount) {
        this.shape = shape;
        this.segmentMask = segmentCount - 1;
    }

    /** Adds a segment's next rows in the order of their keys. The changes of a segment without a page, which may be empty, are ignored. */
    public void addPage(int segment, ByteString rows) {
        logs.computeIfAbsent(segment, _ -> new SegmentLog(new ArrayList<>(), new KeyBatch(), new ArrayList<>()))
                .pages()
                .add(copyOffHeap(rows));
    }

    public void addChanges(DormantChanges changes) {
        KeyBatch keys = RowOperations.decodeKeys(changes.getRemovedKeys());
        for (int index = 0; index < keys.getSize(); index++) {
            SegmentLog log = logs.get(selectSegment(keys.getHash(index)));
            if (log != null) {
                log.removedKeys().add(keys.getFeature(index), keys.getId(index), keys.getHash(index));
            }
        }
        var added = new StoredRows(shape, changes.getAddedRows().toByteArray());
        for (int start = 0, end = 0; start < added.getCount(); start = end) {
            int segment = selectSegment(added.getHash(start));
            while (end < added.getCount() && selectSegment(added.getHash(end)) == segment) {
                end++;
            }
            SegmentLog log = logs.get(segment);
            if (log != null) {
                log.additions()
                        .add(new Addition(
                                log.removedKeys().getSize(),
                                copyOffHeap(added.copyRange(start, end).toByteString())));
            }
        }
    }

    /** Returns the rows of a segment that has a page, after all changes. */
    public StoredRows buildRows(int segment) {
        SegmentLog log = requireNonNull(logs.get(segment));
        StoredRows rows = concatenateRows(log.pages());
        int removalCount = 0;
        for (Addition addition : log.additions()) {
            rows = mergeChanges(
                    rows,
                    log.removedKeys(),
                    removalCount,
                    addition.removalCount(),
                    concatenateRows(List.of(addition.rows())));
            removalCount = addition.removalCount();
        }
        return mergeChanges(
                rows, log.removedKeys(), removalCount, log.removedKeys().getSize(), concatenateRows(List.of()));
    }

    @Override
    public void close() {
        arena.close();
    }

    private static StoredRows mergeChanges(
            StoredRows rows, KeyBatch removedKeys, int fromIndex, int toIndex, StoredRows added) {
        int[] replacedIndexes = IntStream.concat(
                        IntStream.range(fromIndex, toIndex)
                                .map(index ->
                                        rows.findIndex(removedKeys.getHash(index), removedKeys.getFeature(index))),
                        IntStream.range(0, added.getCount())
                                .map(index -> rows.findIndex(added.getHash(index), added.getFeature(index))))
                .filter(index -> index >= 0)
                .sorted()
                .distinct()
                .toArray();
        return rows.mergeRows(replacedIndexes, added);
    }

    private StoredRows concatenateRows(List<MemorySegment> parts) {
        var bytes = ByteBuffer.allocate(Math.toIntExact(
                parts.stream().mapToLong(MemorySegment::byteSize).sum()));
        parts.forEach(part -> bytes.put(part.asByteBuffer()));
        return new StoredRows(shape, bytes.array());
    }

    private MemorySegment copyOffHeap(ByteString bytes) {
        MemorySegment copy = arena.allocate(bytes.size());
        bytes.copyTo(copy.asByteBuffer());
        return copy;
    }

    private int selectSegment(long hash) {
        return (int) hash & segmentMask;
    }
}
