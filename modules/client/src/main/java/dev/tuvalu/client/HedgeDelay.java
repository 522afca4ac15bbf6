package dev.tuvalu.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Tracks the 95th percentile of the attempts' latency, which is the delay after which a call is hedged. Thread-safe.
 *
 * <p>A sample below the delay lowers it by a small factor, and one above it raises it by 19 such factors. Counting expired
 * hedge timers instead would react earlier, but that feedback arrives one delay late, and oscillates at high rates.
 */
final class HedgeDelay {
    private static final long INITIAL_NANOS = MILLISECONDS.toNanos(15);
    private static final long MAX_NANOS = MILLISECONDS.toNanos(500);
    private static final double DECREASE_FACTOR = 0.999;
    private static final double INCREASE_FACTOR = Math.pow(DECREASE_FACTOR, -19);

    private final long minNanos;
    private final AtomicLong delayNanos;

    HedgeDelay(long minNanos) {
        this.minNanos = minNanos;
        delayNanos = new AtomicLong(Math.max(minNanos, INITIAL_NANOS));
    }

    long getDelayNanos() {
        return delayNanos.get();
    }

    void recordLatency(long latencyNanos) {
        delayNanos.updateAndGet(nanos -> {
            double factor = latencyNanos > nanos ? INCREASE_FACTOR : DECREASE_FACTOR;
            return Math.max(minNanos, Math.min(MAX_NANOS, (long) (nanos * factor)));
        });
    }
}
