package dev.tuvalu.table;

import java.util.Arrays;

/**
 * Maps row positions to addresses. Rows live in fixed-size pages that belong to one segment each and never move. One
 * thread writes; {@link #getAddress} is safe on any thread and for any position.
 */
final class RowPages {
    private static final int ROWS_PER_PAGE_BITS = 7;
    static final int ROWS_PER_PAGE = 1 << ROWS_PER_PAGE_BITS;
    static final long[] NO_PAGES = {};

    private final TableAllocator allocator;
    private final int rowBytes;
    private final int segmentBits;
    private final int segmentMask;
    /** Page addresses at {@code pageIndex * segmentCount + segment}; 0 where a segment has no such page. */
    private volatile long[] pages = NO_PAGES;

    RowPages(TableLayout layout, TableAllocator allocator) {
        this.allocator = allocator;
        this.rowBytes = layout.getRowBytes();
        this.segmentBits = Integer.numberOfTrailingZeros(layout.segmentCount());
        this.segmentMask = layout.segmentCount() - 1;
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
        return getEntry(getSegment(position), getRowIndex(position));
    }

    /** Returns a page's address, or 0 if it is not allocated. */
    static long getPage(long[] pageTable, int entry) {
        return entry < pageTable.length ? pageTable[entry] : 0;
    }

    long getAddressInPage(long page, int position) {
        return page == 0
                ? RowFormat.ABSENT_ROW
                : page + (long) (getRowIndex(position) & (ROWS_PER_PAGE - 1)) * rowBytes;
    }

    /** Allocates the page that starts at {@code rowIndex} and returns its address. */
    long addPage(int segment, int rowIndex) {
        int entry = getEntry(segment, rowIndex);
        if (entry >= pages.length) {
            pages = Arrays.copyOf(pages, Math.max((entry | segmentMask) + 1, pages.length + pages.length / 4));
        }
        long page = allocator.allocateBlock(getPageBytes());
        pages[entry] = page;
        return page;
    }

    void freePages(int segment) {
        long[] currentPages = pages;
        for (int entry = segment; entry < currentPages.length; entry += segmentMask + 1) {
            if (currentPages[entry] != 0) {
                allocator.freeBlock(currentPages[entry], getPageBytes());
                currentPages[entry] = 0;
            }
        }
    }

    private int getPageBytes() {
        return ROWS_PER_PAGE * rowBytes;
    }

    private int getEntry(int segment, int rowIndex) {
        return getPosition(segment, rowIndex >>> ROWS_PER_PAGE_BITS);
    }
}
