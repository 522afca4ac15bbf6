package dev.tuvalu.node;

import com.google.common.base.Throwables;
import com.typesafe.config.Config;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.cluster.MonitoringAddress;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.LiveConfig;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.security.SecuritySettings;
import dev.tuvalu.core.storage.Storage;
import dev.tuvalu.frontend.FrontendSettings;
import dev.tuvalu.frontend.NodeServices;
import dev.tuvalu.frontend.PublicServer;
import dev.tuvalu.log.OrphanLedgerDetector;
import dev.tuvalu.node.disk.LocalDisk;
import dev.tuvalu.node.disk.PeakFileSampler;
import dev.tuvalu.node.memory.MemoryAccount;
import dev.tuvalu.node.warmup.ThreadPriorities;
import dev.tuvalu.node.warmup.WarmUp;
import dev.tuvalu.storage.CoordinatorServer;
import dev.tuvalu.storage.StorageClient;
import dev.tuvalu.storage.StorageServer;
import dev.tuvalu.table.TableSettings;
import dev.tuvalu.table.dormant.DormantDisk;
import dev.tuvalu.table.memory.CacheLimits;
import dev.tuvalu.table.memory.TableMemory;
import dev.tuvalu.transport.NettyTransport;
import dev.tuvalu.transport.ThreadEventLoop;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/** Runs one node in this process, on real threads, sockets and disks. */
public final class NodeRuntime implements AutoCloseable {
    private static final int MAX_DATA_LOOPS = 16;
    private static final int MAX_TRANSPORT_THREADS = 4;

    private final Config config;
    private final NodeSettings settings;
    private final Resources resources = new Resources();

    private NodeRuntime(Config config) {
        this.config = config;
        this.settings = NodeSettings.fromConfig(config);
    }

    /** Starts the node that {@code config} describes, and returns once the coordinators have admitted it. */
    public static AutoCloseable startNode(Config config) {
        var node = new NodeRuntime(MemoryLimit.fitToHeap(
                MemoryLimit.resolveMemoryLimit(config), Runtime.getRuntime().maxMemory()));
        if (node.settings.role() == Role.TRAINER) {
            MemoryLimit.checkTrainerHeap(config, Runtime.getRuntime().maxMemory());
        }
        node.waitForOwnAddress();
        if (node.settings.role() == Role.STORAGE) {
            node.startStorage(config);
            return node;
        }
        try {
            node.startRole().join();
        } catch (CompletionException error) {
            Throwables.throwIfUnchecked(EventLoop.unwrapFailure(error));
            throw error;
        }
        return node;
    }

    @Override
    public void close() {
        resources.close();
    }

    /** A node without durable state that listens on all addresses never looks its own name up. */
    private void waitForOwnAddress() {
        boolean listensOnHost = settings.listenHost().equals(settings.host());
        if (listensOnHost || settings.role() == Role.COORDINATOR || settings.role() == Role.STORAGE) {
            OwnAddress.waitForResolution(settings.host(), listensOnHost);
        }
    }

    private void startStorage(Config storageConfig) {
        StorageServer server = StorageServer.start(
                storageConfig, storageConfig.getDuration("checkpoint.interval"), OrphanLedgerDetector::selectOrphans);
        PrometheusMeterRegistry metrics = NodeMonitoring.createMetrics(resources);
        MemoryAccount.registerMeters(metrics);
        resources.addResource(NodeMonitoring.startListener(config, settings, metrics, server::getUnreadyReason));
        resources.addResource(
                StopWitnessTask.start(server, settings.coordinators(), SecuritySettings.fromConfig(storageConfig)));
        resources.addResource(server);
    }

    private CompletableFuture<Void> startRole() {
        Optional<CoordinatorServer> coordinator = settings.role() == Role.COORDINATOR
                ? Optional.of(resources.addResource(CoordinatorServer.start(config)))
                : Optional.empty();
        // A clean stop must depend neither on this node's admission nor on the closing of clients that need a quorum.
        coordinator.ifPresent(
                server -> Runtime.getRuntime().addShutdownHook(new Thread(server::close, "coordinator-stop")));
        var warmUp = new WarmUp(config);
        CompletableFuture<Void> kernels = warmUp.compileKernels(settings.role());
        var security = SecuritySettings.fromConfig(config);
        // An ingest node decodes and hashes on its public threads. Its partitions share each tick's wake-ups on one
        // loop.
        int coreCount = settings.role() == Role.COORDINATOR || settings.role() == Role.INGEST
                ? 1
                : Runtime.getRuntime().availableProcessors();
        NettyTransport transport = resources.addResource(NettyTransport.start(
                settings.listenHost(),
                settings.host(),
                settings.port(),
                security,
                Math.clamp(coreCount / 2, 1, MAX_TRANSPORT_THREADS)));
        coordinator.ifPresent(server -> RecoveryPeers.registerHandler(transport, server));
        coordinator.ifPresent(server -> QuorumWaits.registerHandlers(transport, server));
        PrometheusMeterRegistry metrics = NodeMonitoring.createMetrics(resources);
        transport.bindTo(metrics);
        if (settings.role() == Role.COORDINATOR || settings.role() == Role.INGEST) {
            MemoryAccount.registerMeters(metrics);
        }
        List<EventLoop> dataLoops = IntStream.range(0, Math.min(coreCount, MAX_DATA_LOOPS))
                .<EventLoop>mapToObj(index -> resources.addResource(new ThreadEventLoop("data-" + index)))
                .toList();
        var context = new NodeContext(
                settings.name(),
                new LiveConfig(config),
                resources.addResource(new ThreadEventLoop("control")),
                dataLoops,
                transport,
                metrics);
        var assembler = new RoleAssembler(
                context,
                settings.createMember(
                        transport.getAddress(), security.tls().isPresent(), MonitoringAddress.fromConfig(config)),
                settings.coordinators());
        Cluster cluster = assembler.getCluster();
        NodeMonitoring.registerVersionGauge(metrics, cluster);
        coordinator.ifPresent(server -> resources.addResource(
                server.resignWhileSlow(() -> cluster.getView().isSlow(settings.name()))));
        if (settings.role() == Role.COORDINATOR) {
            CoordinatorServer server = coordinator.orElseThrow();
            // The listener precedes the heartbeat that reports the version.
            cluster.addListener(() -> server.recordFinalizedVersion(
                    cluster.getView().getPlacement().getVersions().getFinalized()));
            resources.addResource(
                    NodeMonitoring.startListener(config, settings, metrics, () -> getUnreadyReason(server, cluster)));
            assembler.startCoordinator(connectStorage(cluster, metrics), server.getReadiness(), server.getDiskStalls());
            return assembler.getStarted();
        }
        kernels.join();
        if (settings.role() == Role.REPLICA) {
            ThreadPriorities.lowerShardLoopPriority(context.getShardLoops());
        }
        NodeServices services = switch (settings.role()) {
            case INGEST -> startIngest(assembler, connectStorage(cluster, metrics), warmUp);
            case TRAINER -> startTrainer(assembler, connectStorage(cluster, metrics), context, warmUp);
            default -> startReplica(assembler, createTableMemory(openDisk(context), metrics), warmUp, metrics);
        };
        resources.addResource(QuorumWaitMonitor.start(assembler, transport, settings.coordinators()));
        var frontend = FrontendSettings.fromConfig(config, settings.listenHost(), settings.getPublicPort());
        resources.addResource(PublicServer.start(frontend, context.schema(), metrics, services));
        // Resources close in reverse order, so the node still serves while it leaves.
        resources.addResource(() -> assembler.leaveCluster().join());
        return assembler.getStarted();
    }

    /** Once a coordinator is ready, another one can stop. */
    private String getUnreadyReason(CoordinatorServer server, Cluster cluster) {
        if (!server.inspectDisk(/* acceptsLoss= */ false).isEmpty()) {
            return "This coordinator is not in a quorum";
        }
        if (server.getDiskStalls().isOwnDiskStalled()) {
            return "This coordinator's disk is stalled";
        }
        Member member = cluster.getView().findMember(settings.name());
        return member == null || !member.getReady() ? "No placement lists this coordinator as ready yet" : "";
    }

    private TableMemory createTableMemory(DormantDisk disk, MeterRegistry metrics) {
        var memory = new TableMemory(
                disk, CacheLimits.createShared(TableSettings.fromConfig(config).maxMemoryBytes()));
        resources.addResource(MemoryAccount.startAccount(metrics, memory));
        return memory;
    }

    private DormantDisk openDisk(NodeContext context) {
        return resources
                .addResource(
                        LocalDisk.fromConfig(config, context.getShardLoops().getFirst()))
                .getDisk();
    }

    private static NodeServices startIngest(RoleAssembler assembler, Storage storage, WarmUp warmUp) {
        var isWarm = new AtomicBoolean();
        NodeServices services = assembler.startIngest(storage, isWarm::get);
        var _ = warmUp.compileBatchPath(services.admin()).whenComplete((_, _) -> isWarm.set(true));
        return services;
    }

    private NodeServices startTrainer(RoleAssembler assembler, Storage storage, NodeContext context, WarmUp warmUp) {
        DormantDisk disk = openDisk(context);
        if (disk.getMaxBytes() > 0) {
            resources.addResource(new PeakFileSampler(context, storage, disk));
        }
        var isWarm = new AtomicBoolean();
        NodeServices services =
                assembler.startTrainer(storage, createTableMemory(disk, context.metrics()), isWarm::get);
        var _ = warmUp.compileTrainingPath(
                        () -> assembler.getCluster().getView().isWriterOrWorker(settings.name()))
                .whenComplete((_, _) -> isWarm.set(true));
        return services;
    }

    private static NodeServices startReplica(
            RoleAssembler assembler, TableMemory memory, WarmUp warmUp, MeterRegistry metrics) {
        var isWarm = new AtomicBoolean();
        NodeServices services = assembler.startReplica(memory, isWarm::get);
        var _ = warmUp.compileRequestPath(services.admin(), metrics).whenComplete((_, _) -> isWarm.set(true));
        return services;
    }

    private Storage connectStorage(Cluster cluster, MeterRegistry metrics) {
        StorageClient client = resources.addResource(StorageClient.connect(config));
        client.registerMeters(metrics);
        cluster.addListener(() -> client.setSlowCoordinators(cluster.getView().listMembers(Role.COORDINATOR).stream()
                .filter(Member::getSlow)
                .map(Member::getAddress)
                .toList()));
        return client.getStorage();
    }
}
