package dev.tuvalu.table;

import dev.tuvalu.core.data.KeyBatch;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of a block of keys, possibly in different tables. Each dependent memory access is a separate short
 * loop over the block, so the processor overlaps the cache misses of many keys. Not thread-safe.
 */
final class KeyLookup {
    interface BlockAction {
        void processBlock(int start, int count);
    }

    /** Enough keys to keep all miss buffers busy, and few enough for their rows to stay in the caches and the TLB. */
    static final int BLOCK_SIZE = Integer.getInteger("bs", 128);

    private final long[] hashes = new long[BLOCK_SIZE];
    private final int[] shards = new int[BLOCK_SIZE];
    private final int[] positions = new int[BLOCK_SIZE];
    private final long[] addresses = new long[BLOCK_SIZE];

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
        prefetchAddresses(count, 0);
        locateCandidates(storesByShard, count);
        prefetchRows(format, count);
        verifyCandidates(storesByShard, format, keys, start, count);
    }

    /** Resolves and prefetches the rows at {@code count} positions from {@code start} on, for {@link #getAddress}. */
    void findRowsAtPositions(RowStore store, IntList rowPositions, int start, int count) {
        for (int offset = 0; offset < count; offset++) {
            addresses[offset] = store.getAddress(rowPositions.getValue(start + offset));
        }
        prefetchRows(store.getFormat(), count);
    }

    long getHash(int offset) {
        return hashes[offset];
    }

    int getShard(int offset) {
        return shards[offset];
    }

    /** Returns the row's position, or {@link Segment#NO_POSITION}. */
    int getPosition(int offset) {
        return positions[offset];
    }

    /** Returns the row's address, or {@link RowFormat#ABSENT_ROW}. */
    long getAddress(int offset) {
        return addresses[offset];
    }

    private void prefetchRows(RowFormat format, int count) {
        prefetchAddresses(count, 0);
        prefetchAddresses(count, format.rowBytes() - 1);
    }

    private void prefetchAddresses(int count, int byteOffset) {
        int sink = 0;
        for (int offset = 0; offset < count; offset++) {
            sink += NativeMemory.getByte(addresses[offset] + byteOffset);
        }
        prefetchSink = sink;
    }

    private void locateBuckets(@Nullable RowStore[] storesByShard, KeyBatch keys, int start, int count) {
        for (int offset = 0; offset < count; offset++) {
            long hash = KeyBatch.hashKey(keys.getFeature(start + offset), keys.getId(start + offset));
            hashes[offset] = hash;
            shards[offset] = KeyBatch.selectShard(hash, storesByShard.length);
        }
        for (int offset = 0; offset < count; offset++) {
            RowStore store = storesByShard[shards[offset]];
            long hash = hashes[offset];
            addresses[offset] = store == null
                    ? RowFormat.ABSENT_ROW
                    : store.selectSegment(hash).getHomeBucketAddress(hash);
        }
    }

    private void locateCandidates(@Nullable RowStore[] storesByShard, int count) {
        for (int offset = 0; offset < count; offset++) {
            RowStore store = storesByShard[shards[offset]];
            long hash = hashes[offset];
            positions[offset] = store == null
                    ? Segment.NO_POSITION
                    : store.selectSegment(hash).findCandidatePosition(hash);
        }
        for (int offset = 0; offset < count; offset++) {
            RowStore store = storesByShard[shards[offset]];
            addresses[offset] = store == null ? RowFormat.ABSENT_ROW : store.getAddress(positions[offset]);
        }
    }

    private void verifyCandidates(
            @Nullable RowStore[] storesByShard, RowFormat format, KeyBatch keys, int start, int count) {
        for (int offset = 0; offset < count; offset++) {
            int feature = keys.getFeature(start + offset);
            long id = keys.getId(start + offset);
            if (positions[offset] != Segment.NO_POSITION && !format.hasKey(addresses[offset], feature, id)) {
                RowStore store = storesByShard[shards[offset]];
                if (store != null) {
                    positions[offset] = store.findPosition(hashes[offset], feature, id);
                    addresses[offset] = store.getAddress(positions[offset]);
                }
            }
        }
    }
}
