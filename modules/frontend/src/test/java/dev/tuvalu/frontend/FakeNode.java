package dev.tuvalu.frontend;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.CheckStopRequest;
import dev.tuvalu.api.v1.CheckStopResponse;
import dev.tuvalu.api.v1.ClusterHealth;
import dev.tuvalu.api.v1.CreateCutRequest;
import dev.tuvalu.api.v1.Cut;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.DigestRequest;
import dev.tuvalu.api.v1.DigestResponse;
import dev.tuvalu.api.v1.DrainResponse;
import dev.tuvalu.api.v1.ExportShardRequest;
import dev.tuvalu.api.v1.ExportShardResponse;
import dev.tuvalu.api.v1.ListSourcesRequest;
import dev.tuvalu.api.v1.RestoreRowsRequest;
import dev.tuvalu.api.v1.RestoreRowsResponse;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SendOperationRequest;
import dev.tuvalu.api.v1.ShardStatus;
import dev.tuvalu.api.v1.SnapshotPart;
import dev.tuvalu.api.v1.SnapshotPartRequest;
import dev.tuvalu.api.v1.SnapshotSteps;
import dev.tuvalu.api.v1.SnapshotStepsRequest;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.api.v1.UpgradeStatus;
import dev.tuvalu.api.v1.VersionVector;
import dev.tuvalu.core.proto.Overview;
import dev.tuvalu.core.service.AdminService;
import dev.tuvalu.core.service.IngestService;
import dev.tuvalu.core.service.RowService;
import dev.tuvalu.core.service.ScoringService;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** Services that record their requests and return fixed responses. */
public final class FakeNode implements AdminService, IngestService, ScoringService, RowService {
    public static final String TOKEN = Token.of(1, 7).encode();
    private static final VersionVector VERSIONS =
            VersionVector.newBuilder().addShards(5).addVersions(799).build();

    public final List<Object> requests = new CopyOnWriteArrayList<>();
    /** Responses wait for this future, and fail when it fails. */
    public volatile CompletableFuture<Void> precondition = CompletableFuture.completedFuture(null);

    public volatile SourceList sources = SourceList.getDefaultInstance();
    public volatile boolean ready = true;
    public volatile Duration maxPause = MAX_PAUSE;
    public final AtomicInteger maxPauseQueryCount = new AtomicInteger();

    @Override
    public Duration getMaxPause() {
        maxPauseQueryCount.incrementAndGet();
        return maxPause;
    }

    @Override
    public CompletableFuture<TokenResponse> sendEvents(SendEventsRequest request) {
        return recordRequest(request, TokenResponse.newBuilder().setToken(TOKEN).build());
    }

    @Override
    public CompletableFuture<TokenResponse> deleteRows(DeleteRowsRequest request) {
        return recordRequest(request, TokenResponse.newBuilder().setToken(TOKEN).build());
    }

    @Override
    public CompletableFuture<TokenResponse> sendOperation(SendOperationRequest request) {
        return recordRequest(request, TokenResponse.newBuilder().setToken(TOKEN).build());
    }

    @Override
    public CompletableFuture<SnapshotPart> readSnapshotPart(SnapshotPartRequest request) {
        return recordRequest(request, SnapshotPart.getDefaultInstance());
    }

    @Override
    public CompletableFuture<SnapshotSteps> readSnapshotSteps(SnapshotStepsRequest request) {
        return recordRequest(request, SnapshotSteps.getDefaultInstance());
    }

    @Override
    public CompletableFuture<Cut> createCut(CreateCutRequest request) {
        return recordRequest(request, Cut.getDefaultInstance());
    }

    @Override
    public CompletableFuture<RestoreRowsResponse> restoreRows(RestoreRowsRequest request) {
        return recordRequest(request, RestoreRowsResponse.getDefaultInstance());
    }

    @Override
    public CompletableFuture<SourceList> listSources() {
        return recordRequest(ListSourcesRequest.getDefaultInstance(), sources);
    }

    @Override
    public CompletableFuture<TokenResponse> updateSources(UpdateSourcesRequest request) {
        return createBarrier();
    }

    @Override
    public CompletableFuture<TokenResponse> createBarrier() {
        return recordRequest(
                "barrier", TokenResponse.newBuilder().setToken(TOKEN).build());
    }

    @Override
    public CompletableFuture<ScoreResponse> scoreCandidates(ScoreRequest request) {
        return recordRequest(
                request,
                ScoreResponse.newBuilder()
                        .addScores(0.41f)
                        .setVersions(VERSIONS)
                        .setDenseVersion(640)
                        .setAgeMs(180)
                        .setTokenReflected(true)
                        .setReplica("replica-0")
                        .build());
    }

    @Override
    public CompletableFuture<RowsResponse> getRows(RowsRequest request) {
        var response = RowsResponse.newBuilder().setVersions(VERSIONS).setTokenReflected(true);
        for (int row = 0; row < request.getIdsCount(); row++) {
            response.addShards(5).addPresent(row == 0).addBiases(-0.02f).addEventCounts(3);
            response.addEmbeddings(row).addEmbeddings(0.5f);
        }
        return recordRequest(request, response.build());
    }

    @Override
    public boolean isReady() {
        return ready;
    }

    @Override
    public StatusResponse getStatus() {
        return StatusResponse.newBuilder()
                .setName("replica-0")
                .setRole("replica")
                .setReady(ready)
                .addShards(ShardStatus.newBuilder()
                        .setState("serving")
                        .setVersion(812)
                        .setLagMs(12))
                .build();
    }

    @Override
    public Topology getTopology() {
        return Topology.newBuilder().putActionLabels("skip", false).build();
    }

    @Override
    public CompletableFuture<Overview> getOverview() {
        return CompletableFuture.completedFuture(Overview.getDefaultInstance());
    }

    @Override
    public CompletableFuture<DigestResponse> getDigest(DigestRequest request) {
        return recordRequest(
                request, DigestResponse.newBuilder().setRowDigest(-1).build());
    }

    @Override
    public CompletableFuture<ExportShardResponse> exportShard(ExportShardRequest request) {
        return recordRequest(request, ExportShardResponse.getDefaultInstance());
    }

    @Override
    public ClusterHealth getVerdict() {
        return ClusterHealth.newBuilder()
                .setVerdict("degraded")
                .addReasons(ClusterHealth.Reason.newBuilder()
                        .setCause("node_missing")
                        .setMessage("Missing: trainer-7"))
                .build();
    }

    @Override
    public CompletableFuture<ClusterHealth> collectHealth() {
        return completedFuture(getVerdict());
    }

    @Override
    public CompletableFuture<CheckStopResponse> checkStop(CheckStopRequest request) {
        return CompletableFuture.completedFuture(CheckStopResponse.getDefaultInstance());
    }

    @Override
    public UpgradeStatus getUpgradeStatus() {
        return finalizeUpgrade(1);
    }

    @Override
    public UpgradeStatus finalizeUpgrade(int version) {
        return UpgradeStatus.newBuilder().setClusterVersion(version).build();
    }

    @Override
    public boolean removeNode(String name) {
        return name.equals("removed");
    }

    @Override
    public DrainResponse drainNode() {
        return DrainResponse.newBuilder().setDrained(true).build();
    }

    private <R> CompletableFuture<R> recordRequest(Object request, R response) {
        CompletableFuture<R> result = precondition.thenApply(_ -> response);
        requests.add(request);
        return result;
    }
}
