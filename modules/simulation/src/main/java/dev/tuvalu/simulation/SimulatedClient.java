package dev.tuvalu.simulation;

import static java.util.Objects.requireNonNull;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.Fingerprint;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.CreateCutRequest;
import dev.tuvalu.api.v1.Cut;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.FingerprintPage;
import dev.tuvalu.api.v1.ReadFingerprintsRequest;
import dev.tuvalu.api.v1.RestoreFingerprintsRequest;
import dev.tuvalu.api.v1.RestoreFingerprintsResponse;
import dev.tuvalu.api.v1.RestoreRowsRequest;
import dev.tuvalu.api.v1.RestoreRowsResponse;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SendOperationRequest;
import dev.tuvalu.api.v1.SnapshotPart;
import dev.tuvalu.api.v1.SnapshotPartRequest;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.core.cluster.ClusterVersions;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.service.IngestService;
import dev.tuvalu.frontend.NodeServices;
import dev.tuvalu.testkit.Simulator;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Function;

/**
 * Makes public calls and shows each response to the invariants. Network partitions do not affect it, so it also reaches
 * a node that is cut off from the cluster. A failure that a valid request must never get ends the run.
 */
public final class SimulatedClient {
    private final Simulator simulator;
    private final Observer observer;

    SimulatedClient(Simulator simulator, Observer observer) {
        this.simulator = simulator;
        this.observer = observer;
    }

    public CompletableFuture<Token> sendEvents(SimulatedNode node, SendEventsRequest request) {
        observer.observeBatchAttempt(request);
        return callNode(
                node,
                services ->
                        requireNonNull(services.ingest()).sendEvents(request).thenApply(SimulatedClient::parseToken),
                (_, token) -> observer.observeAcknowledgement(request, token));
    }

    /** Returns the source's offset, or nothing if the batch starts above it. */
    public CompletableFuture<Optional<Long>> sendSourceBatch(SimulatedNode node, SendEventsRequest request) {
        return this.<Optional<TokenResponse>>callNode(
                        node,
                        services -> requireNonNull(services.ingest())
                                .sendEvents(request)
                                .thenApply(Optional::of)
                                .exceptionallyCompose(
                                        error -> EventLoop.unwrapFailure(error) instanceof TuvaluException failure
                                                        && failure.getCode() == ErrorCode.INVALID_ARGUMENT
                                                ? CompletableFuture.completedFuture(Optional.empty())
                                                : CompletableFuture.failedFuture(error)),
                        (requestNanos, result) -> result.ifPresent(response -> {
                            observer.observeSourceOffset(
                                    requestNanos, request.getSource().getName(), response.getSourceOffset());
                            observer.observeSourceAcknowledgement(parseToken(response));
                        }))
                .thenApply(result -> result.map(TokenResponse::getSourceOffset));
    }

    /** Returns 0 for an unknown source. */
    public CompletableFuture<Long> readSourceOffset(SimulatedNode node, String name) {
        return callNode(
                node,
                services -> requireNonNull(services.ingest())
                        .listSources()
                        .thenApply(list -> list.getSourcesList().stream()
                                .filter(source -> source.getName().equals(name))
                                .mapToLong(Source::getOffset)
                                .sum()),
                (requestNanos, offset) -> observer.observeSourceOffset(requestNanos, name, offset));
    }

    public CompletableFuture<Token> updateSources(SimulatedNode node, UpdateSourcesRequest request) {
        return callNode(
                node,
                services ->
                        requireNonNull(services.ingest()).updateSources(request).thenApply(SimulatedClient::parseToken),
                (_, token) -> observer.observeSourceAcknowledgement(token));
    }

    public CompletableFuture<Token> deleteRows(SimulatedNode node, DeleteRowsRequest request) {
        return callOperation(node, observer.computeFingerprint(request), true, ingest -> ingest.deleteRows(request));
    }

    public CompletableFuture<Token> sendOperation(SimulatedNode node, SendOperationRequest request) {
        var fingerprint = Fingerprint.computeForOperation(
                request.getBatchId(), request.getOperation().toByteString());
        return callOperation(node, fingerprint, false, ingest -> ingest.sendOperation(request));
    }

    public CompletableFuture<SnapshotPart> readSnapshotPart(SimulatedNode node, SnapshotPartRequest request) {
        return callNode(
                node,
                services -> services.admin().readSnapshotPart(request),
                (_, part) -> observer.observeSnapshotPart(request, part));
    }

    public CompletableFuture<Cut> createCut(SimulatedNode node, String minToken) {
        var request = CreateCutRequest.newBuilder()
                .setMinToken(minToken)
                .setMaxClusterVersion(ClusterVersions.MAX_VERSION)
                .build();
        return callNode(
                node, services -> services.admin().createCut(request), (_, cut) -> observer.observeCut(minToken, cut));
    }

    public CompletableFuture<SourceList> listSourcesAt(SimulatedNode node, String atToken) {
        return callNode(
                node,
                services -> requireNonNull(services.ingest()).listSourcesAt(atToken),
                (_, sources) -> observer.observeSourcesAt(atToken, sources));
    }

    public CompletableFuture<FingerprintPage> readFingerprints(SimulatedNode node, ReadFingerprintsRequest request) {
        return callNode(
                node,
                services -> requireNonNull(services.ingest()).readFingerprints(request),
                (_, page) -> observer.observeFingerprints(request, page));
    }

    public CompletableFuture<RestoreFingerprintsResponse> restoreFingerprints(
            SimulatedNode node, RestoreFingerprintsRequest request) {
        return callNode(node, services -> requireNonNull(services.ingest()).restoreFingerprints(request), (_, _) -> {});
    }

    public CompletableFuture<RestoreRowsResponse> restoreRows(SimulatedNode node, RestoreRowsRequest request) {
        observer.observeUnloggedOperation(request);
        return callNode(node, services -> services.admin().restoreRows(request), (_, _) -> {});
    }

    public CompletableFuture<Token> createBarrier(SimulatedNode node) {
        return callNode(
                node,
                services -> requireNonNull(services.ingest()).createBarrier().thenApply(SimulatedClient::parseToken),
                observer::observeBarrier);
    }

    public CompletableFuture<ScoreResponse> scoreCandidates(SimulatedNode node, ScoreRequest request) {
        return callNode(
                node,
                services -> requireNonNull(services.scoring()).scoreCandidates(request),
                (requestNanos, response) -> observer.observeScores(node, requestNanos, request, response));
    }

    public CompletableFuture<RowsResponse> getRows(SimulatedNode node, RowsRequest request) {
        return callNode(
                node,
                services -> requireNonNull(services.rows()).getRows(request),
                (requestNanos, response) -> observer.observeRows(node, requestNanos, request, response));
    }

    /** Runs {@code callback} as a simulator event, so that an exception from it ends the run. */
    void onCompletion(CompletableFuture<?> future, Runnable callback) {
        var _ = future.whenComplete((_, _) -> simulator.schedule(Duration.ZERO, callback));
    }

    private CompletableFuture<Token> callOperation(
            SimulatedNode node,
            Fingerprint fingerprint,
            boolean isDeletion,
            Function<IngestService, CompletableFuture<TokenResponse>> call) {
        observer.observeOperationAttempt(fingerprint);
        return callNode(
                node,
                services -> call.apply(requireNonNull(services.ingest())).thenApply(SimulatedClient::parseToken),
                (_, token) -> observer.observeOperationAcknowledgement(fingerprint, token, isDeletion));
    }

    /** Passes the time at which the node began the call, and its response, to {@code observe}. */
    private <T> CompletableFuture<T> callNode(
            SimulatedNode node, Function<NodeServices, CompletableFuture<T>> call, BiConsumer<Long, T> observe) {
        var requestNanos = new AtomicLong();
        CompletableFuture<T> response = node.callService(services -> {
            requestNanos.set(simulator.getNanos());
            return call.apply(services);
        });
        var result = new CompletableFuture<T>();
        onCompletion(response, () -> {
            if (response.isCompletedExceptionally()) {
                result.completeExceptionally(requireRetryable(response.exceptionNow()));
            } else {
                observe.accept(requestNanos.get(), response.resultNow());
                result.complete(response.resultNow());
            }
        });
        return result;
    }

    static TuvaluException requireRetryable(Throwable error) {
        if (error instanceof TuvaluException failure
                && Set.of(ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED, ErrorCode.STALE)
                        .contains(failure.getCode())) {
            return failure;
        }
        throw new AssertionError("A valid request failed permanently: " + error, error);
    }

    private static Token parseToken(TokenResponse response) {
        return Token.parse(response.getToken(), "token");
    }
}
