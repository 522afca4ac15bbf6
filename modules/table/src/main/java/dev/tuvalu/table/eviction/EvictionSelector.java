package dev.tuvalu.table.eviction;

import dev.tuvalu.table.dormant.StoredRows;
import dev.tuvalu.table.memory.RowStore;
import java.util.random.RandomGenerator;

/**
 * Chooses the rows that one step evicts: those of the lowest {@link #computeRank rank} among the candidates in memory, on the disks
 * and in the step's operation. The candidates of each kind are among the idlest 3% of that kind, so the chosen ones are
 * among that of the shard. Not thread-safe.
 */
public final class EvictionSelector {
    /**
     * The result of a selection.
     *
     * @param storedCount the rows that leave the table
     * @param newCount the leading new rows that the step must not insert
     */
    public record Evictions(int storedCount, int newCount) {}

    private static final int EVENT_COUNT_BITS = 20;
    private static final long MAX_RANKED_EVENT_COUNT = (1L << EVENT_COUNT_BITS) - 1;

    /** About 70 years. */
    private static final long MAX_RANKED_MILLIS = 1L << 41;

    private static final long[] NO_RANKS = {};

    private final TombstoneSelector tombstones;
    private final IdleRowSampler sampler = new IdleRowSampler();

    public EvictionSelector(TombstoneSelector tombstones) {
        this.tombstones = tombstones;
    }

    /** Orders rows by their update time, and the rows of one step by their event count. */
    public static long computeRank(long updateMillis, long eventCount) {
        return Math.clamp(updateMillis, -MAX_RANKED_MILLIS, MAX_RANKED_MILLIS) << EVENT_COUNT_BITS
                | Math.clamp(eventCount, 0, MAX_RANKED_EVENT_COUNT);
    }

    static long computeRank(StoredRows rows, int index) {
        return computeRank(rows.getUpdateMillis(index), rows.getEventCount(index));
    }

    /** Returns how many of {@code excessCount} rows one step evicts. */
    static int limitEvictions(long excessCount, int insertedCount) {
        return (int) Math.min(excessCount, insertedCount + TombstoneSelector.MAX_TOMBSTONES_PER_STEP);
    }

    /** Evicts enough rows for {@code insertedCount} trained ones to fit in {@code limit}, and returns their number. */
    public int selectRows(RowStore store, DormantEdit edit, int insertedCount, RowLimit limit, RandomGenerator random) {
        return selectRows(store, edit, insertedCount, NO_RANKS, limit, random).storedCount();
    }

    /** The same for new rows that may be idler than the stored ones. {@code newRanks} is ascending. */
    public Evictions selectRows(
            RowStore store,
            DormantEdit edit,
            int insertedCount,
            long[] newRanks,
            RowLimit limit,
            RandomGenerator random) {
        long excessCount = limit.countExcessRows(
                insertedCount,
                tombstones.getRetainedCount() + edit.getUpdatedCount(),
                tombstones.getTombstoneCount() + edit.getDroppedCount());
        int count = limitEvictions(excessCount, insertedCount);
        if (count == 0) {
            return new Evictions(0, 0);
        }
        long[] dormantRanks = edit.rankIdleRows(count);
        if (dormantRanks.length
                < limit.rowCount() - store.getRowCount() - edit.getUpdatedCount() - edit.getDroppedCount()) {
            // The disks may have idler rows than the memory, so a table shrinks only as far as they have been read.
            count = Math.min(count, Math.max(insertedCount, dormantRanks.length));
        }
        int sampledCount = (int)
                Math.min(count, store.getRowCount() - tombstones.getRetainedCount() - tombstones.getTombstoneCount());
        long[] residentRanks =
                sampledCount == 0 ? NO_RANKS : sampler.rankRows(store, sampledCount, tombstones::isExcluded, random);

        int dormantCount = 0;
        int residentCount = 0;
        int newCount = 0;
        for (int index = 0; index < count; index++) {
            long dormantRank = getRank(dormantRanks, dormantCount);
            long residentRank = getRank(residentRanks, residentCount);
            if (getRank(newRanks, newCount) < Math.min(dormantRank, residentRank)) {
                newCount++;
            } else if (residentRank < dormantRank) {
                residentCount++;
            } else if (dormantCount < dormantRanks.length) {
                dormantCount++;
            }
        }
        edit.evictRows(dormantCount);
        if (residentCount > 0) {
            sampler.selectRows(residentCount, tombstones::selectRow);
        }
        return new Evictions(dormantCount + residentCount, newCount);
    }

    private static long getRank(long[] ranks, int index) {
        return index < ranks.length ? ranks[index] : Long.MAX_VALUE;
    }
}
