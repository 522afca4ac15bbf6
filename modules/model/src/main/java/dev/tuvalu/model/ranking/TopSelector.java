package dev.tuvalu.model.ranking;

import java.util.Arrays;

/** Selects the highest scores with a heap of the best so far, which most candidates do not enter. */
final class TopSelector {
    /** A min-heap of keys. A key has the ordered bits of a score above the complement of its index. */
    private long[] heap = new long[0];

    /** Writes the indexes of the {@code resultCount} highest of {@code count} scores, the highest first, and of equal scores the earliest. */
    void selectTop(float[] scores, int count, int resultCount, int[] indexes) {
        if (heap.length < resultCount) {
            heap = new long[resultCount];
        }
        for (int index = 0; index < resultCount; index++) {
            heap[index] = computeKey(scores[index], index);
        }
        for (int position = resultCount / 2 - 1; position >= 0 && resultCount < count; position--) {
            siftDown(heap[position], position, resultCount);
        }
        for (int index = resultCount; index < count; index++) {
            long key = computeKey(scores[index], index);
            if (key > heap[0]) {
                siftDown(key, 0, resultCount);
            }
        }
        Arrays.sort(heap, 0, resultCount);
        for (int rank = 0; rank < resultCount; rank++) {
            indexes[rank] = ~(int) heap[resultCount - 1 - rank];
        }
    }

    private static long computeKey(float score, int index) {
        int bits = Float.floatToRawIntBits(score + 0f);
        return (long) (bits ^ (bits >> (Integer.SIZE - 1) >>> 1)) << Integer.SIZE | Integer.toUnsignedLong(~index);
    }

    private void siftDown(long key, int start, int size) {
        int position = start;
        for (int child = 2 * position + 1; child < size; child = 2 * position + 1) {
            child += child + 1 < size && heap[child + 1] < heap[child] ? 1 : 0;
            if (heap[child] >= key) {
                break;
            }
            heap[position] = heap[child];
            position = child;
        }
        heap[position] = key;
    }
}
