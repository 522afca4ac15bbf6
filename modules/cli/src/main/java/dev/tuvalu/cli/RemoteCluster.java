package dev.tuvalu.cli;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.RoutingHash;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.AddFingerprintsRequest;
import dev.tuvalu.api.v1.AppendEventsRequest;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.EventEntries;
import dev.tuvalu.api.v1.FingerprintPage;
import dev.tuvalu.api.v1.OperationState;
import dev.tuvalu.api.v1.ReadEventsRequest;
import dev.tuvalu.api.v1.ReadFingerprintsRequest;
import dev.tuvalu.api.v1.SnapshotPartRequest;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.cli.local.ClusterEndpoint;
import dev.tuvalu.client.NodeClient;
import dev.tuvalu.follow.ClusterCalls;
import dev.tuvalu.loadgen.audit.Visibility;
import dev.tuvalu.loadgen.connection.GrpcConnection;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;

/** Sends each call to its partition's leader, or to another ingest node once a call to that one has failed. */
final class RemoteCluster implements ClusterCalls, AutoCloseable {
    /** A paused node delays a partition for this long. */
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(5);

    private final GrpcConnection connection;
    private final TrainerSelector trainers;
    /** The nodes whose last call has failed. */
    private final Set<String> failedNodes = ConcurrentHashMap.newKeySet();

    RemoteCluster(ClusterEndpoint endpoint) {
        connection = new GrpcConnection(
                endpoint.seedUrls(),
                endpoint.createCommandSettingsBuilder()
                        .setIngestTimeout(WRITE_TIMEOUT)
                        .build());
        trainers = new TrainerSelector(connection, Set.of("owner", "standby"));
    }

    @Override
    public Topology getTopology() {
        return connection.getTopology();
    }

    @Override
    public CompletableFuture<Topology> fetchTopology() {
        return callAnyNode(NodeClient::getTopology);
    }

    @Override
    public CompletableFuture<TokenResponse> createBarrier() {
        return callAnyNode(NodeClient::createBarrier);
    }

    @Override
    public CompletableFuture<OperationState> readOperationState(String minToken) {
        var request = SnapshotPartRequest.newBuilder()
                .setShard(getTopology().getShardCount())
                .setMinToken(minToken)
                .setLifecycleOnly(true)
                .build();
        // The selection of a trainer blocks, which a thread of gRPC must not.
        return CompletableFuture.completedFuture(request)
                .thenComposeAsync(
                        _ -> trainers.callTrainer(request.getShard(), trainer -> trainer.readSnapshotPart(request)),
                        Thread::startVirtualThread)
                .thenApply(part -> part.getLifecycle().getOperationState());
    }

    @Override
    public CompletableFuture<SourceList> listSources() {
        return callAnyNode(NodeClient::listSources);
    }

    @Override
    public CompletableFuture<TokenResponse> updateSources(UpdateSourcesRequest request) {
        return callAnyNode(node -> node.updateSources(request));
    }

    @Override
    public CompletableFuture<EventEntries> readEvents(ReadEventsRequest request) {
        return callLeader(request.getPartition(), node -> node.readEvents(request));
    }

    @Override
    public CompletableFuture<TokenResponse> appendEvents(AppendEventsRequest request) {
        return callLeader(
                RoutingHash.computeForSource(request.getSource().getName()).high(), node -> node.appendEvents(request));
    }

    @Override
    public CompletableFuture<TokenResponse> deleteRows(DeleteRowsRequest request) {
        return callAnyNode(node -> node.deleteRows(request));
    }

    @Override
    public CompletableFuture<FingerprintPage> readFingerprints(ReadFingerprintsRequest request) {
        return callLeader(request.getPartition(), node -> node.readFingerprints(request));
    }

    @Override
    public CompletableFuture<TokenResponse> addFingerprints(AddFingerprintsRequest request) {
        return callLeader(request.getPartition(), node -> node.addFingerprints(request));
    }

    /** Waits until every ready replica reflects {@code token}. */
    void waitUntilVisible(String token, Duration timeout) {
        new Visibility(connection).waitForToken(token, timeout);
    }

    @Override
    public void close() {
        connection.close();
    }

    private <T> CompletableFuture<T> callAnyNode(Function<NodeClient, CompletableFuture<T>> call) {
        return callLeader(ThreadLocalRandom.current().nextLong(), call);
    }

    /** The number of a partition is also a routing hash of it. */
    private <T> CompletableFuture<T> callLeader(long routingHash, Function<NodeClient, CompletableFuture<T>> call) {
        Topology topology = getTopology();
        List<Topology.Node> nodes = topology.getNodesList().stream()
                .filter(node -> node.getRole().equals("ingest"))
                .toList();
        if (nodes.isEmpty() || topology.getPartitionLeadersCount() == 0) {
            return CompletableFuture.failedFuture(
                    new TuvaluException(ErrorCode.UNAVAILABLE, "No ingest node is running"));
        }
        String leader = topology.getPartitionLeaders(
                (int) Long.remainderUnsigned(routingHash, topology.getPartitionLeadersCount()));
        // The random choice includes the failed nodes, so that they get their calls back.
        Topology.Node node = nodes.stream()
                .filter(candidate -> candidate.getName().equals(leader) && !failedNodes.contains(leader))
                .findAny()
                .orElseGet(() -> nodes.get(ThreadLocalRandom.current().nextInt(nodes.size())));
        return call.apply(connection.getNodeClient(node)).whenComplete((_, error) -> {
            if (error == null) {
                failedNodes.remove(node.getName());
            } else {
                failedNodes.add(node.getName());
            }
        });
    }
}
