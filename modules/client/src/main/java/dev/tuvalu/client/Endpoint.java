package dev.tuvalu.client;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/**
 * One node, with this client's observations of its load and health. Thread-safe.
 *
 * <p>An endpoint becomes suspected when a call finds it unavailable, or is late while no other call is answered. It
 * stops being suspected when any call succeeds, or when a probe finds it ready.
 */
final class Endpoint implements AutoCloseable {
    private final NodeClient client;
    private final AtomicInteger inFlightCount = new AtomicInteger();
    private final AtomicBoolean probing = new AtomicBoolean();
    private volatile boolean suspected;
    private volatile long lastResponseNanos = System.nanoTime();

    Endpoint(NodeClient client) {
        this.client = client;
    }

    <R> CompletableFuture<R> startCall(Function<NodeClient, CompletableFuture<R>> operation) {
        CompletableFuture<R> result = operation.apply(client);
        inFlightCount.incrementAndGet();
        var _ = result.whenComplete((_, error) -> {
            inFlightCount.decrementAndGet();
            if (error == null) {
                recordResponse(true);
            }
        });
        return result;
    }

    int getInFlightCount() {
        return inFlightCount.get();
    }

    boolean isSuspected() {
        return suspected;
    }

    void markSuspected() {
        suspected = true;
    }

    void markSuspectedIfSilentSince(long startNanos) {
        if (lastResponseNanos - startNanos < 0) {
            suspected = true;
        }
    }

    long getSilenceNanos(long nowNanos) {
        return nowNanos - lastResponseNanos;
    }

    /** Requests a suspected node's status, unless an earlier probe is unanswered. */
    void probeIfSuspected() {
        if (suspected && probing.compareAndSet(false, true)) {
            var _ = client.getStatus().whenComplete((status, error) -> {
                if (error == null) {
                    recordResponse(status.getReady());
                }
                probing.set(false);
            });
        }
    }

    @Override
    public void close() {
        client.close();
    }

    private void recordResponse(boolean isReady) {
        lastResponseNanos = System.nanoTime();
        suspected = !isReady;
    }
}
