package dev.tuvalu.table.dormant;

import java.lang.foreign.MemorySegment;

/** The off-heap memory of a {@link RowCache}, which returns to the operating system. Thread-safe. */
public interface CacheMemory {
    /** Returns the size that a cache of {@code currentBytes} should have. A change empties the cache, so it is rare. Takes no lock. */
    long selectSize(long currentBytes);

    /** Returns whether a cache of {@code currentBytes} needs all of them for the rows between a pull and its step. */
    boolean isScarce(long currentBytes);

    /** Returns zeroed memory, which may take long. */
    MemorySegment allocateCache(long sizeBytes);

    /** No thread may use {@code cache} any more. */
    void releaseCache(MemorySegment cache);
}
