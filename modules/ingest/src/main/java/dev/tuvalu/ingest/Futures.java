package dev.tuvalu.ingest;

import dev.tuvalu.core.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Combinators that {@link CompletableFuture} lacks. */
final class Futures {
    private Futures() {}

    /**
     * Runs {@code operation} and then {@code convert} on {@code loop}, which receives any exception that they throw.
     */
    static <T, R> CompletableFuture<R> callOnLoop(
            EventLoop loop, Supplier<CompletableFuture<T>> operation, Function<T, R> convert) {
        var result = new CompletableFuture<R>();
        loop.execute(() -> loop.onComplete(
                operation.get(), value -> result.complete(convert.apply(value)), result::completeExceptionally));
        return result;
    }

    static <T> CompletableFuture<List<T>> collectValues(List<CompletableFuture<T>> futures) {
        return CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
    }
}
