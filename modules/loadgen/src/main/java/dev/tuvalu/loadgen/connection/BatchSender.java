package dev.tuvalu.loadgen.connection;

import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.client.CallListener;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Resolves unknown outcomes: resends the same batch after the client's own timeout, until it is acknowledged. */
public final class BatchSender {
    /** Long enough for an operator to restart a cluster, and well within the default retry horizon. */
    public static final Duration TIMEOUT = Duration.ofMinutes(5);

    private static final Executor RETRY_EXECUTOR = CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS);

    private BatchSender() {}

    /** Returns the batch's token; fails on a permanent error or after {@link #TIMEOUT}. */
    public static CompletableFuture<String> sendUntilAcknowledged(
            ClusterConnection connection, SendEventsRequest batch) {
        return sendUntilAcknowledged(() -> connection.sendEvents(batch, CallListener.NONE), TIMEOUT);
    }

    /** The same for any call that takes effect once, however often it is made. */
    public static <T> CompletableFuture<T> sendUntilAcknowledged(
            Supplier<CompletableFuture<T>> call, Duration timeout) {
        return sendUntilDeadline(call, System.nanoTime() + timeout.toNanos());
    }

    private static <T> CompletableFuture<T> sendUntilDeadline(Supplier<CompletableFuture<T>> call, long deadlineNanos) {
        return call.get()
                .exceptionallyComposeAsync(
                        error -> Calls.isTransient(error) && System.nanoTime() - deadlineNanos < 0
                                ? sendUntilDeadline(call, deadlineNanos)
                                : CompletableFuture.failedFuture(error),
                        RETRY_EXECUTOR);
    }
}
