package dev.tuvalu.serving;

import com.google.common.math.IntMath;
import dev.tuvalu.core.data.KeyBatch;

/**
 * Removes most repeated IDs of a column, so that their rows are looked up, copied and sent between replicas once.
 *
 * <p>A direct-mapped table holds the first column index of each hash. A collision only leaves repeats in the batch, and
 * each slot is written before it is read, so the table needs neither probing nor clearing. Not thread-safe.
 */
final class ColumnDeduplicator {
    private static final int SLOTS_PER_ID = 4;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private int[] firstIndexes = new int[0];

    private long[] distinctIds = new long[0];

    /** The number of distinct IDs before each column index. */
    private int[] idNumbers = new int[0];

    /** Appends the keys of the first {@code idCount} of {@code columnIds}, at least one, and writes each ID's key index from {@code keyIndexes[offset]} on. */
    void addKeys(int feature, long[] columnIds, int idCount, KeyBatch keys, int[] keyIndexes, int offset) {
        int slotCount = IntMath.ceilingPowerOfTwo(SLOTS_PER_ID * idCount);
        if (firstIndexes.length < slotCount) {
            firstIndexes = new int[slotCount];

            distinctIds = new long[slotCount / SLOTS_PER_ID];
            idNumbers = new int[slotCount / SLOTS_PER_ID];
        }

        int distinctCount = numberIds(columnIds, idCount, slotCount, keys.getSize(), keyIndexes, offset);
        keys.addAll(feature, distinctIds, distinctCount);
    }

    /** Returns the number of distinct IDs. Repeats are unpredictable, so masks replace the branches. */
    private int numberIds(
            long[] columnIds, int idCount, int slotCount, int firstKeyIndex, int[] keyIndexes, int offset) {
        int shift = Long.SIZE - Integer.numberOfTrailingZeros(slotCount);
        // Separate loops keep the loads of each one from waiting for its stores.
        for (int index = idCount - 1; index >= 0; index--) {
            int slot = (int) ((columnIds[index] * HASH_MULTIPLIER) >>> shift);
            keyIndexes[offset + index] = slot;
            firstIndexes[slot] = index;
        }
        int distinctCount = 0;
        for (int index = 0; index < idCount; index++) {
            int firstIndex = firstIndexes[keyIndexes[offset + index]];
            long difference = columnIds[firstIndex] ^ columnIds[index];
            // The distance to an equal ID, or 0 if there is none.
            int distance = (index - firstIndex) & ~(int) ((difference | -difference) >> 63);
            keyIndexes[offset + index] = index - distance;
            idNumbers[index] = distinctCount;
            distinctCount += (distance - 1) >>> 31;
        }
        for (int index = 0; index < idCount; index++) {
            int idNumber = idNumbers[keyIndexes[offset + index]];
            distinctIds[idNumber] = columnIds[index];
            keyIndexes[offset + index] = firstKeyIndex + idNumber;
        }
        return distinctCount;
    }
}
