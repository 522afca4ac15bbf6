package dev.tuvalu.table.memory;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.table.TableLayout;
import java.lang.invoke.VarHandle;
import java.util.BitSet;

/**
 * The rows and the index of one segment. One thread writes; {@link #getReclaimCount} is safe on any thread.
 *
 * <p>The writer increments {@code reclaimCount} after it makes a row or an index unreachable and before it reuses that
 * memory. A lookup during which the count is constant is therefore right about every key that the writer has not
 * changed. The count has no "in progress" value, so a descheduled writer cannot make a reader wait.
 */
public final class Segment {
    /** An index is rebuilt at this multiple of its rebuilt capacity, which a demotion of a quarter of the rows does not reach. */
    private static final double MAX_INDEX_CAPACITY_RATIO = 1.4;

    private final int number;
    private final RowFormat format;
    private final RowPages rowPages;
    private final TableAllocator allocator;
    private final int maxRowCount;
    private final BitSet freeRows = new BitSet(0);
    /** The index descriptors of all segments of the table. */
    private final IndexDescriptors descriptors;

    private volatile int reclaimCount;
    /** No row below this index is free. */
    private int lowestFreeRow;

    private int rowIndexLimit;
    private int rowCount;

    Segment(int number, RowFormat format, RowPages rowPages, IndexDescriptors descriptors, TableAllocator allocator) {
        this.number = number;
        this.format = format;
        this.rowPages = rowPages;
        this.descriptors = descriptors;
        this.allocator = allocator;
        this.maxRowCount = getMaxRowCount(descriptors.getSegmentCount());
    }

    /** Returns the most rows that the index entries and the positions of one segment can address. */
    public static int getMaxRowCount(int segmentCount) {
        return Math.min(SegmentIndex.MAX_ROW_INDEX, Integer.MAX_VALUE / segmentCount);
    }

    /**
     * Returns the capacity of an index that is rebuilt at {@code rowCount}: a fifth more, which is all that the memory
     * budget allows. A small index grows by the rows of the largest page, whose entries take a seventh of that page's memory.
     */
    public static int computeIndexCapacity(int rowCount) {
        return rowCount + Math.max(rowCount / 5, TableLayout.MAX_ROWS_PER_PAGE);
    }

    public int getRowCount() {
        return rowCount;
    }

    /** Returns one more than the highest row index that was used since {@link #releaseUnusedMemory}. */
    public int getRowIndexLimit() {
        return rowIndexLimit;
    }

    /** Returns the lowest index from {@code rowIndex} that is not free, which is at least the row index limit if there is no row. */
    public int findUsedRow(int rowIndex) {
        return freeRows.nextClearBit(rowIndex);
    }

    /** Returns whether the row at {@code rowIndex}, which is below the row index limit, is free. */
    public boolean isRowFree(int rowIndex) {
        return freeRows.get(rowIndex);
    }

    int getReclaimCount() {
        return reclaimCount;
    }

    /** Returns the position of the next inserted row, or one shortly before it. */
    int estimateNextPosition() {
        return rowPages.getPosition(number, rowCount < rowIndexLimit ? lowestFreeRow : rowIndexLimit);
    }

    public long getRowAddress(int rowIndex) {
        return rowPages.getAddress(rowPages.getPosition(number, rowIndex));
    }

    /** Allocates the lowest free row for an absent key and returns its address. Its other fields are zero. */
    long insertRow(long hash, int feature, long id) {
        return occupyRow(rowCount < rowIndexLimit ? takeFreeRow() : appendRow(), hash, feature, id);
    }

    /** Allocates the free row at {@code rowIndex}, which is below the row index limit, and returns its address. */
    long insertRowAt(int rowIndex, long hash, int feature, long id) {
        freeRows.clear(rowIndex);
        return occupyRow(rowIndex, hash, feature, id);
    }

    /** Exchanges two rows, either of which may be free. {@code buffer} is the address of memory for two rows. */
    public void swapRows(int firstIndex, int secondIndex, long buffer) {
        long secondBuffer = buffer + format.rowBytes();
        detachRow(firstIndex, buffer);
        detachRow(secondIndex, secondBuffer);
        attachRow(secondIndex, buffer);
        attachRow(firstIndex, secondBuffer);
    }

    void removeRow(int rowIndex) {
        long row = getRowAddress(rowIndex);
        SegmentIndex.removeEntry(descriptors.getDescriptor(number), hashRowKey(row), rowIndex);
        format.markFree(row);
        incrementReclaimCount();
        NativeMemory.clearBytes(row, format.rowBytes());
        freeRows.set(rowIndex);
        lowestFreeRow = Math.min(lowestFreeRow, rowIndex);
        rowCount--;
    }

    /** Releases the pages after the last row, and shrinks an oversized index. No later position depends on either. */
    public void releaseUnusedMemory() {
        int previousLimit = rowIndexLimit;
        rowIndexLimit = freeRows.previousClearBit(previousLimit - 1) + 1;
        freeRows.clear(rowIndexLimit, previousLimit);
        rowPages.releasePages(number, rowIndexLimit, previousLimit);
        if (SegmentIndex.getCapacity(descriptors.getDescriptor(number))
                > MAX_INDEX_CAPACITY_RATIO * computeIndexCapacity(rowCount)) {
            replaceIndex();
        }
    }

    /** Indexes the rows below {@code limit}, which the caller has written to the pages of this empty segment. */
    void indexImportedRows(int limit) {
        rowIndexLimit = limit;
        for (int rowIndex = 0; rowIndex < limit; rowIndex++) {
            if (format.getFeature(getRowAddress(rowIndex)) == RowFormat.NO_FEATURE) {
                freeRows.set(rowIndex);
            }
        }
        rowCount = limit - freeRows.cardinality();
        if (rowCount > 0) {
            replaceIndex();
        }
    }

    /** Frees the index and leaves the segment empty. The caller clears or frees the rows. */
    void clearRows() {
        publishIndex(SegmentIndex.EMPTY_DESCRIPTOR);
        freeRows.clear();
        lowestFreeRow = 0;
        rowIndexLimit = 0;
        rowCount = 0;
    }

    private long occupyRow(int rowIndex, long hash, int feature, long id) {
        if (rowCount >= SegmentIndex.getCapacity(descriptors.getDescriptor(number))) {
            replaceIndex();
        }
        long row = getRowAddress(rowIndex);
        format.writeKey(row, feature, id);
        SegmentIndex.addEntry(descriptors.getDescriptor(number), hash, rowIndex);
        rowCount++;
        return row;
    }

    private void detachRow(int rowIndex, long buffer) {
        NativeMemory.copyBytes(getRowAddress(rowIndex), buffer, format.rowBytes());
        if (format.getFeature(buffer) != RowFormat.NO_FEATURE) {
            removeRow(rowIndex);
        }
    }

    private void attachRow(int rowIndex, long buffer) {
        if (format.getFeature(buffer) != RowFormat.NO_FEATURE) {
            long row = insertRowAt(rowIndex, hashRowKey(buffer), format.getFeature(buffer), format.getId(buffer));
            NativeMemory.copyBytes(buffer, row, format.rowBytes());
        }
    }

    private int takeFreeRow() {
        lowestFreeRow = freeRows.nextSetBit(lowestFreeRow);
        freeRows.clear(lowestFreeRow);
        return lowestFreeRow;
    }

    private int appendRow() {
        if (rowIndexLimit == maxRowCount) {
            throw new TuvaluException(
                    ErrorCode.TOO_LARGE,
                    "Segment %d is full at %d rows; create the cluster with more table.segments or cluster.shards"
                            .formatted(number, maxRowCount));
        }
        if (rowPages.isPageStart(rowIndexLimit)) {
            rowPages.reservePage(number, rowIndexLimit);
        }
        return rowIndexLimit++;
    }

    private void replaceIndex() {
        long descriptor = SegmentIndex.allocateIndex(allocator, computeIndexCapacity(rowCount));
        long row = 0;
        for (int rowIndex = 0; rowIndex < rowIndexLimit; rowIndex++) {
            row = rowPages.isPageStart(rowIndex) ? getRowAddress(rowIndex) : row + format.rowBytes();
            if (format.getFeature(row) != RowFormat.NO_FEATURE) {
                SegmentIndex.addEntry(descriptor, hashRowKey(row), rowIndex);
            }
        }
        publishIndex(descriptor);
    }

    private void publishIndex(long descriptor) {
        long previousDescriptor = descriptors.getDescriptor(number);
        descriptors.setDescriptor(number, descriptor);
        incrementReclaimCount();
        SegmentIndex.freeIndex(allocator, previousDescriptor);
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
    private void incrementReclaimCount() {
        reclaimCount++;
        VarHandle.storeStoreFence();
    }

    private long hashRowKey(long row) {
        return KeyBatch.hashKey(format.getFeature(row), format.getId(row));
    }
}
