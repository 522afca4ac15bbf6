package dev.tuvalu.frontend.http;

import io.netty.handler.codec.http.FullHttpResponse;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Computes a slow response once for all the requests that arrive before the computation starts, so that they have at most
 * one task in the executor's queue. Thread-safe.
 */
final class SharedResponse {
    private final Supplier<FullHttpResponse> supplier;
    private final Executor executor;
    private @Nullable CompletableFuture<FullHttpResponse> queuedResponse;

    /** {@code executor} must not run a task on the calling thread. */
    SharedResponse(Supplier<FullHttpResponse> supplier, Executor executor) {
        this.supplier = supplier;
        this.executor = executor;
    }

    /** Each result has its own headers and reader index. */
    synchronized CompletableFuture<FullHttpResponse> requestResponse() {
        if (queuedResponse == null) {
            queuedResponse = CompletableFuture.supplyAsync(this::computeResponse, executor);
        }
        return queuedResponse.thenApply(FullHttpResponse::retainedDuplicate);
    }

    private FullHttpResponse computeResponse() {
        synchronized (this) {
            queuedResponse = null;
        }
        return supplier.get();
    }
}
