package dev.tuvalu.table.skip;

import dev.tuvalu.table.memory.TableAllocator;

/**
 * One kind of record of one table: a {@link RecordMap} per segment. The maps' fields are in one array, because a step touches
 * hundreds of maps, and an object per map would add two dependent cache misses to each lookup.
 */
final class RecordMaps {
    private static final int WIDTH_BITS = 16;

    private final TableAllocator allocator;
    private final int minWidth;
    private final int segmentMask;
    /** Two words per segment: the block's address above its width, and the map's size above the block's capacity. */
    private final long[] fields;

    /** {@code segmentCount} is a power of two. Records of up to {@code minWidth} words never widen the slots. */
    RecordMaps(int segmentCount, TableAllocator allocator, int minWidth) {
        this.allocator = allocator;
        this.minWidth = minWidth;
        this.segmentMask = segmentCount - 1;
        this.fields = new long[2 * segmentCount];
    }

    /** Returns the map of a key, or that of a segment's number. */
    RecordMap selectMap(long keyOrNumber) {
        return new RecordMap(this, (int) keyOrNumber & segmentMask);
    }

    int getSegmentCount() {
        return segmentMask + 1;
    }

    TableAllocator getAllocator() {
        return allocator;
    }

    int getMinWidth() {
        return minWidth;
    }

    /** A thread other than the writer must validate the result before it accesses the block's memory. */
    RecordBlock getBlock(long keyOrNumber) {
        int index = 2 * ((int) keyOrNumber & segmentMask);
        return new RecordBlock(fields[index] >>> WIDTH_BITS, (int) fields[index + 1], (char) fields[index]);
    }

    void setBlock(int number, RecordBlock block) {
        fields[2 * number] = block.address() << WIDTH_BITS | block.width();
        fields[2 * number + 1] = (long) getSize(number) << Integer.SIZE | block.capacity();
    }

    int getSize(int number) {
        return (int) (fields[2 * number + 1] >>> Integer.SIZE);
    }

    void addToSize(int number, int change) {
        fields[2 * number + 1] += (long) change << Integer.SIZE;
    }
}
