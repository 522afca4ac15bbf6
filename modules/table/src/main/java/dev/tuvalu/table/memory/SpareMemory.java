package dev.tuvalu.table.memory;

import com.google.common.math.LongMath;
import dev.tuvalu.table.dormant.CacheMemory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.util.function.LongSupplier;

/**
 * Gives the cache of dormant rows the part of {@code table.max_memory} that the tables have never used. The node with the least memory per
 * row sets the capacity, so most nodes have much of it. Thread-safe.
 */
record SpareMemory(CacheLimits limits, LongSupplier peakTableBytes, LongSupplier fileBytes) implements CacheMemory {
    /** Tables grow into the rest while the cache shrinks. */
    private static final double TAKEN_FRACTION = 0.875;

    private static final double MIN_GROWTH_FACTOR = 1.25;

    /** The first size holds the first demoted rows, so that they cause no burst of reads. */
    private static final int TABLE_BYTES_PER_CACHE_BYTE = 4;

    @Override
    public long selectSize(long currentBytes) {
        long tableBytes = peakTableBytes.getAsLong();
        long spareBytes = limits.maxMemoryBytes() - tableBytes;
        long usefulBytes = LongMath.ceilingPowerOfTwo(
                Math.max(1 + tableBytes / TABLE_BYTES_PER_CACHE_BYTE, fileBytes.getAsLong()));
        long sizeBytes = Math.max(limits.minBytes(), Math.min(usefulBytes, (long) (spareBytes * TAKEN_FRACTION)));
        return currentBytes > spareBytes || sizeBytes > currentBytes * MIN_GROWTH_FACTOR ? sizeBytes : currentBytes;
    }

    @Override
    public boolean isScarce(long currentBytes) {
        return limits.maxMemoryBytes() > 0 && currentBytes <= limits.minBytes();
    }

    @Override
    public MemorySegment allocateCache(long sizeBytes) {
        // Only the part that is cleared takes physical memory.
        Slab slab = Slab.allocateSlab(computeSlabBytes(sizeBytes));
        return MemorySegment.ofAddress(slab.address())
                .reinterpret(sizeBytes, Arena.ofAuto(), _ -> slab.freeMemory())
                .fill((byte) 0);
    }

    @Override
    public void releaseCache(MemorySegment cache) {
        try {
            new Slab(cache.address(), computeSlabBytes(cache.byteSize())).discardContents();
        } finally {
            Reference.reachabilityFence(cache);
        }
    }

    private static long computeSlabBytes(long sizeBytes) {
        return Math.max(Slab.MIN_SIZE_BYTES, LongMath.ceilingPowerOfTwo(sizeBytes));
    }
}
