package dev.tuvalu.controller.placement;

import static org.assertj.core.api.Assertions.assertThat;

import com.typesafe.config.ConfigFactory;
import dev.tuvalu.controller.ControllerSettings;
import dev.tuvalu.controller.capacity.RowCapacityPlanner;
import dev.tuvalu.controller.membership.LiveNode;
import dev.tuvalu.controller.membership.LiveNode.Health;
import dev.tuvalu.controller.placement.PlacementPlanner.Observation;
import dev.tuvalu.controller.proto.HeartbeatRequest;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.NodeReport;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.ShardAssignment;
import dev.tuvalu.table.TableSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Runs the planner in rounds. Between two rounds, every node loads the shards that it was assigned. */
public final class PlannerFixture {
    static final String CONTROLLER = "coordinator-0";

    public static final class Node {
        public final Member.Builder member;
        Health health = Health.HEALTHY;
        Duration uptime = Duration.ofMinutes(1);
        public List<Integer> loadedShards = new ArrayList<>();
        public List<Integer> laggingShards = List.of();
        public long maxTableBytes;
        public long maxDiskBytes;
        public boolean isDiskFailing;
        public List<String> removedMembers = List.of();

        Node(String name) {
            member = PlacementQueries.createMember(name).toBuilder();
        }
    }

    public final Map<String, Node> nodes = new TreeMap<>();
    final Set<String> reserved = new HashSet<>();
    public long shardBytes;
    public long trainerShardDiskBytes;
    public long unixMillis = 1_800_000_000_000L;
    public long shardRowCount;
    public boolean hasDormantRows;
    private final int shardCount;
    private final int partitionCount;
    private final Map<String, ?> settings;
    private PlacementPlanner planner;
    private RowCapacityPlanner capacityPlanner;
    private Plan plan = Plan.EMPTY;
    private int loadCount;

    public PlannerFixture(int shardCount, int partitionCount, int servingCopies) {
        this(shardCount, partitionCount, servingCopies, Map.of());
    }

    public PlannerFixture(int shardCount, int partitionCount, int servingCopies, Map<String, ?> settings) {
        this.shardCount = shardCount;
        this.partitionCount = partitionCount;
        this.settings = settings;
        setServingCopies(servingCopies);
        addNode(CONTROLLER);
    }

    public void setServingCopies(int servingCopies) {
        var config = ConfigFactory.parseMap(Map.of("serving.copies", servingCopies, "cluster.shards", shardCount))
                .withFallback(ConfigFactory.parseMap(settings))
                .withFallback(ConfigFactory.load());
        planner = new PlacementPlanner(ControllerSettings.fromConfig(config), shardCount, partitionCount);
        capacityPlanner = new RowCapacityPlanner(
                Schema.fromConfig(config), TableSettings.fromConfig(config), () -> servingCopies);
    }

    public Node addNode(String name) {
        return nodes.computeIfAbsent(name, Node::new);
    }

    public void addNodes(String role, int count) {
        for (int index = 0; index < count; index++) {
            addNode(role + "-" + index);
        }
    }

    public Plan getPlan() {
        return plan;
    }

    public Placement getPlacement() {
        return plan.placement();
    }

    public List<LiveNode> listLiveNodes() {
        List<LiveNode> liveNodes = nodes.values().stream()
                .map(node -> new LiveNode(
                        HeartbeatRequest.newBuilder()
                                .setMember(node.member)
                                .setReport(NodeReport.newBuilder()
                                        .setReady(true)
                                        .addAllLaggingShards(node.laggingShards)
                                        .addAllLoadedShards(node.loadedShards)
                                        .setMaxTableBytes(node.maxTableBytes)
                                        .setMaxDiskBytes(node.maxDiskBytes)
                                        .setDiskFailing(node.isDiskFailing)
                                        .addAllRemovedMembers(node.removedMembers)
                                        .setShardRowCount(shardRowCount)
                                        .setHasDormantRows(hasDormantRows)
                                        .setReplicaShardBytes(shardBytes)
                                        .setTrainerRowBytes(shardBytes)
                                        .setTrainerShardDiskBytes(trainerShardDiskBytes)
                                        .setTrainerShardBytes(shardBytes))
                                .build(),
                        node.uptime,
                        !node.laggingShards.isEmpty(),
                        /* hasRecentHeartbeat= */ true))
                .toList();
        liveNodes.forEach(node -> node.setHealth(nodes.get(node.getName()).health));
        return liveNodes;
    }

    /** Plans once, without loading anything. */
    public Placement planOnce() {
        List<LiveNode> liveNodes = listLiveNodes();
        Plan previous = plan;
        plan = planner.computePlan(previous, new Observation(CONTROLLER, liveNodes, reserved));
        plan = capacityPlanner.addRowCapacity(previous, plan, liveNodes, unixMillis);
        assertThat(PlanCodec.decodePlan(PlanCodec.encodePlan(plan))).isEqualTo(plan);
        for (int shard = 0; shard < previous.placement().getShardsCount(); shard++) {
            ShardAssignment before = previous.placement().getShards(shard);
            ShardAssignment after = plan.placement().getShards(shard);
            assertThat(after.getEpoch() - before.getEpoch())
                    .isEqualTo(after.getOwner().equals(before.getOwner()) ? 0 : 1);
            assertThat(PlacementQueries.listTrainers(after)).doesNotHaveDuplicates();
        }
        return plan.placement();
    }

    void loadShards() {
        nodes.forEach((name, node) -> {
            List<Integer> assigned = PlacementQueries.listAssignedShards(plan.placement(), name);
            loadCount += (int) assigned.stream()
                    .filter(shard -> !node.loadedShards.contains(shard))
                    .count();
            node.loadedShards = assigned;
        });
    }

    /** Plans and loads until nothing changes, and returns the number of shard copies that were loaded. */
    public int converge() {
        return converge(() -> {});
    }

    public int converge(Runnable verifyRound) {
        loadCount = 0;
        for (int round = 0; round < 200; round++) {
            Plan previous = plan;
            int previousLoadCount = loadCount;
            planOnce();
            verifyRound.run();
            loadShards();
            if (plan.equals(previous) && loadCount == previousLoadCount) {
                return loadCount;
            }
        }
        throw new AssertionError("The plan did not converge: " + plan);
    }
}
