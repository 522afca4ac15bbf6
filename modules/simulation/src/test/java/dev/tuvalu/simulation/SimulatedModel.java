package dev.tuvalu.simulation;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.SnapshotPart;
import dev.tuvalu.api.v1.SnapshotPartRequest;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.snapshot.ClusterModel;
import java.io.Closeable;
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

    /** These let a test act in the middle of a command. */
    Consumer<RowOperation> beforeOperation = _ -> {};

    Consumer<SnapshotPartRequest> beforeRead = _ -> {};
    Predicate<RowOperation> isLost = _ -> false;
    Runnable beforeSourceUpdate = () -> {};

    /** Bypasses the traffic, which repeats each source update, checks it against the history, and fails on a refusal. */
    boolean expectsRefusedUpdate;

    Runnable beforeSourceHold = () -> {};
    Runnable afterSourceHold = () -> {};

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
        beforeSourceUpdate.run();
        if (!expectsRefusedUpdate) {
            // Only a fenced response has no token.
            boolean isFenced = cluster.awaitResult(scenario.traffic.updateSources(request), Scenario.TIMEOUT)
                    .isEmpty();
            return TokenResponse.newBuilder().setFenced(isFenced).build();
        }
        return retryCall(() -> cluster.drawNode(Role.INGEST)
                .callService(services -> services.ingest().updateSources(request)));
    }

    /** It is never renewed, like that of a paused command. */
    @Override
    public Closeable holdSources() {
        beforeSourceHold.run();
        String name = SourceNames.formatHold(Long.toString(scenario.simulator.getNanos()));
        var update = UpdateSourcesRequest.newBuilder().setBatchId(name);
        sendUpdate(update.clone().addSources(Source.newBuilder().setName(name)));
        return () -> {
            sendUpdate(update.addRemovedNames(name));
            afterSourceHold.run();
        };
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

    private void sendUpdate(UpdateSourcesRequest.Builder update) {
        var _ = retryCall(() -> cluster.getClient().updateSources(cluster.drawNode(Role.INGEST), update.build()));
    }

    private <T> T retryCall(Supplier<CompletableFuture<T>> call) {
        long deadlineNanos = scenario.simulator.getNanos() + Scenario.TIMEOUT.toNanos();
        while (true) {
            try {
                return cluster.awaitResult(call.get(), Scenario.TIMEOUT);
            } catch (TuvaluException error) {
                if (error.getCode() == ErrorCode.INVALID_ARGUMENT || scenario.simulator.getNanos() > deadlineNanos) {
                    throw error;
                }
            }
        }
    }
}
