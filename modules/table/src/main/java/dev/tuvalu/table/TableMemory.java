package dev.tuvalu.table;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.math.LongMath;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ForkJoinPool;

/**
 * The pool of off-heap memory that all tables of a process share. Thread-safe.
 *
 * <p>Freed blocks are reused, so the resident size follows the largest use; row pages fill the gaps that growing
 * indexes leave. A block stays mapped until the pool is unreachable, also after {@link #close}: an optimistic reader
 * may read a freed block and discard the result.
 */
public final class TableMemory implements AutoCloseable {
    private static final long MAX_SLAB_BYTES = 64 << 20;
    private static final Cleaner CLEANER = Cleaner.create();

    private final long limitBytes;
    private final List<Slab> slabs = new CopyOnWriteArrayList<>();
    private final FreeExtents freeExtents = new FreeExtents();
    private long nextSlabBytes = Slab.MIN_SIZE_BYTES;
    private volatile long usedBytes;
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

    /** Returns the size of the blocks that open tables hold: their rows and indexes. */
    public long getUsedBytes() {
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

    /** Returns the address of a zeroed block. Sizes, and therefore addresses, are multiples of 64. */
    long allocateBlock(long sizeBytes) {
        long address = takeBlock(sizeBytes);
        NativeMemory.clearBytes(address, sizeBytes);
        return address;
    }

    synchronized void freeBlock(long address, long sizeBytes) {
        if (!closed) {
            freeExtents.addRange(address, sizeBytes);
            usedBytes -= sizeBytes;
        }
    }

    private synchronized long takeBlock(long sizeBytes) {
        checkState(!closed, "TableMemory is closed");
        if (limitBytes > 0 && usedBytes + sizeBytes > limitBytes) {
            throw new TuvaluException(
                    ErrorCode.TOO_LARGE,
                    ("The model does not fit: tables use %d bytes and need %d more, but table.max_memory is %d bytes."
                                    + " Add memory, or set table.max_rows")
                            .formatted(usedBytes, sizeBytes, limitBytes));
        }
        long address = freeExtents.takeRange(sizeBytes).orElseGet(() -> {
            addSlab(Math.max(nextSlabBytes, LongMath.ceilingPowerOfTwo(sizeBytes)));
            return freeExtents.takeRange(sizeBytes).orElseThrow();
        });
        usedBytes += sizeBytes;
        return address;
    }

    private void addSlab(long sizeBytes) {
        Slab slab = Slab.allocateSlab(sizeBytes);
        slabs.add(slab);
        if (sizeBytes >= MAX_SLAB_BYTES) {
            // On a virtual machine, the first touch of a huge page can stall a writer for several milliseconds.
            ForkJoinPool.commonPool().execute(() -> {
                try {
                    slab.populatePages();
                } finally {
                    Reference.reachabilityFence(this);
                }
            });
        }
        freeExtents.addRange(slab.address(), sizeBytes);
        nextSlabBytes = Math.min(2 * sizeBytes, MAX_SLAB_BYTES);
    }
}
