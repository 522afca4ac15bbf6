package dev.tuvalu.table.step;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowUpdates;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.DormantChanges;
import dev.tuvalu.core.proto.ExpiryScan;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.TableSettings;
import dev.tuvalu.table.codec.UpdateCodec;
import dev.tuvalu.table.codec.UpdateEncoding;
import dev.tuvalu.table.dormant.StoredRows;
import dev.tuvalu.table.eviction.DemotionSelector;
import dev.tuvalu.table.eviction.DormantEdit;
import dev.tuvalu.table.eviction.DormantInput;
import dev.tuvalu.table.eviction.EvictionSelector;
import dev.tuvalu.table.eviction.RowLimit;
import dev.tuvalu.table.eviction.TombstoneSelector;
import dev.tuvalu.table.memory.IntList;
import dev.tuvalu.table.memory.KeyLookup;
import dev.tuvalu.table.memory.RowFormat;
import dev.tuvalu.table.memory.RowStore;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the next step of a shard from its table, without changing the table. Use one encoder per shard, on the
 * table's writer thread. Expiry advances only through {@link #encodeStep}, so an idle owner calls it for empty steps
 * too.
 */
public final class StepEncoder {
    private static final EncodedStep EMPTY_STEP =
            new EncodedStep(ByteString.EMPTY, ByteString.EMPTY, DormantChanges.getDefaultInstance(), 0, 0, 0, 0);

    /** The rows whose weights and updates stay in the L1 cache between computing and rounding. */
    private static final int BLOCK_ROWS = 32;

    private final UpdateEncoding encoding;
    private final long maxRowCount;
    private final TombstoneSelector tombstoneSelector;
    private final EvictionSelector evictionSelector;
    private final SegmentCompactor compactor;
    private final ActivationSelector activationSelector;
    private final DemotionSelector demotionSelector = new DemotionSelector();
    private final KeyLookup lookup = new KeyLookup();
    private final StepWriter writer;
    private final IntList updatedPositions = new IntList();
    private final IntList insertedSegments = new IntList();
    private final int dimension;
    private final short[][] blockWeights;
    private final float[][] blockUpdates;
    private final int[] blockOptimizerStates = new int[BLOCK_ROWS];
    private final @Nullable StoredRows[] blockDormantRows = new StoredRows[BLOCK_ROWS];
    private long rowCapacity = Long.MAX_VALUE;
    private long memoryCapacity = Long.MAX_VALUE;
    private int activeRowLimit = ShardTable.ALL_ROWS;

    private long expiryDelayMillis;
    private ExpiryScan committedScan = ExpiryScan.getDefaultInstance();

    /** The scan after the step of {@link #proposedVersion}, which is committed once the table has that version. */
    private ExpiryScan proposedScan = committedScan;

    private long proposedVersion = ShardTable.NO_VERSION;

    public StepEncoder(Schema schema, TableSettings settings) {
        encoding = settings.updateEncoding();
        maxRowCount = settings.getMaxShardRows(schema.shardCount());
        tombstoneSelector = new TombstoneSelector(schema);
        evictionSelector = new EvictionSelector(tombstoneSelector);
        compactor = new SegmentCompactor(tombstoneSelector);
        activationSelector = new ActivationSelector(schema.shardCount());
        writer = new StepWriter(UpdateCodec.createCodec(schema.getTableDimension(), encoding.getBitsPerWeight()));
        dimension = schema.getTableDimension();
        blockWeights = new short[BLOCK_ROWS][dimension + 1];
        blockUpdates = new float[BLOCK_ROWS][dimension + 1];
    }

    /**
     * Sets the row count beyond which the table must not grow: there each new row displaces an idle one. Unlike {@code
     * table.max_rows}, it never shrinks a table that already has more rows.
     */
    public void setRowCapacity(long rowCapacity) {
        this.rowCapacity = rowCapacity;
    }

    /** Sets the row count beyond which idle rows move to the disks; {@code Long.MAX_VALUE} moves none. */
    public void setMemoryCapacity(long memoryCapacity) {
        this.memoryCapacity = memoryCapacity;
    }

    /** Sets the number of rows per segment that scorers store, into which later steps move the trained rows. */
    public void setActiveRowLimit(int activeRowLimit) {
        this.activeRowLimit = activeRowLimit;
    }

    /** Makes the next step continue {@code scan}, and expire only rows that are over {@code delayMillis} past their TTL. */
    public void resumeExpiry(ExpiryScan scan, long delayMillis) {
        committedScan = scan;
        proposedScan = scan;
        expiryDelayMillis = delayMillis;
    }

    /** Returns the scan's progress after the step that was encoded last. */
    public ExpiryScan getExpiryScan() {
        return proposedScan;
    }

    /** Returns {@code scan} with the credit to visit every run at once, so that it finds an expired row that was relocated. */
    public static ExpiryScan grantFullCycle(ExpiryScan scan) {
        return scan.toBuilder().setRunCredit(Integer.MAX_VALUE).build();
    }

    /** Encodes the next step of a table without dormant rows. */
    public EncodedStep encodeStep(ShardTable table, RowUpdates updates, long clockMillis, RandomGenerator random) {
        checkArgument(table.getDormantRowCount() == 0, "table has dormant rows, which need a DormantInput");
        return encodeStep(table, updates, new DormantInput(), clockMillis, random);
    }

    /**
     * Encodes the step that follows the version of a readable table with optimizer state. The result is valid only for
     * that version. After a failed append the call may be repeated, with the same or other updates.
     *
     * @param clockMillis the shard clock, which must also be passed to {@link ShardTable#applyStep}
     */
    public EncodedStep encodeStep(
            ShardTable table, RowUpdates updates, DormantInput dormantInput, long clockMillis, RandomGenerator random) {
        checkArgument(table.getLayout().hasOptimizerState(), "table has no optimizer state");
        checkState(
                table.getReadView() != null,
                "table is not at one version: minVersion=%s, maxVersion=%s",
                table.getMinVersion(),
                table.getMaxVersion());
        checkArgument(
                table.getLayout().dimension() == dimension,
                "table has dimension %s; expected %s",
                table.getLayout().dimension(),
                dimension);
        long version = table.getMinVersion() + 1;
        RowStore store = table.getStore();
        int keyCount = updates.getKeys().getSize();
        writer.startStep(keyCount, random.nextInt());
        updatedPositions.clear();
        insertedSegments.clear();
        activationSelector.startStep(activeRowLimit, table.getLayout().segmentCount(), clockMillis);
        RowStore[] singleStore = {store};
        var edit = new DormantEdit(dormantInput, table);
        demotionSelector.startStep(table, updates.getKeys(), memoryCapacity);
        var limit = new RowLimit(table.getRowCount(), maxRowCount, rowCapacity);
        BitSet omittedKeys = selectOmittedKeys(store, updates, edit, limit);
        var space = new SegmentSpace(
                table, keyCount, SegmentSpace.computeTrainingLimit(table, rowCapacity, memoryCapacity), memoryCapacity);
        KeyLookup.forEachBlock(keyCount, (start, count) -> {
            lookup.findRows(singleStore, store.getFormat(), updates.getKeys(), start, count);
            for (int from = 0; from < count; from += BLOCK_ROWS) {
                int to = Math.min(count, from + BLOCK_ROWS);
                computeUpdates(store.getFormat(), updates, edit, start, from, to);
                for (int offset = from; offset < to; offset++) {
                    if (lookup.getPosition(offset) != RowStore.NO_POSITION) {
                        updateRow(updates, start + offset, offset - from, lookup.getPosition(offset));
                    } else if (!omittedKeys.get(start + offset)
                            && !tryInsertRow(table, updates, edit, space, start + offset, offset - from, clockMillis)) {
                        omittedKeys.set(start + offset);
                    }
                }
            }
        });

        int updatedCount = updatedPositions.getSize() + edit.getUpdatedCount();
        int omittedCount = omittedKeys.cardinality();
        int insertedCount = keyCount - updatedCount - omittedCount;
        tombstoneSelector.startStep(store, updatedPositions);
        int expiredCount = expireRows(store, updates.getKeys(), edit, version, clockMillis);
        int evictedCount = evictionSelector.selectRows(store, edit, insertedCount, limit, random);
        demotionSelector.selectRows(table, tombstoneSelector, edit, clockMillis);
        DormantChanges dormant = edit.buildChanges(store.getFormat().rowBytes(), random);
        if (keyCount + expiredCount + evictedCount + dormant.getRewrittenSegmentsCount() == 0) {
            return EMPTY_STEP;
        }
        if (!compactor.writeRelocations(store, insertedSegments, Math.min(rowCapacity, memoryCapacity), writer)) {
            // After a relocation, the target of an activation could be in a released page.
            activationSelector.writeActivations(
                    store, row -> tombstoneSelector.isExpired(store.getFormat(), row, clockMillis), random, writer);
        } else if (compactor.relocatesExpiredRow(store, clockMillis)) {
            proposedScan = grantFullCycle(proposedScan);
        }
        StepWriter.Columns columns =
                writer.finishStep(table.getLayout(), version, tombstoneSelector.getSortedTombstones());
        return new EncodedStep(
                columns.rows(),
                columns.optimizer(),
                dormant,
                insertedCount + omittedCount,
                updatedCount,
                expiredCount,
                evictedCount + omittedCount);
    }

    /** Returns the indexes of the new keys that do not fit beside the updated rows: those with the fewest events, and then the earliest. */
    private static BitSet selectOmittedKeys(RowStore store, RowUpdates updates, DormantEdit edit, RowLimit limit) {
        var omittedKeys = new BitSet(0);
        KeyBatch keys = updates.getKeys();
        if (keys.getSize() > limit.getLimit()) {
            IntStream.range(0, keys.getSize())
                    .filter(index -> edit.findRow(keys.getHash(index), keys.getFeature(index)) == null
                            && store.findPosition(keys.getHash(index), keys.getFeature(index), keys.getId(index))
                                    == RowStore.NO_POSITION)
                    .boxed()
                    .sorted(Comparator.comparingInt(updates::getEventCount))
                    .limit(keys.getSize() - limit.getLimit())
                    .forEach(omittedKeys::set);
        }
        return omittedKeys;
    }

    /** Returns the number of rows that expire in the step of {@code version}. */
    private int expireRows(RowStore store, KeyBatch keys, DormantEdit edit, long version, long clockMillis) {
        if (version != proposedVersion) {
            committedScan = proposedScan;
        }
        proposedVersion = version;
        proposedScan = tombstoneSelector.selectExpiredRows(store, committedScan, clockMillis - expiryDelayMillis);
        int residentCount = tombstoneSelector.getTombstoneCount();
        edit.dropObsoleteRows(keys, Math.max(0, TombstoneSelector.MAX_TOMBSTONES_PER_STEP - residentCount));
        return residentCount + edit.getDroppedCount();
    }

    /** Computing and rounding are long dependency chains. In separate loops, the processor overlaps several rows. */
    private void computeUpdates(RowFormat format, RowUpdates updates, DormantEdit edit, int start, int from, int to) {
        for (int offset = from; offset < to; offset++) {
            int index = start + offset;
            long row = lookup.getAddress(offset);
            short[] weights = blockWeights[offset - from];
            long eventCount = format.getEventCount(row);
            int previousState = format.getOptimizerState(row);
            if (row != RowFormat.ABSENT_ROW) {
                format.readWeights(row, weights, 0);
                updatedPositions.addValue(lookup.getPosition(offset));
            } else {
                StoredRows dormantRow =
                        edit.findRow(lookup.getHash(offset), updates.getKeys().getFeature(index));
                blockDormantRows[offset - from] = dormantRow;
                if (dormantRow == null) {
                    Arrays.fill(weights, (short) 0);
                    updates.initializeRow(index, weights, 0);
                } else {
                    dormantRow.readWeights(0, weights, 0);
                    eventCount = dormantRow.getEventCount(0);
                    previousState = dormantRow.getOptimizerState(0);
                }
            }
            int optimizerState =
                    updates.computeUpdate(index, weights, 0, eventCount, previousState, blockUpdates[offset - from]);
            blockOptimizerStates[offset - from] = optimizerState;
            writer.writeOptimizerEntry(index, optimizerState, updates.getEventCount(index));
        }
    }

    private void updateRow(RowUpdates updates, int index, int blockRow, int position) {
        KeyBatch keys = updates.getKeys();
        short[] weights = blockWeights[blockRow];
        float[] update = blockUpdates[blockRow];
        activationSelector.recordUpdate(index, position);
        if (encoding == UpdateEncoding.ABSOLUTE || !writer.writeUpdate(index, position, weights, update)) {
            writer.writeKeyedRow(
                    index, keys.getFeature(index), keys.getId(index), /* isResident= */ true, weights, update);
        }
    }

    /** Writes a row that is new or dormant. Returns false for a new row whose segment is full. */
    private boolean tryInsertRow(
            ShardTable table,
            RowUpdates updates,
            DormantEdit edit,
            SegmentSpace space,
            int index,
            int blockRow,
            long clockMillis) {
        StoredRows dormantRow = blockDormantRows[blockRow];
        KeyBatch keys = updates.getKeys();
        short[] weights = blockWeights[blockRow];
        boolean fitsInMemory = space.tryTakeRow(keys.getHash(index));
        if (dormantRow == null && !space.acceptsNewRow(keys.getHash(index), fitsInMemory)) {
            return false;
        }
        if (fitsInMemory && demotionSelector.tryInsertRow(keys.getHash(index))) {
            insertedSegments.addValue(table.getStore().getPages().getSegment(keys.getHash(index)));
            writer.writeKeyedRow(
                    index,
                    keys.getFeature(index),
                    keys.getId(index),
                    /* isResident= */ false,
                    weights,
                    blockUpdates[blockRow]);
            if (dormantRow != null) {
                edit.promoteRow(dormantRow);
            }
            return true;
        }
        long eventCount = updates.getEventCount(index);
        if (dormantRow != null) {
            eventCount += dormantRow.getEventCount(0);
            edit.replaceRow(dormantRow);
        }
        writer.roundRow(weights, blockUpdates[blockRow]);
        edit.addRow(StoredRows.createRow(
                table.getLayout().getRowShape(),
                keys.getFeature(index),
                keys.getId(index),
                weights,
                blockOptimizerStates[blockRow],
                eventCount,
                clockMillis));
        return true;
    }
}
