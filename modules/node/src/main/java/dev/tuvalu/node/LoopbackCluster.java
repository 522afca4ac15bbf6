package dev.tuvalu.node;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.controller.MembershipClient;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.security.SecuritySettings;
import dev.tuvalu.frontend.FrontendSettings;
import dev.tuvalu.frontend.NodeServices;
import dev.tuvalu.frontend.PublicServer;
import dev.tuvalu.monitoring.OverviewCollector;
import dev.tuvalu.serving.ReplicaNode;
import dev.tuvalu.serving.ServingSettings;
import dev.tuvalu.table.TableMemory;
import dev.tuvalu.transport.NettyTransport;
import dev.tuvalu.transport.ThreadEventLoop;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.List;

/**
 * A {@link SyntheticOwner}, two replicas and a gRPC client inside this process, for {@link WarmUp}. They run the
 * production classes over loopback sockets, so the JIT compiles a replica's whole path. They use the node's credentials
 * and contact no other process.
 */
final class LoopbackCluster implements AutoCloseable {
    private static final Config OVERRIDES = ConfigFactory.parseString("""
            cluster { shards = 2, partitions = 1 }
            security.tls.enabled = false
            catch_up.window_size = 1MiB
            frontend.io_threads = 1
            """);
    private static final String HOST = InetAddress.getLoopbackAddress().getHostAddress();
    private static final String OWNER = "warm-up-owner";
    private static final List<String> REPLICAS = List.of("warm-up-replica-0", "warm-up-replica-1");

    private final Config config;
    private final Resources loops = new Resources();
    private final Resources sockets = new Resources();
    private final TableMemory memory = new TableMemory();
    private final ThreadEventLoop controlLoop = loops.addResource(new ThreadEventLoop("warm-up-control"));
    private final Placement.Builder placement = Placement.newBuilder();
    private final List<Cluster> views = new ArrayList<>();
    private final SyntheticOwner owner;
    private final SyntheticClient client;

    LoopbackCluster(Config nodeConfig) {
        config = OVERRIDES.withFallback(nodeConfig);
        owner = new SyntheticOwner(addNode(OWNER, Role.INGEST), memory);
        List<NodeServices> replicas = REPLICAS.stream().map(this::startReplica).toList();
        assignShards();
        var view = new ClusterView(placement.build());
        controlLoop.execute(() -> views.forEach(cluster -> cluster.updateView(view)));
        var frontend = FrontendSettings.fromConfig(config, HOST, 0);
        Schema schema = Schema.fromConfig(config);
        PublicServer server =
                sockets.addResource(PublicServer.start(frontend, schema, createMetrics(), replicas.getFirst()));
        client = sockets.addResource(
                new SyntheticClient(HOST, server.getPort(), frontend.security().readApiToken(), schema));
    }

    /** Adds a step to each shard and sends a few requests; returns whether all of them succeeded. */
    boolean runRound() {
        owner.addSteps();
        return client.sendRequests();
    }

    /** The loops stop first, so that no replica reacts to its closed connections. */
    @Override
    public void close() {
        loops.close();
        sockets.close();
        memory.close();
    }

    private NodeContext addNode(String name, Role role) {
        NettyTransport transport =
                sockets.addResource(NettyTransport.start(HOST, 0, SecuritySettings.fromConfig(config), 1));
        placement
                .addMembersBuilder()
                .setName(name)
                .setRole(role)
                .setAddress(transport.getAddress())
                .setReady(true);
        return new NodeContext(
                name,
                config,
                Schema.fromConfig(config),
                controlLoop,
                List.of(loops.addResource(new ThreadEventLoop(name))),
                transport,
                createMetrics());
    }

    private static PrometheusMeterRegistry createMetrics() {
        return new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    }

    private NodeServices startReplica(String name) {
        NodeContext context = addNode(name, Role.REPLICA);
        var cluster = new Cluster(context.transport());
        var replica = new ReplicaNode(context, cluster, memory);
        controlLoop.execute(replica::start);
        views.add(cluster);
        var admin = new NodeAdmin(
                context,
                Role.REPLICA,
                cluster,
                new MembershipClient(context, cluster, Member.getDefaultInstance(), List.of(), replica::createReport),
                new OverviewCollector(context, cluster),
                replica::isReady,
                replica::buildStatus,
                replica.getStore());
        return new NodeServices(admin, null, replica.getService(), replica.getService());
    }

    /** Follows {@code serving.copies}, so that the JIT optimizes for the kind of read that the node will serve. */
    private void assignShards() {
        boolean isPartitioned = ServingSettings.fromConfig(config).isPartitioned();
        for (int shard = 0; shard <= REPLICAS.size(); shard++) {
            List<String> holders = isPartitioned && shard < REPLICAS.size() ? List.of(REPLICAS.get(shard)) : REPLICAS;
            placement.addShardsBuilder().setOwner(OWNER).addAllReplicas(holders).addAllLoaded(holders);
        }
    }
}
