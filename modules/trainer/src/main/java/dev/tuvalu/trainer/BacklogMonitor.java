package dev.tuvalu.trainer;

import java.util.concurrent.TimeUnit;

/** Whether events have recently waited long for one of this trainer's workers. Thread-safe. */
public final class BacklogMonitor {
    private static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long BACKLOG_DURATION_NANOS = TimeUnit.SECONDS.toNanos(1);

    private volatile long backlogEndNanos;

    public BacklogMonitor(long nowNanos) {
        this.backlogEndNanos = nowNanos;
    }

    public void recordWait(long nowNanos, long waitNanos) {
        if (waitNanos > MAX_WAIT_NANOS) {
            backlogEndNanos = nowNanos + BACKLOG_DURATION_NANOS;
        }
    }

    boolean hasBacklog(long nowNanos) {
        return backlogEndNanos - nowNanos > 0;
    }
}
