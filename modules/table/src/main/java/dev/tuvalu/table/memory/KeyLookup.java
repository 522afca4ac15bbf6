package dev.tuvalu.table.memory;

import static com.google.common.base.Preconditions.checkNotNull;

import dev.tuvalu.core.data.KeyBatch;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of a block of keys, possibly in different tables. Each dependent memory access is a separate short
 * loop over the block, without branches on the loaded data, so the processor overlaps the cache misses of many keys.
 * Java has no prefetch instruction, and a load that misses stays in the reorder buffer, so the loops that miss do
 * nothing else. Not thread-safe.
 */
public final class KeyLookup {
    public interface BlockAction {
        void processBlock(int start, int count);
    }

    /** Enough keys to keep all miss buffers busy, and few enough for their rows to stay in the caches and the TLB. */
    public static final int BLOCK_SIZE = 256;
    /** Keys with longer probe sequences are looked up one at a time. */
    private static final int MAX_PROBE_ROUNDS = 8;

    private static final IndexDescriptors NO_DESCRIPTORS = new IndexDescriptors(1);

    private final long[] hashes = new long[BLOCK_SIZE];
    private final int[] shards = new int[BLOCK_SIZE];
    private final long[] descriptors = new long[BLOCK_SIZE];
    private final long[] repeatedTags = new long[BLOCK_SIZE];
    private final long[] headers = new long[BLOCK_SIZE];

    /** The offsets of the keys whose next bucket must be probed. */
    private final int[] pendingOffsets = new int[BLOCK_SIZE];

    /** The row index of each key's first matching tag, or a negative number. */
    private final int[] rowIndexes = new int[BLOCK_SIZE];

    private final int[] positions = new int[BLOCK_SIZE];
    private final int[] pageEntries = new int[BLOCK_SIZE];

    /** The address of each key's current bucket, and later of its row. */
    private final long[] addresses = new long[BLOCK_SIZE];

    private final long[] insertionAddresses = new long[BLOCK_SIZE];

    /** Also keeps the descriptors allocated while they are loaded by address. */
    private IndexDescriptors[] descriptorTables = new IndexDescriptors[0];

    private long[][] pageTables = new long[0][];

    /** Receives the prefetching loads, which the compiler would otherwise remove. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSink;

    public static void forEachBlock(int totalCount, BlockAction action) {
        for (int start = 0; start < totalCount; start += BLOCK_SIZE) {
            action.processBlock(start, Math.min(BLOCK_SIZE, totalCount - start));
        }
    }

    /**
     * Looks up {@code count} keys from {@code start} on. The getters take an offset from {@code start}. A key whose
     * shard has no store is absent. There is at least one store, and all have the same layout.
     */
    public void findRows(@Nullable RowStore[] storesByShard, RowFormat format, KeyBatch keys, int start, int count) {
        RowPages anyPages = collectTables(storesByShard);
        loadDescriptors(keys, start, count);
        locateBuckets(count);
        loadHeaders(count);
        probeBuckets(count);
        locateCandidates(anyPages, count);
        prefetchRows(addresses, count, format);
        verifyCandidates(storesByShard, format, keys, start, count);
    }

    /** Prefetches the rows that inserting the block's absent keys will allocate. Only the writer may call this. */
    public void prefetchInsertions(RowStore store, int count) {
        int absentCount = 0;
        for (int offset = 0; offset < count; offset++) {
            if (positions[offset] == RowStore.NO_POSITION) {
                insertionAddresses[absentCount++] =
                        store.getAddress(store.selectSegment(hashes[offset]).estimateNextPosition());
            }
        }
        prefetchRows(insertionAddresses, absentCount, store.getFormat());
    }

    public long getHash(int offset) {
        return hashes[offset];
    }

    public int getShard(int offset) {
        return shards[offset];
    }

    /** Returns the row's position, or {@link RowStore#NO_POSITION}. */
    public int getPosition(int offset) {
        return positions[offset];
    }

    /** Returns the row's address, or {@link RowFormat#ABSENT_ROW}. */
    public long getAddress(int offset) {
        return addresses[offset];
    }

    /** Copies the shards and the positions of the block's {@code count} keys to the given arrays, from {@code start} on. */
    public void copyLocations(int[] keyShards, int[] keyPositions, int start, int count) {
        System.arraycopy(shards, 0, keyShards, start, count);
        System.arraycopy(positions, 0, keyPositions, start, count);
    }

    /** Copies the references that the loops need for every key, and returns the pages of one of the stores. */
    private RowPages collectTables(@Nullable RowStore[] storesByShard) {
        if (pageTables.length != storesByShard.length) {
            descriptorTables = new IndexDescriptors[storesByShard.length];
            pageTables = new long[storesByShard.length][];
        }
        RowPages pages = null;
        for (int shard = 0; shard < storesByShard.length; shard++) {
            RowStore store = storesByShard[shard];
            if (store == null) {
                descriptorTables[shard] = NO_DESCRIPTORS;
                pageTables[shard] = RowPages.NO_PAGES;
            } else {
                pages = store.getPages();
                descriptorTables[shard] = store.getIndexDescriptors();
                pageTables[shard] = pages.getPageTable();
            }
        }
        return checkNotNull(pages, "storesByShard has no store");
    }

    /** No fence is needed: a reader discards its result if the writer has changed any row meanwhile. */
    private void loadDescriptors(KeyBatch keys, int start, int count) {
        IndexDescriptors[] tables = descriptorTables;
        for (int offset = 0; offset < count; offset++) {
            long hash = keys.getHash(start + offset);
            hashes[offset] = hash;
            int shard = KeyBatch.selectShard(hash, tables.length);
            shards[offset] = shard;
            descriptors[offset] = tables[shard].getAddress(hash);
        }
        for (int offset = 0; offset < count; offset++) {
            descriptors[offset] = NativeMemory.getLong(descriptors[offset]);
        }
    }

    private void locateBuckets(int count) {
        for (int offset = 0; offset < count; offset++) {
            long indexHash = KeyBatch.hashForIndex(hashes[offset]);
            long descriptor = descriptors[offset];
            addresses[offset] =
                    SegmentIndex.getBucketAddress(descriptor, SegmentIndex.selectBucket(descriptor, indexHash));
            repeatedTags[offset] = SegmentIndex.repeatTag(indexHash);
        }
    }

    private void loadHeaders(int count) {
        for (int offset = 0; offset < count; offset++) {
            headers[offset] = NativeMemory.getLong(addresses[offset]);
        }
    }

    private void probeBuckets(int count) {
        for (int offset = 0; offset < count; offset++) {
            probeBucket(offset);
        }
        int pendingCount = 0;
        for (int offset = 0; offset < count; offset++) {
            pendingOffsets[pendingCount] = offset;
            pendingCount += countNextBucket(offset);
        }
        for (int round = 1; round < MAX_PROBE_ROUNDS && pendingCount > 0; round++) {
            pendingCount = probeNextBuckets(pendingCount);
        }
        // Any row serves as the candidate of an unfinished key: a mismatch leads to a full lookup.
        for (int index = 0; index < pendingCount; index++) {
            rowIndexes[pendingOffsets[index]] = 0;
        }
    }

    /** Returns the number of keys that remain pending. */
    private int probeNextBuckets(int pendingCount) {
        for (int index = 0; index < pendingCount; index++) {
            int offset = pendingOffsets[index];
            addresses[offset] = SegmentIndex.getNextBucketAddress(descriptors[offset], addresses[offset]);
            headers[offset] = NativeMemory.getLong(addresses[offset]);
        }
        int remainingCount = 0;
        for (int index = 0; index < pendingCount; index++) {
            int offset = pendingOffsets[index];
            probeBucket(offset);
            pendingOffsets[remainingCount] = offset;
            remainingCount += countNextBucket(offset);
        }
        return remainingCount;
    }

    private void probeBucket(int offset) {
        long slots = SegmentIndex.matchTags(headers[offset], repeatedTags[offset]);
        rowIndexes[offset] = SegmentIndex.getRowIndex(addresses[offset], slots) | (int) ((slots - 1) >> 63);
    }

    /** Returns 1 if the key's next bucket must be probed too, or else 0. */
    private int countNextBucket(int offset) {
        return (rowIndexes[offset] & -SegmentIndex.getOverflowCount(headers[offset])) >>> 31;
    }

    /** The stores share the arithmetic of {@code pages}, and differ only in their page tables. */
    private void locateCandidates(RowPages pages, int count) {
        for (int offset = 0; offset < count; offset++) {
            int rowIndex = rowIndexes[offset];
            // NO_POSITION has all bits set, and is beyond every page table.
            int position = pages.getPosition(pages.getSegment(hashes[offset]), rowIndex) | rowIndex >> 31;
            positions[offset] = position;
            pageEntries[offset] = pages.getEntry(position);
        }
        long[][] tables = pageTables;
        for (int offset = 0; offset < count; offset++) {
            addresses[offset] = RowPages.getPage(tables[shards[offset]], pageEntries[offset]);
        }
        for (int offset = 0; offset < count; offset++) {
            addresses[offset] = pages.getAddressInPage(addresses[offset], positions[offset]);
        }
    }

    public void prefetchRows(long[] rows, int count, RowFormat format) {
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
            if (!format.hasKeyWithoutFence(addresses[offset], feature, id) && rowIndexes[offset] >= 0) {
                RowStore store = storesByShard[shards[offset]];
                if (store != null) {
                    positions[offset] = store.findPosition(hashes[offset], feature, id);
                    addresses[offset] = store.getAddress(positions[offset]);
                }
            }
        }
    }
}
