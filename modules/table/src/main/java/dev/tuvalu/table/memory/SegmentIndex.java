package dev.tuvalu.table.memory;

import dev.tuvalu.core.data.KeyBatch;
import java.lang.foreign.Arena;
import java.lang.invoke.VarHandle;

/**
 * Operations on a segment's hash index, which is a block of 32-byte buckets:
 *
 * <pre>
 * int8[7]   a tag from each entry's key hash; 0 marks an empty slot
 * int8      the number of entries that probed past this bucket; it stays at 255 once it gets there
 * int24[7]  each entry's row index
 * </pre>
 *
 * <p>The first 8 bytes are the bucket's header. Entries never move and removal leaves no tombstone, so a concurrent
 * reader finds every entry that is not itself being added or removed.
 *
 * <p>A <i>descriptor</i> packs the block's address and its bucket count into 64 bits, so that a reader gets both with
 * one atomic load and the descriptors of all tables fit in the L2 cache.
 */
public final class SegmentIndex {
    /** The lowest hash bits select the segment, and the highest the shard. {@link KeyBatch#hashForIndex} selects bucket and tag. */
    public static final int SEGMENT_HASH_BITS = 14;

    static final int MAX_ROW_INDEX = (1 << 24) - 1;
    private static final int BUCKET_BYTES = 32;
    private static final int SLOTS_PER_BUCKET = 7;
    private static final int ROW_INDEX_BYTES = 3;
    private static final int MAX_LOAD_PERCENT = 80;
    private static final int BUCKET_COUNT_BITS = 22;
    private static final int ALIGNMENT_BITS = 6;
    private static final int MIN_BUCKET_COUNT = 8;
    private static final int OVERFLOW_SHIFT = 56;
    private static final int MAX_OVERFLOW_COUNT = 255;
    private static final long TAG_LOW_BITS = 0x0001_0101_0101_0101L;
    private static final long TAG_HIGH_BITS = TAG_LOW_BITS << 7;

    /** The index of every segment that has never had a row. It has no capacity and is never written. */
    static final long EMPTY_DESCRIPTOR = createDescriptor(
            Arena.global().allocate(BUCKET_BYTES, 1 << ALIGNMENT_BITS).address(), 1);

    private SegmentIndex() {}

    /** Allocates an empty index with a capacity of at least {@code entryCount}, and returns its descriptor. */
    public static long allocateIndex(TableAllocator allocator, int entryCount) {
        long sizeBytes = computeSizeBytes(entryCount);
        return createDescriptor(allocator.allocateBlock(sizeBytes), Math.toIntExact(sizeBytes / BUCKET_BYTES));
    }

    /** Returns the size of an index with a capacity of at least {@code entryCount}. */
    public static long computeSizeBytes(int entryCount) {
        long bucketPairCount = Math.ceilDiv(entryCount * 100L, 2 * SLOTS_PER_BUCKET * MAX_LOAD_PERCENT);
        return Math.max(MIN_BUCKET_COUNT, 2 * bucketPairCount) * BUCKET_BYTES;
    }

    static void freeIndex(TableAllocator allocator, long descriptor) {
        if (descriptor != EMPTY_DESCRIPTOR) {
            allocator.freeBlock(getBucketAddress(descriptor, 0), (long) getBucketCount(descriptor) * BUCKET_BYTES);
        }
    }

    static long getCapacity(long descriptor) {
        long slotCount = (long) getBucketCount(descriptor) * SLOTS_PER_BUCKET;
        return descriptor == EMPTY_DESCRIPTOR ? 0 : slotCount * MAX_LOAD_PERCENT / 100;
    }

    public static int getHomeBucket(long descriptor, long hash) {
        return selectBucket(descriptor, KeyBatch.hashForIndex(hash));
    }

    /** {@code indexHash} is the {@link KeyBatch#hashForIndex} of the key's hash. */
    static int selectBucket(long descriptor, long indexHash) {
        return (int) (((indexHash >>> 32) * getBucketCount(descriptor)) >>> 32);
    }

    static int getNextBucket(long descriptor, int bucket) {
        return bucket + 1 == getBucketCount(descriptor) ? 0 : bucket + 1;
    }

    static long getBucketAddress(long descriptor, int bucket) {
        return (descriptor >>> BUCKET_COUNT_BITS << ALIGNMENT_BITS) + (long) bucket * BUCKET_BYTES;
    }

    static long getNextBucketAddress(long descriptor, long bucketAddress) {
        long next = bucketAddress + BUCKET_BYTES;
        return next == getBucketAddress(descriptor, getBucketCount(descriptor))
                ? getBucketAddress(descriptor, 0)
                : next;
    }

    /** Returns a mask with one bit for each slot whose tag matches {@code hash}. */
    public static long matchSlots(long header, long hash) {
        return matchTags(header, repeatTag(KeyBatch.hashForIndex(hash)));
    }

    /** Returns the key's tag in every slot of a header. */
    static long repeatTag(long indexHash) {
        return selectTag(indexHash) * TAG_LOW_BITS;
    }

    /** Like {@link #matchSlots}, for the result of {@link #repeatTag}. */
    static long matchTags(long header, long repeatedTag) {
        return findEmptySlots(header ^ repeatedTag);
    }

    static int getOverflowCount(long header) {
        return (int) (header >>> OVERFLOW_SHIFT);
    }

    /** Returns the row index in the first slot of the mask {@code slots}, or any number if the mask is 0. */
    static int getRowIndex(long bucketAddress, long slots) {
        return NativeMemory.getInt(getRowIndexAddress(bucketAddress, slots)) & MAX_ROW_INDEX;
    }

    /** Adds an entry; the index must have an empty slot. */
    static void addEntry(long descriptor, long hash, int rowIndex) {
        for (int bucket = getHomeBucket(descriptor, hash); ; bucket = getNextBucket(descriptor, bucket)) {
            long address = getBucketAddress(descriptor, bucket);
            long header = NativeMemory.getLong(address);
            long slots = findEmptySlots(header);
            if (slots != 0) {
                long rowIndexAddress = getRowIndexAddress(address, slots);
                NativeMemory.putShort(rowIndexAddress, rowIndex);
                NativeMemory.putByte(rowIndexAddress + Short.BYTES, rowIndex >>> Short.SIZE);
                VarHandle.storeStoreFence();
                NativeMemory.putLong(address, header | selectTag(KeyBatch.hashForIndex(hash)) << getTagShift(slots));
                return;
            }
            adjustOverflowCount(address, header, 1);
        }
    }

    /** Removes an entry that the index contains. */
    static void removeEntry(long descriptor, long hash, int rowIndex) {
        for (int bucket = getHomeBucket(descriptor, hash); ; bucket = getNextBucket(descriptor, bucket)) {
            long address = getBucketAddress(descriptor, bucket);
            long header = NativeMemory.getLong(address);
            for (long slots = matchSlots(header, hash); slots != 0; slots &= slots - 1) {
                if (getRowIndex(address, slots) == rowIndex) {
                    NativeMemory.putLong(address, header & ~(0xFFL << getTagShift(slots)));
                    return;
                }
            }
            if (getOverflowCount(header) == 0) {
                throw new IllegalStateException(
                        "The index has no entry for hash=%x, rowIndex=%d".formatted(hash, rowIndex));
            }
            adjustOverflowCount(address, header, -1);
        }
    }

    private static long createDescriptor(long address, int bucketCount) {
        return (address >>> ALIGNMENT_BITS << BUCKET_COUNT_BITS) | bucketCount;
    }

    private static int getBucketCount(long descriptor) {
        return (int) descriptor & ((1 << BUCKET_COUNT_BITS) - 1);
    }

    private static long selectTag(long indexHash) {
        return Math.max(1, (int) indexHash & 0xFF);
    }

    private static long findEmptySlots(long header) {
        long lowBits = TAG_HIGH_BITS - TAG_LOW_BITS;
        return ~((header & lowBits) + lowBits | header) & TAG_HIGH_BITS;
    }

    private static int getTagShift(long slots) {
        return Long.numberOfTrailingZeros(slots) & -Byte.SIZE;
    }

    private static long getRowIndexAddress(long bucketAddress, long slots) {
        return bucketAddress + Long.BYTES + (long) ((Long.numberOfTrailingZeros(slots) >>> 3) & 7) * ROW_INDEX_BYTES;
    }

    private static void adjustOverflowCount(long bucketAddress, long header, long change) {
        if (getOverflowCount(header) != MAX_OVERFLOW_COUNT) {
            NativeMemory.putLong(bucketAddress, header + (change << OVERFLOW_SHIFT));
        }
    }
}
