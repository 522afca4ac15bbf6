package dev.tuvalu.ingest;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.proto.PartitionAssignment;
import dev.tuvalu.core.runtime.EventLoop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Sends idempotent operations to a partition's leader, and repeats each until it succeeds or its deadline has passed.
 * When the leader changes, the next attempt starts at once, without waiting for the previous one to time out. Confined
 * to one loop.
 */
final class LeaderRouter {
    private static final long MIN_BACKOFF_MILLIS = 20;

    /** Every batch of an outage retries by itself, and a new leader does not wait for this delay. */
    private static final long MAX_BACKOFF_MILLIS = 320;

    private static final class Call {
        final int partition;
        final Function<String, CompletableFuture<Long>> operation;
        final long deadlineNanos;
        final CompletableFuture<Long> result = new CompletableFuture<>();
        long attemptedEpoch;
        int attemptCount;
        long backoffMillis = MIN_BACKOFF_MILLIS;

        Call(int partition, Function<String, CompletableFuture<Long>> operation, long deadlineNanos) {
            this.partition = partition;
            this.operation = operation;
            this.deadlineNanos = deadlineNanos;
        }
    }

    private final EventLoop loop;
    private final Cluster cluster;
    private final Duration timeout;
    private final Set<Call> calls = new LinkedHashSet<>();

    LeaderRouter(EventLoop loop, Cluster cluster, Duration timeout) {
        this.loop = loop;
        this.cluster = cluster;
        this.timeout = timeout;
    }

    /** Applies {@code operation} to the leader's name. Each future that it returns must complete in a bounded time. */
    CompletableFuture<Long> callLeader(int partition, Function<String, CompletableFuture<Long>> operation) {
        var call = new Call(partition, operation, loop.getNanos() + timeout.toNanos());
        calls.add(call);
        startAttempt(call);
        return call.result;
    }

    void handlePlacementChange() {
        for (Call call : calls) {
            if (cluster.getView().getPartition(call.partition).getEpoch() != call.attemptedEpoch) {
                call.backoffMillis = MIN_BACKOFF_MILLIS;
                startAttempt(call);
            }
        }
    }

    private void startAttempt(Call call) {
        PartitionAssignment assignment = cluster.getView().getPartition(call.partition);
        call.attemptedEpoch = assignment.getEpoch();
        int attempt = ++call.attemptCount;
        loop.onComplete(
                call.operation.apply(assignment.getLeader()),
                offset -> {
                    calls.remove(call);
                    call.result.complete(offset);
                },
                error -> {
                    if (isLatestAttempt(call, attempt)) {
                        handleFailure(call, attempt, error);
                    }
                });
    }

    private void handleFailure(Call call, int attempt, Throwable error) {
        // A refusal says that nothing was saved, which is unknown once an earlier attempt has failed.
        if (attempt == 1 && error instanceof TuvaluException failure && failure.getCode() == ErrorCode.OVERLOADED) {
            failCall(call, failure);
        } else if (loop.getNanos() - call.deadlineNanos >= 0) {
            String message = "No response from the leader of partition=%d within timeoutMillis=%d: %s"
                    .formatted(call.partition, timeout.toMillis(), error.getMessage());
            failCall(call, new TuvaluException(ErrorCode.UNAVAILABLE, message, error));
        } else {
            loop.schedule(Duration.ofMillis(call.backoffMillis), () -> {
                if (isLatestAttempt(call, attempt)) {
                    startAttempt(call);
                }
            });
            call.backoffMillis = Math.min(2 * call.backoffMillis, MAX_BACKOFF_MILLIS);
        }
    }

    private void failCall(Call call, TuvaluException error) {
        calls.remove(call);
        call.result.completeExceptionally(error);
    }

    private static boolean isLatestAttempt(Call call, int attempt) {
        return attempt == call.attemptCount && !call.result.isDone();
    }
}
