package dev.tuvalu.shard.replication;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Tells a replica's background work whether scoring requests wait for a thread, or have done so recently. Thread-safe. */
public final class OverloadDetector {
    /** Admission refuses requests only at a longer wait, so steps and snapshots yield first. */
    private static final long MAX_QUEUE_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    private static final long RECENT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long RAMP_NANOS = TimeUnit.SECONDS.toNanos(8);
    private static final double MIN_DONOR_FRACTION = 0.125;

    private final LongSupplier clockNanos;
    private final LongSupplier queueWaitNanos;
    private volatile long lastOverloadNanos;

    /** Creates a detector whose {@code queueWaitNanos} is the mean wait of the latest scoring requests. */
    public OverloadDetector(LongSupplier clockNanos, LongSupplier queueWaitNanos) {
        this.clockNanos = clockNanos;
        this.queueWaitNanos = queueWaitNanos;
        this.lastOverloadNanos = clockNanos.getAsLong() - RECENT_NANOS - RAMP_NANOS;
    }

    boolean isOverloaded() {
        if (queueWaitNanos.getAsLong() <= MAX_QUEUE_WAIT_NANOS) {
            return false;
        }
        lastOverloadNanos = clockNanos.getAsLong();
        return true;
    }

    boolean wasRecentlyOverloaded() {
        return getNanosSinceOverload() < RECENT_NANOS;
    }

    /** Returns the usable fraction of {@code catch_up.donor_rate}. It is 0 after an overload and then rises, so that steps catch up first. */
    public double getDonorFraction() {
        long rampNanos = getNanosSinceOverload() - RECENT_NANOS;
        return rampNanos < 0 ? 0 : Math.clamp((double) rampNanos / RAMP_NANOS, MIN_DONOR_FRACTION, 1);
    }

    private long getNanosSinceOverload() {
        return isOverloaded() ? 0 : clockNanos.getAsLong() - lastOverloadNanos;
    }
}
