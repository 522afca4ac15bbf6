package dev.tuvalu.table.memory;

import dev.tuvalu.table.TableLayout;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * Maps row positions to addresses. A <i>page</i> is the memory of {@link TableLayout#rowsPerPage} consecutive rows of one segment.
 * A released page stays in the table, for any segment. One thread writes; {@link #getAddress} is safe on any thread and for any position.
 */
public final class RowPages {
    static final long[] NO_PAGES = {};

    private final TableAllocator allocator;
    private final int rowBytes;
    private final int pageBits;
    private final int pageMask;
    private final int segmentBits;
    private final int segmentMask;
    /** The addresses of the released pages, which are zeroed. */
    private final Deque<Long> releasedPages = new ArrayDeque<>();
    /** Page addresses at {@code pageIndex * segmentCount + segment}; 0 where a segment has no such page. */
    private volatile long[] pages = NO_PAGES;

    RowPages(TableLayout layout, TableAllocator allocator) {
        this.allocator = allocator;
        this.rowBytes = layout.getRowBytes();
        this.pageBits = Integer.numberOfTrailingZeros(layout.rowsPerPage());
        this.pageMask = layout.rowsPerPage() - 1;
        this.segmentBits = Integer.numberOfTrailingZeros(layout.segmentCount());
        this.segmentMask = layout.segmentCount() - 1;
    }

    public int getRowsPerPage() {
        return pageMask + 1;
    }

    /** Returns whether the row at {@code rowIndex} is the first of its page. */
    public boolean isPageStart(int rowIndex) {
        return (rowIndex & pageMask) == 0;
    }

    /** Returns the number of pages, released ones included. Safe on any thread. */
    public long getPageCount() {
        return allocator.getAllocatedBytes() / getPageBytes();
    }

    public int getPosition(int segment, int rowIndex) {
        return rowIndex << segmentBits | segment;
    }

    /** Returns the segment of a position or of a key hash; both keep it in their lowest bits. */
    public int getSegment(long positionOrHash) {
        return (int) positionOrHash & segmentMask;
    }

    public int getRowIndex(int position) {
        return position >>> segmentBits;
    }

    /** Returns the address of a row, or {@link RowFormat#ABSENT_ROW} if its page is not allocated. */
    long getAddress(int position) {
        return getAddressInPage(getPage(pages, getEntry(position)), position);
    }

    /** Writes the addresses of the first {@code count} {@code positions}. A large page table misses the cache, so its loads have their own loop. */
    public void locateRows(int[] positions, long[] addresses, int count) {
        long[] pageTable = pages;
        for (int index = 0; index < count; index++) {
            addresses[index] = getEntry(positions[index]);
        }
        for (int index = 0; index < count; index++) {
            addresses[index] = getPage(pageTable, (int) addresses[index]);
        }
        for (int index = 0; index < count; index++) {
            addresses[index] = getAddressInPage(addresses[index], positions[index]);
        }
    }

    /** Returns the current page table, which may lack pages that are added later. */
    long[] getPageTable() {
        return pages;
    }

    /** Returns the index of a position's page in the page table. */
    int getEntry(int position) {
        return getPosition(getSegment(position), getRowIndex(position) >>> pageBits);
    }

    /** Returns a page's address, or 0 if it is not allocated. */
    static long getPage(long[] pageTable, int entry) {
        return entry < pageTable.length ? pageTable[entry] : 0;
    }

    long getAddressInPage(long page, int position) {
        int rowInPage = getRowIndex(position) & pageMask;
        return page == 0 ? RowFormat.ABSENT_ROW : page + (long) rowInPage * rowBytes;
    }

    /** Returns the address of the page that starts at {@code rowIndex}, after allocating it if it is absent. */
    public long reservePage(int segment, int rowIndex) {
        int position = getPosition(segment, rowIndex);
        int entry = getEntry(position);
        if (entry >= pages.length) {
            pages = Arrays.copyOf(pages, Math.max((entry | segmentMask) + 1, pages.length + pages.length / 4));
        }
        if (pages[entry] == 0) {
            pages[entry] = releasedPages.isEmpty() ? allocator.allocateBlock(getPageBytes()) : releasedPages.pop();
        }
        return getAddress(position);
    }

    /** Sets a segment's rows below {@code rowIndexLimit} to zero. Their pages stay allocated. */
    void clearPages(int segment, int rowIndexLimit) {
        for (int rowIndex = 0; rowIndex < rowIndexLimit; rowIndex += getRowsPerPage()) {
            NativeMemory.clearBytes(getAddress(getPosition(segment, rowIndex)), getPageBytes());
        }
    }

    /** Releases the zeroed pages that a segment no longer needs after its row index limit fell from {@code previousLimit}. */
    void releasePages(int segment, int rowIndexLimit, int previousLimit) {
        for (int page = Math.ceilDiv(rowIndexLimit, getRowsPerPage()); page << pageBits < previousLimit; page++) {
            int entry = getEntry(getPosition(segment, page << pageBits));
            releasedPages.push(pages[entry]);
            pages[entry] = 0;
        }
    }

    void freePages() {
        long[] freedPages = pages;
        pages = NO_PAGES;
        Arrays.stream(freedPages).filter(page -> page != 0).forEach(page -> allocator.freeBlock(page, getPageBytes()));
        releasedPages.forEach(page -> allocator.freeBlock(page, getPageBytes()));
        releasedPages.clear();
    }

    private long getPageBytes() {
        return (long) getRowsPerPage() * rowBytes;
    }
}
