package dev.tuvalu.table.skip;

import dev.tuvalu.table.memory.IntList;
import dev.tuvalu.table.memory.NativeMemory;
import java.lang.foreign.Arena;

/**
 * Finds the slots of a batch of keys, and loads their records into the cache. The processor overlaps the cache misses only of a short loop
 * without unpredictable branches, so each level of a lookup has its own loop.
 */
final class RecordPrefetcher {
    static final int BATCH_SIZE = 64;

    private static final int CACHE_LINE_BYTES = 64;

    /** Most probe sequences end within this distance from their home slot. */
    private static final int PROBE_BYTES = 5 * Long.BYTES;

    /** Readable memory that is prefetched for an empty map. */
    private static final long PLACEHOLDER =
            Arena.global().allocate(3 * CACHE_LINE_BYTES, CACHE_LINE_BYTES).address();

    private final RecordMaps maps;
    private final int lastLoadOffset;
    private final long[] keys = new long[BATCH_SIZE];
    private final long[] addresses = new long[BATCH_SIZE];
    private final int[] slots = new int[BATCH_SIZE];

    /** Receives the prefetching loads, which the compiler would otherwise remove. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSink;

    RecordPrefetcher(RecordMaps maps) {
        this.maps = maps;
        this.lastLoadOffset = Math.min(2 * CACHE_LINE_BYTES, (maps.getMinWidth() - 1) * Long.BYTES);
    }

    /** Prefetches the batch of pairs from {@code start}. A time is treated as a key, which is harmless. */
    void prefetchSwipes(SwipeList swipes, int start) {
        int count = Math.min(swipes.getPairCount() - start, BATCH_SIZE);
        for (int index = 0; index < count; index++) {
            keys[index] = swipes.getKey(start + index);
        }
        prefetchKeys(count);
    }

    /** Prefetches the keys of the batch of {@code records} from {@code startOffset}. */
    void prefetchRecords(WordList records, int startOffset) {
        int count = 0;
        for (int offset = startOffset;
                offset < records.getSize() && count < BATCH_SIZE;
                offset = records.findNextRecord(offset)) {
            keys[count++] = records.getWords()[offset];
        }
        prefetchKeys(count);
    }

    /** Equals {@link RecordBlock#findSlot(long)}, and is faster if {@code key} has the position {@code index % BATCH_SIZE} in the latest batch. */
    int findSlot(long key, int index) {
        int slot = slots[index & (BATCH_SIZE - 1)];
        // Each block has one short use, so that the compiler does not allocate it.
        return maps.getBlock(key).hasKey(slot, key) ? slot : maps.getBlock(key).findSlot(key);
    }

    /** Prefetches the records in the batch of {@code knownSlots} from {@code start}, whose keys begin at {@code startOffset} of {@code records}. */
    void prefetchSlots(WordList records, int startOffset, IntList knownSlots, int start) {
        int count = Math.min(knownSlots.getSize() - start, BATCH_SIZE);
        for (int index = 0, offset = startOffset; index < count; index++, offset = records.findNextRecord(offset)) {
            int slot = knownSlots.getValue(start + index);
            addresses[index] = slot == RecordBlock.NO_SLOT
                    ? PLACEHOLDER
                    : maps.getBlock(records.getWords()[offset]).getWordAddress(slot, 0);
        }
        prefetchSink = loadAddresses(count, lastLoadOffset);
    }

    private void prefetchKeys(int count) {
        long sink = 0;
        for (int index = 0; index < count; index++) {
            sink += maps.getBlock(keys[index]).capacity();
        }
        for (int index = 0; index < count; index++) {
            RecordBlock block = maps.getBlock(keys[index]);
            slots[index] = block.getHomeSlot(keys[index]);
            addresses[index] = block.capacity() == 0 ? PLACEHOLDER : block.getKeyAddress(slots[index]);
        }
        sink += loadAddresses(count, PROBE_BYTES);
        for (int index = 0; index < count; index++) {
            RecordBlock block = maps.getBlock(keys[index]);
            if (block.capacity() != 0) {
                // For an absent key, this is the slot that it would get.
                int probed = block.probeSlots(keys[index], slots[index]);
                slots[index] = probed ^ (probed >> 31);
                addresses[index] = block.getWordAddress(slots[index], 0);
            }
        }
        prefetchSink = sink + loadAddresses(count, lastLoadOffset);
    }

    private long loadAddresses(int count, int lastOffset) {
        int middleOffset = lastOffset / 2 & -Long.BYTES;
        long sum = 0;
        for (int index = 0; index < count; index++) {
            sum += NativeMemory.getLong(addresses[index])
                    + NativeMemory.getLong(addresses[index] + middleOffset)
                    + NativeMemory.getLong(addresses[index] + lastOffset);
        }
        return sum;
    }
}
