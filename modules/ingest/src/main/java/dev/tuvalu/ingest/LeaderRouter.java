package dev.tuvalu.ingest;

import dev.tuvalu.api.Backoff;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.RetryBudget;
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
 * When the leader changes, the next attempt starts at once, without waiting for the previous one to time out. Other
 * retries wait for a budget in bytes, because a leader that is late from overload would receive each batch many times.
 * Each success pays for one failed retry of its size, so the retries follow the leader's throughput. Confined to one loop.
 */
public final class LeaderRouter {
    private static final Duration MIN_BACKOFF = Duration.ofMillis(10);

    /** Every batch of an outage retries by itself, and a new leader does not wait for this delay. */
    private static final Duration MAX_BACKOFF = Duration.ofMillis(320);

    private static final int MAX_RETRY_BURST = 1000;
    private static final int MIN_RETRIES_PER_SECOND = 100;

    /** A retry counts once more for each such part of its request. */
    private static final int BYTES_PER_RETRY = 4 << 10;

    /** Lets the largest request retry once a second. */
    private static final int MAX_RETRY_WEIGHT = MIN_RETRIES_PER_SECOND;

    private final class Call<T> {
        final int partition;
        final int retryWeight;
        final Function<String, CompletableFuture<T>> operation;
        final long deadlineNanos = loop.getNanos() + timeout.toNanos();
        final Backoff backoff = new Backoff(MIN_BACKOFF, MAX_BACKOFF, loop.getRandom());
        final CompletableFuture<T> result = new CompletableFuture<>();
        long attemptedEpoch;
        int attemptCount;

        Call(int partition, int requestBytes, Function<String, CompletableFuture<T>> operation) {
            this.retryWeight = Math.min(MAX_RETRY_WEIGHT, 1 + requestBytes / BYTES_PER_RETRY);
            this.partition = partition;
            this.operation = operation;
        }
    }

    private final EventLoop loop;
    private final Cluster cluster;
    private final Duration timeout;
    private final Set<Call<?>> calls = new LinkedHashSet<>();
    private RetryBudget budget;

    LeaderRouter(EventLoop loop, Cluster cluster, Duration timeout) {
        this.loop = loop;
        this.cluster = cluster;
        this.timeout = timeout;
        budget = createBudget();
    }

    /** Applies {@code operation} to the leader's name. Each future that it returns must complete in a bounded time. */
    public <T> CompletableFuture<T> callLeader(int partition, Function<String, CompletableFuture<T>> operation) {
        return callLeader(partition, /* requestBytes= */ 0, operation);
    }

    <T> CompletableFuture<T> callLeader(
            int partition, int requestBytes, Function<String, CompletableFuture<T>> operation) {
        var call = new Call<>(partition, requestBytes, operation);
        calls.add(call);
        startAttempt(call);
        return call.result;
    }

    void handlePlacementChange() {
        for (Call<?> call : calls) {
            if (cluster.getView().getPartition(call.partition).getEpoch() != call.attemptedEpoch) {
                call.backoff.reset();
                budget = createBudget();
                startAttempt(call);
            }
        }
    }

    private <T> void startAttempt(Call<T> call) {
        PartitionAssignment assignment = cluster.getView().getPartition(call.partition);
        call.attemptedEpoch = assignment.getEpoch();
        int attempt = ++call.attemptCount;
        loop.onComplete(
                call.operation.apply(assignment.getLeader()),
                response -> {
                    calls.remove(call);
                    if (call.result.complete(response)) {
                        budget.refundAttempt(attempt > 1 ? 2 * call.retryWeight : call.retryWeight);
                    }
                },
                error -> {
                    if (isLatestAttempt(call, attempt)) {
                        handleFailure(call, attempt, error);
                    }
                });
    }

    private void handleFailure(Call<?> call, int attempt, Throwable error) {
        // OVERLOADED says that nothing was saved, which is unknown once an earlier attempt has failed.
        if (error instanceof TuvaluException failure
                && (failure.getCode() == ErrorCode.TOO_LARGE
                        || failure.getCode() == ErrorCode.INVALID_ARGUMENT
                        || failure.getCode() == ErrorCode.DATA_LOSS
                        || failure.getCode() == ErrorCode.STALE
                        || (attempt == 1 && failure.getCode() == ErrorCode.OVERLOADED))) {
            failCall(call, failure);
        } else if (loop.getNanos() - call.deadlineNanos >= 0) {
            String message = "No response from the leader of partition=%d within timeoutMillis=%d: %s"
                    .formatted(call.partition, timeout.toMillis(), error.getMessage());
            failCall(call, new TuvaluException(ErrorCode.UNAVAILABLE, message, error));
        } else {
            loop.schedule(call.backoff.nextDelay(), () -> {
                if (!isLatestAttempt(call, attempt)) {
                    return;
                }
                if (budget.tryAcquireAttempt(call.retryWeight)) {
                    startAttempt(call);
                } else {
                    handleFailure(call, attempt, error);
                }
            });
        }
    }

    private void failCall(Call<?> call, TuvaluException error) {
        calls.remove(call);
        call.result.completeExceptionally(error);
    }

    private RetryBudget createBudget() {
        return new RetryBudget(MAX_RETRY_BURST, MIN_RETRIES_PER_SECOND, loop::getNanos);
    }

    private static boolean isLatestAttempt(Call<?> call, int attempt) {
        return attempt == call.attemptCount && !call.result.isDone();
    }
}
