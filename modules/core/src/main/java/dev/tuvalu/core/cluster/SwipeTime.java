package dev.tuvalu.core.cluster;

import java.time.Duration;

/**
 * The time that orders one user's events across partitions. From cluster version 2 it is <i>exact</i>: a batch that is sent after another
 * one's acknowledgement has a higher time. In version 1 it is the {@link ClusterClock}, an estimate, in units of 262 microseconds.
 * Each exact time is above all of those.
 */
public final class SwipeTime {
    /** The first cluster version with exact times. */
    public static final int EXACT_CLUSTER_VERSION = 2;

    private static final int NANOS_SHIFT = 18;
    private static final int EXACT_NANOS_SHIFT = 12;
    private static final long MIN_EXACT_TIME = 1L << 46;

    private SwipeTime() {}

    /** Returns a time of cluster version 1. */
    public static long readTime(ClusterClock clock, long localNanos) {
        return clock.convertNanos(localNanos) >> NANOS_SHIFT;
    }

    /** Returns {@code duration} in the units of cluster version 1. */
    public static long convertDuration(Duration duration) {
        return duration.toNanos() >> NANOS_SHIFT;
    }

    /** Maps the times of cluster version 1, which may be negative, in their order to non-negative values below all exact times. */
    public static long convertEstimatedTime(long time) {
        return Math.clamp(time + MIN_EXACT_TIME / 2, 0, MIN_EXACT_TIME - 1);
    }

    public static boolean isExact(long time) {
        return time >= MIN_EXACT_TIME;
    }

    /** Returns the exact time, which is below 2^52, of a reading of the ingest nodes' clock. {@code clockNanos} is not negative. */
    public static long encodeExactTime(long clockNanos) {
        return MIN_EXACT_TIME + (clockNanos >> EXACT_NANOS_SHIFT);
    }

    /** Returns the lowest reading of the ingest nodes' clock whose exact time is above {@code time}. */
    public static long computeEndNanos(long time) {
        return isExact(time) ? (time + 1 - MIN_EXACT_TIME) << EXACT_NANOS_SHIFT : 0;
    }
}
