package dev.tuvalu.table;

import com.google.common.math.LongMath;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/**
 * Finds the longest-idle rows of a table in a sample. One sample serves all evictions of a step, so each evicted row is
 * among about the oldest 1 / {@link #SAMPLES_PER_EVICTION} of the table; in a small table the choice is exact. Not
 * thread-safe.
 */
final class IdleRowSampler {
    private static final int SAMPLES_PER_EVICTION = 32;
    private static final int MIN_SAMPLE_COUNT = 256;
    /** In a table whose rows are mostly free, a smaller sample is used after this many positions per sample. */
    private static final int MAX_POSITIONS_PER_SAMPLE = 16;
    /** A stride of this fraction of the positions, the golden ratio's, spreads any number of them evenly. */
    static final double STRIDE_FRACTION = 0.6180339887498949;

    private final KeyLookup lookup = new KeyLookup();
    private final int[] blockPositions = new int[KeyLookup.BLOCK_SIZE];
    private final long[] blockRows = new long[KeyLookup.BLOCK_SIZE];
    private int[] samplePositions = new int[0];
    private long[] sampleRanks = new long[0];
    private long[] sortedRanks = new long[0];

    /** Takes a sample, and returns its {@code count} lowest ranks in ascending order. At least that many rows must be eligible. */
    long[] rankRows(RowStore store, int count, IntPredicate isExcluded, RandomGenerator random) {
        int sampleCount = sampleRows(store, count, isExcluded, random);
        sortedRanks = Arrays.copyOf(sampleRanks, sampleCount);
        Arrays.sort(sortedRanks);
        return Arrays.copyOf(sortedRanks, count);
    }

    /** Passes the positions of the latest sample's {@code count} lowest ranks to {@code consumer}. */
    void selectRows(int count, IntConsumer consumer) {
        long thresholdRank = sortedRanks[count - 1];
        long remainingTieCount = Arrays.stream(sortedRanks, 0, count)
                .filter(rank -> rank == thresholdRank)
                .count();
        for (int index = 0; index < sortedRanks.length; index++) {
            long rank = sampleRanks[index];
            if (rank < thresholdRank || (rank == thresholdRank && remainingTieCount-- > 0)) {
                consumer.accept(samplePositions[index]);
            }
        }
    }

    /** Visits each position at most once. Neighboring rows were inserted together, so it strides over the table. */
    private int sampleRows(RowStore store, int minCount, IntPredicate isExcluded, RandomGenerator random) {
        RowFormat format = store.getFormat();
        int positionLimit = store.getPages().getPosition(0, store.getMaxRowIndexLimit());
        int targetCount = Math.clamp(
                (long) minCount * SAMPLES_PER_EVICTION, Math.min(MIN_SAMPLE_COUNT, positionLimit), positionLimit);
        reserveSamples(targetCount + KeyLookup.BLOCK_SIZE);
        long stride = (long) (positionLimit * STRIDE_FRACTION);
        while (LongMath.gcd(stride, positionLimit) != 1) {
            stride++;
        }
        long position = random.nextInt(positionLimit);
        int sampleCount = 0;
        int visitedCount = 0;
        while (visitedCount < positionLimit
                && sampleCount < (visitedCount / MAX_POSITIONS_PER_SAMPLE < targetCount ? targetCount : minCount)) {
            int blockSize = Math.min(KeyLookup.BLOCK_SIZE, positionLimit - visitedCount);
            for (int offset = 0; offset < blockSize; offset++) {
                position = (position + stride) % positionLimit;
                blockPositions[offset] = (int) position;
                blockRows[offset] = store.getAddress((int) position);
            }
            lookup.prefetchRows(blockRows, blockSize, format);
            for (int offset = 0; offset < blockSize; offset++) {
                long row = blockRows[offset];
                if (format.getFeature(row) != RowFormat.NO_FEATURE && !isExcluded.test(blockPositions[offset])) {
                    samplePositions[sampleCount] = blockPositions[offset];
                    sampleRanks[sampleCount++] =
                            EvictionSelector.computeRank(format.getUpdateMillis(row), format.getEventCount(row));
                }
            }
            visitedCount += blockSize;
        }
        return sampleCount;
    }

    private void reserveSamples(int capacity) {
        if (samplePositions.length < capacity || samplePositions.length / 16 > capacity) {
            samplePositions = new int[capacity];
            sampleRanks = new long[capacity];
        }
    }
}
