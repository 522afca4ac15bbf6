package dev.tuvalu.simulation;

import com.google.protobuf.Message;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.Cut;
import dev.tuvalu.api.v1.FingerprintPage;
import dev.tuvalu.api.v1.OperationState;
import dev.tuvalu.api.v1.ReadFingerprintsRequest;
import dev.tuvalu.api.v1.RestoreFingerprintsRequest;
import dev.tuvalu.api.v1.RestoreFingerprintsResponse;
import dev.tuvalu.api.v1.RestoreRowsRequest;
import dev.tuvalu.api.v1.RestoreRowsResponse;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.SnapshotPart;
import dev.tuvalu.api.v1.SnapshotPartRequest;
import dev.tuvalu.api.v1.SnapshotSteps;
import dev.tuvalu.api.v1.SnapshotStepsRequest;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.frontend.admission.RequestMemory;
import dev.tuvalu.snapshot.ClusterModel;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Runs the code of the snapshot, restore and import commands against a scenario, whose time advances during each call. */
final class SimulatedModel implements ClusterModel {
    private final Scenario scenario;
    private final SimulatedCluster cluster;
    private Token sentToken = Token.EMPTY;

    Cut lastCut = Cut.getDefaultInstance();

    /** These let a test act in the middle of a command. */
    Consumer<RowOperation> beforeOperation = _ -> {};

    Consumer<SnapshotPartRequest> beforeRead = _ -> {};
    Consumer<ReadFingerprintsRequest> beforeFingerprintRead = _ -> {};
    Predicate<RowOperation> isLost = _ -> false;
    Runnable beforeSourceUpdate = () -> {};

    /** Bypasses the traffic, which repeats each source update, checks it against the history, and fails on a refusal. */
    boolean expectsRefusedUpdate;

    Runnable afterSourceUpdate = () -> {};
    Runnable beforeCut = () -> {};
    Runnable afterCut = () -> {};

    SimulatedModel(Scenario scenario) {
        this.scenario = scenario;
        this.cluster = scenario.cluster;
    }

    @Override
    public Topology getTopology() {
        return cluster.getNode("ingest-0").getAdmin().getTopology();
    }

    @Override
    public String createBarrier() {
        return retryCall(() -> cluster.getClient().createBarrier(cluster.drawNode(Role.INGEST)))
                .encode();
    }

    @Override
    public synchronized SnapshotPart readPart(SnapshotPartRequest request) {
        beforeRead.accept(request);
        return retryCall(() -> cluster.getClient().readSnapshotPart(cluster.drawNode(Role.TRAINER), request));
    }

    @Override
    public SourceList listSources() {
        return retryCall(() -> cluster.drawNode(Role.INGEST)
                .callService(services -> services.ingest().listSources()));
    }

    @Override
    public TokenResponse updateSources(UpdateSourcesRequest request) {
        checkSize(request, new RequestMemory(cluster.getHistory().getSchema()).computeMaxMessageBytes());
        beforeSourceUpdate.run();
        if (!expectsRefusedUpdate) {
            // Only a fenced response has no token.
            boolean isFenced = cluster.awaitResult(scenario.traffic.updateSources(request), Scenario.TIMEOUT)
                    .isEmpty();
            afterSourceUpdate.run();
            return TokenResponse.newBuilder().setFenced(isFenced).build();
        }
        return retryCall(() -> cluster.drawNode(Role.INGEST)
                .callService(services -> services.ingest().updateSources(request)));
    }

    @Override
    public synchronized SnapshotSteps readSteps(SnapshotStepsRequest request) {
        return retryCall(() -> cluster.drawNode(Role.TRAINER)
                .callService(services -> services.admin().readSnapshotSteps(request)));
    }

    @Override
    public Cut createCut(String minToken) {
        beforeCut.run();
        Cut cut = retryCall(() -> cluster.getClient().createCut(cluster.drawNode(Role.TRAINER), minToken));
        lastCut = cut;
        afterCut.run();
        return cut;
    }

    @Override
    public Optional<SourceList> listSourcesAt(String cutToken) {
        return readCutState(() -> cluster.getClient().listSourcesAt(cluster.drawNode(Role.INGEST), cutToken));
    }

    @Override
    public synchronized Optional<FingerprintPage> readFingerprints(ReadFingerprintsRequest request) {
        beforeFingerprintRead.accept(request);
        return readCutState(() -> cluster.getClient().readFingerprints(cluster.drawNode(Role.INGEST), request));
    }

    @Override
    public RestoreFingerprintsResponse restoreFingerprints(RestoreFingerprintsRequest request) {
        return retryCall(() -> cluster.getClient().restoreFingerprints(cluster.drawNode(Role.INGEST), request));
    }

    @Override
    public CompletableFuture<RestoreRowsResponse> startRestoreRows(RestoreRowsRequest request) {
        RowOperation operation = request.getOperation();
        beforeOperation.accept(operation);
        var state = OperationState.newBuilder()
                .setRestoreId(operation.getRestoreId())
                .setRestoreSequence(operation.getRestoreSequence());
        return CompletableFuture.completedFuture(
                isLost.test(operation)
                        ? RestoreRowsResponse.newBuilder()
                                .setOperationState(state)
                                .build()
                        : restoreRows(request));
    }

    @Override
    public RestoreRowsResponse restoreRows(RestoreRowsRequest request) {
        return retryCall(() -> cluster.getClient().restoreRows(cluster.drawNode(Role.TRAINER), request));
    }

    /** With the next method, this leaves the simulator to one thread until the cut, so a test is deterministic. */
    @Override
    public int getMaxThreadCount() {
        return 1;
    }

    @Override
    public Duration getStepPollInterval() {
        return Duration.ofDays(1);
    }

    @Override
    public RowsResponse getRows(RowsRequest request) {
        return retryCall(() -> cluster.getClient()
                .getRows(
                        cluster.drawNode(Role.REPLICA),
                        request.toBuilder().setMaxWaitMs(5000).build()));
    }

    @Override
    public void sendOperation(RowOperation operation) {
        checkSize(operation, Limits.MAX_OPERATION_REQUEST_BYTES);
        beforeOperation.accept(operation);
        if (isLost.test(operation)) {
            return;
        }
        sentToken = sentToken.merge(cluster.awaitResult(scenario.traffic.sendOperation(operation), Scenario.TIMEOUT));
    }

    @Override
    public void waitUntilVisible() {
        cluster.runUntil(
                "the operations are applied", () -> cluster.getHistory().isTrained(sentToken), Scenario.TIMEOUT);
    }

    @Override
    public boolean reportsIncompleteRestore() {
        return cluster.getNode("ingest-0").getAdmin().getVerdict().getReasonsList().stream()
                .anyMatch(reason -> reason.getCause().equals("restore_incomplete"));
    }

    @Override
    public void waitForVerdict(String description, BooleanSupplier condition) {
        cluster.runUntil(description, condition, Scenario.TIMEOUT);
    }

    /** The simulated calls bypass the gRPC server, which enforces {@code maxBytes}. */
    private static void checkSize(Message request, int maxBytes) {
        if (request.getSerializedSize() > maxBytes) {
            throw new TuvaluException(
                    ErrorCode.TOO_LARGE,
                    "%d bytes exceed the limit of %d".formatted(request.getSerializedSize(), maxBytes));
        }
    }

    private <T> Optional<T> readCutState(Supplier<CompletableFuture<T>> call) {
        return retryCall(() -> call.get()
                .thenApply(Optional::of)
                .exceptionallyCompose(error -> EventLoop.unwrapFailure(error) instanceof TuvaluException failure
                                && failure.getCode() == ErrorCode.STALE
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(error)));
    }

    private <T> T retryCall(Supplier<CompletableFuture<T>> call) {
        long deadlineNanos = scenario.simulator.getNanos() + Scenario.TIMEOUT.toNanos();
        while (true) {
            try {
                return cluster.awaitResult(call.get(), Scenario.TIMEOUT);
            } catch (TuvaluException error) {
                if (error.getCode() == ErrorCode.INVALID_ARGUMENT
                        || error.getCode() == ErrorCode.DATA_LOSS
                        || scenario.simulator.getNanos() > deadlineNanos) {
                    throw error;
                }
            }
        }
    }
}
