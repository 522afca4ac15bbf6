package dev.tuvalu.cli;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.CreateCutRequest;
import dev.tuvalu.api.v1.Cut;
import dev.tuvalu.api.v1.FingerprintPage;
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
import dev.tuvalu.cli.local.ClusterEndpoint;
import dev.tuvalu.cli.local.NodeProbe;
import dev.tuvalu.client.ClientSettings;
import dev.tuvalu.client.NodeClient;
import dev.tuvalu.core.cluster.ClusterVersions;
import dev.tuvalu.loadgen.connection.Calls;
import dev.tuvalu.loadgen.connection.GrpcConnection;
import dev.tuvalu.monitoring.HealthCause;
import dev.tuvalu.monitoring.OverviewCollector;
import dev.tuvalu.snapshot.ClusterModel;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/** Reaches a cluster's model through the public interface. A failed read is repeated on any trainer that has the shard. */
final class RemoteModel implements ClusterModel, AutoCloseable {
    /** A failed cut may have held the other shards, so they train for at least this long before the next one. */
    private static final long MIN_CUT_RETRY_MILLIS = 1000;

    private static final Duration MAX_REPLICA_AGE = Duration.ofMillis(400);

    private final ClientSettings settings;
    private final GrpcConnection connection;
    private final Duration timeout;
    private final OperationSender sender;
    private final ReplicaPacer pacer;
    private final TrainerSelector copies;
    private final TrainerSelector owners;

    /** Sends one operation at a time, which keeps their order. */
    RemoteModel(ClusterEndpoint endpoint, Duration timeout) {
        this.settings = endpoint.createCommandSettingsBuilder()
                .setIngestTimeout(timeout)
                .build();
        this.connection = new GrpcConnection(endpoint.seedUrls(), settings);
        this.timeout = timeout;
        this.pacer = new ReplicaPacer(connection, MAX_REPLICA_AGE, timeout);
        this.copies = new TrainerSelector(connection, Set.of("owner", "standby"));
        this.owners = new TrainerSelector(connection, Set.of("owner"));
        this.sender = new OperationSender(connection, connection::sendOperation, timeout);
    }

    @Override
    public Topology getTopology() {
        return connection.getTopology();
    }

    @Override
    public String createBarrier() {
        return retryCall(() -> connection.createBarrier());
    }

    @Override
    public SnapshotPart readPart(SnapshotPartRequest request) {
        return retryCall(() -> copies.callTrainer(request.getShard(), trainer -> trainer.readSnapshotPart(request)));
    }

    @Override
    public SnapshotSteps readSteps(SnapshotStepsRequest request) {
        return retryCall(() -> copies.callTrainer(request.getShard(), trainer -> trainer.readSnapshotSteps(request)));
    }

    @Override
    public Cut createCut(String minToken) {
        var request = CreateCutRequest.newBuilder()
                .setMinToken(minToken)
                .setMaxClusterVersion(ClusterVersions.MAX_VERSION)
                .build();
        return Calls.retryUntilSuccess(timeout, () -> {
            try {
                return Calls.waitForResult(owners.callTrainer(
                        getTopology().getShardCount(), trainer -> trainer.createCut(request, timeout)));
            } catch (TuvaluException error) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(
                        ThreadLocalRandom.current().nextLong(MIN_CUT_RETRY_MILLIS, 2 * MIN_CUT_RETRY_MILLIS)));
                throw new TuvaluException(
                        error.getCode(), "The shards could not be aligned at one cut: " + error.getMessage(), error);
            }
        });
    }

    @Override
    public Optional<SourceList> listSourcesAt(String cutToken) {
        return readCutState(node -> node.listSourcesAt(cutToken));
    }

    @Override
    public Optional<FingerprintPage> readFingerprints(ReadFingerprintsRequest request) {
        return readCutState(node -> node.readFingerprints(request));
    }

    @Override
    public RestoreFingerprintsResponse restoreFingerprints(RestoreFingerprintsRequest request) {
        return retryCall(() -> drawIngestNode().restoreFingerprints(request));
    }

    @Override
    public RestoreRowsResponse restoreRows(RestoreRowsRequest request) {
        return retryCall(() -> callOwner(request));
    }

    @Override
    public CompletableFuture<RestoreRowsResponse> startRestoreRows(RestoreRowsRequest request) {
        pacer.waitForReplicas();
        return callOwner(request);
    }

    @Override
    public SourceList listSources() {
        return retryCall(() -> connection.listSources());
    }

    @Override
    public TokenResponse updateSources(UpdateSourcesRequest request) {
        return retryCall(() -> connection.updateSources(request));
    }

    @Override
    public RowsResponse getRows(RowsRequest request) {
        return Calls.retryUntilSuccess(timeout, () -> {
            RowsResponse rows = Calls.waitForResult(connection.getRows(request));
            Calls.checkAvailable(rows.getTokenReflected(), "The acknowledged events are not visible on the replicas");
            return rows;
        });
    }

    @Override
    public void sendOperation(RowOperation operation) {
        sender.sendOperation(operation);
    }

    @Override
    public void waitUntilVisible() {
        sender.waitUntilVisible();
    }

    @Override
    public boolean reportsIncompleteRestore() {
        List<String> urls = Lists.transform(listIngestNodes(), Topology.Node::getUrl);
        return NodeProbe.fetchHealth(urls, settings).getReasonsList().stream()
                .anyMatch(HealthCause.RESTORE_INCOMPLETE::matches);
    }

    @Override
    public void waitForVerdict(String description, BooleanSupplier condition) {
        Calls.retryUntilSuccess(timeout, () -> {
            Calls.checkAvailable(condition.getAsBoolean(), "Timed out waiting until %s", description);
            return true;
        });
        Uninterruptibles.sleepUninterruptibly(OverviewCollector.MIN_REFRESH_INTERVAL);
    }

    @Override
    public void close() {
        connection.close();
    }

    /** Returns nothing if a partition's leader no longer has the state of the cut. */
    private <T> Optional<T> readCutState(Function<NodeClient, CompletableFuture<T>> call) {
        return retryCall(() -> call.apply(drawIngestNode())
                .thenApply(Optional::of)
                .exceptionallyCompose(error -> Calls.getErrorCode(error) == ErrorCode.STALE
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : CompletableFuture.failedFuture(error)));
    }

    private NodeClient drawIngestNode() {
        List<Topology.Node> nodes = listIngestNodes();
        return connection.getNodeClient(nodes.get(ThreadLocalRandom.current().nextInt(nodes.size())));
    }

    private List<Topology.Node> listIngestNodes() {
        List<Topology.Node> nodes = connection.listReadyNodes("ingest");
        Calls.checkAvailable(!nodes.isEmpty(), "No ingest node is ready");
        return nodes;
    }

    private <T> T retryCall(Supplier<CompletableFuture<T>> call) {
        return Calls.retryUntilSuccess(timeout, () -> Calls.waitForResult(call.get()));
    }

    private CompletableFuture<RestoreRowsResponse> callOwner(RestoreRowsRequest request) {
        return owners.callTrainer(request.getShard(), owner -> owner.restoreRows(request));
    }
}
