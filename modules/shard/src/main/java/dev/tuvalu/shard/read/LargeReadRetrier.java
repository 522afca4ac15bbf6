package dev.tuvalu.shard.read;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.LoopFutures;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Repeats a large rows call that fails with {@code OVERLOADED}. A few such calls fill a disk's queue, whose limit suits
 * scoring, so a burst of them waits here. Thread-safe.
 */
final class LargeReadRetrier {
    private static final int MIN_LARGE_KEYS = 128;
    private static final int MAX_WAITING_READS = 64;
    private static final Duration RETRY_DELAY = Duration.ofMillis(20);
    private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(2);

    private final LoopFutures futures;
    private final Semaphore waitingPermits = new Semaphore(MAX_WAITING_READS);

    LargeReadRetrier(EventLoop loop) {
        this.futures = new LoopFutures(loop);
    }

    /** Calls {@code startRead} on the calling thread, and for each retry on the loop. */
    <T> CompletableFuture<T> runRead(int keyCount, Supplier<CompletableFuture<T>> startRead) {
        return keyCount < MIN_LARGE_KEYS
                ? startRead.get()
                : runUntil(futures.loop().getNanos() + RETRY_TIMEOUT.toNanos(), startRead);
    }

    private <T> CompletableFuture<T> runUntil(long deadlineNanos, Supplier<CompletableFuture<T>> startRead) {
        return futures.handleFailure(startRead.get(), error -> {
            boolean isOverloaded =
                    error instanceof TuvaluException failure && failure.getCode() == ErrorCode.OVERLOADED;
            if (!isOverloaded || futures.loop().getNanos() - deadlineNanos >= 0 || !waitingPermits.tryAcquire()) {
                return CompletableFuture.failedFuture(error);
            }
            return futures.delayStage(RETRY_DELAY, () -> {
                waitingPermits.release();
                return runUntil(deadlineNanos, startRead);
            });
        });
    }
}
