package dev.tuvalu.table.step;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowOperations;
import dev.tuvalu.core.proto.DormantChanges;
import dev.tuvalu.table.ActiveRegion;
import dev.tuvalu.table.SegmentVersions;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.UndoLog;
import dev.tuvalu.table.dormant.DormantTier;
import dev.tuvalu.table.dormant.StoredRows;
import dev.tuvalu.table.memory.IntList;
import dev.tuvalu.table.memory.KeyLookup;
import dev.tuvalu.table.memory.RowFormat;
import dev.tuvalu.table.memory.RowPages;
import dev.tuvalu.table.memory.RowStore;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies steps to a store, on its writer thread. {@link #prepareStep} rejects an invalid step and changes nothing;
 * {@link #applyStep} records each row in the undo log before it changes it.
 */
public final class StepApplier {
    private final RowStore store;
    private final RowStore[] singleStore;
    private final RowFormat format;
    private final SegmentVersions segmentVersions;
    private final ActiveRegion activeRegion;
    private final MemorySegment swapBuffer;
    private final StepColumns columns;
    private final KeyLookup lookup = new KeyLookup();
    private final long[] selectedRows = new long[KeyLookup.BLOCK_SIZE];
    private final int[] selectedPositions = new int[KeyLookup.BLOCK_SIZE];
    private final int[] selectedIndexes = new int[KeyLookup.BLOCK_SIZE];
    private long baseVersion;

    /** {@code segmentVersions} selects the segments that a step applies to. */
    public StepApplier(RowStore store, SegmentVersions segmentVersions, ActiveRegion activeRegion) {
        this.store = store;
        this.singleStore = new RowStore[] {store};
        this.format = store.getFormat();
        this.segmentVersions = segmentVersions;
        this.activeRegion = activeRegion;
        this.swapBuffer = Arena.ofAuto().allocate(2L * format.rowBytes());
        this.columns = new StepColumns(store.getLayout());
    }

    /** Parses and validates a step, and returns its number of changes. */
    public int prepareStep(long version, ByteString rows, ByteString optimizer) {
        baseVersion = version - 1;
        columns.parseStep(version, rows, optimizer);
        return columns.getKeys().getSize()
                + columns.getUpdatePositions().getSize()
                + columns.getTombstonePositions().getSize()
                + 2 * columns.getActivatedKeys().getSize();
    }

    /** Applies the prepared step. Tombstones and relocations precede insertions, so a full table reuses rows and pages instead of growing. */
    public void applyStep(UndoLog undoLog, long clockMillis) {
        KeyLookup.forEachBlock(
                skipDormantRows(columns.getUpdatePositions()),
                (start, count) -> applyUpdates(undoLog, clockMillis, start, count));
        KeyLookup.forEachBlock(
                skipDormantRows(columns.getTombstonePositions()),
                (start, count) -> applyTombstones(undoLog, start, count));
        int relocationCount = columns.countRelocations();
        KeyLookup.forEachBlock(relocationCount, (start, count) -> applyActivations(undoLog, start, count));
        for (int index = 0; index < columns.getTombstonePositions().getSize(); index++) {
            releaseIfSelected(columns.getTombstonePositions().getValue(index));
        }
        for (int index = 0; index < relocationCount; index++) {
            releaseIfSelected(columns.getActivationTarget(index));
        }
        KeyLookup.forEachBlock(
                columns.getKeys().getSize(), (start, count) -> applyKeyedRows(undoLog, clockMillis, start, count));
        KeyLookup.forEachBlock(
                columns.getActivatedKeys().getSize() - relocationCount,
                (start, count) -> applyActivations(undoLog, relocationCount + start, count));
    }

    /** A scorer keeps its pages, because an activation may target a free row after the last one that it stores. */
    public void releaseUnusedMemory(int position) {
        if (activeRegion.getRowLimit() == ShardTable.ALL_ROWS) {
            store.selectSegment(position).releaseUnusedMemory();
        }
    }

    private void releaseIfSelected(int position) {
        if (isSelected(position)) {
            releaseUnusedMemory(position);
        }
    }

    /** Applies the part of a step that concerns the disks, after its row column. A scorer has no {@code tier}. */
    public void applyDormantChanges(long version, DormantChanges changes, @Nullable DormantTier tier) {
        baseVersion = version - 1;
        KeyBatch keys = RowOperations.decodeKeys(changes.getRemovedKeys());
        for (int index = 0; index < keys.getSize(); index++) {
            long hash = keys.getHash(index);
            if (isSelected(hash) && index >= changes.getPromotedCount()) {
                recordDormantChange(hash);
            } else if (isSelected(hash) && format.hasOptimizerState()) {
                long row = store.getAddress(store.findPosition(hash, keys.getFeature(index), keys.getId(index)));
                checkState(
                        row != RowFormat.ABSENT_ROW,
                        "The step of version %s promotes a row that it does not insert",
                        version);
                store.setOptimizerFields(
                        row,
                        format.getOptimizerState(row),
                        format.getEventCount(row) + changes.getRemovedEventCounts(index),
                        format.getUpdateMillis(row));
            }
        }
        var added = new StoredRows(
                store.getLayout().getRowShape().withOptimizerState(true),
                changes.getAddedRows().toByteArray());
        IntStream.range(0, added.getCount())
                .mapToLong(added::getHash)
                .filter(this::isSelected)
                .forEach(this::recordDormantChange);
        if (tier != null) {
            tier.applyChanges(changes, keys, added, version, this::isSelected);
        }
    }

    /** Records the changes at those of the ascending {@code positions} that are dormant, and counts the others. */
    private int skipDormantRows(IntList positions) {
        int activeCount = positions.getSize();
        while (activeCount > 0 && !activeRegion.containsPosition(positions.getValue(activeCount - 1))) {
            int position = positions.getValue(--activeCount);
            if (isSelected(position)) {
                recordDormantChange(position);
            }
        }
        return activeCount;
    }

    private void applyUpdates(UndoLog undoLog, long clockMillis, int start, int count) {
        int selectedCount = selectRows(columns.getUpdatePositions(), start, count);
        undoLog.appendEntries(selectedRows, selectedPositions, selectedCount);
        for (int offset = 0; offset < selectedCount; offset++) {
            columns.applyUpdate(selectedIndexes[offset], selectedRows[offset]);
        }
        int firstChange = columns.getKeys().getSize();
        for (int offset = 0; offset < selectedCount && format.hasOptimizerState(); offset++) {
            recordTraining(selectedRows[offset], firstChange + selectedIndexes[offset], clockMillis);
        }
    }

    private void applyTombstones(UndoLog undoLog, int start, int count) {
        int selectedCount = selectRows(columns.getTombstonePositions(), start, count);
        undoLog.recordKeyChange();
        undoLog.appendEntries(selectedRows, selectedPositions, selectedCount);
        for (int offset = 0; offset < selectedCount; offset++) {
            int removedPosition = selectedPositions[offset];
            recordDormantChange(removedPosition);
            store.removeRow(removedPosition);
        }
    }

    /**
     * Lists the rows of a block of positions whose segments are at the step's base version, and returns their number.
     * Only those are prefetched, because a loading table repeats each recent step for a few segments at a time.
     */
    private int selectRows(IntList positions, int start, int count) {
        int selectedCount = 0;
        for (int index = start; index < start + count; index++) {
            int position = positions.getValue(index);
            if (isSelected(position)) {
                selectedPositions[selectedCount] = position;
                selectedIndexes[selectedCount++] = index;
            }
        }
        store.getPages().locateRows(selectedPositions, selectedRows, selectedCount);
        lookup.prefetchRows(selectedRows, selectedCount, format);
        for (int offset = 0; offset < selectedCount; offset++) {
            if (format.getFeature(selectedRows[offset]) == RowFormat.NO_FEATURE) {
                throw new IllegalStateException(
                        "This copy has diverged from its log: a step changes position %d, which is free at version %d"
                                .formatted(selectedPositions[offset], baseVersion));
            }
        }
        return selectedCount;
    }

    private void applyKeyedRows(UndoLog undoLog, long clockMillis, int start, int count) {
        KeyBatch keys = columns.getKeys();
        lookup.findRows(singleStore, format, keys, start, count);
        lookup.prefetchInsertions(store, count);
        undoLog.recordKeyChange();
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
                if (row == RowFormat.ABSENT_ROW && isDormant(start + offset, hash)) {
                    recordDormantChange(hash);
                    continue;
                }
                undoLog.appendEntry(feature, id, row);
                if (row == RowFormat.ABSENT_ROW) {
                    row = store.insertRow(hash, feature, id);
                }
                columns.copyKeyedWeights(start + offset, row);
                if (columns.hasWholeEntries()) {
                    columns.copyWholeEntry(start + offset, store, row, clockMillis);
                } else {
                    recordTraining(row, start + offset, clockMillis);
                }
            }
        }
    }

    /** Returns whether a full table has a keyed row, which this table lacks, outside the active region. */
    private boolean isDormant(int keyedIndex, long hash) {
        return columns.isResident(keyedIndex) || store.selectSegment(hash).getRowCount() == activeRegion.getRowLimit();
    }

    private void applyActivations(UndoLog undoLog, int start, int count) {
        // Only prefetches: an earlier activation of the block may change a position.
        lookup.findRows(singleStore, format, columns.getActivatedKeys(), start, count);
        for (int offset = 0; offset < count; offset++) {
            selectedRows[offset] = store.getAddress(columns.getActivationTarget(start + offset));
        }
        lookup.prefetchRows(selectedRows, count, format);
        undoLog.recordKeyChange();
        for (int index = start; index < start + count; index++) {
            int target = columns.getActivationTarget(index);
            if (isSelected(target) && activeRegion.containsPosition(target)) {
                activateRow(undoLog, index, target);
            }
        }
    }

    private void activateRow(UndoLog undoLog, int index, int target) {
        KeyBatch keys = columns.getActivatedKeys();
        int source = store.findPosition(keys.getHash(index), keys.getFeature(index), keys.getId(index));
        recordDormantChange(target);
        long targetRow = store.getAddress(target);
        boolean isOccupied = format.getFeature(targetRow) != RowFormat.NO_FEATURE;
        if (isOccupied) {
            undoLog.appendEntry(format.getFeature(targetRow), format.getId(targetRow), targetRow);
        }
        undoLog.appendEntry(keys.getFeature(index), keys.getId(index), store.getAddress(source));
        if (source != RowStore.NO_POSITION) {
            RowPages pages = store.getPages();
            store.selectSegment(target)
                    .swapRows(pages.getRowIndex(source), pages.getRowIndex(target), swapBuffer.address());
            return;
        }
        if (isOccupied) {
            store.removeRow(target);
        }
        columns.copyActivatedWeights(
                index, store.insertRowAt(target, keys.getHash(index), keys.getFeature(index), keys.getId(index)));
    }

    private void recordDormantChange(long positionOrHash) {
        activeRegion.recordChange(positionOrHash, baseVersion + 1);
    }

    private void recordTraining(long row, int change, long clockMillis) {
        if (format.hasOptimizerState()) {
            store.recordTraining(row, columns.getOptimizerState(change), columns.getEventCount(change), clockMillis);
        }
    }

    private boolean isSelected(long positionOrHash) {
        return segmentVersions.getVersion(positionOrHash) == baseVersion;
    }
}
