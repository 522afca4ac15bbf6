package dev.tuvalu.table.eviction;

import dev.tuvalu.table.TableLayout;

/**
 * The rows that each segment of a table keeps in memory. With a disk, a segment grows from {@link #getLowCount} to about its
 * equal share of the capacity, and then demotes its idlest rows together.
 *
 * @param rowCapacity the rows of the shard that the nodes' memory holds
 * @param demotedFraction the part of its share that a segment demotes at a time
 */
public record MemoryShare(long rowCapacity, int segmentCount, double demotedFraction) {
    /** Each demotion rewrites a file, so a larger fraction saves writes, and leaves more memory unused. */
    private static final double MAX_DEMOTED_FRACTION = 0.25;

    private static final double MIN_DEMOTED_FRACTION = 1.0 / 16;

    /** Keeps the bytes written per demoted row constant as the files grow. */
    private static final int DORMANT_ROWS_PER_DEMOTED_ROW = 64;

    /** Amortizes the creation and deletion of a file. */
    private static final int MIN_DEMOTED_COUNT = 256;

    /** Creates the share of a shard with very many dormant rows. */
    public MemoryShare(long rowCapacity, int segmentCount) {
        this(rowCapacity, segmentCount, MAX_DEMOTED_FRACTION);
    }

    /** Small files are cheap to rewrite, so a shard that has just filled its memory keeps nearly all of its rows there. */
    static MemoryShare createForTable(long rowCapacity, int segmentCount, long dormantRowCount) {
        double demotedCount = Math.max(
                (double) MIN_DEMOTED_COUNT * segmentCount, (double) dormantRowCount / DORMANT_ROWS_PER_DEMOTED_ROW);
        return new MemoryShare(
                rowCapacity,
                segmentCount,
                Math.clamp(demotedCount / rowCapacity, MIN_DEMOTED_FRACTION, MAX_DEMOTED_FRACTION));
    }

    int getLowCount() {
        return (int) (getMeanShare() * (1 - demotedFraction));
    }

    /**
     * Returns the rows that a demotion leaves in a segment of a shard with {@code residentCount} rows in memory. Near the capacity that
     * exceeds {@link #getLowCount}, so that each segment has its turn before it reaches its peak.
     */
    int computeRetainedCount(long residentCount) {
        double meanCount = (double) Math.min(residentCount, rowCapacity) / segmentCount;
        return Math.max(getLowCount(), (int) (2 * meanCount - getPeakCount()));
    }

    /** Returns the rows that a shard with full disks keeps in memory. The row capacity counts on them. */
    public long getMinResidentCount() {
        return (long) (rowCapacity * (1 - MAX_DEMOTED_FRACTION));
    }

    /** Returns the mean count while the segments are spread evenly over their cycle. */
    public double getTargetCount() {
        return getMeanShare() * (1 - demotedFraction / 2);
    }

    /** Returns the count for which {@link TableLayout#computeRowCapacity} has left each segment memory. */
    public int getPeakCount() {
        return (int) (getMeanShare() + TableLayout.PEAK_DEVIATIONS * Math.sqrt(getMeanShare()));
    }

    /** Returns the largest page size at which compact segments of any row counts fit in the pages of their peak counts. */
    public int selectRowsPerPage() {
        int rowCount = TableLayout.MAX_ROWS_PER_PAGE;
        while (rowCount > TableLayout.MIN_ROWS_PER_PAGE
                && getMeanShare() + rowCount - 1 > (double) Math.ceilDiv(getPeakCount(), rowCount) * rowCount) {
            rowCount /= 2;
        }
        return rowCount;
    }

    private double getMeanShare() {
        return (double) rowCapacity / segmentCount;
    }
}
