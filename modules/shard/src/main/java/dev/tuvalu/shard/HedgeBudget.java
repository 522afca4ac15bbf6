package dev.tuvalu.shard;

import java.util.concurrent.TimeUnit;

/**
 * Limits hedged calls to a small share of all calls. When every peer is late because of overload, repeating each call
 * would multiply the load. Not thread-safe.
 */
final class HedgeBudget {
    private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final int MIN_HEDGES_PER_WINDOW = 20;
    private static final int CALLS_PER_HEDGE = 10;

    private long windowStartNanos;
    private int callCount;
    private int hedgeCount;

    HedgeBudget(long nowNanos) {
        this.windowStartNanos = nowNanos;
    }

    void recordCall(long nowNanos) {
        advanceWindow(nowNanos);
        callCount++;
    }

    boolean tryAcquireHedge(long nowNanos) {
        advanceWindow(nowNanos);
        if (hedgeCount >= MIN_HEDGES_PER_WINDOW + callCount / CALLS_PER_HEDGE) {
            return false;
        }
        hedgeCount++;
        return true;
    }

    private void advanceWindow(long nowNanos) {
        if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
            windowStartNanos = nowNanos;
            callCount = 0;
            hedgeCount = 0;
        }
    }
}
