package dev.tuvalu.table.memory;

/** Allocates one kind of block for one table from the process's pool, and counts their size. One thread allocates and frees. */
public final class TableAllocator {
    private final TableMemory memory;
    private final TableMemory.BlockKind kind;
    private volatile long allocatedBytes;

    public TableAllocator(TableMemory memory, TableMemory.BlockKind kind) {
        this.kind = kind;
        this.memory = memory;
    }

    /** Safe on any thread. */
    public long getAllocatedBytes() {
        return allocatedBytes;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
    public long allocateBlock(long sizeBytes) {
        long address = memory.allocateBlock(kind, sizeBytes);
        allocatedBytes += sizeBytes;
        return address;
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
    public void freeBlock(long address, long sizeBytes) {
        memory.freeBlock(kind, address, sizeBytes);
        allocatedBytes -= sizeBytes;
    }
}
