package dev.tuvalu.table.dormant;

import java.lang.foreign.MemorySegment;

/** The off-heap memory of a {@link RowCache}, which returns to the operating system. Thread-safe. */
public interface CacheMemory {
    /** Returns the size that the cache has from its first use on, whatever the limit. */
    long getMinBytes();

    /** Returns an upper bound of every result of {@link #getLimitBytes}. */
    long getMaxBytes();

    /** Returns the size up to which the cache may grow now, and down to which it must shrink. Takes no lock. */
    long getLimitBytes();

    /** Returns whether the cache needs all of its memory for the rows between a pull and its step. */
    boolean isScarce();

    /** Returns zeroed memory, which may take long. */
    MemorySegment allocateCache(long sizeBytes);

    /** No thread may use {@code cache} any more. */
    void releaseCache(MemorySegment cache);
}
