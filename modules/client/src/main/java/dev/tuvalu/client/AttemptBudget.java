package dev.tuvalu.client;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * A token bucket that limits extra attempts to a tenth of the calls, so that they cannot multiply the load of a cluster
 * that is slow because it is overloaded. The burst covers the calls in flight to a node at the moment it pauses.
 */
final class AttemptBudget {
    static final int MAX_BURST = 1_000;

    private static final int CREDITS_PER_ATTEMPT = 10;
    private static final int MAX_CREDITS = MAX_BURST * CREDITS_PER_ATTEMPT;

    private final AtomicInteger credits = new AtomicInteger(MAX_CREDITS);

    void recordCall() {
        if (credits.get() < MAX_CREDITS) {
            credits.incrementAndGet();
        }
    }

    boolean tryAcquireAttempt() {
        return credits.getAndUpdate(count -> count >= CREDITS_PER_ATTEMPT ? count - CREDITS_PER_ATTEMPT : count)
                >= CREDITS_PER_ATTEMPT;
    }
}
