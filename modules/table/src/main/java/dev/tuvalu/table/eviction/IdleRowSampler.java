package dev.tuvalu.table.eviction;

import com.google.common.math.LongMath;
import dev.tuvalu.table.memory.KeyLookup;
import dev.tuvalu.table.memory.RowFormat;
import dev.tuvalu.table.memory.RowStore;
import dev.tuvalu.table.memory.Segment;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Finds the longest-idle rows of a table in a sample. One sample serves all evictions of a step, and is large enough that each evicted
 * row is among the oldest {@link #OLDEST_FRACTION} of the table; in a small table the choice is exact. Not thread-safe.
 */
final class IdleRowSampler {
    static final double OLDEST_FRACTION = 0.03;

    /** A sample has too few of the oldest rows with a probability below 1e-9, at this many standard deviations. */
    private static final double MARGIN_DEVIATIONS = 6.5;

    /** With more positions per row than this, most positions are free, and whole segments are sampled instead. */
    private static final int MAX_POSITIONS_PER_ROW = 16;

    /** A segment that the key hash has filled at random exceeds twice the mean by fewer rows than this. */
    private static final int MAX_RANDOM_EXCESS_ROWS = 16;

    /** A stride of this fraction of the positions, the golden ratio's, spreads any number of them evenly. */
    private static final double STRIDE_FRACTION = 0.6180339887498949;

    private final KeyLookup lookup = new KeyLookup();
    private final int[] blockPositions = new int[KeyLookup.BLOCK_SIZE];
    private final long[] blockRows = new long[KeyLookup.BLOCK_SIZE];
    private int[] samplePositions = new int[0];
    private long[] sampleRanks = new long[0];
    private long[] sortedRanks = new long[0];

    /** Returns the size of a sample whose {@code oldestCount} lowest ranks are among the oldest {@link #OLDEST_FRACTION} of all rows. */
    static long computeSampleCount(int oldestCount) {
        // Solves expectedCount - MARGIN_DEVIATIONS * sqrt(expectedCount) = oldestCount for sqrt(expectedCount).
        double deviation = MARGIN_DEVIATIONS / 2 + Math.sqrt(oldestCount + MARGIN_DEVIATIONS * MARGIN_DEVIATIONS / 4);
        return (long) Math.ceil(deviation * deviation / OLDEST_FRACTION);
    }

    /** The inverse of {@link #computeSampleCount}, which is negative for a sample that is too small. */
    static long computeOldestCount(long sampleCount) {
        double expectedCount = sampleCount * OLDEST_FRACTION;
        return (long) (expectedCount - MARGIN_DEVIATIONS * Math.sqrt(expectedCount));
    }

    /** Takes a sample, and returns its {@code count} lowest ranks in ascending order. At least that many rows must be eligible. */
    long[] rankRows(RowStore store, int count, IntPredicate isExcluded, RandomGenerator random) {
        int positionLimit = store.getPages().getPosition(0, store.getMaxRowIndexLimit());
        int targetCount = (int) Math.min(computeSampleCount(count), store.getRowCount());
        int sampleCount = store.getRowCount() * MAX_POSITIONS_PER_ROW < positionLimit
                ? sampleSparseTable(store, targetCount, isExcluded, random)
                : samplePositions(store, positionLimit, IntUnaryOperator.identity(), targetCount, isExcluded, random);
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

    /** Most positions are free after a table has shrunk, and if an import has filled only some segments. */
    private int sampleSparseTable(RowStore store, int targetCount, IntPredicate isExcluded, RandomGenerator random) {
        int segmentCount = store.getLayout().segmentCount();
        int[] segments = IntStream.range(0, segmentCount)
                .filter(number -> store.getSegment(number).getRowCount() > 0)
                .toArray();
        var starts = new int[segments.length + 1];
        int maxSegmentRowCount = 0;
        for (int index = 0; index < segments.length; index++) {
            Segment segment = store.getSegment(segments[index]);
            starts[index + 1] = starts[index] + segment.getRowIndexLimit();
            maxSegmentRowCount = Math.max(maxSegmentRowCount, segment.getRowCount());
        }
        int indexLimit = starts[segments.length];
        if (store.getRowCount() * MAX_POSITIONS_PER_ROW < indexLimit
                && maxSegmentRowCount <= 2 * store.getRowCount() / segmentCount + MAX_RANDOM_EXCESS_ROWS) {
            reserveSamples(targetCount + maxSegmentRowCount);
            return sampleSegments(store, targetCount, isExcluded, random);
        }
        IntUnaryOperator getPosition = index -> {
            int found = Arrays.binarySearch(starts, index);
            int range = found >= 0 ? found : -found - 2;
            return store.getPages().getPosition(segments[range], index - starts[range]);
        };
        return samplePositions(store, indexLimit, getPosition, targetCount, isExcluded, random);
    }

    /** Visits the position of each index below {@code positionLimit} at most once. Neighboring rows were inserted together, so it strides over the table. */
    private int samplePositions(
            RowStore store,
            int positionLimit,
            IntUnaryOperator getPosition,
            int targetCount,
            IntPredicate isExcluded,
            RandomGenerator random) {
        RowFormat format = store.getFormat();
        reserveSamples(targetCount + KeyLookup.BLOCK_SIZE);
        long stride = (long) (positionLimit * STRIDE_FRACTION);
        while (LongMath.gcd(stride, positionLimit) != 1) {
            stride++;
        }
        long position = random.nextInt(positionLimit);
        int sampleCount = 0;
        int visitedCount = 0;
        while (visitedCount < positionLimit && sampleCount < targetCount) {
            int blockSize = Math.min(KeyLookup.BLOCK_SIZE, positionLimit - visitedCount);
            for (int offset = 0; offset < blockSize; offset++) {
                position = (position + stride) % positionLimit;
                blockPositions[offset] = getPosition.applyAsInt((int) position);
                blockRows[offset] = store.getAddress(blockPositions[offset]);
            }
            lookup.prefetchRows(blockRows, blockSize, format);
            for (int offset = 0; offset < blockSize; offset++) {
                long row = blockRows[offset];
                if (format.getFeature(row) != RowFormat.NO_FEATURE && !isExcluded.test(blockPositions[offset])) {
                    setSample(sampleCount++, blockPositions[offset], format, row);
                }
            }
            visitedCount += blockSize;
        }
        return sampleCount;
    }

    /** Takes every row of some segments, which the key hash has filled at random. */
    private int sampleSegments(RowStore store, int targetCount, IntPredicate isExcluded, RandomGenerator random) {
        int segmentCount = store.getLayout().segmentCount();
        int number = random.nextInt(segmentCount);
        int sampleCount = 0;
        for (int visitedCount = 0; visitedCount < segmentCount && sampleCount < targetCount; visitedCount++) {
            number = selectNextSegment(number, segmentCount);
            Segment segment = store.getSegment(number);
            for (int rowIndex = segment.findUsedRow(0);
                    rowIndex < segment.getRowIndexLimit();
                    rowIndex = segment.findUsedRow(rowIndex + 1)) {
                int position = store.getPages().getPosition(number, rowIndex);
                if (!isExcluded.test(position)) {
                    setSample(sampleCount++, position, store.getFormat(), store.getAddress(position));
                }
            }
        }
        return sampleCount;
    }

    /** A restore fills neighboring segments at the same time. An odd stride visits each segment once. */
    static int selectNextSegment(int segment, int segmentCount) {
        return (segment + ((int) (segmentCount * STRIDE_FRACTION) | 1)) & (segmentCount - 1);
    }

    private void setSample(int index, int position, RowFormat format, long row) {
        samplePositions[index] = position;
        sampleRanks[index] = EvictionSelector.computeRank(format.getUpdateMillis(row), format.getEventCount(row));
    }

    private void reserveSamples(int capacity) {
        if (samplePositions.length < capacity || samplePositions.length / 16 > capacity) {
            samplePositions = new int[capacity];
            sampleRanks = new long[capacity];
        }
    }
}
