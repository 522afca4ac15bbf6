package dev.tuvalu.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.proto.DormantChanges;
import dev.tuvalu.table.DormantInput.RowKey;
import dev.tuvalu.table.dormant.DormantTier;
import dev.tuvalu.table.dormant.StoredRows;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Collects the {@link DormantChanges} of one step. Each {@link StoredRows} argument is one row. Not thread-safe. */
final class DormantEdit {
    private record AddedRow(int segment, long hash, StoredRows row) {}

    private final DormantInput input;
    private final int segmentMask;
    private final Map<RowKey, StoredRows> promotedRows = new LinkedHashMap<>();
    private final Map<RowKey, StoredRows> removedRows = new LinkedHashMap<>();
    private final List<AddedRow> addedRows = new ArrayList<>();
    private int droppedCount;

    DormantEdit(DormantInput input, int segmentCount) {
        this.input = input;
        this.segmentMask = segmentCount - 1;
    }

    /** Returns the row of one of the step's keys that is not in memory, or null. */
    @Nullable
    StoredRows findRow(long hash, int feature) {
        return input.rowsByKey.isEmpty() ? null : input.rowsByKey.get(new RowKey(hash, feature));
    }

    /** Removes a row that the step trains and inserts into memory. */
    void promoteRow(StoredRows row) {
        promotedRows.put(new RowKey(row), row);
        input.idleRows.remove(new RowKey(row));
    }

    /** Removes a row whose key the step writes anew. */
    void replaceRow(StoredRows row) {
        removedRows.put(new RowKey(row), row);
        input.idleRows.remove(new RowKey(row));
    }

    void addRow(StoredRows row) {
        long hash = row.getHash(0);
        addedRows.add(new AddedRow((int) hash & segmentMask, hash, row));
    }

    /** Drops the rows of {@code deletedKeys} except {@code writtenKeys}, and erases every earlier row of them from the files. */
    void deleteKeys(DormantTier tier, KeyBatch deletedKeys, KeyBatch writtenKeys) {
        List<StoredRows> rows = new ArrayList<>();
        for (int index = 0; index < deletedKeys.getSize(); index++) {
            long hash = deletedKeys.getHash(index);
            StoredRows row = findRow(hash, deletedKeys.getFeature(index));
            if (row != null) {
                rows.add(row);
            }
            int segment = (int) hash & segmentMask;
            if (row != null || tier.getSegment(segment).hasRemovedRow(hash, deletedKeys.getFeature(index))) {
                input.rewrittenSegments.add(segment);
            }
        }
        dropRows(rows, writtenKeys);
    }

    /** Drops the input's obsolete rows, except those of {@code retainedKeys}. */
    void dropObsoleteRows(KeyBatch retainedKeys) {
        dropRows(input.obsoleteRows, retainedKeys);
    }

    /** Drops up to {@code maxCount} idle rows, and returns their number. */
    int evictRows(int maxCount) {
        int previousCount = droppedCount;
        while (droppedCount - previousCount < maxCount && !input.idleRows.isEmpty()) {
            dropRow(requireNonNull(input.idleRows.pollFirstEntry()).getValue());
        }
        return droppedCount - previousCount;
    }

    /** Returns the number of rows that have left the table. */
    int getDroppedCount() {
        return droppedCount;
    }

    /** Returns the number of rows that were promoted or replaced. */
    int getUpdatedCount() {
        return promotedRows.size() + removedRows.size() - droppedCount;
    }

    /** Returns the default instance if nothing changes. */
    DormantChanges buildChanges(int rowBytes, RandomGenerator random) {
        if (promotedRows.isEmpty()
                && removedRows.isEmpty()
                && addedRows.isEmpty()
                && input.rewrittenSegments.isEmpty()) {
            return DormantChanges.getDefaultInstance();
        }
        var changes = DormantChanges.newBuilder()
                .setPromotedCount(promotedRows.size())
                .addAllRewrittenSegments(input.rewrittenSegments)
                .setSalt(random.nextLong());
        ByteString.Output features = ByteString.newOutput();
        for (StoredRows row : Iterables.concat(promotedRows.values(), removedRows.values())) {
            features.write(row.getFeature(0));
            changes.addRemovedEventCounts(row.getEventCount(0))
                    .getRemovedKeysBuilder()
                    .addIds(row.getId(0));
        }
        changes.getRemovedKeysBuilder().setFeatures(features.toByteString());
        addedRows.sort((first, second) -> first.segment() != second.segment()
                ? Integer.compare(first.segment(), second.segment())
                : StoredRows.compareKeys(
                        first.hash(),
                        first.row().getFeature(0),
                        second.hash(),
                        second.row().getFeature(0)));
        ByteBuffer added = ByteBuffer.allocate(addedRows.size() * rowBytes);
        addedRows.forEach(entry -> entry.row().writeRows(0, 1, added));
        return changes.setAddedRows(UnsafeByteOperations.unsafeWrap(added.flip()))
                .build();
    }

    private void dropRows(List<StoredRows> rows, KeyBatch retainedKeys) {
        if (!rows.isEmpty()) {
            Set<RowKey> retained = IntStream.range(0, retainedKeys.getSize())
                    .mapToObj(index -> new RowKey(retainedKeys.getHash(index), retainedKeys.getFeature(index)))
                    .collect(Collectors.toSet());
            rows.stream().filter(row -> !retained.contains(new RowKey(row))).forEach(this::dropRow);
        }
    }

    private void dropRow(StoredRows row) {
        input.idleRows.remove(new RowKey(row));
        if (removedRows.put(new RowKey(row), row) == null) {
            droppedCount++;
        }
    }
}
