package dev.tuvalu.table.step;

import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.dormant.DormantTier;
import dev.tuvalu.table.dormant.FileLayout;
import dev.tuvalu.table.memory.Segment;

/**
 * The space that each segment has for the rows that one step inserts. Random IDs fill the segments evenly, but IDs can be chosen to
 * share one. Not thread-safe.
 */
final class SegmentSpace {
    /** Random IDs never give a segment this multiple of its mean row count, plus {@link #MIN_ROW_LIMIT}. */
    private static final int MAX_SKEW = 2;

    private static final int MIN_ROW_LIMIT = 1024;

    private final ShardTable table;
    private final int maxRowCount;
    private final boolean usesDisk;

    /** By segment, the step's insertions less its removals. Empty if no segment can reach {@link #maxRowCount}. */
    private final int[] growths;

    /**
     * Starts a step with {@code keyCount} keys.
     *
     * @param maxRowCount the most rows in one segment's memory
     * @param memoryCapacity see {@link StepEncoder#setMemoryCapacity}
     */
    SegmentSpace(ShardTable table, int keyCount, int maxRowCount, long memoryCapacity) {
        this.table = table;
        this.maxRowCount = maxRowCount;
        this.usesDisk = memoryCapacity != Long.MAX_VALUE;
        boolean isNearLimit = (long) table.getStore().getMaxRowIndexLimit() + keyCount > maxRowCount;
        this.growths = new int[isNearLimit ? table.getLayout().segmentCount() : 0];
    }

    /** Returns the most rows that training gives one segment. Without a disk to take the others, that is at least what one message holds. */
    static int computeTrainingLimit(ShardTable table, long rowCapacity, long memoryCapacity) {
        int segmentCount = table.getLayout().segmentCount();
        int addressableCount = Segment.getMaxRowCount(segmentCount);
        long meanCount =
                Math.max(Math.min(rowCapacity, memoryCapacity), table.getStore().getRowCount()) / segmentCount;
        long maxCount = MAX_SKEW * Math.min(meanCount, addressableCount) + MIN_ROW_LIMIT;
        if (memoryCapacity == Long.MAX_VALUE) {
            maxCount = Math.max(
                    maxCount,
                    FileLayout.computeSegmentCapacity(table.getLayout().getRowShape()));
        }
        return (int) Math.min(addressableCount, maxCount);
    }

    /** Takes space in memory for the row of {@code hash}, or returns false if its segment has none. */
    boolean tryTakeRow(long hash) {
        if (growths.length == 0) {
            return true;
        }
        int segment = table.getStore().getPages().getSegment(hash);
        return table.getStore().getSegment(segment).getRowCount() + growths[segment]++ < maxRowCount;
    }

    /** Records that the step removes the row at {@code position}. */
    void releaseRow(int position) {
        if (growths.length > 0) {
            growths[table.getStore().getPages().getSegment(position)]--;
        }
    }

    /** Returns whether the table may create the row of {@code hash}, in memory or else on the disks. */
    boolean acceptsNewRow(long hash, boolean fitsInMemory) {
        DormantTier tier = table.getDormantTier();
        if (tier == null || !usesDisk) {
            return fitsInMemory;
        }
        return tier.getSegment(tier.selectSegment(hash)).getRowCount()
                < MAX_SKEW * FileLayout.computeSegmentCapacity(tier.getShape());
    }
}
