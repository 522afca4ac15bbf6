package dev.tuvalu.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tuvalu.api.v1.AdminGrpc;
import dev.tuvalu.api.v1.BarrierRequest;
import dev.tuvalu.api.v1.CheckStopRequest;
import dev.tuvalu.api.v1.CheckStopResponse;
import dev.tuvalu.api.v1.ClusterHealth;
import dev.tuvalu.api.v1.CreateCutRequest;
import dev.tuvalu.api.v1.Cut;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.DeletionRecord;
import dev.tuvalu.api.v1.DigestRequest;
import dev.tuvalu.api.v1.DigestResponse;
import dev.tuvalu.api.v1.DrainRequest;
import dev.tuvalu.api.v1.DrainResponse;
import dev.tuvalu.api.v1.ExportShardRequest;
import dev.tuvalu.api.v1.ExportShardResponse;
import dev.tuvalu.api.v1.FinalizeUpgradeRequest;
import dev.tuvalu.api.v1.FingerprintPage;
import dev.tuvalu.api.v1.HealthRequest;
import dev.tuvalu.api.v1.IngestGrpc;
import dev.tuvalu.api.v1.ListDeletionsRequest;
import dev.tuvalu.api.v1.ListSourcesRequest;
import dev.tuvalu.api.v1.ReadFingerprintsRequest;
import dev.tuvalu.api.v1.RemoveNodeRequest;
import dev.tuvalu.api.v1.RemoveNodeResponse;
import dev.tuvalu.api.v1.RestoreFingerprintsRequest;
import dev.tuvalu.api.v1.RestoreFingerprintsResponse;
import dev.tuvalu.api.v1.RestoreRowsRequest;
import dev.tuvalu.api.v1.RestoreRowsResponse;
import dev.tuvalu.api.v1.RowsGrpc;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.ScoreBatchRequest;
import dev.tuvalu.api.v1.ScoreBatchResponse;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.api.v1.ScoringGrpc;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SendOperationRequest;
import dev.tuvalu.api.v1.SnapshotPart;
import dev.tuvalu.api.v1.SnapshotPartRequest;
import dev.tuvalu.api.v1.SnapshotSteps;
import dev.tuvalu.api.v1.SnapshotStepsRequest;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.StatusRequest;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.api.v1.TopologyRequest;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.api.v1.UpgradeStatus;
import dev.tuvalu.api.v1.UpgradeStatusRequest;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;

/** Calls exactly one node, without retries. A call beyond a connection's bound fails at once with OVERLOADED. */
public final class NodeClient implements NodeCalls {
    /** A digest spans many steps of a shard, so it can take far longer than a read. */
    private static final Duration DIGEST_TIMEOUT = Duration.ofMinutes(10);

    /** A part of a shard has up to several megabytes. */
    private static final Duration EXPORT_TIMEOUT = Duration.ofSeconds(30);

    /** A snapshot must leave a paused node while the others still retain the steps and the sources that it needs. */
    private static final Duration SNAPSHOT_STEPS_TIMEOUT = Duration.ofSeconds(5);

    private final String url;
    private final GrpcChannel[] connections;
    private final long ingestTimeoutNanos;
    private final long readTimeoutNanos;

    private NodeClient(String url, ClientSettings settings) {
        this.url = url;
        connections = new GrpcChannel[settings.connectionsPerNode()];
        Arrays.setAll(connections, ignored -> new GrpcChannel(url, settings));
        ingestTimeoutNanos = settings.ingestTimeout().toNanos();
        readTimeoutNanos = settings.readTimeout().toNanos();
    }

    /** Returns a client of the node at {@code url}, such as http://127.0.0.1:7421. It connects on the first call. */
    public static NodeClient connect(String url, ClientSettings settings) {
        return new NodeClient(url, settings);
    }

    @Override
    public String getUrl() {
        return url;
    }

    @Override
    public CompletableFuture<TokenResponse> sendEvents(SendEventsRequest request) {
        return startCall(IngestGrpc.getSendEventsMethod(), request, ingestTimeoutNanos);
    }

    @Override
    public CompletableFuture<SourceList> listSources() {
        return startCall(
                IngestGrpc.getListSourcesMethod(), ListSourcesRequest.getDefaultInstance(), ingestTimeoutNanos);
    }

    @Override
    public CompletableFuture<TokenResponse> updateSources(UpdateSourcesRequest request) {
        return startCall(IngestGrpc.getUpdateSourcesMethod(), request, ingestTimeoutNanos);
    }

    @Override
    public CompletableFuture<TokenResponse> createBarrier() {
        return startCall(IngestGrpc.getCreateBarrierMethod(), BarrierRequest.getDefaultInstance(), ingestTimeoutNanos);
    }

    @Override
    public CompletableFuture<TokenResponse> deleteRows(DeleteRowsRequest request) {
        return startCall(IngestGrpc.getDeleteRowsMethod(), request, ingestTimeoutNanos);
    }

    @Override
    public CompletableFuture<TokenResponse> sendOperation(SendOperationRequest request) {
        return startCall(IngestGrpc.getSendOperationMethod(), request, ingestTimeoutNanos);
    }

    @Override
    public CompletableFuture<ScoreResponse> scoreCandidates(ScoreRequest request) {
        return startCall(ScoringGrpc.getScoreMethod(), request, getReadTimeoutNanos(request.getMaxWaitMs()));
    }

    @Override
    public CompletableFuture<ScoreBatchResponse> scoreBatch(ScoreBatchRequest request) {
        return startCall(ScoringGrpc.getScoreBatchMethod(), request, readTimeoutNanos);
    }

    @Override
    public CompletableFuture<RowsResponse> getRows(RowsRequest request) {
        return startCall(RowsGrpc.getGetRowsMethod(), request, getReadTimeoutNanos(request.getMaxWaitMs()));
    }

    @Override
    public CompletableFuture<StatusResponse> getStatus() {
        return startCall(AdminGrpc.getGetStatusMethod(), StatusRequest.getDefaultInstance(), readTimeoutNanos);
    }

    @Override
    public CompletableFuture<Topology> getTopology() {
        return startCall(AdminGrpc.getGetTopologyMethod(), TopologyRequest.getDefaultInstance(), readTimeoutNanos);
    }

    public CompletableFuture<ClusterHealth> getHealth() {
        return startCall(AdminGrpc.getGetHealthMethod(), HealthRequest.getDefaultInstance(), readTimeoutNanos);
    }

    public CompletableFuture<RemoveNodeResponse> removeNode(String name) {
        return startCall(
                AdminGrpc.getRemoveNodeMethod(),
                RemoveNodeRequest.newBuilder().setName(name).build(),
                readTimeoutNanos);
    }

    public CompletableFuture<CheckStopResponse> checkStop(CheckStopRequest request) {
        return startCall(AdminGrpc.getCheckStopMethod(), request, readTimeoutNanos);
    }

    public CompletableFuture<UpgradeStatus> getUpgradeStatus() {
        return startCall(
                AdminGrpc.getGetUpgradeStatusMethod(), UpgradeStatusRequest.getDefaultInstance(), readTimeoutNanos);
    }

    public CompletableFuture<UpgradeStatus> finalizeUpgrade(int clusterVersion) {
        return startCall(
                AdminGrpc.getFinalizeUpgradeMethod(),
                FinalizeUpgradeRequest.newBuilder()
                        .setClusterVersion(clusterVersion)
                        .build(),
                readTimeoutNanos);
    }

    public CompletableFuture<DigestResponse> getDigest(DigestRequest request) {
        return startCall(AdminGrpc.getGetDigestMethod(), request, DIGEST_TIMEOUT.toNanos());
    }

    public CompletableFuture<ExportShardResponse> exportShard(ExportShardRequest request) {
        return startCall(AdminGrpc.getExportShardMethod(), request, EXPORT_TIMEOUT.toNanos());
    }

    public CompletableFuture<SnapshotPart> readSnapshotPart(SnapshotPartRequest request) {
        return startCall(AdminGrpc.getReadSnapshotPartMethod(), request, EXPORT_TIMEOUT.toNanos());
    }

    public CompletableFuture<SnapshotSteps> readSnapshotSteps(SnapshotStepsRequest request) {
        return startCall(AdminGrpc.getReadSnapshotStepsMethod(), request, SNAPSHOT_STEPS_TIMEOUT.toNanos());
    }

    public CompletableFuture<Cut> createCut(CreateCutRequest request) {
        return createCut(request, SNAPSHOT_STEPS_TIMEOUT);
    }

    /** A cut takes as long as its slowest shard needs to reach the others. */
    public CompletableFuture<Cut> createCut(CreateCutRequest request, Duration timeout) {
        return startCall(AdminGrpc.getCreateCutMethod(), request, timeout.toNanos());
    }

    public CompletableFuture<SourceList> listSourcesAt(String atToken) {
        return startCall(
                IngestGrpc.getListSourcesMethod(),
                ListSourcesRequest.newBuilder().setAtToken(atToken).build(),
                SNAPSHOT_STEPS_TIMEOUT.toNanos());
    }

    public CompletableFuture<FingerprintPage> readFingerprints(ReadFingerprintsRequest request) {
        return startCall(IngestGrpc.getReadFingerprintsMethod(), request, SNAPSHOT_STEPS_TIMEOUT.toNanos());
    }

    public CompletableFuture<RestoreFingerprintsResponse> restoreFingerprints(RestoreFingerprintsRequest request) {
        return startCall(IngestGrpc.getRestoreFingerprintsMethod(), request, SNAPSHOT_STEPS_TIMEOUT.toNanos());
    }

    public CompletableFuture<RestoreRowsResponse> restoreRows(RestoreRowsRequest request) {
        return startCall(AdminGrpc.getRestoreRowsMethod(), request, EXPORT_TIMEOUT.toNanos());
    }

    public CompletableFuture<DeletionRecord> listDeletions(ListDeletionsRequest request) {
        return startCall(AdminGrpc.getListDeletionsMethod(), request, readTimeoutNanos);
    }

    public CompletableFuture<DrainResponse> drainNode() {
        return startCall(AdminGrpc.getDrainMethod(), DrainRequest.getDefaultInstance(), readTimeoutNanos);
    }

    @Override
    public void close() {
        for (GrpcChannel connection : connections) {
            connection.close();
        }
    }

    private <Q, R> CompletableFuture<R> startCall(MethodDescriptor<Q, R> method, Q request, long timeoutNanos) {
        return selectConnection().startCall(method, request, timeoutNanos);
    }

    /** Returns the first connection with the fewest pending calls. Its threads, here and on the node, are the likeliest to have warm caches. */
    private GrpcChannel selectConnection() {
        GrpcChannel selected = connections[0];
        for (int index = 1; index < connections.length && selected.getPendingDataCallCount() > 0; index++) {
            if (connections[index].getPendingDataCallCount() < selected.getPendingDataCallCount()) {
                selected = connections[index];
            }
        }
        return selected;
    }

    private long getReadTimeoutNanos(int maxWaitMillis) {
        return readTimeoutNanos + MILLISECONDS.toNanos(Integer.toUnsignedLong(maxWaitMillis));
    }
}
