package dev.tuvalu.trainer;

import java.util.concurrent.TimeUnit;

/** Lowers the rate at which a trainer sends snapshots while events wait for its workers. Thread-safe. */
public final class BacklogMonitor {
    private static final long MAX_EVENT_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long BACKLOG_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Above 0, because a standby has no other donor. */
    private static final double BACKLOG_DONOR_FRACTION = 0.25;

    private volatile long backlogEndNanos;

    BacklogMonitor(long nowNanos) {
        this.backlogEndNanos = nowNanos;
    }

    public void recordEventWait(long waitNanos, long nowNanos) {
        if (waitNanos > MAX_EVENT_WAIT_NANOS) {
            backlogEndNanos = nowNanos + BACKLOG_LIFETIME_NANOS;
        }
    }

    /** Returns the usable fraction of {@code catch_up.donor_rate}. */
    double getDonorFraction(long nowNanos) {
        return backlogEndNanos - nowNanos > 0 ? BACKLOG_DONOR_FRACTION : 1;
    }
}
