package dev.tuvalu.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.controller.Controller;
import dev.tuvalu.controller.detector.PeerProber;
import dev.tuvalu.controller.membership.MembershipClient;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.cluster.TokenIssuer;
import dev.tuvalu.core.data.EnumNames;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.NodeReport;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.storage.Storage;
import dev.tuvalu.frontend.NodeServices;
import dev.tuvalu.ingest.IngestNode;
import dev.tuvalu.log.LedgerCollector;
import dev.tuvalu.log.LogSettings;
import dev.tuvalu.log.StorageHealth;
import dev.tuvalu.monitoring.HealthMonitor;
import dev.tuvalu.monitoring.NodeSampler;
import dev.tuvalu.monitoring.OverviewCollector;
import dev.tuvalu.monitoring.ProblemDetector;
import dev.tuvalu.monitoring.ServerFaults;
import dev.tuvalu.node.proto.FixedSettings;
import dev.tuvalu.serving.ReplicaNode;
import dev.tuvalu.serving.ScorerSettings;
import dev.tuvalu.shard.CapacityReporter;
import dev.tuvalu.storage.DiskProbe;
import dev.tuvalu.storage.disk.DiskStalls;
import dev.tuvalu.table.memory.TableMemory;
import dev.tuvalu.trainer.TrainerNode;
import dev.tuvalu.trainer.owner.LogSealer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Connects the protocols of each role. It does no I/O, so real processes and the simulator share it. */
public final class RoleAssembler {
    /** Reaches the nodes of any cluster, and so serves only to learn the cluster's ID and for heartbeats. */
    private final NodeContext unboundContext;

    private final ClusterTransport transport;
    private final NodeContext context;
    private final Member self;
    private final List<String> coordinators;
    private final Supplier<CompletableFuture<ServerFaults>> serverProbe;
    private final IntSupplier cpuPercent;
    private final Cluster cluster;
    private final CompletableFuture<Void> started = new CompletableFuture<>();

    /** Why the node has not joined yet, as a suffix for messages. */
    private volatile String joinError = "";

    private volatile @Nullable GracefulShutdown shutdown;
    private volatile @Nullable HealthMonitor healthMonitor;

    public RoleAssembler(NodeContext unboundContext, Member self, List<String> coordinators) {
        this(
                unboundContext,
                self,
                coordinators,
                new ServerProbe(new DiskProbe(unboundContext.config()), unboundContext.transport(), coordinators)
                        ::findFaults,
                new CpuLoadSampler()::samplePercent);
    }

    /** {@code serverProbe} probes the coordinators and storage nodes for each {@code check-stop}. */
    public RoleAssembler(
            NodeContext unboundContext,
            Member self,
            List<String> coordinators,
            Supplier<CompletableFuture<ServerFaults>> serverProbe,
            IntSupplier cpuPercent) {
        this.cpuPercent = cpuPercent;
        this.serverProbe = serverProbe;
        this.unboundContext = unboundContext;
        this.transport = new ClusterTransport(unboundContext.transport());
        this.context = unboundContext.withTransport(transport);
        this.self = self.getRole() == Role.REPLICA
                ? ScorerSettings.fromContext(context).describeMember(self)
                : self;
        this.coordinators = coordinators;
        var crossZoneMeter = new CrossZoneMeter(transport, context.metrics(), self.getZone());
        this.cluster = new Cluster(crossZoneMeter);
        cluster.addListener(() -> crossZoneMeter.updateMembers(
                getCluster().getView().getPlacement().getMembersList()));
        cluster.addListener(
                () -> transport.requireClusterVersion(getCluster().getView().getClusterVersion()));
    }

    public Cluster getCluster() {
        return cluster;
    }

    /** Returns empty for a coordinator, and before the role's start. */
    Optional<HealthMonitor> getHealthMonitor() {
        return Optional.ofNullable(healthMonitor);
    }

    /** Completes once the role runs, or fails when the node's configuration does not fit the cluster. */
    public CompletableFuture<Void> getStarted() {
        return started;
    }

    /** Moves the node's work and traffic to other nodes, and completes when its process may exit. Thread-safe. */
    public CompletableFuture<Void> leaveCluster() {
        GracefulShutdown current = shutdown;
        return current == null ? completedFuture(null) : current.startGracefulShutdown();
    }

    public void startCoordinator(Storage storage) {
        startCoordinator(storage, completedFuture(null), new DiskStalls());
    }

    /** The node becomes a member only after {@code joinedQuorum}. */
    void startCoordinator(Storage storage, CompletableFuture<?> joinedQuorum, DiskStalls diskStalls) {
        Supplier<StatusResponse> status = () -> StatusResponse.newBuilder()
                .setRole(EnumNames.formatName(Role.COORDINATOR))
                .setReady(!diskStalls.isOwnDiskStalled())
                .setStorage(diskStalls.addReplicationError(
                        diskStalls.markSlowNodes(storage.ledgers().getStatus())))
                .build();
        var detector = new ProblemDetector(context, status);
        var controller = new Controller(
                unboundContext,
                cluster,
                storage.metadata(),
                self,
                coordinators,
                () -> detector.completeReport(NodeReport.newBuilder()
                        .setReady(!diskStalls.isOwnDiskStalled())
                        .build()));
        var sealer = new LogSealer(context, cluster, storage);
        var collector = new LedgerCollector(storage, context.controlLoop(), LogSettings.fromConfig(context.config()));
        startAfter(
                FixedSettingsGuard.checkCoordinator(
                        unboundContext,
                        storage.metadata(),
                        joinedQuorum,
                        () -> cluster.getView().getPlacement().getVersions()),
                clusterId -> {
                    sealer.start();
                    controller.start(clusterId);
                    controller.registerRollbackHandler(context.transport());
                    collector.start(controller::isActing);
                    NodeSampler.registerHandler(context, status);
                });
    }

    public NodeServices startIngest(Storage storage, BooleanSupplier isWarm) {
        var health = new StorageHealth(storage, context.controlLoop());
        var ingest = new IngestNode(context, cluster, health.getMonitoredStorage());
        NodeAdmin admin = joinCluster(new MemberRole(
                () -> {
                    health.start();
                    ingest.start();
                },
                () -> health.isProbed() && ingest.isReady(),
                () -> addPreparation(
                        health.completeReport(ingest.createReport()),
                        isWarm.getAsBoolean() && !ingest.isLoadingStandbys()),
                () -> health.completeStatus(
                        StatusResponse.newBuilder().addAllPartitions(ingest.listPartitions()),
                        ingest.getDiskSpaceError()),
                null));
        return new NodeServices(admin, ingest, null, null);
    }

    public NodeServices startTrainer(Storage storage, TableMemory memory, BooleanSupplier isWarm) {
        var health = new StorageHealth(storage, context.controlLoop());
        var trainer = new TrainerNode(context, cluster, health.getMonitoredStorage(), memory);
        var capacity = new CapacityReporter(context, cluster, trainer.getStore(), Role.TRAINER);
        NodeAdmin admin = joinCluster(new MemberRole(
                () -> {
                    health.start();
                    trainer.start();
                },
                () -> health.isProbed() && trainer.isReady(),
                () -> addPreparation(
                        health.completeReport(trainer.getStore().addMemoryReport(trainer.createReport())),
                        isWarm.getAsBoolean()),
                () -> capacity.addCapacity(health.completeStatus(trainer.buildStatus(), /* diskSpaceError= */ "")),
                trainer.getStore(),
                trainer));
        return new NodeServices(admin, null, null, trainer.getRowService());
    }

    /** While its gate is closed, the replica loads its shards but reports none, so no client, peer or follower uses it. */
    public NodeServices startReplica(TableMemory memory, BooleanSupplier isWarm) {
        var replica = new ReplicaNode(context, cluster, memory);
        var gate = new WarmupReadinessCheck(context.name(), cluster, isWarm);
        var capacity = new CapacityReporter(context, cluster, replica.getStore(), Role.REPLICA);
        NodeAdmin admin = joinCluster(new MemberRole(
                replica::start,
                () -> gate.isOpen() && replica.isReady(),
                () -> replica.getStore()
                        .addMemoryReport(gate.isOpen() ? replica.createReport() : NodeReport.getDefaultInstance()),
                () -> capacity.addCapacity(replica.buildStatus()),
                replica.getStore()));
        return new NodeServices(admin, null, replica.getService(), replica.getRowService());
    }

    /** Until a node without work is prepared, it gets only the work that no other node can take. */
    private NodeReport addPreparation(NodeReport report, boolean isPrepared) {
        return isPrepared || cluster.getView().isWriterOrWorker(context.name())
                ? report
                : report.toBuilder().setStorageProbePending(true).build();
    }

    private NodeReport completeLoad(NodeReport report) {
        return report.hasLoad() && cluster.getView().getClusterVersion() >= PeerProber.TIMES_CLUSTER_VERSION
                ? report.toBuilder()
                        .setLoad(report.getLoad().toBuilder().setCpuPercent(cpuPercent.getAsInt()))
                        .build()
                : report.toBuilder().clearLoad().build();
    }

    private NodeAdmin joinCluster(MemberRole role) {
        var detector = new ProblemDetector(context, () -> role.status().get().build());
        var gate = new RestartGate(self, cluster);
        var grace = new HandoverGrace(self, cluster, context::getNanos, role.readiness());
        var membership = new MembershipClient(unboundContext, cluster, self, coordinators, () -> {
            NodeReport report = completeLoad(role.report().get());
            gate.updateState(report.getLoadedShardsList());
            var _ = grace.isReadyOrTakingOver();
            return detector.completeReport(report);
        });
        var gracefulShutdown = new GracefulShutdown(context.controlLoop(), membership);
        shutdown = gracefulShutdown;
        BooleanSupplier readiness =
                () -> !gracefulShutdown.hasStarted() && role.readiness().getAsBoolean();
        var health = new HealthMonitor(cluster, coordinators, () -> membership.getControllerError() + joinError);
        healthMonitor = health;

        var overviews = new OverviewCollector(context, cluster, health);
        var admin = new NodeAdmin(
                context,
                self.getRole(),
                cluster,
                membership,
                health,
                overviews,
                serverProbe,
                readiness,
                () -> !gracefulShutdown.hasStarted() && grace.isReadyOrTakingOver() && gate.isOpen(),
                role.status(),
                role.store(),
                role.trainer());
        health.registerGauges(context.metrics(), self.getRole(), admin::passesReadinessProbe);
        NodeSampler.registerHandler(context, admin::getStatus);
        startAfter(
                FixedSettingsGuard.checkMember(
                        unboundContext,
                        self.getRelease(),
                        coordinators,
                        error -> joinError = ": " + error.getMessage()),
                clusterId -> {
                    joinError = "";
                    role.start().run();
                    membership.start(clusterId);
                });
        return admin;
    }

    private void startAfter(CompletableFuture<FixedSettings> settingsCheck, Consumer<String> startRole) {
        context.controlLoop()
                .onComplete(
                        settingsCheck,
                        settings -> {
                            transport.bindCluster(settings.getClusterId());
                            cluster.setTokenIssuer(TokenIssuer.create(
                                    settings.getClusterId(),
                                    !settings.getAllTokensTagged(),
                                    context.schema().partitionCount()));
                            startRole.accept(settings.getClusterId());
                            started.complete(null);
                        },
                        started::completeExceptionally);
    }
}
