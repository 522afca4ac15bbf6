package dev.tuvalu.table;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowUpdates;
import dev.tuvalu.core.data.Schema;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Computes the next step of a shard from its table, without changing the table. Use one encoder per shard, on the
 * table's writer thread. Expiry advances only through {@link #encodeStep}, so an idle owner calls it for empty steps
 * too.
 */
public final class StepEncoder {
    private static final EncodedStep EMPTY_STEP = new EncodedStep(ByteString.EMPTY, ByteString.EMPTY, 0, 0, 0, 0);

    /** The rows whose weights and updates stay in the L1 cache between computing and rounding. */
    private static final int BLOCK_ROWS = 32;

    private final UpdateEncoding encoding;
    private final long maxRowCount;
    private final TombstoneSelector tombstoneSelector;
    private final ActivationSelector activationSelector;
    private final KeyLookup lookup = new KeyLookup();
    private final StepWriter writer;
    private final IntList updatedPositions = new IntList();
    private final int dimension;
    private final short[][] blockWeights;
    private final float[][] blockUpdates;
    private long rowCapacity = Long.MAX_VALUE;
    private int activeRowLimit = ShardTable.ALL_ROWS;

    /** The number of further rows that the current step may insert. */
    private long insertionBudget;

    public StepEncoder(Schema schema, TableSettings settings) {
        encoding = settings.updateEncoding();
        maxRowCount = settings.getMaxShardRows(schema.shardCount());
        tombstoneSelector = new TombstoneSelector(schema);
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

    /** Sets the number of rows per segment that scorers store, into which later steps move the trained rows. */
    public void setActiveRowLimit(int activeRowLimit) {
        this.activeRowLimit = activeRowLimit;
    }

    /**
     * Encodes the step that follows the version of a readable table with optimizer state. The result is valid only for
     * that version. After a failed append the call may be repeated, with the same or other updates.
     *
     * @param clockMillis the shard clock, which must also be passed to {@link ShardTable#applyStep}
     */
    public EncodedStep encodeStep(ShardTable table, RowUpdates updates, long clockMillis, RandomGenerator random) {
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
        activationSelector.startStep(activeRowLimit, table.getLayout().segmentCount(), clockMillis);
        RowStore[] singleStore = {store};
        var limit = new RowLimit(store.getRowCount(), maxRowCount, rowCapacity);
        // Only a step with more keys than the table can hold omits new rows, and needs the count of its resident keys.
        long maxInsertedCount = keyCount > limit.countInsertableRows(0)
                ? limit.countInsertableRows(countResidentKeys(store, updates.getKeys()))
                : keyCount;
        insertionBudget = maxInsertedCount;
        KeyLookup.forEachBlock(keyCount, (start, count) -> {
            lookup.findRows(singleStore, store.getFormat(), updates.getKeys(), start, count);
            for (int from = 0; from < count; from += BLOCK_ROWS) {
                int to = Math.min(count, from + BLOCK_ROWS);
                computeUpdates(store.getFormat(), updates, start, from, to);
                writeRows(updates.getKeys(), start, from, to);
            }
        });

        int updatedCount = updatedPositions.getSize();
        int insertedCount = (int) (maxInsertedCount - insertionBudget);
        int omittedCount = keyCount - updatedCount - insertedCount;
        tombstoneSelector.startStep(store, updatedPositions);
        int expiredCount = tombstoneSelector.selectExpiredRows(store, version, clockMillis);
        int evictedCount = tombstoneSelector.selectEvictedRows(store, insertedCount, limit, random);
        if (keyCount + expiredCount + evictedCount == 0) {
            return EMPTY_STEP;
        }
        activationSelector.writeActivations(
                store, row -> tombstoneSelector.isExpired(store.getFormat(), row, clockMillis), random, writer);
        StepWriter.Columns columns =
                writer.finishStep(table.getLayout(), version, tombstoneSelector.getSortedTombstones());
        return new EncodedStep(
                columns.rows(),
                columns.optimizer(),
                insertedCount + omittedCount,
                updatedCount,
                expiredCount,
                evictedCount + omittedCount);
    }

    private static long countResidentKeys(RowStore store, KeyBatch keys) {
        return IntStream.range(0, keys.getSize())
                .filter(index -> store.findPosition(keys.getHash(index), keys.getFeature(index), keys.getId(index))
                        != RowStore.NO_POSITION)
                .count();
    }

    /** Computing and rounding are long dependency chains. In separate loops, the processor overlaps several rows. */
    private void computeUpdates(RowFormat format, RowUpdates updates, int start, int from, int to) {
        for (int offset = from; offset < to; offset++) {
            int index = start + offset;
            long row = lookup.getAddress(offset);
            short[] weights = blockWeights[offset - from];
            if (row == RowFormat.ABSENT_ROW) {
                Arrays.fill(weights, (short) 0);
                updates.initializeRow(index, weights, 0);
            } else {
                format.readWeights(row, weights, 0);
                updatedPositions.addValue(lookup.getPosition(offset));
            }
            int optimizerState = updates.computeUpdate(
                    index,
                    weights,
                    0,
                    format.getEventCount(row),
                    format.getOptimizerState(row),
                    blockUpdates[offset - from]);
            writer.writeOptimizerEntry(index, optimizerState, updates.getEventCount(index));
        }
    }

    private void writeRows(KeyBatch keys, int start, int from, int to) {
        for (int offset = from; offset < to; offset++) {
            int index = start + offset;
            int position = lookup.getPosition(offset);
            short[] weights = blockWeights[offset - from];
            float[] update = blockUpdates[offset - from];
            if (position == RowStore.NO_POSITION) {
                if (insertionBudget == 0) {
                    continue;
                }
                insertionBudget--;
            }
            activationSelector.recordUpdate(index, position);
            if (position == RowStore.NO_POSITION
                    || encoding == UpdateEncoding.ABSOLUTE
                    || !writer.writeUpdate(index, position, weights, update)) {
                writer.writeKeyedRow(
                        index,
                        keys.getFeature(index),
                        keys.getId(index),
                        position != RowStore.NO_POSITION,
                        weights,
                        update);
            }
        }
    }
}
