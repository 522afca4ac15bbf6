package dev.tuvalu.table.step;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowValues;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.TableSettings;
import dev.tuvalu.table.codec.UpdateCodec;
import dev.tuvalu.table.dormant.DormantTier;
import dev.tuvalu.table.dormant.RowShape;
import dev.tuvalu.table.dormant.StoredRows;
import dev.tuvalu.table.eviction.DormantEdit;
import dev.tuvalu.table.eviction.DormantInput;
import dev.tuvalu.table.eviction.EvictionSelector;
import dev.tuvalu.table.eviction.EvictionSelector.Evictions;
import dev.tuvalu.table.eviction.MemoryShare;
import dev.tuvalu.table.eviction.RowLimit;
import dev.tuvalu.table.eviction.TierSelector;
import dev.tuvalu.table.eviction.TombstoneSelector;
import dev.tuvalu.table.memory.IntList;
import dev.tuvalu.table.memory.KeyLookup;
import dev.tuvalu.table.memory.RowStore;
import dev.tuvalu.table.memory.Segment;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.random.RandomGenerator;

/**
 * Computes the step of a {@link RowOperation} from a table, without changing the table. Its row column has only keyed rows
 * and tombstones, so a replica applies it as any other step. Use one encoder per shard, on the table's writer thread.
 */
public final class OperationEncoder {
    /**
     * One step of an operation.
     *
     * @param omittedCount the new rows that did not fit
     * @param isLast false if the step only deletes a part of the replaced range, so that the operation must be encoded
     *     again after it
     * @param relocatesExpiredRow whether the expiry scan needs {@link StepEncoder#grantFullCycle}
     */
    public record Result(
            EncodedStep step, int deletedCount, int omittedCount, boolean isLast, boolean relocatesExpiredRow) {}

    /** Bounds the bytes that the dormant rows of a replaced range add to one step. */
    private static final int MAX_DROPPED_ROWS_PER_STEP = 1 << 18;

    private final long maxRowCount;
    private final TombstoneSelector tombstoneSelector;
    private final EvictionSelector evictionSelector;
    private final SegmentCompactor compactor;
    private final KeyLookup lookup = new KeyLookup();
    private final StepWriter writer;
    private long memoryCapacity = Long.MAX_VALUE;

    public OperationEncoder(Schema schema, TableSettings settings) {
        maxRowCount = settings.getMaxShardRows(schema.shardCount());
        tombstoneSelector = new TombstoneSelector(schema);
        evictionSelector = new EvictionSelector(tombstoneSelector);
        compactor = new SegmentCompactor(tombstoneSelector);
        writer = new StepWriter(UpdateCodec.createCodec(
                settings.createLayout(schema, true).dimension(),
                settings.updateEncoding().getBitsPerWeight()));
    }

    /** See {@link StepEncoder#setMemoryCapacity}. */
    public void setMemoryCapacity(long memoryCapacity) {
        this.memoryCapacity = memoryCapacity;
    }

    /** Encodes the next step of a table without dormant rows. */
    public Result encodeOperation(
            ShardTable table, RowOperation operation, long clockMillis, long rowCapacity, RandomGenerator random) {
        checkArgument(table.getDormantRowCount() == 0, "table has dormant rows, which need a DormantInput");
        return encodeOperation(table, operation, new DormantInput(), clockMillis, rowCapacity, random);
    }

    /**
     * Encodes the step that follows the version of a readable table with optimizer state.
     *
     * @param operation a valid operation, whose keys all belong to this shard
     * @param rowCapacity see {@link StepEncoder#setRowCapacity}
     */
    public Result encodeOperation(
            ShardTable table,
            RowOperation operation,
            DormantInput dormantInput,
            long clockMillis,
            long rowCapacity,
            RandomGenerator random) {
        RowStore store = table.getStore();
        RowValues rows = operation.getWrittenRows();
        KeyBatch keys = RowOperations.decodeKeys(rows.getKeys());
        int[] positions = findPositions(store, keys);
        var replacedPositions = new IntList();
        int[] rowIndexes = findLastIndexes(keys);
        Arrays.stream(rowIndexes)
                .map(index -> positions[index])
                .filter(position -> position != RowStore.NO_POSITION)
                .forEach(replacedPositions::addValue);
        tombstoneSelector.startStep(store, replacedPositions);
        writer.startStep(positions.length, 0);
        var edit = new DormantEdit(dormantInput, table);

        boolean isLast =
                !operation.hasReplacedRange() || tombstoneSelector.selectRange(store, operation.getReplacedRange());
        edit.dropObsoleteRows(keys, MAX_DROPPED_ROWS_PER_STEP);
        if (!isLast || !dormantInput.isRangeComplete) {
            return new Result(
                    finishStep(table, rows, edit, 0, 0, 0, random),
                    tombstoneSelector.getTombstoneCount() + edit.getDroppedCount(),
                    0,
                    /* isLast= */ false,
                    /* relocatesExpiredRow= */ false);
        }
        deleteKeys(table, RowOperations.decodeKeys(operation.getDeletedKeys()), keys, edit);
        int deletedCount = tombstoneSelector.getTombstoneCount() + edit.getDroppedCount();

        int[] newIndexes = selectNewRows(keys, positions, rowIndexes, edit);
        var unwrittenIndexes = new BitSet();
        if (!findCrowdedRows(table, keys, newIndexes).isEmpty()) {
            newIndexes = sortByIdleTime(rows, newIndexes);
            unwrittenIndexes.or(findCrowdedRows(table, keys, newIndexes));
            newIndexes = Arrays.stream(newIndexes)
                    .filter(index -> !unwrittenIndexes.get(index))
                    .toArray();
        }
        int crowdedCount = unwrittenIndexes.cardinality();
        boolean allowsEviction = operation.getAllowEviction();
        var limit = new RowLimit(table.getRowCount(), maxRowCount, rowCapacity);
        int replacedCount = replacedPositions.getSize() + edit.getUpdatedCount();
        int newCount = newIndexes.length;
        int insertedCount = (int) Math.min(
                newCount,
                allowsEviction
                        ? limit.countInsertableRows(replacedCount)
                        : limit.countFreeRows(tombstoneSelector.getTombstoneCount() + edit.getDroppedCount()));
        if (allowsEviction || insertedCount < newCount) {
            newIndexes = sortByIdleTime(rows, newIndexes);
        }
        Evictions evictions = allowsEviction
                ? evictionSelector.selectRows(
                        store,
                        edit,
                        insertedCount,
                        rankNewRows(rows, Arrays.copyOf(newIndexes, insertedCount), clockMillis),
                        limit,
                        random)
                : new Evictions(0, 0);
        int evictedCount = evictions.storedCount() + evictions.newCount();
        Arrays.stream(newIndexes, insertedCount - evictions.newCount(), newCount)
                .forEach(unwrittenIndexes::set);
        var tiers = new TierSelector(
                table,
                new MemoryShare(memoryCapacity, table.getLayout().segmentCount()),
                rowCapacity,
                tombstoneSelector.getSortedTombstones(),
                edit.getRemovedCount());
        var insertedSegments = new IntList();
        for (int index : rowIndexes) {
            if (unwrittenIndexes.get(index)) {
                continue;
            }
            boolean isResident = positions[index] != RowStore.NO_POSITION;
            int segment = store.getPages().getSegment(keys.getHash(index));
            if (isResident || tiers.tryTakeMemory(segment)) {
                writer.writeWholeRow(rows, index, isResident);
                if (!isResident) {
                    insertedSegments.addValue(segment);
                }
            } else {
                edit.addRow(convertRow(table.getLayout().getRowShape(), rows, index, clockMillis));
            }
        }
        compactor.writeRelocations(store, insertedSegments, Math.min(rowCapacity, memoryCapacity), writer);
        return new Result(
                finishStep(table, rows, edit, insertedCount, replacedCount, evictedCount, random),
                deletedCount,
                newCount - insertedCount + crowdedCount,
                /* isLast= */ true,
                compactor.relocatesExpiredRow(store, clockMillis));
    }

    /** Returns those of {@code rowIndexes} whose keys have no row, and removes the dormant rows of the others. */
    private static int[] selectNewRows(KeyBatch keys, int[] positions, int[] rowIndexes, DormantEdit edit) {
        var newIndexes = new int[rowIndexes.length];
        int newCount = 0;
        for (int index : rowIndexes) {
            StoredRows dormantRow = edit.findRow(keys.getHash(index), keys.getFeature(index));
            if (dormantRow != null) {
                edit.replaceRow(dormantRow);
            } else if (positions[index] == RowStore.NO_POSITION) {
                newIndexes[newCount++] = index;
            }
        }
        return Arrays.copyOf(newIndexes, newCount);
    }

    /** The order matters only if some rows do not fit. */
    private static int[] sortByIdleTime(RowValues rows, int[] indexes) {
        return Arrays.stream(indexes)
                .boxed()
                .sorted(Comparator.comparingLong(rows::getIdleMillis))
                .mapToInt(Integer::intValue)
                .toArray();
    }

    /** Returns ascending ranks for rows that are sorted by idle time. At equal update times, a written row displaces a stored one. */
    private static long[] rankNewRows(RowValues rows, int[] indexes, long clockMillis) {
        return Ints.asList(indexes).reversed().stream()
                .mapToLong(
                        index -> EvictionSelector.computeRank(clockMillis - rows.getIdleMillis(index), Long.MAX_VALUE))
                .toArray();
    }

    /** Returns those of {@code newIndexes} whose segment is full. A restore fills one segment after another, so no skew is refused. */
    private BitSet findCrowdedRows(ShardTable table, KeyBatch keys, int[] newIndexes) {
        var space = new SegmentSpace(
                table,
                newIndexes.length,
                Segment.getMaxRowCount(table.getLayout().segmentCount()),
                memoryCapacity);
        IntList tombstones = tombstoneSelector.getSortedTombstones();
        for (int index = 0; index < tombstones.getSize(); index++) {
            space.releaseRow(tombstones.getValue(index));
        }
        var crowdedIndexes = new BitSet();
        for (int index : newIndexes) {
            if (!space.acceptsNewRow(keys.getHash(index), space.tryTakeRow(keys.getHash(index)))) {
                crowdedIndexes.set(index);
            }
        }
        return crowdedIndexes;
    }

    private void deleteKeys(ShardTable table, KeyBatch deletedKeys, KeyBatch writtenKeys, DormantEdit edit) {
        Arrays.stream(findPositions(table.getStore(), deletedKeys))
                .filter(position -> position != RowStore.NO_POSITION)
                .forEach(tombstoneSelector::selectRow);
        DormantTier tier = table.getDormantTier();
        if (tier != null && table.hasUsedDisk()) {
            edit.deleteKeys(tier, deletedKeys, writtenKeys);
        }
    }

    private static StoredRows convertRow(RowShape shape, RowValues rows, int index, long clockMillis) {
        var weights = new short[shape.weightCount()];
        rows.getWeights()
                .substring(index * weights.length * Short.BYTES, (index + 1) * weights.length * Short.BYTES)
                .asReadOnlyByteBuffer()
                .order(ByteOrder.LITTLE_ENDIAN)
                .asShortBuffer()
                .get(weights);
        return StoredRows.createRow(
                shape,
                rows.getKeys().getFeatures().byteAt(index),
                rows.getKeys().getIds(index),
                weights,
                rows.getOptimizerStates(index),
                rows.getEventCounts(index),
                clockMillis - rows.getIdleMillis(index));
    }

    /** Returns the index of each distinct key's last occurrence. */
    private static int[] findLastIndexes(KeyBatch keys) {
        var lastIndexes = new int[keys.getSize()];
        int distinctCount = 0;
        // Open addressing. A slot has one more than its key's index in lastIndexes.
        var slots = new int[4 * Integer.highestOneBit(keys.getSize() + 1)];
        for (int index = 0; index < keys.getSize(); index++) {
            int slot = (int) KeyBatch.hashForIndex(keys.getHash(index)) & (slots.length - 1);
            while (slots[slot] != 0 && !isSameKey(keys, index, lastIndexes[slots[slot] - 1])) {
                slot = (slot + 1) & (slots.length - 1);
            }
            if (slots[slot] == 0) {
                slots[slot] = ++distinctCount;
            }
            lastIndexes[slots[slot] - 1] = index;
        }
        return Arrays.copyOf(lastIndexes, distinctCount);
    }

    private static boolean isSameKey(KeyBatch keys, int index, int otherIndex) {
        return keys.getId(index) == keys.getId(otherIndex) && keys.getFeature(index) == keys.getFeature(otherIndex);
    }

    private EncodedStep finishStep(
            ShardTable table,
            RowValues rows,
            DormantEdit edit,
            int insertedCount,
            int updatedCount,
            int evictedCount,
            RandomGenerator random) {
        StepWriter.Columns columns = writer.finishWholeRowStep(
                table.getLayout(), table.getMinVersion() + 1, tombstoneSelector.getSortedTombstones(), rows);
        return new EncodedStep(
                columns.rows(),
                columns.optimizer(),
                edit.buildChanges(table.getLayout().getRowBytes(), random),
                insertedCount,
                updatedCount,
                0,
                evictedCount);
    }

    private int[] findPositions(RowStore store, KeyBatch keys) {
        var positions = new int[keys.getSize()];
        RowStore[] singleStore = {store};
        KeyLookup.forEachBlock(positions.length, (start, count) -> {
            lookup.findRows(singleStore, store.getFormat(), keys, start, count);
            for (int offset = 0; offset < count; offset++) {
                positions[start + offset] = lookup.getPosition(offset);
            }
        });
        return positions;
    }
}
