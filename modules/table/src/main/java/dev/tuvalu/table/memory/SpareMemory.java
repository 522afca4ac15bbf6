package dev.tuvalu.table.memory;

import com.google.common.math.LongMath;
import dev.tuvalu.table.dormant.CacheMemory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Reference;
import java.util.function.LongSupplier;

/**
 * Gives the cache of dormant rows the part of {@code table.max_memory} that the tables have never used, as far as the machine has it.
 * The node with the least memory per row sets the capacity, so most nodes have much of it. Thread-safe.
 *
 * @param machineSpareBytes the memory that the machine or container can spare, including the cache's current size
 */
record SpareMemory(CacheLimits limits, LongSupplier peakTableBytes, LongSupplier machineSpareBytes)
        implements CacheMemory {
    @Override
    public long getMinBytes() {
        return limits.minBytes();
    }

    @Override
    public long getMaxBytes() {
        return Math.max(limits.minBytes(), limits.maxMemoryBytes());
    }

    @Override
    public long getLimitBytes() {
        long spareBytes = Math.min(limits.maxMemoryBytes() - peakTableBytes.getAsLong(), machineSpareBytes.getAsLong());
        return Math.max(limits.minBytes(), spareBytes);
    }

    @Override
    public boolean isScarce() {
        return limits.maxMemoryBytes() > 0 && getLimitBytes() <= limits.minBytes();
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
