package dev.tuvalu.table;

import dev.tuvalu.core.data.KeyBatch;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of a block of keys, possibly in different tables. Each dependent memory access is a separate short loop
 * over the block, without branches on the loaded data, so the processor overlaps the cache misses of many keys. Not
 * thread-safe.
 */
final class KeyLookup {
    interface BlockAction {
        void processBlock(int start, int count);
    }

    /** Enough keys to keep all miss buffers busy, and few enough for their rows to stay in the caches and the TLB. */
    static final int BLOCK_SIZE = 256;
    /** Keys with longer probe sequences are looked up one at a time. */
    private static final int MAX_PROBE_ROUNDS = 8;

    private final long[] hashes = new long[BLOCK_SIZE];
    private final int[] shards = new int[BLOCK_SIZE];
    private final long[] descriptors = new long[BLOCK_SIZE];
    private final int[] buckets = new int[BLOCK_SIZE];
    /** The offsets of the keys whose next bucket must be probed. */
    private final int[] pendingOffsets = new int[BLOCK_SIZE];
    /** The row index of each key's first matching tag, or a negative number. */
    private final int[] rowIndexes = new int[BLOCK_SIZE];

    private final int[] positions = new int[BLOCK_SIZE];
    private final long[] addresses = new long[BLOCK_SIZE];
    private final long[] insertionAddresses = new long[BLOCK_SIZE];

    /** Receives the prefetching loads, which the compiler would otherwise remove. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSink;

    static void forEachBlock(int totalCount, BlockAction action) {
        for (int start = 0; start < totalCount; start += BLOCK_SIZE) {
            action.processBlock(start, Math.min(BLOCK_SIZE, totalCount - start));
        }
    }

    /**
     * Looks up {@code count} keys from {@code start} on. The getters take an offset from {@code start}. A key whose
     * shard has no store is absent.
     */
    void findRows(@Nullable RowStore[] storesByShard, RowFormat format, KeyBatch keys, int start, int count) {
        locateBuckets(storesByShard, keys, start, count);
        prefetchBuckets(count);
        int pendingCount = count;
        for (int round = 0; round < MAX_PROBE_ROUNDS && pendingCount > 0; round++) {
            pendingCount = probeBuckets(pendingCount);
        }
        // Any row serves as the candidate of an unfinished key: a mismatch leads to a full lookup.
        for (int index = 0; index < pendingCount; index++) {
            rowIndexes[pendingOffsets[index]] = 0;
        }
        locateCandidates(storesByShard, count);
        prefetchRows(addresses, count, format);
        verifyCandidates(storesByShard, format, keys, start, count);
    }

    /** Resolves and prefetches the rows at {@code count} positions from {@code start} on, for {@link #getAddress}. */
    void findRowsAtPositions(RowStore store, IntList rowPositions, int start, int count) {
        for (int offset = 0; offset < count; offset++) {
            addresses[offset] = store.getAddress(rowPositions.getValue(start + offset));
        }
        prefetchRows(addresses, count, store.getFormat());
    }

    /** Prefetches the rows that inserting the block's absent keys will allocate. Only the writer may call this. */
    void prefetchInsertions(RowStore store, int count) {
        int absentCount = 0;
        for (int offset = 0; offset < count; offset++) {
            if (positions[offset] == RowStore.NO_POSITION) {
                insertionAddresses[absentCount++] =
                        store.getAddress(store.selectSegment(hashes[offset]).estimateNextPosition());
            }
        }
        prefetchRows(insertionAddresses, absentCount, store.getFormat());
    }

    long getHash(int offset) {
        return hashes[offset];
    }

    int getShard(int offset) {
        return shards[offset];
    }

    /** Returns the row's position, or {@link RowStore#NO_POSITION}. */
    int getPosition(int offset) {
        return positions[offset];
    }

    /** Returns the row's address, or {@link RowFormat#ABSENT_ROW}. */
    long getAddress(int offset) {
        return addresses[offset];
    }

    private void locateBuckets(@Nullable RowStore[] storesByShard, KeyBatch keys, int start, int count) {
        for (int offset = 0; offset < count; offset++) {
            long hash = KeyBatch.hashKey(keys.getFeature(start + offset), keys.getId(start + offset));
            int shard = KeyBatch.selectShard(hash, storesByShard.length);
            RowStore store = storesByShard[shard];
            long descriptor = store == null ? KeyIndex.EMPTY_DESCRIPTOR : store.getIndexDescriptor(hash);
            hashes[offset] = hash;
            shards[offset] = shard;
            descriptors[offset] = descriptor;
            buckets[offset] = KeyIndex.getHomeBucket(descriptor, hash);
            addresses[offset] = KeyIndex.getBucketAddress(descriptor, buckets[offset]);
            pendingOffsets[offset] = offset;
        }
    }

    private void prefetchBuckets(int count) {
        int sink = 0;
        for (int offset = 0; offset < count; offset++) {
            sink += NativeMemory.getByte(addresses[offset]);
        }
        prefetchSink = sink;
    }

    /** Probes one bucket for each pending key, and returns the number of keys that remain pending. */
    private int probeBuckets(int pendingCount) {
        int remainingCount = 0;
        for (int index = 0; index < pendingCount; index++) {
            int offset = pendingOffsets[index];
            long address = KeyIndex.getBucketAddress(descriptors[offset], buckets[offset]);
            long header = NativeMemory.getLong(address);
            long slots = KeyIndex.matchSlots(header, hashes[offset]);
            int missMask = (int) ((slots - 1) >> 63);
            rowIndexes[offset] = KeyIndex.getRowIndex(address, slots) | missMask;
            buckets[offset] = KeyIndex.getNextBucket(descriptors[offset], buckets[offset]);
            pendingOffsets[remainingCount] = offset;
            remainingCount += (missMask & -KeyIndex.getOverflowCount(header)) >>> 31;
        }
        return remainingCount;
    }

    private void locateCandidates(@Nullable RowStore[] storesByShard, int count) {
        for (int offset = 0; offset < count; offset++) {
            RowStore store = storesByShard[shards[offset]];
            if (store == null || rowIndexes[offset] < 0) {
                positions[offset] = RowStore.NO_POSITION;
                addresses[offset] = RowFormat.ABSENT_ROW;
            } else {
                positions[offset] = store.getPosition(hashes[offset], rowIndexes[offset]);
                addresses[offset] = store.getAddress(positions[offset]);
            }
        }
    }

    private void prefetchRows(long[] rows, int count, RowFormat format) {
        int lastByteOffset = format.rowBytes() - 1;
        int sink = 0;
        for (int offset = 0; offset < count; offset++) {
            sink += NativeMemory.getByte(rows[offset]) + NativeMemory.getByte(rows[offset] + lastByteOffset);
        }
        prefetchSink = sink;
    }

    private void verifyCandidates(
            @Nullable RowStore[] storesByShard, RowFormat format, KeyBatch keys, int start, int count) {
        for (int offset = 0; offset < count; offset++) {
            int feature = keys.getFeature(start + offset);
            long id = keys.getId(start + offset);
            if (rowIndexes[offset] >= 0 && !format.hasKey(addresses[offset], feature, id)) {
                RowStore store = storesByShard[shards[offset]];
                if (store != null) {
                    positions[offset] = store.findPosition(hashes[offset], feature, id);
                    addresses[offset] = store.getAddress(positions[offset]);
                }
            }
        }
    }
}
