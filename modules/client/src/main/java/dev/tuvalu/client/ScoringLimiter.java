package dev.tuvalu.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Limits the pending scoring calls of one connection to what its replica has recently admitted, so that the excess of an overload
 * fails without any I/O. Thread-safe.
 *
 * <p>A replica refuses a call when its queue is full, so a refusal lowers the limit to the calls that remain pending. The limit then
 * rises by one call per round trip, and ends after {@link #LIMIT_NANOS} without a refusal.
 */
final class ScoringLimiter {
    /** Four batches, or 12 single calls. */
    static final int MIN_LIMIT = 12;

    static final long LIMIT_NANOS = MILLISECONDS.toNanos(200);

    private int pendingWeight;
    private double limit;
    private long limitEndNanos;

    ScoringLimiter(long nowNanos) {
        limitEndNanos = nowNanos;
    }

    /** Returns whether a call that counts {@code weight} times may start, in which case {@link #removeCall} must follow. */
    synchronized boolean tryAddCall(int weight, long nowNanos) {
        if (isLimited(nowNanos) && pendingWeight >= limit) {
            return false;
        }
        pendingWeight += weight;
        return true;
    }

    synchronized void removeCall(int weight, boolean isRefused, long nowNanos) {
        pendingWeight -= weight;
        if (isRefused) {
            limit = Math.max(MIN_LIMIT, isLimited(nowNanos) ? Math.min(limit, pendingWeight) : pendingWeight);
            limitEndNanos = nowNanos + LIMIT_NANOS;
        } else if (isLimited(nowNanos)) {
            limit += weight * weight / limit;
        }
    }

    private boolean isLimited(long nowNanos) {
        return nowNanos - limitEndNanos < 0;
    }
}
