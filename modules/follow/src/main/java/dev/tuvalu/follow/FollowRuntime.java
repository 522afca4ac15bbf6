package dev.tuvalu.follow;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/** The threads and the clock of a command. */
public interface FollowRuntime extends Executor {
    /** Runs {@code task} after the short pause that precedes a retry. */
    void scheduleRetry(Runnable task);

    /** Blocks, repeats {@code call} after each transient error, and throws the last one after a timeout. */
    <T> T callUntilSuccess(Supplier<CompletableFuture<T>> call);

    /** Blocks until {@code future} completes, and throws once {@code progress} has stalled for that timeout. */
    void waitUntilDone(CompletableFuture<?> future, FollowProgress progress);

    long getNanos();

    String createBatchId();
}
