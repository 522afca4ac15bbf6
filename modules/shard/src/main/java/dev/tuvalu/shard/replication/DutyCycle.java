package dev.tuvalu.shard.replication;

/** Spaces out the parts of a background job, so that it takes a bounded fraction of a loop's time. Not thread-safe. */
final class DutyCycle {
    private final double maxUtilization;
    private long nextStartNanos;

    DutyCycle(double maxUtilization, long nowNanos) {
        this.maxUtilization = maxUtilization;
        this.nextStartNanos = nowNanos;
    }

    /** Records a part that has just ended after {@code busyNanos}, and returns the earliest start of a further one. */
    long recordWork(long busyNanos, long nowNanos) {
        long startNanos = nowNanos - busyNanos;
        nextStartNanos = startNanos + Math.max(0, nextStartNanos - startNanos) + (long) (busyNanos / maxUtilization);
        return nextStartNanos;
    }
}
