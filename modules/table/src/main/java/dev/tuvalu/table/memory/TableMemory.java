package dev.tuvalu.table.memory;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.math.LongMath;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.table.TableLayout;
import dev.tuvalu.table.dormant.DormantDisk;
import dev.tuvalu.table.dormant.DormantTier;
import dev.tuvalu.table.dormant.FilterMemory;
import dev.tuvalu.table.dormant.RowCache;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The pool of off-heap memory that all tables of a process share. Thread-safe.
 *
 * <p>Freed blocks are reused, so the resident size follows the largest use. Each {@link BlockKind} has its own slabs,
 * because pages between the indexes would keep the gaps that growing indexes leave from merging. A block stays mapped until the pool is unreachable, also after {@link #close}: an optimistic reader
 * may read a freed block and discard the result.
 *
 * <p>When the machine is short of memory, the cache shrinks first. Then the blocks stop growing in total: the owners evict skip records,
 * whose freed blocks the other kinds reuse.
 */
public final class TableMemory implements AutoCloseable {
    public enum BlockKind {
        PAGE,
        INDEX,
        FILTER,
        /** Counts toward neither the limit nor the used bytes, from which the row capacity is derived. */
        SKIP_RECORD
    }

    /** The unused memory of one kind's slabs. */
    private static final class Region {
        final FreeExtents freeExtents = new FreeExtents();
        long nextSlabBytes = Slab.MIN_SIZE_BYTES;
        long usedBytes;
        long peakBytes;
    }

    private final class Filters implements FilterMemory {
        @Override
        public MemorySegment allocateFilter(long sizeBytes) {
            return NativeMemory.ADDRESS_SPACE.asSlice(
                    takeBlock(getRegion(BlockKind.FILTER), alignSize(sizeBytes)), sizeBytes);
        }

        @Override
        public void freeFilter(MemorySegment filter) {
            freeBlock(BlockKind.FILTER, filter.address(), alignSize(filter.byteSize()));
        }

        private static long alignSize(long sizeBytes) {
            return Math.ceilDiv(sizeBytes, BLOCK_ALIGNMENT) * BLOCK_ALIGNMENT;
        }
    }

    private static final int BLOCK_ALIGNMENT = 64;
    private static final long MAX_SLAB_BYTES = 64 << 20;
    private static final Cleaner CLEANER = Cleaner.create();

    private final long limitBytes;
    private final List<Slab> slabs = new CopyOnWriteArrayList<>();
    private final Region pageRegion = new Region();
    private final Region indexRegion = new Region();
    private final Region filterRegion = new Region();
    private final Region skipRecordRegion = new Region();
    private final @Nullable DormantDisk disk;
    private final CacheLimits cacheLimits;
    private final AtomicLong hugePageBytes = new AtomicLong();
    private volatile long usedBytes;
    private volatile long skipRecordBytes;

    /** The sum of the regions' peaks, without the skip records, which is about their physical memory. */
    private volatile long peakBytes;

    private volatile long slabBytes;

    /** What the machine can spare for the cache and for further slabs. */
    private volatile long machineSpareBytes = Long.MAX_VALUE;

    /** The limit of the used bytes and the skip records together while {@link #machineSpareBytes} is negative. */
    private volatile long shortageLimitBytes = Long.MAX_VALUE;

    private volatile @Nullable RowCache cache;
    private volatile boolean closed;

    /** Creates a pool without a limit. */
    public TableMemory() {
        this(0);
    }

    /** Creates a pool that hands out at most {@code limitBytes}, or any amount if that is 0. */
    public TableMemory(long limitBytes) {
        this(limitBytes, null, CacheLimits.createFixed(0));
    }

    /** Creates a pool without a limit, whose tables keep their dormant rows on {@code disk}, and cache few of them. */
    public TableMemory(DormantDisk disk) {
        this(disk, CacheLimits.createShared(0));
    }

    public TableMemory(DormantDisk disk, CacheLimits cacheLimits) {
        this(0, disk, cacheLimits);
    }

    private TableMemory(long limitBytes, @Nullable DormantDisk disk, CacheLimits cacheLimits) {
        this.cacheLimits = cacheLimits;
        this.disk = disk;
        this.limitBytes = limitBytes;
        List<Slab> slabsToFree = slabs;
        CLEANER.register(this, () -> slabsToFree.forEach(Slab::freeMemory));
    }

    public Optional<DormantDisk> getDisk() {
        return Optional.ofNullable(disk);
    }

    /** Returns the cache of dormant rows, which exists from the first tier on. */
    public Optional<RowCache> getCache() {
        return Optional.ofNullable(cache);
    }

    /** Creates the tier of a new table; null without a disk. All tiers have rows of one size. */
    public synchronized @Nullable DormantTier createTier(int shard, TableLayout layout) {
        if (disk == null) {
            return null;
        }
        RowCache rows = getCache()
                .orElseGet(() -> new RowCache(
                        layout.getRowShape(),
                        layout.getRowBytes(),
                        new SpareMemory(cacheLimits, () -> peakBytes, () -> machineSpareBytes),
                        cacheLimits.resizer()));
        checkArgument(
                rows.getRowBytes() == layout.getRowBytes(),
                "layout has rows of %s bytes; expected %s",
                layout.getRowBytes(),
                rows.getRowBytes());
        cache = rows;
        return new DormantTier(shard, layout.segmentCount(), layout.getRowShape(), disk, new Filters(), rows);
    }

    /**
     * Returns the size of the blocks that open tables hold: their rows, indexes and the summaries of their current files. The
     * summary of a replaced file is about to be freed, so no copy should be discarded for it.
     */
    public long getUsedBytes() {
        return disk == null ? usedBytes : Math.max(0, usedBytes - disk.getRetiredSummaryBytes());
    }

    /** Returns the size of the blocks of skip records, which {@link #getUsedBytes} omits. */
    public long getSkipRecordBytes() {
        return skipRecordBytes;
    }

    /** Returns the part of the slabs that no block uses: the gaps, and the end of each kind's last slab. */
    public synchronized long getUnusedBytes() {
        return slabBytes - getUsedBytes() - skipRecordBytes;
    }

    public long getCacheBytes() {
        return getCache().map(RowCache::getSizeBytes).orElse(0L);
    }

    /**
     * Returns by how much the rows and skip records together exceed their limit, which is negative below it.
     *
     * @param maxMemoryBytes their limit unless the machine is short of memory; 0 is unlimited
     */
    public long computeExcessBytes(long maxMemoryBytes) {
        return getUsedBytes()
                + skipRecordBytes
                - Math.min(shortageLimitBytes, maxMemoryBytes == 0 ? Long.MAX_VALUE : maxMemoryBytes);
    }

    /** Reports the memory that the process may still take from its machine or container, which is negative if it must return some. */
    public synchronized void reportSurplus(long surplusBytes) {
        setMachineSpareBytes(getCacheBytes() + surplusBytes);
    }

    /** Returns the memory that the kernel has confirmed to be in huge pages. The small first slabs are not counted. */
    public long getHugePageBytes() {
        return hugePageBytes.get();
    }

    /** Releases the physical memory and closes every table. The tables' writer threads must have stopped. */
    @Override
    public synchronized void close() {
        closed = true;
        usedBytes = 0;
        skipRecordBytes = 0;
        slabBytes = 0;
        slabs.forEach(Slab::discardContents);
    }

    public boolean isClosed() {
        return closed;
    }

    /** Returns the address of a zeroed block. Sizes, and therefore addresses, are multiples of 64. */
    long allocateBlock(BlockKind kind, long sizeBytes) {
        long address = takeBlock(getRegion(kind), sizeBytes);
        NativeMemory.clearBytes(address, sizeBytes);
        return address;
    }

    synchronized void freeBlock(BlockKind kind, long address, long sizeBytes) {
        if (!closed) {
            getRegion(kind).freeExtents.addRange(address, sizeBytes);
            countBytes(getRegion(kind), -sizeBytes);
        }
    }

    private Region getRegion(BlockKind kind) {
        return switch (kind) {
            case PAGE -> pageRegion;
            case INDEX -> indexRegion;
            case FILTER -> filterRegion;
            case SKIP_RECORD -> skipRecordRegion;
        };
    }

    private synchronized long takeBlock(Region region, long sizeBytes) {
        checkState(!closed, "TableMemory is closed");
        if (region != skipRecordRegion && limitBytes > 0 && usedBytes + sizeBytes > limitBytes) {
            throw new TuvaluException(
                    ErrorCode.TOO_LARGE,
                    ("The model does not fit: tables use %d bytes and need %d more, but table.max_memory is %d bytes."
                                    + " Add memory, or set table.max_rows")
                            .formatted(usedBytes, sizeBytes, limitBytes));
        }
        OptionalLong address = region.freeExtents.takeRange(sizeBytes);
        if (address.isEmpty() && avoidsNewSlabs()) {
            // Unlike the readers of an index, those of a freed skip record accept any contents.
            address = skipRecordRegion.freeExtents.takeRange(sizeBytes);
        }
        if (address.isEmpty()) {
            addSlab(region, Math.max(region.nextSlabBytes, LongMath.ceilingPowerOfTwo(sizeBytes)));
            address = region.freeExtents.takeRange(sizeBytes);
        }
        countBytes(region, sizeBytes);
        return address.orElseThrow();
    }

    private boolean avoidsNewSlabs() {
        return machineSpareBytes < 0 || (cacheLimits.maxMemoryBytes() > 0 && slabBytes > cacheLimits.maxMemoryBytes());
    }

    private synchronized void setMachineSpareBytes(long spareBytes) {
        machineSpareBytes = spareBytes;
        if (spareBytes >= 0) {
            shortageLimitBytes = Long.MAX_VALUE;
        } else if (shortageLimitBytes == Long.MAX_VALUE) {
            shortageLimitBytes = getUsedBytes() + skipRecordBytes;
        }
        adjustUsedCache();
    }

    private void adjustUsedCache() {
        getCache().filter(rows -> rows.getSizeBytes() > 0).ifPresent(RowCache::adjustSize);
    }

    private synchronized void countBytes(Region region, long changeBytes) {
        if (region == skipRecordRegion) {
            skipRecordBytes += changeBytes;
        } else {
            usedBytes += changeBytes;
            region.usedBytes += changeBytes;
            if (region.usedBytes > region.peakBytes) {
                peakBytes += region.usedBytes - region.peakBytes;
                region.peakBytes = region.usedBytes;
                adjustUsedCache();
            }
        }
    }

    private synchronized void addSlab(Region region, long sizeBytes) {
        Slab slab = Slab.allocateSlab(sizeBytes);
        slabs.add(slab);
        slabBytes += sizeBytes;
        if (machineSpareBytes < 0) {
            // The freed blocks did not suffice, so more skip records must yield.
            shortageLimitBytes -= sizeBytes;
        }
        setMachineSpareBytes(machineSpareBytes - sizeBytes);
        if (sizeBytes >= MAX_SLAB_BYTES) {
            // On a virtual machine, the first touch of a huge page can stall a writer for several milliseconds.
            ForkJoinPool.commonPool().execute(() -> {
                try {
                    hugePageBytes.addAndGet(slab.populatePages());
                } finally {
                    Reference.reachabilityFence(this);
                }
            });
        }
        region.freeExtents.addRange(slab.address(), sizeBytes);
        region.nextSlabBytes = Math.min(2 * sizeBytes, MAX_SLAB_BYTES);
    }
}
