package dev.tuvalu.table.eviction;

import com.google.common.primitives.Longs;
import dev.tuvalu.api.v1.KeyRange;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.ExpiryScan;
import dev.tuvalu.table.memory.IntList;
import dev.tuvalu.table.memory.RowFormat;
import dev.tuvalu.table.memory.RowPages;
import dev.tuvalu.table.memory.RowStore;

/**
 * Chooses the rows that one shard's next step removes: those past their TTL, idle ones beyond the row capacity, and
 * those that an operation deletes.
 *
 * <p>The expiry scan visits <i>runs</i> of {@link #ROWS_PER_RUN} consecutive rows of one segment in a cycle. Its clock, not the number of steps, grants it runs, at a rate that
 * completes {@link #SCANS_PER_TTL} cycles in the shortest TTL. Each step stores the scan's progress, so a new owner continues it.
 */
public final class TombstoneSelector {
    /** A row expires at most two cycles late: one for the scan, and one for the proof of the copy's age. */
    static final int SCANS_PER_TTL = 50;

    public static final int MAX_TOMBSTONES_PER_STEP = 1 << 15;
    private static final int MAX_SCANNED_ROWS_PER_STEP = 1 << 19;

    /** A multiple of every page size. Steps store the scan's progress in this unit. */
    private static final int ROWS_PER_RUN = 128;

    private final long[] ttlMillisByFeature;
    private final double cycleMillis;
    private final IntList tombstones = new IntList();
    /** One bit per position: the row already has a tombstone. */
    private long[] tombstoneBits = new long[0];
    /** Sorted on first use, because most steps have no row to remove. */
    private IntList retainedPositions = new IntList();

    private boolean retainedPositionsSorted;

    public TombstoneSelector(Schema schema) {
        ttlMillisByFeature = listTtlMillis(schema);
        cycleMillis = Math.max(1, Longs.min(ttlMillisByFeature) / SCANS_PER_TTL);
    }

    static long[] listTtlMillis(Schema schema) {
        return schema.features().stream()
                .mapToLong(feature -> feature.ttl().toMillis())
                .toArray();
    }

    /** Starts a selection that excludes the rows at {@code updatedPositions}, which it may reorder. */
    public void startStep(RowStore store, IntList updatedPositions) {
        for (int index = 0; index < tombstones.getSize(); index++) {
            tombstoneBits[tombstones.getValue(index) >>> 6] = 0;
        }
        tombstones.clear();
        long positionLimit =
                (long) store.getMaxRowIndexLimit() * store.getLayout().segmentCount();
        int wordCount = (int) Math.ceilDiv(positionLimit, Long.SIZE);
        if (tombstoneBits.length < wordCount) {
            tombstoneBits = new long[wordCount + wordCount / 4];
        }
        retainedPositions = updatedPositions;
        retainedPositionsSorted = false;
    }

    /** Continues the {@code previous} scan up to {@code maxClockMillis}, selects the expired rows, and returns its progress. */
    public ExpiryScan selectExpiredRows(RowStore store, ExpiryScan previous, long maxClockMillis) {
        int runCount = Math.ceilDiv(store.getMaxRowIndexLimit(), ROWS_PER_RUN)
                * store.getLayout().segmentCount();
        long clockMillis = Math.max(previous.getClockMillis(), maxClockMillis);
        long elapsedMillis = clockMillis - previous.getClockMillis();
        double credit = Math.min(runCount, previous.getRunCredit() + elapsedMillis / cycleMillis * runCount);
        int run = previous.getNextRun();
        int scannedRowCount = 0;
        while (credit >= 1
                && scannedRowCount < MAX_SCANNED_ROWS_PER_STEP
                && tombstones.getSize() < MAX_TOMBSTONES_PER_STEP) {
            run %= runCount;
            scannedRowCount += scanRun(store, run++, clockMillis);
            credit--;
        }
        return ExpiryScan.newBuilder()
                .setClockMillis(clockMillis)
                .setNextRun(run)
                .setRunCredit(credit)
                .build();
    }

    /** Selects the row at {@code position}, and returns false if it is excluded. */
    public boolean selectRow(int position) {
        if (isExcluded(position)) {
            return false;
        }
        addTombstone(position);
        return true;
    }

    /** Selects the rows of {@code range} that are not excluded, and returns false if some may be left for a further step. */
    public boolean selectRange(RowStore store, KeyRange range) {
        store.visitRange(range, position -> {
            selectRow(position);
            return tombstones.getSize() < MAX_TOMBSTONES_PER_STEP;
        });
        return tombstones.getSize() < MAX_TOMBSTONES_PER_STEP;
    }

    /** Returns the number of rows in memory that the step updates. */
    int getRetainedCount() {
        return retainedPositions.getSize();
    }

    public int getTombstoneCount() {
        return tombstones.getSize();
    }

    public IntList getSortedTombstones() {
        tombstones.sortValues();
        return tombstones;
    }

    public boolean isExpired(RowFormat format, long row, long clockMillis) {
        int feature = format.getFeature(row);
        return feature != RowFormat.NO_FEATURE
                && clockMillis - format.getUpdateMillis(row) > ttlMillisByFeature[feature];
    }

    private int scanRun(RowStore store, int run, long clockMillis) {
        RowFormat format = store.getFormat();
        RowPages pages = store.getPages();
        int segment = pages.getSegment(run);
        int firstRowIndex = run / store.getLayout().segmentCount() * ROWS_PER_RUN;
        int rowCount = Math.clamp(store.getSegment(segment).getRowIndexLimit() - firstRowIndex, 0, ROWS_PER_RUN);
        long row = 0;
        for (int offset = 0; offset < rowCount; offset++) {
            row = pages.isPageStart(offset)
                    ? store.getSegment(segment).getRowAddress(firstRowIndex + offset)
                    : row + format.rowBytes();
            if (isExpired(format, row, clockMillis)) {
                int position = pages.getPosition(segment, firstRowIndex + offset);
                if (!isExcluded(position)) {
                    addTombstone(position);
                }
            }
        }
        return rowCount;
    }

    boolean isExcluded(int position) {
        if (!retainedPositionsSorted) {
            retainedPositions.sortValues();
            retainedPositionsSorted = true;
        }
        return hasTombstone(position) || retainedPositions.containsSorted(position);
    }

    public boolean hasTombstone(int position) {
        return (tombstoneBits[position >>> 6] >>> position & 1) != 0;
    }

    private void addTombstone(int position) {
        tombstoneBits[position >>> 6] |= 1L << position;
        tombstones.addValue(position);
    }
}
