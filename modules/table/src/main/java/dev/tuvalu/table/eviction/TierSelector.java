package dev.tuvalu.table.eviction;

import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.memory.IntList;
import dev.tuvalu.table.memory.RowStore;
import dev.tuvalu.table.memory.Segment;
import java.util.Arrays;

/**
 * Divides the rows that one operation's step inserts between memory and the disks. An operation demotes nothing, and usually writes one
 * segment after another. Each segment fills its part of the memory, then the disks, and once those are full any free memory of the
 * shard. So neither overflows below the row capacity, however the segments divide the rows. Not thread-safe.
 */
public final class TierSelector {
    private final int segmentShare;
    private final int maxSegmentRowCount;

    /** By segment, the rows in memory after the step. */
    private final int[] rowCounts;

    private long freeMemoryCount;
    private long freeDiskCount;

    /** Starts after the step's {@code tombstones}, and after its removal of {@code removedDormantCount} rows from the disks. */
    public TierSelector(
            ShardTable table, MemoryShare share, long rowCapacity, IntList tombstones, int removedDormantCount) {
        RowStore store = table.getStore();
        maxSegmentRowCount = Segment.getMaxRowCount(share.segmentCount());
        segmentShare = table.getDormantRowCount() == 0 ? share.getPeakCount() : (int) share.getTargetCount();
        rowCounts = new int[share.segmentCount()];
        Arrays.setAll(rowCounts, segment -> store.getSegment(segment).getRowCount());
        for (int index = 0; index < tombstones.getSize(); index++) {
            rowCounts[store.getPages().getSegment(tombstones.getValue(index))]--;
        }
        freeMemoryCount = share.rowCapacity() - (store.getRowCount() - tombstones.getSize());
        freeDiskCount = Math.max(rowCapacity, table.getRowCount())
                - share.getMinResidentCount()
                - (table.getDormantRowCount() - removedDormantCount);
    }

    /** Returns whether the next row of {@code segment} enters memory. Otherwise it goes to the disks. */
    public boolean tryTakeMemory(int segment) {
        if (freeMemoryCount <= 0
                || rowCounts[segment] >= maxSegmentRowCount
                || (rowCounts[segment] >= segmentShare && freeDiskCount > 0)) {
            freeDiskCount--;
            return false;
        }
        rowCounts[segment]++;
        freeMemoryCount--;
        return true;
    }
}
