package dev.tuvalu.table.eviction;

import dev.tuvalu.table.TableLayout;

/**
 * The rows that each segment of a table keeps in memory. With a disk, a segment grows from {@link #getLowCount} to about its
 * equal share of the capacity, and then demotes its idlest rows together.
 *
 * @param rowCapacity the rows of the shard that the nodes' memory holds
 */
public record MemoryShare(long rowCapacity, int segmentCount) {
    /** Each demotion rewrites the segment's file, so a larger fraction saves writes, and leaves more memory unused. */
    private static final double DEMOTED_FRACTION = 0.25;

    int getLowCount() {
        return (int) (getMeanShare() * (1 - DEMOTED_FRACTION));
    }

    /** Returns the rows that a shard with full disks keeps in memory. The row capacity counts on them. */
    public long getMinResidentCount() {
        return (long) (rowCapacity * (1 - DEMOTED_FRACTION));
    }

    /** Returns the mean count while the segments are spread evenly over their cycle. */
    public double getTargetCount() {
        return getMeanShare() * (1 - DEMOTED_FRACTION / 2);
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
