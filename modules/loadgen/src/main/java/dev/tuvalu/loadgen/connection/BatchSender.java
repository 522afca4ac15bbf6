package dev.tuvalu.loadgen.connection;

import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.client.CallListener;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Resolves unknown outcomes: resends the same batch after the client's own timeout, until it is acknowledged. */
public final class BatchSender {
    /** Long enough for an operator to restart a cluster, and well within the default retry horizon. */
    public static final Duration TIMEOUT = Duration.ofMinutes(5);

    private static final Executor RETRY_EXECUTOR = CompletableFuture.delayedExecutor(200, TimeUnit.MILLISECONDS);

    private BatchSender() {}

    /** Returns the batch's token; fails on a permanent error or after {@link #TIMEOUT}. */
    public static CompletableFuture<String> sendUntilAcknowledged(
            ClusterConnection connection, SendEventsRequest batch) {
        return sendUntilDeadline(connection, batch, System.nanoTime() + TIMEOUT.toNanos());
    }

    private static CompletableFuture<String> sendUntilDeadline(
            ClusterConnection connection, SendEventsRequest batch, long deadlineNanos) {
        return connection
                .sendEvents(batch, CallListener.NONE)
                .exceptionallyComposeAsync(
                        error -> Calls.isTransient(error) && System.nanoTime() - deadlineNanos < 0
                                ? sendUntilDeadline(connection, batch, deadlineNanos)
                                : CompletableFuture.failedFuture(error),
                        RETRY_EXECUTOR);
    }
}
