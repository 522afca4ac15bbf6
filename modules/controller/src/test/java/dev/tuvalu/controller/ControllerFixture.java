package dev.tuvalu.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.typesafe.config.Config;
import com.typesafe.config.ConfigFactory;
import dev.tuvalu.controller.membership.MembershipClient;
import dev.tuvalu.controller.placement.PlacementQueries;
import dev.tuvalu.controller.placement.Plan;
import dev.tuvalu.controller.placement.PlanCodec;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.cluster.ClusterVersions;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.NodeReport;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.testkit.SimulatedProcess;
import dev.tuvalu.testkit.Simulator;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;

/** Three simulated controllers, and nodes that report each assigned shard as loaded after a fixed time. */
public final class ControllerFixture {
    static final List<String> COORDINATORS = List.of("coordinator-0", "coordinator-1", "coordinator-2");

    private static final String CLUSTER_ID = "cluster";
    private static final Duration LOAD_TIME = Duration.ofMillis(700);

    /** The state of one start of a process. */
    public final class Node {
        public final SimulatedProcess process;
        public final Cluster cluster;

        /** The symptoms that the node adds to its reports. */
        public final NodeReport.Builder failureReasons = NodeReport.newBuilder();

        final Map<Integer, Long> assignedAtNanos = new TreeMap<>();
        MembershipClient membership;
        Controller controller;

        Node(SimulatedProcess process) {
            this.process = process;
            NodeContext context = process.getContext();
            Member self = PlacementQueries.createMember(process.getName()).toBuilder()
                    .setRelease(ClusterVersions.OWN_RELEASE)
                    .build();
            cluster = new Cluster(context.transport());
            cluster.addListener(this::applyView);
            if (self.getRole() == Role.COORDINATOR) {
                controller = new Controller(
                        context, cluster, process.getStorage().metadata(), self, COORDINATORS, this::createReport);
                controller.start(CLUSTER_ID);
                controller.registerRollbackHandler(context.transport());
            } else {
                membership = new MembershipClient(context, cluster, self, COORDINATORS, this::createReport);
                membership.start(CLUSTER_ID);
            }
        }

        Placement getPlacement() {
            return cluster.getView().getPlacement();
        }

        private void applyView() {
            Placement placement = getPlacement();
            assertThat(placement.getVersion())
                    .as("OnlyCommittedPlacementsArePublished")
                    .isLessThanOrEqualTo(getStoredVersion());
            Placement first = history.computeIfAbsent(placement.getVersion(), _ -> placement);
            assertThat(first.equals(placement)).as("OnePlacementPerVersion").isTrue();
            List<Integer> assigned = PlacementQueries.listAssignedShards(placement, process.getName());
            assignedAtNanos.keySet().retainAll(assigned);
            assigned.forEach(shard -> assignedAtNanos.putIfAbsent(shard, simulator.getNanos()));
        }

        private NodeReport createReport() {
            NodeReport.Builder report = failureReasons.clone();
            assignedAtNanos.forEach((shard, nanos) -> {
                if (simulator.getNanos() - nanos >= LOAD_TIME.toNanos()) {
                    report.addLoadedShards(shard);
                }
            });
            return report.setReady(report.getLoadedShardsCount() == assignedAtNanos.size())
                    .build();
        }
    }

    public final Simulator simulator;
    public final Map<String, Node> nodes = new LinkedHashMap<>();

    /** Every placement that a node has applied, by version. */
    public final TreeMap<Long, Placement> history = new TreeMap<>();

    private final Config config;

    ControllerFixture(long seed, String overrides) {
        simulator = new Simulator(seed);
        config = ConfigFactory.parseString(overrides).withFallback(ConfigFactory.load());
        COORDINATORS.forEach(this::startNode);
    }

    /** Starts two ingest nodes, three trainers and three replicas, and waits until the placement is steady. */
    public static ControllerFixture startSmallCluster(long seed, String overrides) {
        var fixture = new ControllerFixture(seed, overrides);
        fixture.startNodes("ingest", 2);
        fixture.startNodes("trainer", 3);
        fixture.startNodes("replica", 3);
        fixture.simulator.runFor(Duration.ofSeconds(6));
        return fixture;
    }

    public void startNodes(String role, int count) {
        for (int index = 0; index < count; index++) {
            startNode(role + "-" + index);
        }
    }

    void startNode(String name) {
        simulator.startProcess(name, config, 0, process -> nodes.put(name, new Node(process)));
    }

    public SimulatedProcess getProcess(String name) {
        return nodes.get(name).process;
    }

    public Placement getPlacement() {
        return history.lastEntry().getValue();
    }

    long getStoredVersion() {
        var stored = simulator.getMetadataStore().getValue(Controller.PLACEMENT_PATH);
        Plan plan = stored.value().isEmpty() ? Plan.EMPTY : PlanCodec.decodePlan(stored.value());
        assertThat(stored.version()).as("each write raises the plan's version").isEqualTo(plan.getStoreVersion());
        return plan.getVersion();
    }

    List<Placement> listPlacementsSince(Placement placement) {
        return List.copyOf(history.tailMap(placement.getVersion()).values());
    }

    /** Runs until {@code condition} holds, and returns the simulated time that this took. */
    public Duration runUntil(BooleanSupplier condition) {
        long startNanos = simulator.getNanos();
        simulator.runUntil(condition, Duration.ofSeconds(60));
        return Duration.ofNanos(simulator.getNanos() - startNanos);
    }
}
