package dev.tuvalu.table;

/** Allocates the blocks of one table from the process's pool, and counts their size. One thread allocates and frees. */
final class TableAllocator {
    private final TableMemory memory;
    private volatile long allocatedBytes;

    TableAllocator(TableMemory memory) {
        this.memory = memory;
    }

    /** Safe on any thread. */
    long getAllocatedBytes() {
        return allocatedBytes;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
    long allocateBlock(long sizeBytes) {
        long address = memory.allocateBlock(sizeBytes);
        allocatedBytes += sizeBytes;
        return address;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
    void freeBlock(long address, long sizeBytes) {
        memory.freeBlock(address, sizeBytes);
        allocatedBytes -= sizeBytes;
    }
}
