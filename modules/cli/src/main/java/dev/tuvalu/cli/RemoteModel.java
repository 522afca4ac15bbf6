package dev.tuvalu.cli;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.SnapshotPart;
import dev.tuvalu.api.v1.SnapshotPartRequest;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.cli.local.ClusterEndpoint;
import dev.tuvalu.cli.local.NodeProbe;
import dev.tuvalu.client.ClientSettings;
import dev.tuvalu.loadgen.audit.ShardCopies;
import dev.tuvalu.loadgen.connection.Calls;
import dev.tuvalu.loadgen.connection.GrpcConnection;
import dev.tuvalu.monitoring.HealthCause;
import dev.tuvalu.monitoring.OverviewCollector;
import dev.tuvalu.snapshot.ClusterModel;
import java.io.Closeable;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;

/** Reaches a cluster's model through the public interface. A failed read is repeated on any trainer that has the shard. */
final class RemoteModel implements ClusterModel, AutoCloseable {
    private final ClientSettings settings;
    private final GrpcConnection connection;
    private final Duration timeout;
    private final OperationSender sender;
    private final Map<Integer, Topology.Node> trainersByShard = new ConcurrentHashMap<>();

    /** Sends one operation at a time, which keeps their order. */
    RemoteModel(ClusterEndpoint endpoint, Duration timeout) {
        this(endpoint, timeout, 1);
    }

    RemoteModel(ClusterEndpoint endpoint, Duration timeout, int windowSize) {
        this.settings = endpoint.createCommandSettingsBuilder()
                .setIngestTimeout(timeout)
                .build();
        this.connection = new GrpcConnection(endpoint.seedUrls(), settings);
        this.timeout = timeout;
        this.sender = new OperationSender(connection, connection::sendOperation, timeout, windowSize);
    }

    @Override
    public Topology getTopology() {
        return connection.getTopology();
    }

    @Override
    public String createBarrier() {
        return Calls.retryUntilSuccess(timeout, () -> Calls.waitForResult(connection.createBarrier()));
    }

    @Override
    public SnapshotPart readPart(SnapshotPartRequest request) {
        return Calls.retryUntilSuccess(timeout, () -> {
            Topology.Node trainer = Objects.requireNonNullElseGet(
                    trainersByShard.remove(request.getShard()), () -> selectTrainer(request.getShard()));
            SnapshotPart part = Calls.waitForResult(connection.readSnapshotPart(trainer, request));
            trainersByShard.put(request.getShard(), trainer);
            return part;
        });
    }

    @Override
    public SourceList listSources() {
        return Calls.retryUntilSuccess(timeout, () -> Calls.waitForResult(connection.listSources()));
    }

    @Override
    public TokenResponse updateSources(UpdateSourcesRequest request) {
        return Calls.retryUntilSuccess(timeout, () -> Calls.waitForResult(connection.updateSources(request)));
    }

    @Override
    public Closeable holdSources() {
        var hold = SourceHold.acquireHold(connection::updateSources, this::createBarrier, SourceHold.RENEWAL_INTERVAL);
        // After SIGINT or SIGTERM, consumers would otherwise wait for the hold's timeout.
        Runtime.getRuntime().addShutdownHook(new Thread(hold::close, "shutdown"));
        return hold;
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
        List<String> urls = Lists.transform(connection.listReadyNodes("ingest"), Topology.Node::getUrl);
        Calls.checkAvailable(!urls.isEmpty(), "No ingest node is ready");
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

    /** The statuses of all trainers also serve the first reads of the other shards. */
    private Topology.Node selectTrainer(int shard) {
        var selected = new HashMap<Integer, Topology.Node>();
        Multimaps.asMap(ShardCopies.fetchCopies(connection, Set.of("trainer")).byShard())
                .forEach((index, copies) -> selected.put(
                        index,
                        copies.get(ThreadLocalRandom.current().nextInt(copies.size()))
                                .node()));
        Topology.Node trainer = selected.remove(shard);
        Calls.checkAvailable(trainer != null, "No trainer has loaded shard %d", shard);
        selected.forEach(trainersByShard::putIfAbsent);
        return Objects.requireNonNull(trainer);
    }
}
