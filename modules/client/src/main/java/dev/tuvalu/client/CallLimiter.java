package dev.tuvalu.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tuvalu.api.Limits;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Bounds the pending calls of one connection. Thread-safe.
 *
 * <p>A refusal costs both I/O threads nearly as much as a response, so an unthrottled overload leaves neither any time
 * for responses. After a refusal the bound is therefore briefly much lower, and the excess fails without any I/O.
 */
final class CallLimiter {
    static final int MAX_CALLS = 4_096;
    static final int MAX_THROTTLED_CALLS = 128;

    /** Four batches keep a replica's thread busy over a round trip of 5 ms. */
    static final int MIN_THROTTLED_CALLS = 4 * Limits.SCORE_BATCH_WEIGHT;

    static final long THROTTLE_NANOS = MILLISECONDS.toNanos(200);

    private final AtomicInteger callCount = new AtomicInteger();
    private volatile int throttledLimit = MAX_THROTTLED_CALLS;
    private volatile long throttledUntilNanos;

    CallLimiter(long nowNanos) {
        throttledUntilNanos = nowNanos;
    }

    /** Returns whether a call that counts {@code weight} times may start, in which case {@link #removeCall} must follow. */
    boolean tryAddCall(int weight, long nowNanos) {
        int limit = nowNanos - throttledUntilNanos < 0 ? throttledLimit : MAX_CALLS;
        return callCount.getAndUpdate(count -> count < limit ? count + weight : count) < limit;
    }

    void removeCall(int weight) {
        callCount.addAndGet(-weight);
    }

    /** Returns the sum of the pending calls' weights. */
    int getCallCount() {
        return callCount.get();
    }

    void recordRefusal(long nowNanos) {
        throttleCalls(MAX_THROTTLED_CALLS, nowNanos);
    }

    /**
     * Follows the {@link #removeCall} of a refused ScoreBatch. A replica refuses those that have waited for too long, so the calls that
     * remain pending are as many as it serves in time.
     */
    void recordBatchRefusal(long nowNanos) {
        int limit = Math.min(getCallCount(), nowNanos - throttledUntilNanos < 0 ? throttledLimit : MAX_THROTTLED_CALLS);
        throttleCalls(Math.max(MIN_THROTTLED_CALLS, limit), nowNanos);
    }

    private void throttleCalls(int limit, long nowNanos) {
        throttledLimit = limit;
        throttledUntilNanos = nowNanos + THROTTLE_NANOS;
    }
}
