package dev.tuvalu.table.step;

import dev.tuvalu.table.eviction.MemoryShare;
import dev.tuvalu.table.eviction.TombstoneSelector;
import dev.tuvalu.table.memory.IntList;
import dev.tuvalu.table.memory.RowStore;
import java.util.stream.IntStream;

/**
 * Keeps a table whose segments are uneven within the pages of its capacity. If a step's insertions would exceed them, it relocates the last
 * rows of sparse segments to their free positions, which releases pages for the growing ones. It counts pages of the
 * capacity's {@linkplain MemoryShare#selectRowsPerPage size}, because the copies' own sizes differ. Not thread-safe.
 */
public final class SegmentCompactor {
    /** Beyond one row for each that it inserts, a step relocates at most this size. */
    private static final int MAX_RELOCATED_BYTES = 8 << 20;

    private final TombstoneSelector tombstones;
    private final IntList sourcePositions = new IntList();
    private final IntList targetPositions = new IntList();

    SegmentCompactor(TombstoneSelector tombstones) {
        this.tombstones = tombstones;
    }

    /**
     * Writes the step's relocations, and returns whether it has any. Must follow its updates and tombstones.
     *
     * @param insertedSegments the segment of each row that the step inserts into memory
     * @param residentCapacity the rows that the nodes' memory holds
     */
    boolean writeRelocations(RowStore store, IntList insertedSegments, long residentCapacity, StepWriter writer) {
        sourcePositions.clear();
        targetPositions.clear();
        int segmentCount = store.getLayout().segmentCount();
        var share = new MemoryShare(residentCapacity, segmentCount);
        int rowsPerPage = share.selectRowsPerPage();
        int segmentPageCount = Math.ceilDiv(share.getPeakCount(), rowsPerPage);
        int insertedCount = insertedSegments.getSize();
        if (insertedCount == 0
                || Math.ceilDiv(store.getMaxRowIndexLimit() + insertedCount, rowsPerPage) <= segmentPageCount) {
            return false;
        }
        int[] rowCounts = countRowsAfterStep(store, insertedSegments);
        long previousPageCount = 0;
        long nextPageCount = 0;
        for (int segment = 0; segment < segmentCount; segment++) {
            int rowIndexLimit = store.getSegment(segment).getRowIndexLimit();
            previousPageCount += Math.ceilDiv(rowIndexLimit, rowsPerPage);
            nextPageCount += Math.ceilDiv(Math.max(rowCounts[segment], rowIndexLimit), rowsPerPage);
        }
        // A table above its capacity keeps the pages that it has.
        long excessCount = Math.min(
                nextPageCount - Math.max((long) segmentPageCount * segmentCount, previousPageCount),
                Math.ceilDiv(
                        insertedCount + MAX_RELOCATED_BYTES / store.getLayout().getRowBytes(), rowsPerPage));
        for (int segment = 0; segment < segmentCount && excessCount > 0; segment++) {
            int pageCount = Math.ceilDiv(store.getSegment(segment).getRowIndexLimit(), rowsPerPage);
            int releasedCount = (int) Math.min(excessCount, pageCount - Math.ceilDiv(rowCounts[segment], rowsPerPage));
            if (releasedCount > 0) {
                selectRelocations(store, segment, (pageCount - releasedCount) * rowsPerPage);
                excessCount -= releasedCount;
            }
        }
        if (sourcePositions.getSize() == 0) {
            return false;
        }
        writer.writeRelocations(store, sourcePositions, targetPositions);
        return true;
    }

    /** Returns whether the latest relocations include an expired row, whose target the expiry scan may have passed. */
    boolean relocatesExpiredRow(RowStore store, long clockMillis) {
        return IntStream.range(0, sourcePositions.getSize())
                .mapToLong(index -> store.getAddress(sourcePositions.getValue(index)))
                .anyMatch(row -> tombstones.isExpired(store.getFormat(), row, clockMillis));
    }

    private int[] countRowsAfterStep(RowStore store, IntList insertedSegments) {
        int[] rowCounts = IntStream.range(0, store.getLayout().segmentCount())
                .map(segment -> store.getSegment(segment).getRowCount())
                .toArray();
        for (int index = 0; index < insertedSegments.getSize(); index++) {
            rowCounts[insertedSegments.getValue(index)]++;
        }
        IntList positions = tombstones.getSortedTombstones();
        for (int index = 0; index < positions.getSize(); index++) {
            rowCounts[store.getPages().getSegment(positions.getValue(index))]--;
        }
        return rowCounts;
    }

    /** Gives each remaining row from {@code firstRowIndex} on the lowest position that is free after the tombstones. */
    private void selectRelocations(RowStore store, int segment, int firstRowIndex) {
        int targetIndex = 0;
        for (int rowIndex = firstRowIndex; rowIndex < store.getSegment(segment).getRowIndexLimit(); rowIndex++) {
            if (isRowRetained(store, segment, rowIndex)) {
                while (isRowRetained(store, segment, targetIndex)) {
                    targetIndex++;
                }
                sourcePositions.addValue(store.getPages().getPosition(segment, rowIndex));
                targetPositions.addValue(store.getPages().getPosition(segment, targetIndex++));
            }
        }
    }

    private boolean isRowRetained(RowStore store, int segment, int rowIndex) {
        return !store.getSegment(segment).isRowFree(rowIndex)
                && !tombstones.hasTombstone(store.getPages().getPosition(segment, rowIndex));
    }
}
