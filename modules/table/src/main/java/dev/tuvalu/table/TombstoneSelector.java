package dev.tuvalu.table;

import static dev.tuvalu.table.RowPages.ROWS_PER_RUN;

import dev.tuvalu.api.v1.KeyRange;
import dev.tuvalu.core.data.Schema;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * Chooses the rows that one shard's next step removes: those past their TTL, idle ones beyond the row capacity, and
 * those that an operation deletes.
 *
 * <p>The expiry scan visits the runs of {@link RowPages} in a cycle. The shard clock, not the number of steps, grants it runs, at a rate that
 * completes {@link #SCANS_PER_TTL} cycles in the shortest TTL. Its cursor affects only when a row is found, so a new
 * owner starts from any point.
 */
final class TombstoneSelector {
    static final int SCANS_PER_TTL = 20;
    private static final int MAX_SCANNED_ROWS_PER_STEP = 1 << 19;
    private static final int MAX_TOMBSTONES_PER_STEP = 1 << 15;

    /** The scan after the step of {@code version}, with {@code runCredit} runs granted and not yet visited. */
    private record Progress(long version, long clockMillis, int nextRun, double runCredit) {}

    private final long[] ttlMillisByFeature;
    private final double cycleMillis;
    private final IdleRowSampler sampler = new IdleRowSampler();
    private final IntList tombstones = new IntList();
    /** One bit per position: the row already has a tombstone. */
    private long[] tombstoneBits = new long[0];
    /** Sorted on first use, because most steps have no row to remove. */
    private IntList retainedPositions = new IntList();

    private boolean retainedPositionsSorted;

    private Progress committedProgress = new Progress(ShardTable.NO_VERSION, 0, 0, 0);
    private Progress proposedProgress = committedProgress;

    TombstoneSelector(Schema schema) {
        ttlMillisByFeature = listTtlMillis(schema);
        cycleMillis =
                Math.max(1.0, (double) Arrays.stream(ttlMillisByFeature).min().orElseThrow() / SCANS_PER_TTL);
    }

    static long[] listTtlMillis(Schema schema) {
        return schema.features().stream()
                .mapToLong(feature -> feature.ttl().toMillis())
                .toArray();
    }

    /** Returns how many of {@code excessCount} rows one step evicts. */
    static int limitEvictions(long excessCount, int insertedCount) {
        return (int) Math.min(excessCount, insertedCount + MAX_TOMBSTONES_PER_STEP);
    }

    /** Starts a selection that excludes the rows at {@code updatedPositions}, which it may reorder. */
    void startStep(RowStore store, IntList updatedPositions) {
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

    /** Continues the scan and returns the number of rows that expire in the step of {@code version}. */
    int selectExpiredRows(RowStore store, long version, long clockMillis) {
        if (version != proposedProgress.version()) {
            committedProgress = proposedProgress;
        }
        Progress progress = committedProgress;
        int runCount = Math.ceilDiv(store.getMaxRowIndexLimit(), ROWS_PER_RUN)
                * store.getLayout().segmentCount();
        long elapsedMillis =
                progress.version() == ShardTable.NO_VERSION ? 0 : Math.max(0, clockMillis - progress.clockMillis());
        double credit = Math.min(runCount, progress.runCredit() + elapsedMillis / cycleMillis * runCount);
        int run = progress.nextRun();
        int scannedRowCount = 0;
        while (credit >= 1
                && scannedRowCount < MAX_SCANNED_ROWS_PER_STEP
                && tombstones.getSize() < MAX_TOMBSTONES_PER_STEP) {
            run %= runCount;
            scannedRowCount += scanRun(store, run++, clockMillis);
            credit--;
        }
        proposedProgress = new Progress(version, clockMillis, run, credit);
        return tombstones.getSize();
    }

    /** Evicts enough rows, the dormant ones first, for {@code insertedCount} new ones to fit in {@code limit}. Returns their number. */
    int selectEvictedRows(RowStore store, DormantEdit edit, int insertedCount, RowLimit limit, RandomGenerator random) {
        long excessCount = limit.countExcessRows(
                insertedCount,
                retainedPositions.getSize() + edit.getUpdatedCount(),
                tombstones.getSize() + edit.getDroppedCount());
        int evictionCount = limitEvictions(excessCount, insertedCount);
        int dormantCount = edit.evictRows(evictionCount);
        int residentCount = (int) Math.min(
                evictionCount - dormantCount, store.getRowCount() - retainedPositions.getSize() - tombstones.getSize());
        if (residentCount > 0) {
            sampler.selectRows(store, residentCount, this::isExcluded, random, this::addTombstone);
        }
        return dormantCount + residentCount;
    }

    /** Selects the row at {@code position}, and returns false if it is excluded. */
    boolean selectRow(int position) {
        if (isExcluded(position)) {
            return false;
        }
        addTombstone(position);
        return true;
    }

    /** Selects the rows of {@code range} that are not excluded, and returns false if some may be left for a further step. */
    boolean selectRange(RowStore store, KeyRange range) {
        store.visitRange(range, position -> {
            selectRow(position);
            return tombstones.getSize() < MAX_TOMBSTONES_PER_STEP;
        });
        return tombstones.getSize() < MAX_TOMBSTONES_PER_STEP;
    }

    int getTombstoneCount() {
        return tombstones.getSize();
    }

    IntList getSortedTombstones() {
        tombstones.sortValues();
        return tombstones;
    }

    boolean isExpired(RowFormat format, long row, long clockMillis) {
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
        long row = store.getSegment(segment).getRowAddress(firstRowIndex);
        for (int offset = 0; offset < rowCount; offset++, row += format.rowBytes()) {
            if (isExpired(format, row, clockMillis)) {
                int position = pages.getPosition(segment, firstRowIndex + offset);
                if (!isExcluded(position)) {
                    addTombstone(position);
                }
            }
        }
        return rowCount;
    }

    private boolean isExcluded(int position) {
        if (!retainedPositionsSorted) {
            retainedPositions.sortValues();
            retainedPositionsSorted = true;
        }
        return (tombstoneBits[position >>> 6] >>> position & 1) != 0 || retainedPositions.containsSorted(position);
    }

    private void addTombstone(int position) {
        tombstoneBits[position >>> 6] |= 1L << position;
        tombstones.addValue(position);
    }
}
