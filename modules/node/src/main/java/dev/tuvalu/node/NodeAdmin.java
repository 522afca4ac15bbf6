package dev.tuvalu.node;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.TuvaluException;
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
import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.api.v1.UpgradeStatus;
import dev.tuvalu.controller.membership.MembershipClient;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.cluster.ClusterVersions;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.cluster.UpgradeStatuses;
import dev.tuvalu.core.cluster.Zones;
import dev.tuvalu.core.data.EnumNames;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.data.SchemaParser;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Overview;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.service.AdminService;
import dev.tuvalu.ingest.operation.OperationValidator;
import dev.tuvalu.monitoring.HealthMonitor;
import dev.tuvalu.monitoring.OverviewCollector;
import dev.tuvalu.monitoring.ServerFaults;
import dev.tuvalu.shard.ShardExport;
import dev.tuvalu.shard.ShardStore;
import dev.tuvalu.shard.SnapshotSource;
import dev.tuvalu.shard.SnapshotStepSource;
import dev.tuvalu.trainer.TrainerNode;
import dev.tuvalu.trainer.owner.CutCoordinator;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The administrative calls of an ingest node, a trainer or a replica. */
record NodeAdmin(
        NodeContext context,
        Role role,
        Cluster cluster,
        MembershipClient membership,
        HealthMonitor health,
        OverviewCollector overviews,
        Supplier<CompletableFuture<ServerFaults>> serverProbe,
        BooleanSupplier readiness,
        BooleanSupplier readinessProbe,
        Supplier<StatusResponse.Builder> status,
        @Nullable ShardStore store,
        @Nullable TrainerNode trainer)
        implements AdminService {
    @Override
    public boolean isReady() {
        return readiness.getAsBoolean();
    }

    @Override
    public boolean passesReadinessProbe() {
        return readinessProbe.getAsBoolean();
    }

    @Override
    public StatusResponse getStatus() {
        StatusResponse.Builder response = status.get();
        Multiset<String> storageStates = HashMultiset.create(
                Lists.transform(response.getStorage().getNodesList(), StorageStatus.Node::getState));
        return response.setName(context.name())
                .setRole(EnumNames.formatName(role))
                .setZone(Zones.readZone(context.config()))
                .setReady(isReady())
                .setWritableStorageCount(storageStates.count("writable"))
                .setReadOnlyStorageCount(storageStates.count("read_only"))
                .build();
    }

    @Override
    public Topology getTopology() {
        ClusterView view = cluster.getView();
        Schema schema = context.schema();
        Topology.Builder topology = schema.buildTopology()
                .setClusterId(membership.getClusterId())
                .setClusterVersion(view.getClusterVersion())
                .setIncarnation(view.getPlacement().getStartUnixMillis() + "-"
                        + view.getPlacement().getRecord().getStorage().getRepairEpoch())
                .setUnixMs(context.controlLoop().getUnixMillis())
                .setRetryHorizonMs(
                        context.config().getDuration("ingest.retry_horizon").toMillis());
        for (Topology.Feature.Builder feature : topology.getFeaturesBuilderList()) {
            feature.setResponsive(SchemaParser.getFeatureConfig(context.config(), feature.getName())
                    .getBoolean("responsive"));
        }
        for (Member member : view.getPlacement().getMembersList()) {
            topology.addNodes(Topology.Node.newBuilder()
                    .setName(member.getName())
                    .setRole(EnumNames.formatName(member.getRole()))
                    .setUrl(member.getUrl())
                    .setZone(member.getZone())
                    .setReady(member.getReady())
                    .setDraining(member.getDraining())
                    .setScorer(member.getScorer())
                    .setSlow(member.getSlow()));
        }
        for (Member coordinator : view.listMembers(Role.COORDINATOR)) {
            topology.addStatefulNodesBuilder()
                    .setName(coordinator.getName())
                    .setRole(EnumNames.formatName(Role.COORDINATOR))
                    .setUrl(coordinator.getMonitoringUrl())
                    .setZone(coordinator.getZone());
        }
        for (StorageStatus.Node node :
                view.getPlacement().getRecord().getStorage().getNodesList()) {
            if (!node.getState().equals("missing")) {
                topology.addStatefulNodesBuilder()
                        .setName(node.getName())
                        .setRole(EnumNames.formatName(Role.STORAGE))
                        .setUrl(node.getMonitoringUrl())
                        .setZone(node.getZone());
            }
        }
        for (int partition = 0; partition < schema.partitionCount(); partition++) {
            topology.addPartitionLeaders(view.getPartition(partition).getLeader());
        }

        return topology.build();
    }

    @Override
    public ClusterHealth getVerdict() {
        return health.getHealth();
    }

    @Override
    public CompletableFuture<ClusterHealth> collectHealth() {
        return overviews.getHealth();
    }

    @Override
    public CompletableFuture<Overview> getOverview() {
        return overviews.getOverview();
    }

    @Override
    public CompletableFuture<DigestResponse> getDigest(DigestRequest request) {
        return requireStore().getDigest(request);
    }

    @Override
    public CompletableFuture<ExportShardResponse> exportShard(ExportShardRequest request) {
        return ShardExport.exportPart(requireStore(), request);
    }

    @Override
    public CompletableFuture<SnapshotPart> readSnapshotPart(SnapshotPartRequest request) {
        return SnapshotSource.readPart(context, cluster, requireTrainer().getStore(), request);
    }

    @Override
    public CompletableFuture<SnapshotSteps> readSnapshotSteps(SnapshotStepsRequest request) {
        return SnapshotStepSource.readSteps(cluster, requireTrainer().getStore(), request);
    }

    @Override
    public CompletableFuture<Cut> createCut(CreateCutRequest request) {
        requireTrainer();
        int clusterVersion = cluster.requireView().getClusterVersion();
        int callerVersion = Math.max(ClusterVersions.FIRST_VERSION, request.getMaxClusterVersion());
        if (callerVersion < clusterVersion) {
            throw ErrorMessages.createInvalidArgument(
                    "max_cluster_version",
                    "is %d, but the cluster has version %d. Use the snapshot command of the cluster's release"
                            .formatted(callerVersion, clusterVersion));
        }
        return new CutCoordinator(context, cluster)
                .createCut(cluster.requireTokenIssuer().parseOwnToken(request.getMinToken(), "min_token"));
    }

    @Override
    public CompletableFuture<RestoreRowsResponse> restoreRows(RestoreRowsRequest request) {
        OperationValidator.validateRestoredRows(context.schema(), request);
        return requireTrainer().getLogServer().restoreRows(request);
    }

    @Override
    public DrainResponse drainNode() {
        // Without a successor, the drain would take effect whenever one joins, long after the caller has given up.
        if (membership.hasSuccessor()) {
            membership.requestDrain();
        }
        return DrainResponse.newBuilder()
                .setDrained(membership.isDrained() && !hasMovedCopy())
                .build();
    }

    @Override
    public boolean removeNode(String name) {
        return membership.removeMember(name);
    }

    @Override
    public CompletableFuture<CheckStopResponse> checkStop(CheckStopRequest request) {
        ClusterView view = cluster.getView();
        boolean namesOnlyReplicas =
                Lists.transform(view.listMembers(Role.REPLICA), Member::getName).containsAll(request.getNamesList());
        if (!health.hasController()) {
            return CompletableFuture.completedFuture(CheckStopResponse.newBuilder()
                    .addRisks(health.getControllerError())
                    .build());
        }
        CompletableFuture<ServerFaults> probe =
                namesOnlyReplicas ? CompletableFuture.completedFuture(ServerFaults.NONE) : serverProbe.get();
        return probe.thenCompose(faults -> overviews.listStopRisks(request, faults))
                .thenApply(risks ->
                        CheckStopResponse.newBuilder().addAllRisks(risks).build());
    }

    @Override
    public UpgradeStatus getUpgradeStatus() {
        return UpgradeStatuses.describePlacement(cluster.requireView().getPlacement());
    }

    @Override
    public UpgradeStatus finalizeUpgrade(int version) {
        UpgradeStatus upgrade = getUpgradeStatus();
        if (Integer.compareUnsigned(version, upgrade.getFinalizedVersion()) > 0) {
            UpgradeStatuses.checkFinalizable(upgrade, version < 0 ? Integer.MAX_VALUE : version);
            membership.requestVersion(version);
        }
        return upgrade;
    }

    /** A replica keeps a moved shard briefly, for the peers that have not received the new placement. */
    private boolean hasMovedCopy() {
        ClusterView view = cluster.getView();
        return store != null
                && store.listCompleteShards().stream()
                        .anyMatch(
                                shard -> !view.getShard(shard).getReplicasList().contains(context.name()));
    }

    private TrainerNode requireTrainer() {
        if (trainer == null) {
            throw new TuvaluException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Node %s is not a trainer and holds no optimizer state".formatted(context.name()));
        }
        return trainer;
    }

    private ShardStore requireStore() {
        if (store == null) {
            throw new TuvaluException(
                    ErrorCode.INVALID_ARGUMENT,
                    "Node %s is an ingest node and holds no shard".formatted(context.name()));
        }
        return store;
    }
}
