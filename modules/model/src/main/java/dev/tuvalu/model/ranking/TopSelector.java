package dev.tuvalu.model.ranking;

/** Selects the highest scores with a heap of the best so far, which most candidates do not enter. */
final class TopSelector {
    /** A min-heap of keys. A key has the ordered bits of a score above the complement of its index. */
    private long[] heap = new long[0];

    /**
     * Writes the indexes of the {@code resultCount} highest of {@code count} scores, the highest first. Of equal scores, the higher element of
     * {@code predictions} is first, and then the lower index.
     */
    void selectTop(float[] scores, float[] predictions, int count, int resultCount, int[] indexes) {
        if (heap.length < resultCount) {
            heap = new long[resultCount];
        }
        for (int index = 0; index < resultCount; index++) {
            heap[index] = computeKey(scores[index], index);
        }
        for (int position = resultCount / 2 - 1; position >= 0; position--) {
            siftDown(heap[position], position, resultCount, predictions);
        }
        for (int index = resultCount; index < count; index++) {
            long key = computeKey(scores[index], index);
            if (ranksBelow(heap[0], key, predictions)) {
                siftDown(key, 0, resultCount, predictions);
            }
        }
        for (int rank = resultCount - 1; rank >= 0; rank--) {
            indexes[rank] = ~(int) heap[0];
            siftDown(heap[rank], 0, rank, predictions);
        }
    }

    private static long computeKey(float score, int index) {
        int bits = Float.floatToRawIntBits(score + 0f);
        return (long) (bits ^ (bits >> (Integer.SIZE - 1) >>> 1)) << Integer.SIZE | Integer.toUnsignedLong(~index);
    }

    private static boolean ranksBelow(long key, long otherKey, float[] predictions) {
        if ((key ^ otherKey) >>> Integer.SIZE != 0) {
            return key < otherKey;
        }
        int index = ~(int) key;
        int otherIndex = ~(int) otherKey;
        return computeKey(predictions[index], index) < computeKey(predictions[otherIndex], otherIndex);
    }

    private void siftDown(long key, int start, int size, float[] predictions) {
        int position = start;
        for (int child = 2 * position + 1; child < size; child = 2 * position + 1) {
            child += child + 1 < size && ranksBelow(heap[child + 1], heap[child], predictions) ? 1 : 0;
            if (!ranksBelow(heap[child], key, predictions)) {
                break;
            }
            heap[position] = heap[child];
            position = child;
        }
        heap[position] = key;
    }
}
