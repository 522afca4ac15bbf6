package dev.tuvalu.table.eviction;

import dev.tuvalu.table.TableLayout;

/**
 * The rows that each segment of a table with a disk keeps in memory. A segment grows from {@link #getLowCount} to about its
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

    /** Returns the mean count while the segments are spread evenly over their cycle. */
    public double getTargetCount() {
        return getMeanShare() * (1 - DEMOTED_FRACTION / 2);
    }

    /** Returns the count for which {@link TableLayout#computeRowCapacity} has left each segment memory. */
    public int getPeakCount() {
        return (int) (getMeanShare() + TableLayout.PEAK_DEVIATIONS * Math.sqrt(getMeanShare()));
    }

    private double getMeanShare() {
        return (double) rowCapacity / segmentCount;
    }
}
