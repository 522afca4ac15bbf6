package dev.tuvalu.table.memory;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.VarHandle;

/**
 * The {@link SegmentIndex} descriptor of each segment of a table. They are outside the heap, so that a batch can compute
 * their addresses in one loop and load them in another. One thread writes; reads are safe on any thread.
 */
final class IndexDescriptors {
    private static final VarHandle ELEMENT = JAVA_LONG.varHandle();

    private final MemorySegment memory;
    private final long address;
    private final int segmentCount;

    /** Creates empty descriptors for {@code segmentCount} segments, a power of two. */
    IndexDescriptors(int segmentCount) {
        this.memory = Arena.ofAuto().allocate(JAVA_LONG, segmentCount);
        this.address = memory.address();
        this.segmentCount = segmentCount;
        for (int segment = 0; segment < segmentCount; segment++) {
            setDescriptor(segment, SegmentIndex.EMPTY_DESCRIPTOR);
        }
    }

    int getSegmentCount() {
        return segmentCount;
    }

    /** Returns the address of a descriptor, which is valid while this object is reachable. */
    long getAddress(long segmentOrHash) {
        return address + getOffset(segmentOrHash);
    }

    long getDescriptor(long segmentOrHash) {
        return (long) ELEMENT.getVolatile(memory, getOffset(segmentOrHash));
    }

    void setDescriptor(int segment, long descriptor) {
        ELEMENT.setVolatile(memory, getOffset(segment), descriptor);
    }

    private long getOffset(long segmentOrHash) {
        return (segmentOrHash & (segmentCount - 1)) * Long.BYTES;
    }
}
