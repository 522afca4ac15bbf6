package dev.tuvalu.core.cluster;

import java.time.Duration;

/**
 * The {@link ClusterClock} in units of 262 microseconds, which orders one user's events across partitions. A unit is shorter than
 * a commit and a client's round trip, so a batch that is sent after another one's acknowledgement has a higher time.
 */
public final class SwipeTime {
    private static final int NANOS_SHIFT = 18;

    private SwipeTime() {}

    public static long readTime(ClusterClock clock, long localNanos) {
        return clock.convertNanos(localNanos) >> NANOS_SHIFT;
    }

    public static long convertDuration(Duration duration) {
        return duration.toNanos() >> NANOS_SHIFT;
    }
}
