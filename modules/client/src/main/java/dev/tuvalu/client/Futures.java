package dev.tuvalu.client;

import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** Callbacks on the futures of the data path. */
final class Futures {
    private Futures() {}

    /**
     * Runs {@code callback} with the outcome of {@code future}. {@code whenComplete} would also wrap each failure in an exception with
     * a stack trace, which makes a refused call cost more than a successful one.
     */
    static <T> void addCallback(CompletableFuture<T> future, BiConsumer<T, Throwable> callback) {
        var unused = future.handle((result, error) -> {
            callback.accept(result, error);
            return true;
        });
    }
}
