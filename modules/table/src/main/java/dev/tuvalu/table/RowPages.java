package dev.tuvalu.table;

import java.util.Arrays;

/**
 * Maps row positions to addresses. A <i>run</i> is {@link #ROWS_PER_RUN} consecutive rows of one segment, and a
 * <i>page</i> holds the same run of each segment of a group. Pages never move. One thread writes; {@link #getAddress} is
 * safe on any thread and for any position.
 *
 * <p>Larger groups make the page table small enough to stay in the cache, but every segment then takes the memory of the
 * largest in its group. See journal/table-layout.md.
 */
final class RowPages {
    private static final int RUN_BITS = 7;
    static final int ROWS_PER_RUN = 1 << RUN_BITS;
    static final long[] NO_PAGES = {};

    private final TableAllocator allocator;
    private final int rowBytes;
    private final int segmentBits;
    private final int segmentMask;
    private final int groupBits;
    private final int groupMask;
    /** Page addresses at {@code runIndex * groupCount + group}; 0 where a group has no such page. */
    private volatile long[] pages = NO_PAGES;

    RowPages(TableLayout layout, TableAllocator allocator) {
        this.allocator = allocator;
        this.rowBytes = layout.getRowBytes();
        this.segmentBits = Integer.numberOfTrailingZeros(layout.segmentCount());
        this.segmentMask = layout.segmentCount() - 1;
        this.groupBits = Integer.numberOfTrailingZeros(layout.getSegmentsPerPage());
        this.groupMask = layout.getSegmentsPerPage() - 1;
    }

    int getPosition(int segment, int rowIndex) {
        return rowIndex << segmentBits | segment;
    }

    /** Returns the segment of a position or of a key hash; both keep it in their lowest bits. */
    int getSegment(long positionOrHash) {
        return (int) positionOrHash & segmentMask;
    }

    int getRowIndex(int position) {
        return position >>> segmentBits;
    }

    /** Returns the address of a row, or {@link RowFormat#ABSENT_ROW} if its page is not allocated. */
    long getAddress(int position) {
        return getAddress(pages, position);
    }

    long getAddress(long[] pageTable, int position) {
        return getAddressInPage(getPage(pageTable, getEntry(position)), position);
    }

    /** Returns the current page table, which may lack pages that are added later. */
    long[] getPageTable() {
        return pages;
    }

    /** Returns the index of a position's page in the page table. */
    int getEntry(int position) {
        return getPosition(getSegment(position), getRowIndex(position) >>> RUN_BITS) >>> groupBits;
    }

    /** Returns a page's address, or 0 if it is not allocated. */
    static long getPage(long[] pageTable, int entry) {
        return entry < pageTable.length ? pageTable[entry] : 0;
    }

    long getAddressInPage(long page, int position) {
        int rowInPage = (position & groupMask) << RUN_BITS | (getRowIndex(position) & (ROWS_PER_RUN - 1));
        return page == 0 ? RowFormat.ABSENT_ROW : page + (long) rowInPage * rowBytes;
    }

    /** Returns the address of the run that starts at {@code rowIndex}, after allocating its page if that is absent. */
    long reserveRun(int segment, int rowIndex) {
        int position = getPosition(segment, rowIndex);
        int entry = getEntry(position);
        if (entry >= pages.length) {
            pages = Arrays.copyOf(
                    pages, Math.max((entry | segmentMask >>> groupBits) + 1, pages.length + pages.length / 4));
        }
        if (pages[entry] == 0) {
            pages[entry] = allocator.allocateBlock(getPageBytes());
        }
        return getAddress(position);
    }

    /** Sets a segment's rows below {@code rowIndexLimit} to zero. Their pages stay allocated. */
    void clearRuns(int segment, int rowIndexLimit) {
        for (int rowIndex = 0; rowIndex < rowIndexLimit; rowIndex += ROWS_PER_RUN) {
            NativeMemory.clearBytes(getAddress(getPosition(segment, rowIndex)), (long) ROWS_PER_RUN * rowBytes);
        }
    }

    void freePages() {
        long[] freedPages = pages;
        pages = NO_PAGES;
        Arrays.stream(freedPages).filter(page -> page != 0).forEach(page -> allocator.freeBlock(page, getPageBytes()));
    }

    private long getPageBytes() {
        return (long) (ROWS_PER_RUN << groupBits) * rowBytes;
    }
}
