package dev.tuvalu.table;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.data.KeyBatch;

/**
 * Applies steps to a store, on its writer thread. {@link #prepareStep} refuses a bad step and changes nothing;
 * {@link #applyStep} records each row in the undo log before it changes it.
 */
final class StepApplier {
    private final RowStore store;
    private final RowStore[] singleStore;
    private final RowFormat format;
    private final long[] segmentVersions;
    private final StepColumns columns;
    private final KeyLookup lookup = new KeyLookup();
    private long[] updateRows = new long[0];
    private long[] tombstoneRows = new long[0];
    private long baseVersion;

    /** Receives the prefetching loads, which the compiler would otherwise remove. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSink;

    /** {@code segmentVersions} is the table's array, which selects the segments that a step applies to. */
    StepApplier(RowStore store, long[] segmentVersions) {
        this.store = store;
        this.singleStore = new RowStore[] {store};
        this.format = store.getFormat();
        this.segmentVersions = segmentVersions;
        this.columns = new StepColumns(store.getLayout());
    }

    /** Parses and validates a step, and returns its number of changes. */
    int prepareStep(long version, ByteString rows, ByteString optimizer) {
        baseVersion = version - 1;
        columns.parseStep(version, rows, optimizer);
        IntList updates = columns.getUpdatePositions();
        IntList tombstones = columns.getTombstonePositions();
        updateRows = resolveRows(updates, updateRows);
        tombstoneRows = resolveRows(tombstones, tombstoneRows);
        return columns.getKeys().getSize() + updates.getSize() + tombstones.getSize();
    }

    /** Applies the prepared step. Tombstones precede insertions, so a full table reuses rows instead of growing. */
    void applyStep(UndoLog undoLog, long clockMillis) {
        applyUpdates(undoLog, clockMillis);
        applyTombstones(undoLog);
        int keyCount = columns.getKeys().getSize();
        for (int start = 0; start < keyCount; start += KeyLookup.BLOCK_SIZE) {
            applyKeyedRows(undoLog, clockMillis, start, Math.min(KeyLookup.BLOCK_SIZE, keyCount - start));
        }
    }

    /** Returns the address of each position, or {@link RowFormat#ABSENT_ROW} where the step skips the segment. */
    private long[] resolveRows(IntList positions, long[] reusable) {
        int count = positions.getSize();
        long[] rows = reusable.length >= count ? reusable : new long[2 * count];
        for (int index = 0; index < count; index++) {
            int position = positions.getValue(index);
            rows[index] = isSelected(position) ? store.getAddress(position) : RowFormat.ABSENT_ROW;
        }
        int sink = 0;
        for (int index = 0; index < count; index++) {
            sink += (int) format.getId(rows[index]);
            if (format.getFeature(rows[index]) == RowFormat.NO_FEATURE && isSelected(positions.getValue(index))) {
                throw Envelope.ROW_COLUMN.createFailure(
                        "it changes position %d, which is free at version %d", positions.getValue(index), baseVersion);
            }
        }
        prefetchSink = sink;
        return rows;
    }

    private void applyUpdates(UndoLog undoLog, long clockMillis) {
        int firstChange = columns.getKeys().getSize();
        int count = columns.getUpdatePositions().getSize();
        for (int index = 0; index < count; index++) {
            long row = updateRows[index];
            if (row != RowFormat.ABSENT_ROW) {
                undoLog.appendEntry(format.getFeature(row), format.getId(row), row);
                columns.applyUpdate(index, row);
                recordTraining(row, firstChange + index, clockMillis);
            }
        }
    }

    private void applyTombstones(UndoLog undoLog) {
        IntList positions = columns.getTombstonePositions();
        for (int index = 0; index < positions.getSize(); index++) {
            long row = tombstoneRows[index];
            if (row != RowFormat.ABSENT_ROW) {
                undoLog.appendEntry(format.getFeature(row), format.getId(row), row);
                store.removeRow(positions.getValue(index));
            }
        }
    }

    private void applyKeyedRows(UndoLog undoLog, long clockMillis, int start, int count) {
        KeyBatch keys = columns.getKeys();
        lookup.findRows(singleStore, format, keys, start, count);
        for (int offset = 0; offset < count; offset++) {
            long hash = lookup.getHash(offset);
            if (isSelected(hash)) {
                int feature = keys.getFeature(start + offset);
                long id = keys.getId(start + offset);
                long row = lookup.getAddress(offset);
                if (row == RowFormat.ABSENT_ROW) {
                    // An earlier row of this block may have inserted the same key.
                    row = store.getAddress(store.findPosition(hash, feature, id));
                }
                undoLog.appendEntry(feature, id, row);
                if (row == RowFormat.ABSENT_ROW) {
                    row = store.insertRow(hash, feature, id);
                }
                columns.copyKeyedWeights(start + offset, row);
                recordTraining(row, start + offset, clockMillis);
            }
        }
    }

    private void recordTraining(long row, int change, long clockMillis) {
        if (format.hasOptimizerState()) {
            store.recordTraining(row, columns.getOptimizerState(change), columns.getEventCount(change), clockMillis);
        }
    }

    private boolean isSelected(long positionOrHash) {
        return segmentVersions[(int) positionOrHash & (segmentVersions.length - 1)] == baseVersion;
    }
}
