package dev.tuvalu.table;

import com.google.common.collect.Comparators;
import com.google.common.collect.Multimaps;
import dev.tuvalu.core.data.KeyBatch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;

/**
 * Evicts rows of the segments that an operation would grow beyond their part of the memory. A snapshot or an exported file fills one segment
 * after another, and a table never frees the pages of a segment's highest row count.
 */
record SegmentEvictor(RowStore store, TombstoneSelector tombstones, long rowCapacity) {
    /**
     * Selects the idlest rows of each such segment, and returns those of {@code newIndexes} that still do not fit.
     *
     * @param newIndexes the indexes of the new rows in {@code keys}, the most recent first
     */
    List<Integer> selectRows(KeyBatch keys, List<Integer> newIndexes, IntToLongFunction getNewRank) {
        var share = new MemoryShare(
                Math.max(rowCapacity, store.getRowCount()), store.getLayout().segmentCount());
        int maxRowCount = Math.max(RowPages.ROWS_PER_RUN, share.getPeakCount());
        List<Integer> excessIndexes = new ArrayList<>();
        Multimaps.asMap(Multimaps.index(newIndexes, index -> store.getPages().getSegment(keys.getHash(index))))
                .forEach((segment, indexes) -> {
                    int excessCount = Math.clamp(
                            (long) store.getSegment(segment).getRowCount() + indexes.size() - maxRowCount,
                            0,
                            indexes.size());
                    if (excessCount > 0) {
                        excessCount -= selectIdlestRows(
                                segment, indexes.subList(indexes.size() - excessCount, indexes.size()), getNewRank);
                        excessIndexes.addAll(indexes.subList(indexes.size() - excessCount, indexes.size()));
                    }
                });
        return excessIndexes;
    }

    /** Selects a stored row for each of the leading {@code newIndexes} that is at least as recent, and returns their number. */
    private int selectIdlestRows(int segment, List<Integer> newIndexes, IntToLongFunction getNewRank) {
        List<Integer> positions = IntStream.range(0, store.getSegment(segment).getRowIndexLimit())
                .map(rowIndex -> store.getPages().getPosition(segment, rowIndex))
                .filter(position -> store.getFormat().getFeature(store.getAddress(position)) != RowFormat.NO_FEATURE
                        && !tombstones.isExcluded(position))
                .boxed()
                .collect(Comparators.least(newIndexes.size(), Comparator.comparingLong(this::computeRank)));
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
