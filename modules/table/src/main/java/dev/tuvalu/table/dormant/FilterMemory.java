package dev.tuvalu.table.dormant;

import java.lang.foreign.MemorySegment;

/** Off-heap memory that stays readable after it is freed, so that a lookup needs no lock. Thread-safe. */
public interface FilterMemory {
    MemorySegment allocateFilter(long sizeBytes);

    void freeFilter(MemorySegment filter);
}
