package dev.tuvalu.simulation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.ScoreBatchRequest;
import dev.tuvalu.api.v1.ScoreBatchResponse;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SendOperationRequest;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.client.ClientRuntime;
import dev.tuvalu.client.ClientSettings;
import dev.tuvalu.client.NodeCalls;
import dev.tuvalu.client.TuvaluClient;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.testkit.Simulator;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.random.RandomGenerator;

/**
 * Runs the production {@link TuvaluClient}, with its routing, hedging and retry policy, on the simulator's clock. Its
 * attempts go through the {@link SimulatedClient}, so the invariants see each response. A node's URL is its name.
 */
public final class SimulatedClientRuntime implements ClientRuntime {

    private final ClientSettings settings;
    private final SimulatedCluster cluster;
    private final Simulator simulator;
    private final SimulatedClient client;

    private SimulatedClientRuntime(SimulatedCluster cluster, ClientSettings settings) {
        this.settings = settings;
        this.cluster = cluster;
        this.simulator = cluster.getSimulator();
        this.client = cluster.getClient();
    }

    /** Connects through the ingest nodes, and repeats that until one of them has joined the cluster. */
    public static CompletableFuture<TuvaluClient> connectClient(SimulatedCluster cluster) {
        return connectClient(cluster, "");
    }

    /** The same for a client that prefers the replicas of {@code zone}. */
    public static CompletableFuture<TuvaluClient> connectClient(SimulatedCluster cluster, String zone) {
        List<String> seedUrls = cluster.listNodes(Role.INGEST).stream()
                .map(SimulatedNode::getName)
                .toList();
        ClientSettings settings =
                ClientSettings.newBuilder("simulated").setZone(zone).build();
        return TuvaluClient.connectAsync(seedUrls, settings, new SimulatedClientRuntime(cluster, settings))
                .exceptionallyCompose(_ -> connectClient(cluster, zone));
    }

    @Override
    public long getNanos() {
        return simulator.getNanos();
    }

    @Override
    public RandomGenerator getRandom() {
        return simulator.getRandom();
    }

    @Override
    public Timer scheduleTask(long delayNanos, Runnable task) {
        var isCancelled = new AtomicBoolean();
        simulator.schedule(Duration.ofNanos(Math.max(0, delayNanos)), () -> {
            if (!isCancelled.get()) {
                task.run();
            }
        });
        return () -> isCancelled.set(true);
    }

    @Override
    public NodeCalls connectNode(String url) {
        return new Connection(cluster.getNode(url));
    }

    /** Only a client that has failed to connect is closed, and it has no call in flight. */
    @Override
    public void close() {}

    private final class Connection implements NodeCalls {
        private final SimulatedNode node;

        Connection(SimulatedNode node) {
            this.node = node;
        }

        @Override
        public String getUrl() {
            return node.getName();
        }

        @Override
        public CompletableFuture<TokenResponse> sendEvents(SendEventsRequest request) {
            return awaitToken(client.sendEvents(node, request));
        }

        @Override
        public CompletableFuture<TokenResponse> sendOperation(SendOperationRequest request) {
            return awaitToken(client.sendOperation(node, request));
        }

        @Override
        public CompletableFuture<TokenResponse> deleteRows(DeleteRowsRequest request) {
            return awaitToken(client.deleteRows(node, request));
        }

        @Override
        public CompletableFuture<SourceList> listSources() {
            throw new UnsupportedOperationException("Simulated clients have no sources");
        }

        @Override
        public CompletableFuture<TokenResponse> updateSources(UpdateSourcesRequest request) {
            throw new UnsupportedOperationException("Simulated clients have no sources");
        }

        @Override
        public CompletableFuture<TokenResponse> createBarrier() {
            return awaitToken(client.createBarrier(node));
        }

        @Override
        public CompletableFuture<ScoreResponse> scoreCandidates(ScoreRequest request) {
            return awaitRead(client.scoreCandidates(node, request), request.getMaxWaitMs());
        }

        /** One failed request fails the whole batch, as a lost connection does. */
        @Override
        public CompletableFuture<ScoreBatchResponse> scoreBatch(ScoreBatchRequest batch) {
            var results = completedFuture(ScoreBatchResponse.newBuilder());
            for (ScoreRequest request : batch.getRequestsList()) {
                results = results.thenCombine(
                        client.scoreCandidates(node, request),
                        (builder, response) -> builder.addResults(
                                ScoreBatchResponse.Result.newBuilder().setResponse(response)));
            }
            return awaitRead(results.thenApply(ScoreBatchResponse.Builder::build), 0);
        }

        @Override
        public CompletableFuture<RowsResponse> getRows(RowsRequest request) {
            return awaitRead(client.getRows(node, request), request.getMaxWaitMs());
        }

        @Override
        public CompletableFuture<StatusResponse> getStatus() {
            return awaitRead(
                    node.callService(
                            services -> completedFuture(services.admin().getStatus())),
                    0);
        }

        @Override
        public CompletableFuture<Topology> getTopology() {
            return awaitRead(
                    node.callService(
                            services -> completedFuture(services.admin().getTopology())),
                    0);
        }

        /** The calls to a departed node end with their timeouts. */
        @Override
        public void close() {}

        private CompletableFuture<TokenResponse> awaitToken(CompletableFuture<Token> call) {
            return applyTimeout(
                    call.thenApply(token ->
                            TokenResponse.newBuilder().setToken(token.encode()).build()),
                    settings.ingestTimeout());
        }

        private <T> CompletableFuture<T> awaitRead(CompletableFuture<T> call, int maxWaitMillis) {
            return applyTimeout(call, settings.readTimeout().plusMillis(maxWaitMillis));
        }

        private <T> CompletableFuture<T> applyTimeout(CompletableFuture<T> call, Duration timeout) {
            var result = new CompletableFuture<T>();
            Timer timer = scheduleTask(
                    timeout.toNanos(),
                    () -> result.completeExceptionally(
                            new TuvaluException(ErrorCode.UNAVAILABLE, "Deadline exceeded: node=" + node)));
            client.onCompletion(call, () -> {
                timer.cancel();
                if (call.isCompletedExceptionally()) {
                    result.completeExceptionally(call.exceptionNow());
                } else {
                    result.complete(call.resultNow());
                }
            });
            return result;
        }
    }
}
