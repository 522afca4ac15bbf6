package dev.tuvalu.node;

import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.controller.Controller;
import dev.tuvalu.controller.MembershipClient;
import dev.tuvalu.core.cluster.Cluster;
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
import dev.tuvalu.monitoring.ClusterGauges;
import dev.tuvalu.monitoring.NodeSampler;
import dev.tuvalu.monitoring.OverviewCollector;
import dev.tuvalu.node.proto.FixedSettings;
import dev.tuvalu.serving.ReplicaNode;
import dev.tuvalu.serving.ScorerSettings;
import dev.tuvalu.shard.CapacityReporter;
import dev.tuvalu.shard.ShardStore;
import dev.tuvalu.table.TableMemory;
import dev.tuvalu.trainer.TrainerNode;
import dev.tuvalu.trainer.owner.LogSealer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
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
    private final Cluster cluster;
    private final CompletableFuture<Void> started = new CompletableFuture<>();

    public RoleAssembler(NodeContext unboundContext, Member self, List<String> coordinators) {
        this.unboundContext = unboundContext;
        this.transport = new ClusterTransport(unboundContext.transport());
        this.context = unboundContext.withTransport(transport);
        this.self = self.getRole() == Role.REPLICA
                ? ScorerSettings.fromContext(context).describeMember(self)
                : self;
        this.coordinators = coordinators;
        this.cluster = new Cluster(transport);
    }

    public Cluster getCluster() {
        return cluster;
    }

    /** Completes once the role runs, or fails when the node's configuration does not fit the cluster. */
    public CompletableFuture<Void> getStarted() {
        return started;
    }

    public void startCoordinator(Storage storage) {
        var controller = new Controller(
                unboundContext,
                cluster,
                storage.metadata(),
                self,
                coordinators,
                () -> NodeReport.newBuilder().setReady(true).build());
        var sealer = new LogSealer(context, cluster, storage);
        var collector = new LedgerCollector(storage, context.controlLoop(), LogSettings.fromConfig(context.config()));
        startAfter(FixedSettingsGuard.checkCoordinator(unboundContext, storage.metadata()), clusterId -> {
            sealer.start();
            controller.start(clusterId);
            collector.start(controller::isActing);
            NodeSampler.registerHandler(
                    context, () -> StatusResponse.newBuilder().setReady(true).build());
        });
    }

    public NodeServices startIngest(Storage storage) {
        var health = new StorageHealth(storage, context.controlLoop());
        var ingest = new IngestNode(context, cluster, health.getMonitoredStorage());
        MembershipClient membership = joinAsWriter(health, ingest::start, ingest::createReport);
        Supplier<StatusResponse.Builder> status = () -> health.completeStatus(
                StatusResponse.newBuilder().addAllPartitions(ingest.listPartitions()), ingest.getDiskSpaceError());
        var admin = createAdmin(membership, () -> health.isProbed() && ingest.isReady(), status, null);
        return new NodeServices(admin, ingest, null, null);
    }

    public NodeServices startTrainer(Storage storage, TableMemory memory) {
        var health = new StorageHealth(storage, context.controlLoop());
        var trainer = new TrainerNode(context, cluster, health.getMonitoredStorage(), memory);
        MembershipClient membership =
                joinAsWriter(health, trainer::start, () -> trainer.getStore().addMemoryReport(trainer.createReport()));
        BooleanSupplier readiness = () -> health.isProbed() && trainer.isReady();
        var capacity = new CapacityReporter(context, cluster, trainer.getStore(), Role.TRAINER);
        var admin = createAdmin(
                membership,
                readiness,
                () -> capacity.addCapacity(health.completeStatus(trainer.buildStatus(), /* diskSpaceError= */ "")),
                trainer.getStore());
        return new NodeServices(admin, null, null, trainer.getRowService());
    }

    /** While its gate is closed, the replica loads its shards but reports none, so no client, peer or follower uses it. */
    public NodeServices startReplica(TableMemory memory, BooleanSupplier isWarm) {
        var replica = new ReplicaNode(context, cluster, memory);
        var gate = new ColdReplicaGate(context.name(), cluster, isWarm);
        MembershipClient membership = joinCluster(
                replica::start,
                () -> replica.getStore()
                        .addMemoryReport(gate.isOpen() ? replica.createReport() : NodeReport.getDefaultInstance()));
        var capacity = new CapacityReporter(context, cluster, replica.getStore(), Role.REPLICA);
        var admin = createAdmin(
                membership,
                () -> gate.isOpen() && replica.isReady(),
                () -> capacity.addCapacity(replica.buildStatus()),
                replica.getStore());
        return new NodeServices(admin, null, replica.getService(), replica.getRowService());
    }

    private NodeAdmin createAdmin(
            MembershipClient membership,
            BooleanSupplier readiness,
            Supplier<StatusResponse.Builder> status,
            @Nullable ShardStore store) {
        var overviews = new OverviewCollector(context, cluster);
        var admin = new NodeAdmin(context, self.getRole(), cluster, membership, overviews, readiness, status, store);
        ClusterGauges.registerGauges(context.metrics(), cluster, self.getRole(), readiness);
        NodeSampler.registerHandler(context, admin::getStatus);
        return admin;
    }

    private MembershipClient joinAsWriter(StorageHealth health, Runnable startRole, Supplier<NodeReport> createReport) {
        health.start();
        return joinCluster(startRole, () -> health.completeReport(createReport.get()));
    }

    private MembershipClient joinCluster(Runnable startRole, Supplier<NodeReport> createReport) {
        var membership = new MembershipClient(unboundContext, cluster, self, coordinators, createReport);
        startAfter(FixedSettingsGuard.checkMember(unboundContext, coordinators), clusterId -> {
            startRole.run();
            membership.start(clusterId);
        });
        return membership;
    }

    private void startAfter(CompletableFuture<FixedSettings> settingsCheck, Consumer<String> startRole) {
        context.controlLoop()
                .onComplete(
                        settingsCheck,
                        settings -> {
                            transport.bindCluster(settings.getClusterId());
                            startRole.accept(settings.getClusterId());
                            started.complete(null);
                        },
                        started::completeExceptionally);
    }
}
