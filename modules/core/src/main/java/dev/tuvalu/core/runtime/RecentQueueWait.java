package dev.tuvalu.core.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.LongSupplier;

/** The mean time that calls have waited for a thread in about the last 100 ms. It decays to 0 without calls. Thread-safe. */
public final class RecentQueueWait {
    private static final double DECAY_NANOS = (double) MILLISECONDS.toNanos(100);

    private final LongSupplier nanoClock;
    private double waitSumNanos;
    private double callCount;
    private long updateNanos;

    public RecentQueueWait(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        updateNanos = nanoClock.getAsLong();
    }

    public synchronized void recordWait(long waitNanos) {
        decaySamples();
        waitSumNanos += (double) waitNanos;
        callCount++;
    }

    public synchronized long getMeanNanos() {
        decaySamples();
        return (long) (waitSumNanos / Math.max(1, callCount));
    }

    private void decaySamples() {
        long nowNanos = nanoClock.getAsLong();
        double weight = Math.exp(-(nowNanos - updateNanos) / DECAY_NANOS);
        waitSumNanos *= weight;
        callCount *= weight;
        updateNanos = nowNanos;
    }
}
