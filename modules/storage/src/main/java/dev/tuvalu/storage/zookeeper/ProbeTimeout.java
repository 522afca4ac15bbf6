package dev.tuvalu.storage.zookeeper;

import java.util.concurrent.TimeUnit;

/**
 * A timeout that rises with the latest slow probe and then decays. Without enough CPU every server is slow, and a fixed
 * timeout would keep replacing sessions, which costs more CPU and fails the calls in flight. Not thread-safe.
 */
final class ProbeTimeout {
    static final long MIN_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    static final long MAX_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final int LATENCY_MULTIPLIER = 4;

    /** The timeout returns from the maximum to the minimum in 36 fast probes. */
    private static final int DECAY_DIVISOR = 16;

    private long timeoutNanos = MIN_NANOS;

    long getNanos() {
        return timeoutNanos;
    }

    void recordLatency(long latencyNanos) {
        long decayedNanos = timeoutNanos - timeoutNanos / DECAY_DIVISOR;
        timeoutNanos = Math.clamp(Math.max(decayedNanos, LATENCY_MULTIPLIER * latencyNanos), MIN_NANOS, MAX_NANOS);
    }
}
