package dev.tuvalu.client;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.ScoreBatchRequest;
import dev.tuvalu.api.v1.ScoreBatchResponse;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Sends the small scoring attempts of a busy client to one replica in one call, so that they share its packets and thread
 * wake-ups. Each attempt keeps its own outcome, retries and hedges. Thread-safe.
 */
final class ScoreBatcher {
    /** A client whose attempts are further apart on average sends each one at once. */
    static final long MAX_INTERVAL_NANOS = 250_000;

    /** A few threads that each wait for their response can send at a high rate too, and a window would only slow them. */
    static final int MIN_PENDING_ATTEMPTS = 8;

    /** The window grows with the pending attempts, so that it permits 16,000 a second to any number of waiting threads. */
    private static final long WINDOW_NANOS_PER_ATTEMPT = 62_500;

    private static final long MAX_WINDOW_NANOS = 2_000_000;

    /** Below the size that a replica moves off its I/O thread: eight requests of 200 candidates. */
    private static final int MAX_BATCH_BYTES = 40 << 10;

    private static final int MAX_REQUEST_BYTES = MAX_BATCH_BYTES / 4;
    private static final int INTERVAL_SAMPLE_COUNT = 32;

    private static final class Batch {
        final Endpoint endpoint;
        final ScoreBatchRequest.Builder requests = ScoreBatchRequest.newBuilder();
        final List<CompletableFuture<ScoreResponse>> results = new ArrayList<>();
        int sizeBytes;

        Batch(Endpoint endpoint) {
            this.endpoint = endpoint;
        }
    }

    private final ClientRuntime runtime;
    private final AtomicInteger pendingCount = new AtomicInteger();
    private volatile @Nullable Batch openBatch;
    private long lastAttemptNanos;
    private long meanIntervalNanos = 2 * MAX_INTERVAL_NANOS;

    ScoreBatcher(ClientRuntime runtime) {
        this.runtime = runtime;
        lastAttemptNanos = runtime.getNanos();
    }

    /** Returns whether the request is quick enough not to delay the others of a batch. */
    static boolean isBatchable(ScoreRequest request) {
        return request.getMinToken().isEmpty() && request.getSerializedSize() <= MAX_REQUEST_BYTES;
    }

    /** Returns a selector that prefers the replica of the open batch. */
    CallPolicy.EndpointSelector wrapSelector(CallPolicy.EndpointSelector selector) {
        return (previous, pendingEndpoints) -> {
            Endpoint selected = selector.selectEndpoint(previous, pendingEndpoints);
            Batch batch = openBatch;
            return selected == null
                            || batch == null
                            || batch.endpoint.equals(previous)
                            || pendingEndpoints.contains(batch.endpoint)
                    ? selected
                    : batch.endpoint;
        };
    }

    CompletableFuture<ScoreResponse> scoreCandidates(Endpoint endpoint, ScoreRequest request) {
        CompletableFuture<ScoreResponse> result = null;
        Batch fullBatch = null;
        synchronized (this) {
            Batch batch = findBatch(endpoint);
            if (batch != null) {
                result = new CompletableFuture<>();
                batch.requests.addRequests(request);
                batch.results.add(result);
                batch.sizeBytes += request.getSerializedSize();
                if (batch.sizeBytes + request.getSerializedSize() > MAX_BATCH_BYTES
                        || batch.results.size() == Limits.MAX_BATCHED_REQUESTS) {
                    fullBatch = batch;
                    openBatch = null;
                }
            }
        }
        if (fullBatch != null) {
            sendBatch(fullBatch);
        }
        if (result == null) {
            result = endpoint.getNode().scoreCandidates(request);
        }
        pendingCount.incrementAndGet();
        var unused = result.whenComplete((unusedResult, unusedError) -> pendingCount.decrementAndGet());
        return result;
    }

    /** Returns the batch that an attempt joins, which a busy client opens if there is none. */
    private @Nullable Batch findBatch(Endpoint endpoint) {
        long nowNanos = runtime.getNanos();
        long intervalNanos = Math.min(nowNanos - lastAttemptNanos, 2 * INTERVAL_SAMPLE_COUNT * MAX_INTERVAL_NANOS);
        meanIntervalNanos += (intervalNanos - meanIntervalNanos) / INTERVAL_SAMPLE_COUNT;
        lastAttemptNanos = nowNanos;
        Batch batch = openBatch;
        if (batch != null) {
            return batch.endpoint.equals(endpoint) ? batch : null;
        }
        if (meanIntervalNanos > MAX_INTERVAL_NANOS || pendingCount.get() < MIN_PENDING_ATTEMPTS) {
            return null;
        }
        var newBatch = new Batch(endpoint);
        runtime.scheduleTask(Math.min(pendingCount.get() * WINDOW_NANOS_PER_ATTEMPT, MAX_WINDOW_NANOS), () -> {
            if (tryCloseBatch(newBatch)) {
                sendBatch(newBatch);
            }
        });
        openBatch = newBatch;
        return newBatch;
    }

    private synchronized boolean tryCloseBatch(Batch batch) {
        if (!batch.equals(openBatch)) {
            return false;
        }
        openBatch = null;
        return true;
    }

    private static void sendBatch(Batch batch) {
        var unused = batch.endpoint.getNode().scoreBatch(batch.requests.build()).whenComplete((response, error) -> {
            for (int index = 0; index < batch.results.size(); index++) {
                if (error == null) {
                    completeAttempt(batch.results.get(index), response.getResults(index));
                } else {
                    batch.results.get(index).completeExceptionally(error);
                }
            }
        });
    }

    private static void completeAttempt(CompletableFuture<ScoreResponse> attempt, ScoreBatchResponse.Result result) {
        if (result.hasResponse()) {
            attempt.complete(result.getResponse());
        } else {
            attempt.completeExceptionally(
                    new TuvaluException(ErrorCode.valueOf(result.getErrorCode()), result.getErrorMessage()));
        }
    }
}
