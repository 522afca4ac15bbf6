package dev.tuvalu.table.memory;

import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;

/**
 * The bounds of a node's cache of dormant rows.
 *
 * @param minBytes the size of the cache even without spare memory
 * @param maxMemoryBytes {@code table.max_memory}, which the cache shares with the tables; 0 for a fixed size
 * @param resizer allocates and clears the memory
 */
public record CacheLimits(long minBytes, long maxMemoryBytes, Executor resizer) {
    /** Holds the rows of the workers' pulls until the owner's step needs them. */
    public static final long DEFAULT_MIN_BYTES = 8 << 20;

    public static CacheLimits createFixed(long sizeBytes) {
        return new CacheLimits(sizeBytes, 0, Runnable::run);
    }

    /** Takes the spare part of {@code maxMemoryBytes}. */
    public static CacheLimits createShared(long maxMemoryBytes) {
        return new CacheLimits(DEFAULT_MIN_BYTES, maxMemoryBytes, ForkJoinPool.commonPool());
    }
}
