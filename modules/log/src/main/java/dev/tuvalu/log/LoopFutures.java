package dev.tuvalu.log;

import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.EventLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Chains futures on an event loop. A {@link TuvaluException} that a stage throws fails the result; any other exception
 * reaches the loop as an invariant violation.
 */
record LoopFutures(EventLoop loop) {
    <T, R> CompletableFuture<R> mapValue(CompletableFuture<T> future, Function<T, R> stage) {
        return chainStage(future, value -> CompletableFuture.completedFuture(stage.apply(value)));
    }

    <T, R> CompletableFuture<R> chainStage(CompletableFuture<T> future, Function<T, CompletableFuture<R>> stage) {
        var result = new CompletableFuture<R>();
        loop.onComplete(future, value -> runStage(() -> stage.apply(value), result), result::completeExceptionally);
        return result;
    }

    <T> CompletableFuture<T> handleFailure(
            CompletableFuture<T> future, Function<Throwable, CompletableFuture<T>> fallback) {
        var result = new CompletableFuture<T>();
        loop.onComplete(future, result::complete, error -> runStage(() -> fallback.apply(error), result));
        return result;
    }

    <T> CompletableFuture<T> delayStage(Duration delay, Supplier<CompletableFuture<T>> stage) {
        var result = new CompletableFuture<T>();
        loop.schedule(delay, () -> runStage(stage, result));
        return result;
    }

    /** Discards the outcome of a cleanup that {@link LedgerCollector} repeats if it fails. */
    void ignoreOutcome(CompletableFuture<?> future) {
        loop.onComplete(future, _ -> {}, _ -> {});
    }

    private <R> void runStage(Supplier<CompletableFuture<R>> stage, CompletableFuture<R> result) {
        try {
            loop.onComplete(stage.get(), result::complete, result::completeExceptionally);
        } catch (TuvaluException error) {
            result.completeExceptionally(error);
        }
    }
}
