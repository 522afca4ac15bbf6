package dev.tuvalu.core.runtime;

import dev.tuvalu.api.TuvaluException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Chains futures on an event loop. A {@link TuvaluException} that a stage throws fails the result; any other exception
 * reaches the loop as an invariant violation.
 */
public record LoopFutures(EventLoop loop) {
    /** Runs {@code operation} and then {@code convert} on {@code loop}, which receives any exception that they throw. */
    public static <T, R> CompletableFuture<R> callOnLoop(
            EventLoop loop, Supplier<CompletableFuture<T>> operation, Function<T, R> convert) {
        var result = new CompletableFuture<R>();
        loop.execute(() -> loop.onComplete(
                operation.get(), value -> result.complete(convert.apply(value)), result::completeExceptionally));
        return result;
    }

    /** Completes once every future has, on the thread that completes the last one, and fails if any has failed. */
    public static <T> CompletableFuture<List<T>> collectValues(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
    }

    public <T, R> CompletableFuture<R> mapValue(CompletableFuture<T> future, Function<T, R> stage) {
        return chainStage(future, value -> CompletableFuture.completedFuture(stage.apply(value)));
    }

    public <T, R> CompletableFuture<R> chainStage(
            CompletableFuture<T> future, Function<T, CompletableFuture<R>> stage) {
        var result = new CompletableFuture<R>();
        loop.onComplete(future, value -> runStage(() -> stage.apply(value), result), result::completeExceptionally);
        return result;
    }

    public <T> CompletableFuture<T> handleFailure(
            CompletableFuture<T> future, Function<Throwable, CompletableFuture<T>> fallback) {
        var result = new CompletableFuture<T>();
        loop.onComplete(future, result::complete, error -> runStage(() -> fallback.apply(error), result));
        return result;
    }

    public <T> CompletableFuture<T> delayStage(Duration delay, Supplier<CompletableFuture<T>> stage) {
        var result = new CompletableFuture<T>();
        loop.schedule(delay, () -> runStage(stage, result));
        return result;
    }

    /** Discards the outcome of a cleanup that is repeated later if it fails. */
    public void ignoreOutcome(CompletableFuture<?> future) {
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
