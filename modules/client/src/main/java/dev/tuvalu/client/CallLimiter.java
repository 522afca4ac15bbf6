package dev.tuvalu.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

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
    static final long THROTTLE_NANOS = MILLISECONDS.toNanos(200);

    private final AtomicInteger callCount = new AtomicInteger();
    private volatile long throttledUntilNanos;

    CallLimiter(long nowNanos) {
        throttledUntilNanos = nowNanos;
    }

    /** Returns whether a call that counts {@code weight} times may start, in which case {@link #removeCall} must follow. */
    boolean tryAddCall(int weight, long nowNanos) {
        int limit = nowNanos - throttledUntilNanos < 0 ? MAX_THROTTLED_CALLS : MAX_CALLS;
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
        throttledUntilNanos = nowNanos + THROTTLE_NANOS;
    }
}
