package dev.tuvalu.table.eviction;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.proto.DormantChanges;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.dormant.DormantSegment;
import dev.tuvalu.table.dormant.DormantTier;
import dev.tuvalu.table.dormant.RewritePolicy;
import dev.tuvalu.table.dormant.StoredRows;
import dev.tuvalu.table.eviction.DormantInput.RowKey;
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
public final class DormantEdit {
    private record AddedRow(int segment, long hash, StoredRows row) {}

    private final DormantInput input;
    private final @Nullable DormantTier tier;
    private final int segmentMask;
    private final Map<RowKey, StoredRows> promotedRows = new LinkedHashMap<>();
    private final Map<RowKey, StoredRows> removedRows = new LinkedHashMap<>();
    private final List<AddedRow> addedRows = new ArrayList<>();
    private int droppedCount;
    private long minAddedRank = Long.MAX_VALUE;

    public DormantEdit(DormantInput input, ShardTable table) {
        this.input = input;
        this.tier = table.getDormantTier();
        this.segmentMask = table.getLayout().segmentCount() - 1;
    }

    /** Returns the row of one of the step's keys that is not in memory, or null. */
    public @Nullable StoredRows findRow(long hash, int feature) {
        return input.rowsByKey.isEmpty() ? null : input.rowsByKey.get(new RowKey(hash, feature));
    }

    /** Removes a row that the step trains and inserts into memory. */
    public void promoteRow(StoredRows row) {
        promotedRows.put(new RowKey(row), row);
        input.idleRows.remove(new RowKey(row));
    }

    /** Removes a row whose key the step writes anew. */
    public void replaceRow(StoredRows row) {
        removedRows.put(new RowKey(row), row);
        input.idleRows.remove(new RowKey(row));
    }

    public void addRow(StoredRows row) {
        long hash = row.getHash(0);
        addedRows.add(new AddedRow((int) hash & segmentMask, hash, row));
        minAddedRank = Math.min(minAddedRank, EvictionSelector.computeRank(row, 0));
    }

    /** Drops the rows of {@code deletedKeys} except {@code writtenKeys}, and erases every earlier row of them from the files. */
    public void deleteKeys(DormantTier tier, KeyBatch deletedKeys, KeyBatch writtenKeys) {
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
        excludeKeys(rows, writtenKeys).forEach(this::dropRow);
    }

    /** Drops up to {@code maxCount} of the input's obsolete rows, except those of {@code retainedKeys}. */
    public void dropObsoleteRows(KeyBatch retainedKeys, int maxCount) {
        List<StoredRows> rows = excludeKeys(input.obsoleteRows, retainedKeys);
        rows.stream().limit(maxCount).forEach(this::dropRow);
        if (rows.size() > maxCount) {
            input.isRangeComplete = false;
            input.rangeEndSegment = 0;
        }
    }

    /** Returns the ascending ranks of up to {@code maxCount} idle rows. */
    long[] rankIdleRows(int maxCount) {
        return input.idleRows.values().stream()
                .limit(maxCount)
                .mapToLong(row -> EvictionSelector.computeRank(row, 0))
                .toArray();
    }

    /** Drops the first {@code count} idle rows. The disks are full, so a file is rewritten as soon as that frees a page. */
    void evictRows(int count) {
        if (count == 0) {
            return;
        }
        Multiset<Integer> segments = HashMultiset.create();
        for (int index = 0; index < count; index++) {
            StoredRows row = requireNonNull(input.idleRows.pollFirstEntry()).getValue();
            dropRow(row);
            segments.add((int) row.getHash(0) & segmentMask);
        }
        segments.forEachEntry((segment, evictedCount) -> {
            if (RewritePolicy.hasReclaimableSpace(
                    getSegment(segment), requireNonNull(tier).getShape(), evictedCount)) {
                input.rewrittenSegments.add(segment);
            }
        });
    }

    /** Returns the number of rows that leave the disks. */
    public int getRemovedCount() {
        return promotedRows.size() + removedRows.size();
    }

    /** Returns the number of rows that have left the table. */
    public int getDroppedCount() {
        return droppedCount;
    }

    /** Returns the number of rows that were promoted or replaced. */
    public int getUpdatedCount() {
        return getRemovedCount() - droppedCount;
    }

    /** Returns the default instance if nothing changes. */
    public DormantChanges buildChanges(int rowBytes, RandomGenerator random) {
        // An added row may be idler than the candidates that later steps would evict.
        var lastIdleRow = input.idleRows.lastEntry();
        if (lastIdleRow != null && minAddedRank < EvictionSelector.computeRank(lastIdleRow.getValue(), 0)) {
            input.idleRows.clear();
        }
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
        ByteString.Output levels = ByteString.newOutput();
        for (StoredRows row : Iterables.concat(promotedRows.values(), removedRows.values())) {
            features.write(row.getFeature(0));
            levels.write(getSegment((int) row.getHash(0) & segmentMask).findLevel(row));
            changes.addRemovedEventCounts(row.getEventCount(0))
                    .getRemovedKeysBuilder()
                    .addIds(row.getId(0));
        }
        changes.setRemovedLevels(levels.toByteString()).getRemovedKeysBuilder().setFeatures(features.toByteString());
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
                .addAllAppendedSegments(listAppendedSegments())
                .build();
    }

    private List<Integer> listAppendedSegments() {
        Multiset<Integer> addedCounts = LinkedHashMultiset.create(Lists.transform(addedRows, AddedRow::segment));
        return addedCounts.elementSet().stream()
                .filter(segment -> tier != null
                        && !input.rewrittenSegments.contains(segment)
                        && RewritePolicy.appendsRows(
                                getSegment(segment), tier.getShape(), addedCounts.count(segment), input.isNearCapacity))
                .toList();
    }

    private DormantSegment getSegment(int segment) {
        return requireNonNull(tier).getSegment(segment);
    }

    private static List<StoredRows> excludeKeys(List<StoredRows> rows, KeyBatch keys) {
        if (rows.isEmpty()) {
            return rows;
        }
        Set<RowKey> excluded = IntStream.range(0, keys.getSize())
                .mapToObj(index -> new RowKey(keys.getHash(index), keys.getFeature(index)))
                .collect(Collectors.toSet());
        return rows.stream().filter(row -> !excluded.contains(new RowKey(row))).toList();
    }

    private void dropRow(StoredRows row) {
        input.idleRows.remove(new RowKey(row));
        if (removedRows.put(new RowKey(row), row) == null) {
            droppedCount++;
        }
    }
}
