package dev.tuvalu.client;

import java.util.concurrent.atomic.AtomicInteger;

/**
 * A token bucket that limits hedges to a tenth of the calls, so that hedging cannot multiply the load of a cluster that
 * is slow because it is overloaded. The burst covers the calls in flight to a node at the moment it pauses.
 */
final class HedgeBudget {
    private static final int CREDITS_PER_HEDGE = 10;
    private static final int MAX_CREDITS = 5_000 * CREDITS_PER_HEDGE;

    private final AtomicInteger credits = new AtomicInteger(MAX_CREDITS);

    void recordCall() {
        if (credits.get() < MAX_CREDITS) {
            credits.incrementAndGet();
        }
    }

    boolean tryAcquireHedge() {
        return credits.getAndUpdate(count -> count >= CREDITS_PER_HEDGE ? count - CREDITS_PER_HEDGE : count)
                >= CREDITS_PER_HEDGE;
    }
}
