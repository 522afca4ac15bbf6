package dev.tuvalu.table;

import static com.google.common.base.Preconditions.checkState;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import java.lang.ref.Cleaner;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/**
 * The pool of off-heap pages that all tables of a process share. Thread-safe.
 *
 * <p>Pages come in a few fixed sizes and are reused, so the resident size follows the largest use and does not
 * fragment. A page stays mapped until the pool is unreachable, also after {@link #close}: an optimistic reader may read
 * a freed page and discard the result.
 */
public final class TableMemory implements AutoCloseable {
    private static final long MAX_SLAB_BYTES = 64 << 20;
    private static final long NO_PAGE = 0;
    private static final Cleaner CLEANER = Cleaner.create();

    private final long limitBytes;
    private final List<Slab> slabs = new CopyOnWriteArrayList<>();
    /** The head of each page size's free list, which is linked through the pages' first 8 bytes. */
    private final Map<Integer, Long> freePagesBySize = new HashMap<>();

    private long nextSlabBytes = Slab.MIN_SIZE_BYTES;
    private long nextAddress;
    private long endAddress;
    private long usedBytes;
    private volatile boolean closed;

    /** Creates a pool without a limit. */
    public TableMemory() {
        this(0);
    }

    /** Creates a pool that hands out at most {@code limitBytes}, or any amount if that is 0. */
    public TableMemory(long limitBytes) {
        this.limitBytes = limitBytes;
        List<Slab> slabsToFree = slabs;
        CLEANER.register(this, () -> slabsToFree.forEach(Slab::freeMemory));
    }

    /** Returns the size of the pages that open tables hold: their rows and indexes. */
    public synchronized long getUsedBytes() {
        return usedBytes;
    }

    /** Releases the physical memory and closes every table. The tables' writer threads must have stopped. */
    @Override
    public synchronized void close() {
        closed = true;
        usedBytes = 0;
        slabs.forEach(Slab::discardContents);
    }

    boolean isClosed() {
        return closed;
    }

    /** Returns the addresses of zeroed pages; {@code pageBytes} is a multiple of the cache line size. */
    long[] allocatePages(int pageCount, int pageBytes) {
        long[] pages = takePages(pageCount, pageBytes);
        for (long page : pages) {
            NativeMemory.clearBytes(page, pageBytes);
        }
        return pages;
    }

    synchronized void freePage(long address, int pageBytes) {
        if (!closed) {
            NativeMemory.putLong(address, freePagesBySize.getOrDefault(pageBytes, NO_PAGE));
            freePagesBySize.put(pageBytes, address);
            usedBytes -= pageBytes;
        }
    }

    private synchronized long[] takePages(int pageCount, int pageBytes) {
        checkState(!closed, "The table memory is closed");
        long requestedBytes = (long) pageCount * pageBytes;
        if (limitBytes > 0 && usedBytes + requestedBytes > limitBytes) {
            throw new TuvaluException(
                    ErrorCode.TOO_LARGE,
                    ("The model does not fit: tables use %d bytes and need %d more, but table.max_memory is %d bytes."
                                    + " Add machines, or lower serving.copies or table.max_rows")
                            .formatted(usedBytes, requestedBytes, limitBytes));
        }
        long[] pages = new long[pageCount];
        Arrays.setAll(pages, _ -> takePage(pageBytes));
        usedBytes += requestedBytes;
        return pages;
    }

    private long takePage(int pageBytes) {
        long freePage = freePagesBySize.getOrDefault(pageBytes, NO_PAGE);
        if (freePage != NO_PAGE) {
            freePagesBySize.put(pageBytes, NativeMemory.getLong(freePage));
            return freePage;
        }
        while (nextAddress + pageBytes > endAddress) {
            addSlab();
        }
        nextAddress += pageBytes;
        return nextAddress - pageBytes;
    }

    private void addSlab() {
        Slab slab = Slab.allocateSlab(nextSlabBytes);
        slabs.add(slab);
        nextAddress = slab.address();
        endAddress = slab.address() + slab.sizeBytes();
        nextSlabBytes = Math.min(2 * nextSlabBytes, MAX_SLAB_BYTES);
    }
}
