package dev.tuvalu.client;

import com.google.common.base.Enums;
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
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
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

    /** 20 requests of 200 candidates, or about 2 ms of a replica's thread. The options are in journal/scoring-cost.md. */
    private static final int MAX_BATCH_BYTES = 96 << 10;

    /** Above this dimension, a request's bytes stand for more work, so batches shrink in proportion. */
    private static final int FULL_BATCH_DIMENSION = 16;

    private static final int MIN_BATCH_BYTES = 40 << 10;
    private static final int MIN_REQUESTS_PER_FULL_BATCH = 4;
    private static final int INTERVAL_SAMPLE_COUNT = 32;

    private static final class Batch {
        final Endpoint endpoint;
        final ScoreBatchRequest.Builder requests = ScoreBatchRequest.newBuilder();
        final List<CompletableFuture<ScoreResponse>> results = new ArrayList<>();
        final long deadlineNanos;
        int sizeBytes;

        Batch(Endpoint endpoint, long deadlineNanos) {
            this.endpoint = endpoint;
            this.deadlineNanos = deadlineNanos;
        }
    }

    private final ClientRuntime runtime;
    private final IntSupplier dimension;
    private final AtomicInteger pendingCount = new AtomicInteger();
    /** At most one per replica, the oldest first. Only retries and hedges open a second one. */
    private final List<Batch> openBatches = new CopyOnWriteArrayList<>();

    private long lastAttemptNanos;
    private long meanIntervalNanos = 2 * MAX_INTERVAL_NANOS;

    ScoreBatcher(ClientRuntime runtime, IntSupplier dimension) {
        this.runtime = runtime;
        this.dimension = dimension;
        lastAttemptNanos = runtime.getNanos();
    }

    /** Returns whether the request is quick enough not to delay the others of a batch. */
    boolean isBatchable(ScoreRequest request) {
        return request.getMinToken().isEmpty()
                && !request.getExplain()
                && request.getSerializedSize() <= computeMaxBatchBytes() / MIN_REQUESTS_PER_FULL_BATCH;
    }

    /** Returns a selector that prefers the replica of an open batch. A retry or a hedge keeps the zone that {@code selector} chooses. */
    CallPolicy.EndpointSelector wrapSelector(CallPolicy.EndpointSelector selector) {
        return (previous, pendingEndpoints) -> {
            if (previous == null) {
                Endpoint batchEndpoint = findOpenEndpoint(endpoint -> true);
                return batchEndpoint != null ? batchEndpoint : selector.selectEndpoint(null, pendingEndpoints);
            }
            Endpoint selected = selector.selectEndpoint(previous, pendingEndpoints);
            Endpoint batchEndpoint = findOpenEndpoint(endpoint -> selected != null
                    && endpoint.getZone().equals(selected.getZone())
                    && !endpoint.equals(previous)
                    && !pendingEndpoints.contains(endpoint));
            return batchEndpoint != null ? batchEndpoint : selected;
        };
    }

    CompletableFuture<ScoreResponse> scoreCandidates(Endpoint endpoint, ScoreRequest request) {
        CompletableFuture<ScoreResponse> result = null;
        Batch closedBatch = null;
        synchronized (this) {
            long nowNanos = runtime.getNanos();
            Batch batch = findBatch(endpoint, nowNanos);
            if (batch != null) {
                result = new CompletableFuture<>();
                batch.requests.addRequests(request);
                batch.results.add(result);
                batch.sizeBytes += request.getSerializedSize();
                // The timer of a long window may be up to 2 ms late.
                if (batch.sizeBytes + request.getSerializedSize() > computeMaxBatchBytes()
                        || batch.results.size() == Limits.MAX_BATCHED_REQUESTS
                        || nowNanos - batch.deadlineNanos >= 0) {
                    closedBatch = batch;
                    openBatches.remove(batch);
                }
            }
        }
        if (closedBatch != null) {
            sendBatch(closedBatch);
        }
        if (result == null) {
            result = endpoint.getNode().scoreCandidates(request);
        }
        pendingCount.incrementAndGet();
        Futures.addCallback(result, (unusedResult, unusedError) -> pendingCount.decrementAndGet());
        return result;
    }

    private int computeMaxBatchBytes() {
        return Math.max(
                MIN_BATCH_BYTES,
                MAX_BATCH_BYTES * FULL_BATCH_DIMENSION / Math.max(FULL_BATCH_DIMENSION, dimension.getAsInt()));
    }

    private @Nullable Endpoint findOpenEndpoint(Predicate<Endpoint> filter) {
        for (Batch batch : openBatches) {
            if (filter.test(batch.endpoint)) {
                return batch.endpoint;
            }
        }
        return null;
    }

    /** Returns the batch that an attempt joins, which a busy client opens if there is none. */
    private @Nullable Batch findBatch(Endpoint endpoint, long nowNanos) {
        long intervalNanos = Math.min(nowNanos - lastAttemptNanos, 2 * INTERVAL_SAMPLE_COUNT * MAX_INTERVAL_NANOS);
        meanIntervalNanos += (intervalNanos - meanIntervalNanos) / INTERVAL_SAMPLE_COUNT;
        lastAttemptNanos = nowNanos;
        for (Batch batch : openBatches) {
            if (batch.endpoint.equals(endpoint)) {
                return batch;
            }
        }
        if (meanIntervalNanos > MAX_INTERVAL_NANOS || pendingCount.get() < MIN_PENDING_ATTEMPTS) {
            return null;
        }
        long windowNanos = Math.min(pendingCount.get() * WINDOW_NANOS_PER_ATTEMPT, MAX_WINDOW_NANOS);
        var newBatch = new Batch(endpoint, nowNanos + windowNanos);
        runtime.scheduleTask(windowNanos, () -> {
            if (tryCloseBatch(newBatch)) {
                sendBatch(newBatch);
            }
        });
        openBatches.add(newBatch);
        return newBatch;
    }

    private synchronized boolean tryCloseBatch(Batch batch) {
        return openBatches.remove(batch);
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
            attempt.completeExceptionally(decodeError(result));
        }
    }

    /** A replica of a newer release may send a code that this client lacks. */
    private static TuvaluException decodeError(ScoreBatchResponse.Result result) {
        ErrorCode code =
                Enums.getIfPresent(ErrorCode.class, result.getErrorCode()).orNull();
        return code != null
                ? new TuvaluException(code, result.getErrorMessage())
                : new TuvaluException(ErrorCode.INTERNAL, result.getErrorCode() + ": " + result.getErrorMessage());
    }
}
