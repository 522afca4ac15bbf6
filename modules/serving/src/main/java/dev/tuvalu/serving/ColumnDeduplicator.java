package dev.tuvalu.serving;

import com.google.common.math.IntMath;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.core.data.KeyBatch;

/**
 * Removes most repeated IDs of a column, so that their rows are looked up, copied and sent between replicas once.
 *
 * <p>A direct-mapped table holds the latest column index of each hash. A collision only leaves a repeat in the batch,
 * and an entry is verified before use, so the table needs neither probing nor clearing. Not thread-safe.
 */
final class ColumnDeduplicator {
    private static final int SLOTS_PER_ID = 4;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private int[] latestIndexes = new int[0];
    private long[] columnIds = new long[0];
    private long[] distinctIds = new long[0];

    /** Appends the keys of a non-empty column, and writes each ID's key index from {@code keyIndexes[offset]} on. */
    void addKeys(int feature, Column column, KeyBatch keys, int[] keyIndexes, int offset) {
        int idCount = column.getIdsCount();
        int slotCount = IntMath.ceilingPowerOfTwo(SLOTS_PER_ID * idCount);
        if (latestIndexes.length < slotCount) {
            latestIndexes = new int[slotCount];
            columnIds = new long[slotCount / SLOTS_PER_ID];
            distinctIds = new long[slotCount / SLOTS_PER_ID];
        }
        for (int index = 0; index < idCount; index++) {
            columnIds[index] = column.getIds(index);
        }
        int distinctCount = numberIds(idCount, slotCount, keys.getSize(), keyIndexes, offset);
        for (int index = 0; index < distinctCount; index++) {
            keys.add(feature, distinctIds[index]);
        }
    }

    /** Returns the number of distinct IDs. Repeats are unpredictable, so masks replace the branches. */
    private int numberIds(int idCount, int slotCount, int firstKeyIndex, int[] keyIndexes, int offset) {
        int shift = Long.SIZE - Integer.numberOfTrailingZeros(slotCount);
        int distinctCount = 0;
        for (int index = 0; index < idCount; index++) {
            long id = columnIds[index];
            int slot = (int) ((id * HASH_MULTIPLIER) >>> shift);
            // An entry of an earlier column may point past this index.
            int distance = index - latestIndexes[slot];
            distance &= ~(distance >> 31);
            long difference = columnIds[index - distance] ^ id;
            distance &= ~(int) ((difference | -difference) >> 63);
            // The distance to an equal ID is now 0 if there is none.
            latestIndexes[slot] = index;
            distinctIds[distinctCount] = id;
            keyIndexes[offset + index] = firstKeyIndex + distinctCount;
            keyIndexes[offset + index] = keyIndexes[offset + index - distance];
            distinctCount += (distance - 1) >>> 31;
        }
        return distinctCount;
    }
}
