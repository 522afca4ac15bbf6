package dev.tuvalu.core.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongSupplier;

/**
 * The mean time that calls have waited for a thread in about the last 100 ms, provided that some call was waiting during most of the last
 * half second. The calls of a burst also wait for each other, but leave the thread idle afterwards. Thread-safe.
 */
public final class RecentQueueWait {
    private static final double DECAY_NANOS = (double) MILLISECONDS.toNanos(100);
    private static final double OCCUPANCY_DECAY_NANOS = (double) MILLISECONDS.toNanos(500);
    private static final double MIN_OCCUPANCY = 0.5;

    /** Shorter waits also occur on an idle thread. */
    private static final long MIN_COUNTED_WAIT_NANOS = MILLISECONDS.toNanos(1);

    private final LongSupplier nanoClock;
    private double waitSumNanos;
    private double callCount;
    private long updateNanos;

    /** The share of the time until {@link #lastWaitEndNanos} in which a call was waiting, with exponential weights. */
    private double occupancy;

    private long lastWaitEndNanos;

    public RecentQueueWait(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        updateNanos = nanoClock.getAsLong();
        lastWaitEndNanos = updateNanos;
    }

    public synchronized void recordWait(long waitNanos) {
        decaySamples();
        waitSumNanos += (double) waitNanos;
        callCount++;
        if (waitNanos >= MIN_COUNTED_WAIT_NANOS) {
            long newWaitNanos = Math.min(waitNanos, updateNanos - lastWaitEndNanos);
            occupancy = getCurrentOccupancy() - Math.expm1(-newWaitNanos / OCCUPANCY_DECAY_NANOS);
            lastWaitEndNanos = updateNanos;
        }
    }

    /** Returns 0 unless the waits are sustained. */
    public synchronized long getMeanNanos() {
        decaySamples();
        return getCurrentOccupancy() < MIN_OCCUPANCY ? 0 : (long) (waitSumNanos / Math.max(1, callCount));
    }

    private double getCurrentOccupancy() {
        return occupancy * Math.exp(-(updateNanos - lastWaitEndNanos) / OCCUPANCY_DECAY_NANOS);
    }

    private void decaySamples() {
        long nowNanos = nanoClock.getAsLong();
        double weight = Math.exp(-(nowNanos - updateNanos) / DECAY_NANOS);
        waitSumNanos *= weight;
        callCount *= weight;
        updateNanos = nowNanos;
    }
}
