package dev.tuvalu.table.eviction;

import dev.tuvalu.table.dormant.StoredRows;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** Keeps the rows of the lowest {@link EvictionSelector#computeRank ranks} that the scans of several segments find. Thread-safe. */
final class IdleRowCollector {
    private record RankedRow(long rank, StoredRows row) {}

    private static final Comparator<RankedRow> RANK_ORDER = Comparator.comparingLong(RankedRow::rank);

    private final int maxCount;
    private final PriorityQueue<RankedRow> highestFirst = new PriorityQueue<>(RANK_ORDER.reversed());

    /** {@code maxCount} is positive. */
    IdleRowCollector(int maxCount) {
        this.maxCount = maxCount;
    }

    IdleRowCollector addLevels(List<StoredRows> levels) {
        levels.forEach(this::addRows);
        return this;
    }

    private synchronized void addRows(StoredRows rows) {
        for (int index = 0; index < rows.getCount(); index++) {
            long rank = EvictionSelector.computeRank(rows, index);
            if (highestFirst.size() == maxCount && rank < highestFirst.element().rank()) {
                highestFirst.remove();
            }
            if (highestFirst.size() < maxCount) {
                highestFirst.add(new RankedRow(rank, rows.copyRange(index, index + 1)));
            }
        }
    }

    /** Returns single rows in ascending order of rank. */
    synchronized List<StoredRows> listRows() {
        return highestFirst.stream().sorted(RANK_ORDER).map(RankedRow::row).toList();
    }
}
