package dev.tuvalu.table;

import java.lang.invoke.VarHandle;

/**
 * Operations on a segment's hash index, which is an array of page addresses. A page holds buckets of 32 bytes:
 *
 * <pre>
 * int8[7]   a tag from each entry's key hash; 0 marks an empty slot
 * int8      the number of entries that probed past this bucket; it stays at 255 once it gets there
 * int24[7]  each entry's row index
 * </pre>
 *
 * <p>The first 8 bytes are the bucket's header. Entries never move and removal leaves no tombstone, so a concurrent
 * reader finds every entry that is not itself being added or removed.
 */
final class KeyIndex {
    /** The lowest hash bits select the segment, the next 32 the bucket, and the highest the shard. */
    static final int SEGMENT_HASH_BITS = 14;

    static final int MAX_ROW_INDEX = (1 << 24) - 1;
    static final int PAGE_BYTES = 4096;
    private static final int BUCKET_BYTES = 32;
    private static final int BUCKETS_PER_PAGE_BITS = 7;
    private static final int SLOTS_PER_BUCKET = 7;
    private static final int ROW_INDEX_BYTES = 3;
    /** A maximum load of 80%. */
    static final int MAX_ENTRIES_PER_PAGE = (SLOTS_PER_BUCKET << BUCKETS_PER_PAGE_BITS) * 4 / 5;

    private static final int OVERFLOW_SHIFT = 56;
    private static final int MAX_OVERFLOW_COUNT = 255;
    private static final long TAG_LOW_BITS = 0x0001_0101_0101_0101L;
    private static final long TAG_HIGH_BITS = TAG_LOW_BITS << 7;

    private KeyIndex() {}

    static int getBucketCount(long[] pages) {
        return pages.length << BUCKETS_PER_PAGE_BITS;
    }

    static int getHomeBucket(long[] pages, long hash) {
        return (int) (((hash >>> SEGMENT_HASH_BITS & 0xFFFF_FFFFL) * getBucketCount(pages)) >>> 32);
    }

    static int getNextBucket(long[] pages, int bucket) {
        return bucket + 1 == getBucketCount(pages) ? 0 : bucket + 1;
    }

    static long getBucketAddress(long[] pages, int bucket) {
        return pages[bucket >>> BUCKETS_PER_PAGE_BITS]
                + (long) (bucket & ((1 << BUCKETS_PER_PAGE_BITS) - 1)) * BUCKET_BYTES;
    }

    /** Returns a mask with one bit for each slot whose tag matches {@code hash}. */
    static long matchSlots(long header, long hash) {
        return findEmptySlots(header ^ computeTag(hash) * TAG_LOW_BITS);
    }

    static boolean hasOverflow(long header) {
        return header >>> OVERFLOW_SHIFT != 0;
    }

    /** Returns the row index in the first slot of the nonzero mask {@code slots}. */
    static int getRowIndex(long bucketAddress, long slots) {
        return NativeMemory.getInt(getRowIndexAddress(bucketAddress, slots)) & MAX_ROW_INDEX;
    }

    /** Adds an entry; the index must have an empty slot. */
    static void addEntry(long[] pages, long hash, int rowIndex) {
        for (int bucket = getHomeBucket(pages, hash); ; bucket = getNextBucket(pages, bucket)) {
            long address = getBucketAddress(pages, bucket);
            long header = NativeMemory.getLong(address);
            long slots = findEmptySlots(header);
            if (slots != 0) {
                long rowIndexAddress = getRowIndexAddress(address, slots);
                NativeMemory.putShort(rowIndexAddress, rowIndex);
                NativeMemory.putByte(rowIndexAddress + Short.BYTES, rowIndex >>> Short.SIZE);
                VarHandle.storeStoreFence();
                NativeMemory.putLong(address, header | computeTag(hash) << getTagShift(slots));
                return;
            }
            adjustOverflowCount(address, header, 1);
        }
    }

    /** Removes an entry that the index contains. */
    static void removeEntry(long[] pages, long hash, int rowIndex) {
        for (int bucket = getHomeBucket(pages, hash); ; bucket = getNextBucket(pages, bucket)) {
            long address = getBucketAddress(pages, bucket);
            long header = NativeMemory.getLong(address);
            for (long slots = matchSlots(header, hash); slots != 0; slots &= slots - 1) {
                if (getRowIndex(address, slots) == rowIndex) {
                    NativeMemory.putLong(address, header & ~(0xFFL << getTagShift(slots)));
                    return;
                }
            }
            if (!hasOverflow(header)) {
                throw new IllegalStateException(
                        "The index has no entry for hash=%x, rowIndex=%d".formatted(hash, rowIndex));
            }
            adjustOverflowCount(address, header, -1);
        }
    }

    private static long computeTag(long hash) {
        return Math.max(1, (int) (hash >>> SEGMENT_HASH_BITS) & 0xFF);
    }

    private static long findEmptySlots(long header) {
        long lowBits = TAG_HIGH_BITS - TAG_LOW_BITS;
        return ~((header & lowBits) + lowBits | header) & TAG_HIGH_BITS;
    }

    private static int getTagShift(long slots) {
        return Long.numberOfTrailingZeros(slots) & -Byte.SIZE;
    }

    private static long getRowIndexAddress(long bucketAddress, long slots) {
        return bucketAddress + Long.BYTES + (long) (Long.numberOfTrailingZeros(slots) >>> 3) * ROW_INDEX_BYTES;
    }

    private static void adjustOverflowCount(long bucketAddress, long header, long change) {
        if (header >>> OVERFLOW_SHIFT != MAX_OVERFLOW_COUNT) {
            NativeMemory.putLong(bucketAddress, header + (change << OVERFLOW_SHIFT));
        }
    }
}
