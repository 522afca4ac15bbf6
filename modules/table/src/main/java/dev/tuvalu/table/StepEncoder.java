package dev.tuvalu.table;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowUpdates;
import dev.tuvalu.core.data.Schema;
import java.util.Arrays;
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
    private final IntList insertedKeys = new IntList();
    private final short[] weights;
    private final float[] update;
    /** For each key that has a row: its position in the upper half and its index in the lower half. */
    private long[] residentKeys = new long[0];

    private int residentCount;

    public StepEncoder(Schema schema, TableSettings settings) {
        encoding = settings.updateEncoding();
        maxRowCount = settings.maxRows() == 0 ? Long.MAX_VALUE : Math.ceilDiv(settings.maxRows(), schema.shardCount());
        tombstoneSelector = new TombstoneSelector(schema);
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
        long version = table.getMinVersion() + 1;
        RowStore store = table.getStore();
        tombstoneSelector.startStep(store);
        classifyKeys(store, updates.getKeys());
        int insertedCount = insertedKeys.getSize();
        int expiredCount = tombstoneSelector.selectExpiredRows(store, version, clockMillis);
        int evictedCount = tombstoneSelector.selectEvictedRows(store, insertedCount, maxRowCount, random);
        int changeCount = insertedCount + residentCount;
        if (changeCount + expiredCount + evictedCount == 0) {
            return EMPTY_STEP;
        }

        int quantizedCount = encoding == UpdateEncoding.ABSOLUTE ? 0 : residentCount;
        var counts = new StepWriter.Counts(changeCount - quantizedCount, quantizedCount, expiredCount + evictedCount);
        var writer = new StepWriter(table.getLayout(), encoding, version, counts, random.nextLong());
        writeInsertedRows(updates, writer);
        writeResidentRows(store, updates, writer);
        writer.finishStep(tombstoneSelector.getSortedTombstones());
        return new EncodedStep(
                writer.getRowColumn(),
                writer.getOptimizerColumn(),
                insertedCount,
                residentCount,
                expiredCount,
                evictedCount);
    }

    private void classifyKeys(RowStore store, KeyBatch keys) {
        if (residentKeys.length < keys.getSize()) {
            residentKeys = new long[2 * keys.getSize()];
        }
        insertedKeys.clear();
        residentCount = 0;
        RowStore[] singleStore = {store};
        for (int start = 0; start < keys.getSize(); start += KeyLookup.BLOCK_SIZE) {
            int count = Math.min(KeyLookup.BLOCK_SIZE, keys.getSize() - start);
            lookup.findRows(singleStore, store.getFormat(), keys, start, count);
            for (int offset = 0; offset < count; offset++) {
                int position = lookup.getPosition(offset);
                int index = start + offset;
                if (position == Segment.NO_POSITION) {
                    insertedKeys.addValue(index);
                } else if (tombstoneSelector.retainRow(position)) {
                    residentKeys[residentCount++] = (long) position << Integer.SIZE | index;
                } else {
                    throw new IllegalArgumentException("updates repeats the key feature=%d, id=%s"
                            .formatted(keys.getFeature(index), Long.toUnsignedString(keys.getId(index))));
                }
            }
        }
    }

    private void writeInsertedRows(RowUpdates updates, StepWriter writer) {
        KeyBatch keys = updates.getKeys();
        for (int entry = 0; entry < insertedKeys.getSize(); entry++) {
            int index = insertedKeys.getValue(entry);
            Arrays.fill(weights, (short) 0);
            updates.initializeRow(index, weights, 0);
            computeUpdate(updates, index, 0, 0, writer);
            writer.writeKeyedRow(keys.getFeature(index), keys.getId(index), weights, update);
        }
    }

    private void writeResidentRows(RowStore store, RowUpdates updates, StepWriter writer) {
        RowFormat format = store.getFormat();
        if (encoding != UpdateEncoding.ABSOLUTE) {
            Arrays.sort(residentKeys, 0, residentCount);
        }
        for (int entry = 0; entry < residentCount; entry++) {
            int position = (int) (residentKeys[entry] >>> Integer.SIZE);
            long row = store.getAddress(position);
            format.readWeights(row, weights, 0);
            computeUpdate(
                    updates,
                    (int) residentKeys[entry],
                    format.getEventCount(row),
                    format.getOptimizerState(row),
                    writer);
            if (encoding == UpdateEncoding.ABSOLUTE) {
                writer.writeKeyedRow(format.getFeature(row), format.getId(row), weights, update);
            } else {
                writer.writeUpdate(position, weights, update);
            }
        }
    }

    private void computeUpdate(RowUpdates updates, int index, long eventCount, int optimizerState, StepWriter writer) {
        int newOptimizerState = updates.computeUpdate(index, weights, 0, eventCount, optimizerState, update);
        writer.writeOptimizerEntry(newOptimizerState, updates.getEventCount(index));
        UpdateCodec.normalizeUpdate(weights, update);
    }
}
