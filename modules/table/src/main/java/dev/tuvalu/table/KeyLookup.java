package dev.tuvalu.table;

import dev.tuvalu.core.data.KeyBatch;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of a block of keys, possibly in different tables. Each dependent memory access is a separate short
 * loop over the block, so the processor overlaps the cache misses of many keys. Not thread-safe.
 */
final class KeyLookup {
    /** Enough keys to keep all miss buffers busy, and few enough for their rows to stay in the L1 cache. */
    static final int BLOCK_SIZE = 128;

    private final long[] hashes = new long[BLOCK_SIZE];
    private final int[] shards = new int[BLOCK_SIZE];
    private final int[] positions = new int[BLOCK_SIZE];
    private final long[] addresses = new long[BLOCK_SIZE];

    /** Receives the prefetching loads, which the compiler would otherwise remove. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSink;

    /**
     * Looks up {@code count} keys from {@code start} on. The getters take an offset from {@code start}. A key whose
     * shard has no store is absent.
     */
    void findRows(@Nullable RowStore[] storesByShard, RowFormat format, KeyBatch keys, int start, int count) {
        locateBuckets(storesByShard, keys, start, count);
        int sink = 0;
        for (int offset = 0; offset < count; offset++) {
            sink += NativeMemory.getByte(addresses[offset]);
        }
        locateCandidates(storesByShard, count);
        for (int offset = 0; offset < count; offset++) {
            sink += format.touchRow(addresses[offset]);
        }
        prefetchSink = sink;
        verifyCandidates(storesByShard, format, keys, start, count);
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
