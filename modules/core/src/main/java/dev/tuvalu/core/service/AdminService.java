package dev.tuvalu.core.service;

import dev.tuvalu.api.v1.CheckStopRequest;
import dev.tuvalu.api.v1.CheckStopResponse;
import dev.tuvalu.api.v1.ClusterHealth;
import dev.tuvalu.api.v1.CreateCutRequest;
import dev.tuvalu.api.v1.Cut;
import dev.tuvalu.api.v1.DigestRequest;
import dev.tuvalu.api.v1.DigestResponse;
import dev.tuvalu.api.v1.DrainResponse;
import dev.tuvalu.api.v1.ExportShardRequest;
import dev.tuvalu.api.v1.ExportShardResponse;
import dev.tuvalu.api.v1.RestoreRowsRequest;
import dev.tuvalu.api.v1.RestoreRowsResponse;
import dev.tuvalu.api.v1.SnapshotPart;
import dev.tuvalu.api.v1.SnapshotPartRequest;
import dev.tuvalu.api.v1.SnapshotSteps;
import dev.tuvalu.api.v1.SnapshotStepsRequest;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.api.v1.UpgradeStatus;
import dev.tuvalu.core.proto.Overview;
import java.util.concurrent.CompletableFuture;

/** Reports on one node and controls it. */
public interface AdminService {
    boolean isReady();

    /** Returns whether the node is ready and, after a restart, has restored the copies without which the next node cannot stop. */
    default boolean passesReadinessProbe() {
        return isReady();
    }

    StatusResponse getStatus();

    Topology getTopology();

    /** Returns the verdict on the cluster and its reasons, from this node's placement alone. */
    ClusterHealth getVerdict();

    /** Returns the verdict with the state of every node, after a recent call to each member. */
    CompletableFuture<ClusterHealth> collectHealth();

    /** Returns a recent summary of the whole cluster, for the status page. */
    CompletableFuture<Overview> getOverview();

    CompletableFuture<DigestResponse> getDigest(DigestRequest request);

    CompletableFuture<ExportShardResponse> exportShard(ExportShardRequest request);

    CompletableFuture<SnapshotPart> readSnapshotPart(SnapshotPartRequest request);

    CompletableFuture<SnapshotSteps> readSnapshotSteps(SnapshotStepsRequest request);

    CompletableFuture<Cut> createCut(CreateCutRequest request);

    /** Validates the request itself. */
    CompletableFuture<RestoreRowsResponse> restoreRows(RestoreRowsRequest request);

    DrainResponse drainNode();

    /** Makes the cluster forget a missing node, and returns whether it has. The caller repeats the call until then. */
    boolean removeNode(String name);

    /** Returns why the named nodes cannot stop together now, after a recent call to each member. */
    CompletableFuture<CheckStopResponse> checkStop(CheckStopRequest request);

    UpgradeStatus getUpgradeStatus();

    /** Requests {@code version}, unless a member does not support it. The caller repeats the call until it is active. */
    UpgradeStatus finalizeUpgrade(int version);
}
