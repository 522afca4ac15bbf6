package dev.tuvalu.shard.read;

import dev.tuvalu.api.RetryBudget;
import dev.tuvalu.core.runtime.EventLoop;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Times the hedges of one node's reads of dormant keys, each of which repeats its page reads on another disk. They have a
 * budget in keys, which is refilled by the reads that need no hedge and by the hedges that finish first. All reads of one
 * slow disk are therefore hedged, but few while every disk is overloaded. Thread-safe.
 */
final class DiskHedgeScheduler {
    private static final int MAX_BURST_KEYS = 2048;
    private static final int MIN_KEYS_PER_SECOND = 32;

    /** The burst covers all reads of this weight that can be open on two disks. */
    private static final int MAX_WEIGHT = 128;

    private static final Duration RETRY_INTERVAL = Duration.ofMillis(25);

    private final RetryBudget budget;

    DiskHedgeScheduler(LongSupplier nanoClock) {
        this.budget = new RetryBudget(MAX_BURST_KEYS, MIN_KEYS_PER_SECOND, nanoClock);
    }

    Hedge createHedge(int keyCount) {
        return new Hedge(Math.min(keyCount, MAX_WEIGHT));
    }

    /** The hedge of one read. */
    final class Hedge {
        private final int weight;
        private boolean isLate;
        private boolean isCharged;
        private boolean isReadFinished;

        private Hedge(int weight) {
            this.weight = weight;
        }

        /**
         * Runs {@code start} on {@code loop} after {@code delay}, unless the read has finished. While the budget is
         * exhausted, it waits until {@code isExempt} holds.
         */
        void scheduleStart(EventLoop loop, Duration delay, BooleanSupplier isExempt, Runnable start) {
            loop.schedule(delay, () -> {
                if (tryStart(isExempt)) {
                    start.run();
                } else if (!isReadFinished()) {
                    scheduleStart(loop, RETRY_INTERVAL, isExempt, start);
                }
            });
        }

        /** Returns whether the read may skip its overloaded disk for another one. If so, {@link #finishRead} must follow. */
        boolean tryBypassDisk() {
            return tryStart(() -> false);
        }

        /** Records the end of the first read; {@code hasHedgeWon} tells whether another disk had supplied its keys by then. */
        synchronized void finishRead(boolean hasHedgeWon) {
            isReadFinished = true;
            if (!isLate) {
                budget.recordCall(weight);
            } else if (isCharged && hasHedgeWon) {
                budget.refundAttempt(weight);
            }
        }

        private synchronized boolean isReadFinished() {
            return isReadFinished;
        }

        private synchronized boolean tryStart(BooleanSupplier isExempt) {
            if (isReadFinished) {
                return false;
            }
            isLate = true;
            isCharged = budget.tryAcquireAttempt(weight);
            return isCharged || isExempt.getAsBoolean();
        }
    }
}
