package dev.tuvalu.shard.read;

import dev.tuvalu.core.runtime.ScoringQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;

/**
 * The public reads that have waited for a token or a version, and now wait for one loop. Their I/O threads have admitted them
 * before most of their work, so this queue sheds them in an overload. Thread-safe.
 */
final class ResumedReadQueue {
    /** One step resumes many reads at once, so their waits do not count as an overload, which would make the steps rarer. */
    private final ScoringQueue queue = new ScoringQueue(_ -> {});

    private final Executor loop;
    private final LongSupplier nanoClock;

    ResumedReadQueue(Executor loop, LongSupplier nanoClock) {
        this.loop = loop;
        this.nanoClock = nanoClock;
    }

    /** Fails {@code result} and returns false if the queue has no capacity for a new read. */
    boolean tryAdmitRead(CompletableFuture<?> result) {
        boolean isRefused = queue.shouldRefuseArrival(nanoClock.getAsLong());
        if (isRefused) {
            result.completeExceptionally(ScoringQueue.RESUMED_READ_REFUSAL);
        }
        return !isRefused;
    }

    /** On the loop, either runs {@code continuation} or fails {@code result}. */
    void resumeRead(Runnable continuation, CompletableFuture<?> result) {
        queue.addCall(
                new ScoringQueue.Call() {
                    @Override
                    public int getWeight() {
                        return 1;
                    }

                    @Override
                    public long getQueuedBytes() {
                        return 0;
                    }

                    @Override
                    public void executeCall() {
                        continuation.run();
                    }

                    @Override
                    public void refuseCall() {
                        result.completeExceptionally(ScoringQueue.RESUMED_READ_REFUSAL);
                    }
                },
                nanoClock.getAsLong());
        loop.execute(() -> queue.processNextCall(nanoClock.getAsLong()));
    }
}
