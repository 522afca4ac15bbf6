package dev.tuvalu.table.eviction;

import com.google.common.collect.Comparators;
import com.google.common.collect.Multimaps;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.table.memory.IntList;
import dev.tuvalu.table.memory.RowFormat;
import dev.tuvalu.table.memory.RowPages;
import dev.tuvalu.table.memory.RowStore;
import dev.tuvalu.table.step.SegmentCompactor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Evicts rows of the segments that a step would grow beyond their part of the memory. A snapshot or an exported file fills one segment
 * after another, so their rows also become the idlest in that order.
 */
public record SegmentEvictor(RowStore store, TombstoneSelector tombstones, long rowCapacity) {
    /** A training step samples a segment, because half of all segments can be at their limit in every step. */
    private static final int MIN_SAMPLE_COUNT = 256;

    private static final int SAMPLES_PER_EVICTION = 64;

    /** Returns false if a segment's excess can become dormant, or can take the pages of other segments. */
    public static boolean isRequired(RowStore store, long rowCapacity, long memoryCapacity) {
        return memoryCapacity == Long.MAX_VALUE && !SegmentCompactor.fitsUnevenSegments(store, rowCapacity);
    }

    /**
     * Selects the idlest rows of each such segment, and returns those of {@code newIndexes} that still do not fit.
     *
     * @param newIndexes the indexes of the new rows in {@code keys}, the most recent first
     */
    public List<Integer> selectRows(KeyBatch keys, List<Integer> newIndexes, IntToLongFunction getNewRank) {
        int maxRowCount = computeMaxRowCount();
        List<Integer> excessIndexes = new ArrayList<>();
        Multimaps.asMap(Multimaps.index(newIndexes, index -> store.getPages().getSegment(keys.getHash(index))))
                .forEach((segment, indexes) -> {
                    int excessCount = countExcessRows(segment, indexes.size(), maxRowCount);
                    if (excessCount > 0) {
                        excessCount -= selectIdlestRows(
                                segment, indexes.subList(indexes.size() - excessCount, indexes.size()), getNewRank);
                        excessIndexes.addAll(indexes.subList(indexes.size() - excessCount, indexes.size()));
                    }
                });
        return excessIndexes;
    }

    /**
     * Selects up to {@code maxCount} idle rows for a training step, and returns their number.
     *
     * @param insertedSegments the segment of each row that the step inserts
     */
    public int selectSampledRows(IntList insertedSegments, long maxCount, RandomGenerator random) {
        var growths = new int[store.getLayout().segmentCount()];
        for (int index = 0; index < insertedSegments.getSize(); index++) {
            growths[insertedSegments.getValue(index)]++;
        }
        int maxRowCount = computeMaxRowCount();
        int selectedCount = 0;
        for (int segment = 0; segment < growths.length; segment++) {
            int count = growths[segment] == 0
                    ? 0
                    : (int) Math.min(countExcessRows(segment, growths[segment], maxRowCount), maxCount - selectedCount);
            if (count > 0) {
                List<Integer> positions = listIdlestPositions(segment, sampleRowIndexes(segment, count, random), count);
                positions.forEach(tombstones::selectRow);
                selectedCount += positions.size();
            }
        }
        return selectedCount;
    }

    private int computeMaxRowCount() {
        var share = new MemoryShare(
                Math.max(rowCapacity, store.getRowCount()), store.getLayout().segmentCount());
        return Math.max(RowPages.ROWS_PER_PAGE, share.getPeakCount());
    }

    private int countExcessRows(int segment, int insertedCount, int maxRowCount) {
        return Math.clamp(
                (long) store.getSegment(segment).getRowCount() + insertedCount - maxRowCount, 0, insertedCount);
    }

    private IntStream sampleRowIndexes(int segment, int evictedCount, RandomGenerator random) {
        int rowIndexLimit = store.getSegment(segment).getRowIndexLimit();
        int stride = (int)
                Math.max(1, rowIndexLimit / Math.max(MIN_SAMPLE_COUNT, (long) evictedCount * SAMPLES_PER_EVICTION));
        return IntStream.iterate(
                random.nextInt(stride), rowIndex -> rowIndex < rowIndexLimit, rowIndex -> rowIndex + stride);
    }

    private List<Integer> listIdlestPositions(int segment, IntStream rowIndexes, int count) {
        return rowIndexes
                .map(rowIndex -> store.getPages().getPosition(segment, rowIndex))
                .filter(position -> store.getFormat().getFeature(store.getAddress(position)) != RowFormat.NO_FEATURE
                        && !tombstones.isExcluded(position))
                .boxed()
                .collect(Comparators.least(count, Comparator.comparingLong(this::computeRank)));
    }

    /** Selects a stored row for each of the leading {@code newIndexes} that is at least as recent, and returns their number. */
    private int selectIdlestRows(int segment, List<Integer> newIndexes, IntToLongFunction getNewRank) {
        List<Integer> positions = listIdlestPositions(
                segment, IntStream.range(0, store.getSegment(segment).getRowIndexLimit()), newIndexes.size());
        int count = 0;
        while (count < positions.size()
                && computeRank(positions.get(count)) <= getNewRank.applyAsLong(newIndexes.get(count))) {
            tombstones.selectRow(positions.get(count++));
        }
        return count;
    }

    private long computeRank(int position) {
        long row = store.getAddress(position);
        return EvictionSelector.computeRank(
                store.getFormat().getUpdateMillis(row), store.getFormat().getEventCount(row));
    }
}
