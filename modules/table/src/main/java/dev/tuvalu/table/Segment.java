package dev.tuvalu.table;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.data.KeyBatch;
import java.lang.foreign.Arena;
import java.lang.invoke.VarHandle;
import java.util.BitSet;

/**
 * The rows and the index of one segment. One thread writes; {@link #findPosition} is safe on any thread.
 *
 * <p>The writer increments {@code reclaimCount} after it makes a row or an index unreachable and before it reuses that
 * memory. A lookup during which the count is constant is therefore right about every key that the writer has not
 * changed. The count has no "in progress" value, so a descheduled writer cannot make a reader wait.
 */
final class Segment {
    static final int NO_POSITION = -1;
    /** The index of every segment that has never had a row. It is never written. */
    private static final long EMPTY_INDEX_PAGE =
            Arena.global().allocate(KeyIndex.PAGE_BYTES, Long.BYTES).address();

    private final int number;
    private final RowFormat format;
    private final RowPages rowPages;
    private final TableMemory memory;
    private final int maxRowCount;
    private final BitSet freeRows = new BitSet(0);
    private volatile long[] indexPages = {EMPTY_INDEX_PAGE};
    private volatile int reclaimCount;
    /** No row below this index is free. */
    private int lowestFreeRow;

    private int rowIndexLimit;
    private int rowCount;

    Segment(int number, RowFormat format, RowPages rowPages, TableMemory memory) {
        this.number = number;
        this.format = format;
        this.rowPages = rowPages;
        this.memory = memory;
        this.maxRowCount = Math.min(KeyIndex.MAX_ROW_INDEX, rowPages.getRowIndex(Integer.MAX_VALUE));
    }

    int getRowCount() {
        return rowCount;
    }

    /** Returns one more than the highest row index that was ever used. */
    int getRowIndexLimit() {
        return rowIndexLimit;
    }

    int getReclaimCount() {
        return reclaimCount;
    }

    long getRowAddress(int rowIndex) {
        return rowPages.getAddress(rowPages.getPosition(number, rowIndex));
    }

    long getHomeBucketAddress(long hash) {
        long[] pages = indexPages;
        return KeyIndex.getBucketAddress(pages, KeyIndex.getHomeBucket(pages, hash));
    }

    /** Returns the position of a key's row, or {@link #NO_POSITION}. */
    int findPosition(long hash, int feature, long id) {
        return probeIndex(hash, feature, id, true);
    }

    /** Returns the position of the first entry whose tag matches, without reading a row, or {@link #NO_POSITION}. */
    int findCandidatePosition(long hash) {
        return probeIndex(hash, RowFormat.NO_FEATURE, 0, false);
    }

    /** Allocates the lowest free row for an absent key and returns its address. Its other fields are zero. */
    long insertRow(long hash, int feature, long id) {
        if (indexPages[0] == EMPTY_INDEX_PAGE) {
            replaceIndex(1);
        } else if (rowCount >= indexPages.length * KeyIndex.MAX_ENTRIES_PER_PAGE) {
            replaceIndex(indexPages.length + Math.max(1, indexPages.length / 5));
        }
        int rowIndex = rowCount < rowIndexLimit ? takeFreeRow() : appendRow();
        long row = getRowAddress(rowIndex);
        format.writeKey(row, feature, id);
        KeyIndex.addEntry(indexPages, hash, rowIndex);
        rowCount++;
        return row;
    }

    void removeRow(int rowIndex) {
        long row = getRowAddress(rowIndex);
        KeyIndex.removeEntry(indexPages, hashRowKey(row), rowIndex);
        format.markFree(row);
        announceReclaim();
        NativeMemory.clearBytes(row, format.rowBytes());
        freeRows.set(rowIndex);
        lowestFreeRow = Math.min(lowestFreeRow, rowIndex);
        rowCount--;
    }

    /** Indexes the rows below {@code limit}, which the caller has written to the pages of this empty segment. */
    void adoptRows(int limit) {
        rowIndexLimit = limit;
        for (int rowIndex = 0; rowIndex < limit; rowIndex++) {
            if (format.getFeature(getRowAddress(rowIndex)) == RowFormat.NO_FEATURE) {
                freeRows.set(rowIndex);
            }
        }
        rowCount = limit - freeRows.cardinality();
        if (rowCount > 0) {
            // The spare eighth keeps the segments of a restored table from all growing at once.
            replaceIndex(Math.ceilDiv(rowCount + rowCount / 8, KeyIndex.MAX_ENTRIES_PER_PAGE));
        }
    }

    /** Frees all memory and leaves the segment empty. */
    void clearRows() {
        publishIndex(new long[] {EMPTY_INDEX_PAGE});
        rowPages.freePages(number);
        freeRows.clear();
        lowestFreeRow = 0;
        rowIndexLimit = 0;
        rowCount = 0;
    }

    private int probeIndex(long hash, int feature, long id, boolean comparesKeys) {
        long[] pages = indexPages;
        int bucket = KeyIndex.getHomeBucket(pages, hash);
        int homeBucket = bucket;
        do {
            long address = KeyIndex.getBucketAddress(pages, bucket);
            long header = NativeMemory.getLong(address);
            for (long slots = KeyIndex.matchSlots(header, hash); slots != 0; slots &= slots - 1) {
                int position = rowPages.getPosition(number, KeyIndex.getRowIndex(address, slots));
                if (!comparesKeys || format.hasKey(rowPages.getAddress(position), feature, id)) {
                    return position;
                }
            }
            if (!KeyIndex.hasOverflow(header)) {
                break;
            }
            bucket = KeyIndex.getNextBucket(pages, bucket);
        } while (bucket != homeBucket);
        return NO_POSITION;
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
        if (rowIndexLimit % RowPages.ROWS_PER_PAGE == 0) {
            rowPages.addPage(number, rowIndexLimit);
        }
        return rowIndexLimit++;
    }

    private void replaceIndex(int pageCount) {
        long[] pages = memory.allocatePages(pageCount, KeyIndex.PAGE_BYTES);
        for (int rowIndex = 0; rowIndex < rowIndexLimit; rowIndex++) {
            long row = getRowAddress(rowIndex);
            if (format.getFeature(row) != RowFormat.NO_FEATURE) {
                KeyIndex.addEntry(pages, hashRowKey(row), rowIndex);
            }
        }
        publishIndex(pages);
    }

    private void publishIndex(long[] pages) {
        long[] previousPages = indexPages;
        indexPages = pages;
        announceReclaim();
        if (previousPages[0] != EMPTY_INDEX_PAGE) {
            for (long page : previousPages) {
                memory.freePage(page, KeyIndex.PAGE_BYTES);
            }
        }
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
    private void announceReclaim() {
        reclaimCount++;
        VarHandle.storeStoreFence();
    }

    private long hashRowKey(long row) {
        return KeyBatch.hashKey(format.getFeature(row), format.getId(row));
    }
}
