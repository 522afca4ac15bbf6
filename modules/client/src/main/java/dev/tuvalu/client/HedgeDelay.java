package dev.tuvalu.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Tracks the 95th percentile of a call's latency, which is the delay after which it is hedged. Thread-safe.
 *
 * <p>Every call lowers the delay by a small factor, and every late call raises it by 20 such factors, so it is stable
 * where one call in 20 is late. A late call counts when its timer expires, so a stall of all replicas raises the delay
 * before any of them answers.
 */
final class HedgeDelay {
    private static final long INITIAL_NANOS = MILLISECONDS.toNanos(15);
    private static final long MAX_NANOS = MILLISECONDS.toNanos(500);
    private static final double CALL_FACTOR = 0.999;
    private static final double LATE_CALL_FACTOR = Math.pow(CALL_FACTOR, -20);

    private final long minNanos;
    private final AtomicLong delayNanos;

    HedgeDelay(long minNanos) {
        this.minNanos = minNanos;
        delayNanos = new AtomicLong(Math.max(minNanos, INITIAL_NANOS));
    }

    /** Counts a new call, and returns its delay. */
    long assignDelayNanos() {
        return scaleDelay(CALL_FACTOR);
    }

    long getDelayNanos() {
        return delayNanos.get();
    }

    void recordLateCall() {
        scaleDelay(LATE_CALL_FACTOR);
    }

    private long scaleDelay(double factor) {
        return delayNanos.updateAndGet(nanos -> Math.max(minNanos, Math.min(MAX_NANOS, (long) (nanos * factor))));
    }
}
