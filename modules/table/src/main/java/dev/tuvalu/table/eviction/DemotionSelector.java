package dev.tuvalu.table.eviction;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.dormant.RowShape;
import dev.tuvalu.table.dormant.StoredRows;
import dev.tuvalu.table.memory.IntList;
import dev.tuvalu.table.memory.NativeMemory;
import dev.tuvalu.table.memory.RowFormat;
import dev.tuvalu.table.memory.RowStore;
import dev.tuvalu.table.memory.Segment;
import java.util.Arrays;

/**
 * Chooses the rows that a training step moves from memory to the disks. The fullest segment goes first, and only as fast as rows
 * enter memory, which spreads the writes of files evenly over time. A segment may exceed its part of the memory while the shard has
 * free memory, so that uneven segments do not overfill the disks. Not thread-safe.
 */
public final class DemotionSelector {
    /**
     * The rate at which a table that has just filled its memory approaches its target. At a lower one, many segments would reach their
     * peaks together. See journal/first-demotion.md.
     */
    private static final double DEMOTIONS_PER_INSERTION = 1.5;

    private static final double DEMOTIONS_PER_INSERTION_ABOVE_CAPACITY = 8;

    /**
     * Demoted rows are part of the step. Beyond one for each row that it inserts, a step demotes at most this size, however far the
     * table exceeds its capacity.
     */
    private static final int MAX_DEMOTED_BYTES = 8 << 20;

    private static final int ROW_INDEX_BITS = 24;

    /** A row with this many events may be idle 16 times as long as a row with one. */
    private static final int MAX_COUNTED_EVENTS = 256;

    private MemoryShare share = new MemoryShare(Long.MAX_VALUE, 1);
    private boolean isActive;

    /** By segment, the step's keys beyond what the segment's memory holds. */
    private int[] overflowCounts = new int[0];

    /** By segment, the rows that the step inserts into memory, less its tombstones. */
    private int[] growths = new int[0];

    /** By segment, the rows in memory before the step. */
    private int[] rowCounts = new int[0];

    /** By segment, the part of the budget that a segment at its peak has reserved. */
    private int[] reservedCounts = new int[0];

    /** The rows of {@link #MAX_DEMOTED_BYTES} that are neither reserved nor demoted. */
    private int budget;

    private int insertedCount;
    private double credit;

    /** Starts a step. With a {@code memoryCapacity} of {@code Long.MAX_VALUE}, it demotes nothing. */
    public void startStep(ShardTable table, KeyBatch keys, long memoryCapacity) {
        int segmentCount = table.getLayout().segmentCount();
        isActive = memoryCapacity != Long.MAX_VALUE
                && (table.getDormantRowCount() > 0 || table.getRowCount() + keys.getSize() > memoryCapacity);
        if (!isActive) {
            return;
        }
        share = MemoryShare.createForTable(memoryCapacity, segmentCount, table.getDormantRowCount());
        if (growths.length != segmentCount) {
            growths = new int[segmentCount];
            overflowCounts = new int[segmentCount];
            rowCounts = new int[segmentCount];
            reservedCounts = new int[segmentCount];
        }
        Arrays.fill(growths, 0);
        Arrays.fill(reservedCounts, 0);
        Arrays.setAll(rowCounts, segment -> table.getStore().getSegment(segment).getRowCount());
        budget = MAX_DEMOTED_BYTES / table.getLayout().getRowBytes();
        Arrays.fill(overflowCounts, -share.getPeakCount());
        for (int index = 0; index < keys.getSize(); index++) {
            overflowCounts[(int) keys.getHash(index) & (segmentCount - 1)]++;
        }
        insertedCount = 0;
    }

    /** Returns whether a key that is not in memory enters it. Otherwise its row goes straight to the disks. */
    public boolean tryInsertRow(long hash) {
        if (isActive) {
            int segment = (int) hash & (growths.length - 1);
            if (overflowCounts[segment]-- > 0 || !tryReserveDemotions(segment)) {
                return false;
            }
            growths[segment]++;
            insertedCount++;
        }
        return true;
    }

    /** Must follow the step's other tombstones. */
    public void selectRows(ShardTable table, TombstoneSelector tombstones, DormantEdit edit, long clockMillis) {
        if (!isActive) {
            return;
        }
        RowStore store = table.getStore();
        IntList positions = tombstones.getSortedTombstones();
        for (int index = 0; index < positions.getSize(); index++) {
            growths[positions.getValue(index) & (growths.length - 1)]--;
        }
        long rowCount = store.getRowCount() + insertedCount - positions.getSize();
        boolean needsDisk = table.getDormantRowCount() > 0 || rowCount > share.rowCapacity();
        double rate = rowCount > share.rowCapacity() ? DEMOTIONS_PER_INSERTION_ABOVE_CAPACITY : DEMOTIONS_PER_INSERTION;
        credit = Math.min(credit, 0) + rate * insertedCount;
        int peakCount = share.getPeakCount();
        double targetCount = share.getTargetCount() * growths.length;
        for (int segment = 0; segment < growths.length && rowCount > targetCount; segment++) {
            if (growths[segment] > 0 && countRows(segment) > peakCount) {
                int maxCount = limitDemotions(segment, reservedCounts[segment] + growths[segment], rowCount);
                rowCount -= demoteRows(table, segment, maxCount, tombstones, edit, clockMillis);
            }
        }
        while (needsDisk && credit > 0 && budget > 0 && rowCount > targetCount) {
            int segment = findFullestSegment();
            int demotedCount = demoteRows(
                    table, segment, limitDemotions(segment, budget, rowCount), tombstones, edit, clockMillis);
            if (demotedCount == 0) {
                return;
            }
            rowCount -= demotedCount;
            credit -= demotedCount;
            budget -= demotedCount;
        }
    }

    private int limitDemotions(int segment, int maxCount, long residentCount) {
        int surplusCount = countRows(segment) - share.computeRetainedCount(residentCount);
        return (int) Math.min(Math.min(maxCount, surplusCount), residentCount - share.getMinResidentCount());
    }

    /** Returns false if a further row would take the segment above its peak, and the budget allows it no demotion. */
    private boolean tryReserveDemotions(int segment) {
        if (reservedCounts[segment] > 0 || countRows(segment) < share.getPeakCount()) {
            return true;
        }
        if (budget == 0) {
            return false;
        }
        reservedCounts[segment] = Math.clamp(countRows(segment) - share.getLowCount(), 1, budget);
        budget -= reservedCounts[segment];
        return true;
    }

    private int countRows(int segment) {
        return rowCounts[segment] + growths[segment];
    }

    private int findFullestSegment() {
        int fullest = 0;
        for (int segment = 1; segment < growths.length; segment++) {
            fullest = countRows(segment) > countRows(fullest) ? segment : fullest;
        }
        return fullest;
    }

    /** The highest rank is demoted first. Of two equally idle rows, that with more events is likelier to get the next one. */
    private static long rankRow(long idleMillis, long eventCount) {
        double weight = Math.sqrt((double) MAX_COUNTED_EVENTS / Math.clamp(eventCount, 1, MAX_COUNTED_EVENTS));
        return Math.clamp((long) (idleMillis * weight), 0, Long.MAX_VALUE >> ROW_INDEX_BITS);
    }

    private int demoteRows(
            ShardTable table,
            int number,
            int maxCount,
            TombstoneSelector tombstones,
            DormantEdit edit,
            long clockMillis) {
        RowStore store = table.getStore();
        RowFormat format = store.getFormat();
        Segment segment = store.getSegment(number);
        var idleOrder = new long[segment.getRowCount()];
        for (int rowIndex = 0, count = 0; count < idleOrder.length; rowIndex++) {
            long row = segment.getRowAddress(rowIndex);
            if (format.getFeature(row) != RowFormat.NO_FEATURE) {
                long rank = rankRow(clockMillis - format.getUpdateMillis(row), format.getEventCount(row));
                idleOrder[count++] = rank << ROW_INDEX_BITS | rowIndex;
            }
        }
        Arrays.sort(idleOrder);
        RowShape shape = table.getLayout().getRowShape();
        int demotedCount = 0;
        for (int rank = idleOrder.length - 1; rank >= 0 && demotedCount < maxCount; rank--) {
            int position = store.getPages().getPosition(number, (int) idleOrder[rank] & ((1 << ROW_INDEX_BITS) - 1));
            if (tombstones.selectRow(position)) {
                edit.addRow(new StoredRows(
                        shape,
                        NativeMemory.ADDRESS_SPACE
                                .asSlice(store.getAddress(position), format.rowBytes())
                                .toArray(JAVA_BYTE)));
                demotedCount++;
            }
        }
        growths[number] -= demotedCount;
        return demotedCount;
    }
}
