package dev.tuvalu.table;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowUpdates;
import dev.tuvalu.core.data.Schema;
import java.util.random.RandomGenerator;

/**
 * Computes the next step of a shard from its table, without changing the table. Use one encoder per shard, on the
 * table's writer thread. Expiry advances only through {@link #encodeStep}, so an idle owner calls it for heartbeats too.
 */
public final class StepEncoder {
    private static final EncodedStep EMPTY_STEP = new EncodedStep(ByteString.EMPTY, ByteString.EMPTY, 0, 0, 0, 0);

    private final UpdateEncoding encoding;
    private final long maxRowCount;
    private final TombstoneSelector tombstoneSelector;
    private final KeyLookup lookup = new KeyLookup();
    private final StepWriter writer;
    private final IntList updatedPositions = new IntList();
    private final short[] weights;
    private final float[] update;

    public StepEncoder(Schema schema, TableSettings settings) {
        encoding = settings.updateEncoding();
        maxRowCount = settings.maxRows() == 0 ? Long.MAX_VALUE : Math.ceilDiv(settings.maxRows(), schema.shardCount());
        tombstoneSelector = new TombstoneSelector(schema);
        writer = new StepWriter(new UpdateCodec(schema.dimension(), encoding.getBitsPerWeight()));
        weights = new short[schema.dimension() + 1];
        update = new float[schema.dimension() + 1];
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
                table.getSnapshot() != null,
                "table is not at one version: minVersion=%s, maxVersion=%s",
                table.getMinVersion(),
                table.getMaxVersion());
        checkArgument(
                table.getLayout().dimension() == weights.length - 1,
                "table has dimension %s; expected %s",
                table.getLayout().dimension(),
                weights.length - 1);
        long version = table.getMinVersion() + 1;
        RowStore store = table.getStore();
        int keyCount = updates.getKeys().getSize();
        writer.startStep(keyCount, random.nextInt());
        updatedPositions.clear();
        RowStore[] singleStore = {store};
        KeyLookup.forEachBlock(keyCount, (start, count) -> {
            lookup.findRows(singleStore, store.getFormat(), updates.getKeys(), start, count);
            for (int offset = 0; offset < count; offset++) {
                encodeRow(store.getFormat(), updates, start + offset, offset);
            }
        });

        int updatedCount = updatedPositions.getSize();
        int insertedCount = keyCount - updatedCount;
        tombstoneSelector.startStep(store, updatedPositions);
        int expiredCount = tombstoneSelector.selectExpiredRows(store, version, clockMillis);
        int evictedCount = tombstoneSelector.selectEvictedRows(store, insertedCount, maxRowCount, random);
        if (keyCount + expiredCount + evictedCount == 0) {
            return EMPTY_STEP;
        }
        StepWriter.Columns columns =
                writer.finishStep(table.getLayout(), version, tombstoneSelector.getSortedTombstones());
        return new EncodedStep(
                columns.rows(), columns.optimizer(), insertedCount, updatedCount, expiredCount, evictedCount);
    }

    private void encodeRow(RowFormat format, RowUpdates updates, int index, int lookupOffset) {
        int position = lookup.getPosition(lookupOffset);
        long row = lookup.getAddress(lookupOffset);
        format.readWeights(row, weights, 0);
        if (position == RowStore.NO_POSITION) {
            updates.initializeRow(index, weights, 0);
        } else {
            updatedPositions.addValue(position);
        }
        int optimizerState = updates.computeUpdate(
                index, weights, 0, format.getEventCount(row), format.getOptimizerState(row), update);
        if (position == RowStore.NO_POSITION || encoding == UpdateEncoding.ABSOLUTE) {
            KeyBatch keys = updates.getKeys();
            writer.writeKeyedRow(keys.getFeature(index), keys.getId(index), weights, update);
        } else {
            writer.writeUpdate(position, weights, update);
        }
        writer.writeOptimizerEntry(optimizerState, updates.getEventCount(index));
    }
}
