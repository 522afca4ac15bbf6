package dev.tuvalu.shard.read;

import dev.tuvalu.api.RetryBudget;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.runtime.EventLoop;
import java.time.Duration;

/** Times the hedges of one loop's calls to peers, within a {@link RetryBudget}. Confined to that loop. */
final class HedgeScheduler {
    private static final int MAX_HEDGE_BURST = 256;
    private static final int MIN_HEDGES_PER_SECOND = 20;
    private static final Duration RETRY_INTERVAL = Duration.ofMillis(25);

    private final EventLoop loop;
    private final Cluster cluster;
    private final RetryBudget budget;

    HedgeScheduler(EventLoop loop, Cluster cluster) {
        this.loop = loop;
        this.cluster = cluster;
        this.budget = new RetryBudget(MAX_HEDGE_BURST, MIN_HEDGES_PER_SECOND, loop::getNanos);
    }

    /** Records a call to {@code peer}, and runs {@code hedge} after {@code delay}, or later if the budget is exhausted. */
    EventLoop.Timer scheduleHedge(String peer, Duration delay, Runnable hedge) {
        budget.recordCall();
        var pending = new PendingHedge(peer, hedge);
        pending.timer = loop.schedule(delay, () -> pending.tryHedge(/* needsBudget= */ true));
        return () -> pending.timer.cancel();
    }

    /** See {@link RetryBudget#recordOverload}. */
    void recordOverload() {
        budget.recordOverload();
    }

    private final class PendingHedge {
        final String peer;
        final Runnable hedge;
        EventLoop.Timer timer = () -> {};

        PendingHedge(String peer, Runnable hedge) {
            this.peer = peer;
            this.hedge = hedge;
        }

        void tryHedge(boolean needsBudget) {
            if (!needsBudget || budget.tryAcquireAttempt()) {
                hedge.run();
            } else {
                // Ordinary delays exhaust the budget, and a call to a failed peer must not then wait for its timeout.
                timer = loop.schedule(
                        RETRY_INTERVAL, () -> tryHedge(!cluster.getView().isSlow(peer)));
            }
        }
    }
}
