package dev.tuvalu.controller.placement;

import com.google.common.collect.Lists;
import dev.tuvalu.controller.ControllerSettings;
import dev.tuvalu.controller.membership.LiveNode;
import dev.tuvalu.controller.placement.ReplicaPlanner.ShardReplicas;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.PartitionAssignment;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.proto.ShardAssignment;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Computes the next plan from the previous one and the live nodes. It is a pure function, and sticky: once the work is
 * balanced, equal inputs give the previous plan.
 *
 * @param shardCount the number of sparse shards
 */
public record PlacementPlanner(ControllerSettings settings, int shardCount, int partitionCount) {
    /**
     * What the planning controller knows.
     *
     * @param nodes the live nodes, in order of name
     * @param reserved timed-out trainers and replicas that keep their assignments
     */
    public record Observation(String controller, List<LiveNode> nodes, Set<String> reserved) {
        List<LiveNode> listNodes(Role role) {
            return nodes.stream()
                    .filter(node -> node.getMember().getRole() == role)
                    .toList();
        }
    }

    /** Returns the next plan, with the version of {@code previous}. */
    public Plan computePlan(Plan previous, Observation observation) {
        var view = new ClusterView(previous.placement());
        List<PartitionAssignment> partitions =
                IntStream.range(0, partitionCount).mapToObj(view::getPartition).toList();
        List<ShardAssignment> shards =
                IntStream.rangeClosed(0, shardCount).mapToObj(view::getShard).toList();
        List<String> leaders = Lists.transform(partitions, PartitionAssignment::getLeader);
        List<String> workers = Lists.transform(partitions, PartitionAssignment::getWorker);
        NodePool trainers = createPool(observation, Role.TRAINER, workers);
        var memory = ReplicaMemory.estimateFromReports(
                observation.nodes(), shardCount, previous.placement().getReplicaShardBytes());
        var replicas = new ReplicaPlanner(
                previous, observation.listNodes(Role.REPLICA), observation.reserved(), settings, memory);

        Placement.Builder placement = Placement.newBuilder()
                .setFormatVersion(PlanCodec.FORMAT_VERSION)
                .setVersion(previous.getVersion())
                .setController(observation.controller())
                .setReplicaShardBytes(settings.servingCopies() > 0 ? memory.shardBytes() : 0)
                .setActiveRowLimit(replicas.findActiveRowLimit())
                .setCapacityError(replicas.getCapacityError());
        // The pool omits live trainers while they are joining after an outage.
        Set<String> expectedNames = new HashSet<>(observation.reserved());
        observation.listNodes(Role.TRAINER).stream()
                .filter(trainer -> !trainer.isSlow())
                .forEach(trainer -> expectedNames.add(trainer.getName()));
        ShardPlanner.Result shardResult = ShardPlanner.assignShards(
                shards, trainers, expectedNames, previous.placement().getShardGrowthLimit());
        placement.setStandbyError(shardResult.standbyError());
        for (LiveNode node : observation.nodes()) {
            // A stall makes only a node with work slow.
            boolean lacksStorage =
                    node.isStorageStalled(settings.failureTimeout()) && !view.isWriterOrWorker(node.getName());
            placement.addMembers(node.getMember().toBuilder()
                    .setReady(node.getReport().getReady() && !lacksStorage)
                    .setAwaitsStandby(shardResult.awaitedNames().contains(node.getName()))
                    .setLacksStorage(lacksStorage)
                    .setSlow(node.isSlow())
                    .setDrained(node.getMember().getDraining() && view.hasFinishedDrain(node.getName()))
                    .setServingGroup(replicas.getServingGroup(node.getName())));
        }
        for (int shard = 0; shard <= shardCount; shard++) {
            ShardAssignment assignment = shards.get(shard);
            ShardReplicas shardReplicas = replicas.assignShard(shard, assignment);
            ShardHolders holders = shardResult.shards().get(shard);
            reserveCutOffCopies(assignment, holders, observation.listNodes(Role.TRAINER));
            placement.addShards(describeWriters(assignment, holders, observation.controller())
                    .addAllReplicas(Lists.transform(shardReplicas.holders(), LiveNode::getName))
                    .addAllLoaded(listLoaded(shard, holders.trainers, shardReplicas.offered())));
        }

        List<String> owners =
                Lists.transform(placement.getShardsList().subList(0, shardCount), ShardAssignment::getOwner);
        leaders = PartitionPlanner.assignPartitions(leaders, createPool(observation, Role.INGEST, leaders), owners);
        workers = PartitionPlanner.assignPartitions(workers, trainers, owners);
        for (int partition = 0; partition < partitionCount; partition++) {
            placement.addPartitions(
                    describePartition(partitions.get(partition), leaders.get(partition), workers.get(partition)));
        }
        return new Plan(placement.build(), replicas.getAssignments());
    }

    /** Until another owner writes, the stored shard may be unreadable, and a cut-off trainer may have the only or the newest copy. */
    private static void reserveCutOffCopies(ShardAssignment previous, ShardHolders holders, List<LiveNode> trainers) {
        if (holders.trainers.isEmpty()
                || holders.getOwner().getReport().getWritersList().stream()
                        .anyMatch(writer -> writer.getIndex() == holders.shard && writer.getActive())) {
            return;
        }
        trainers.stream()
                .filter(trainer -> trainer.getHealth() == LiveNode.Health.CUT_OFF && trainer.hasLoaded(holders.shard))
                .filter(trainer ->
                        !holders.trainers.contains(trainer) && !holders.absentNames.contains(trainer.getName()))
                .map(LiveNode::getName)
                .filter(name -> name.equals(previous.getOwner())
                        || previous.getStandbysList().contains(name))
                .forEach(holders.absentNames::add);
    }

    private NodePool createPool(Observation observation, Role role, List<String> assignedNames) {
        Set<String> assigned = assignedNames.getFirst().isEmpty() ? Set.of() : Set.copyOf(assignedNames);
        return NodePool.classifyNodes(observation.listNodes(role), assigned, settings);
    }

    private static PartitionAssignment describePartition(PartitionAssignment previous, String leader, String worker) {
        return PartitionAssignment.newBuilder()
                .setLeader(leader)
                .setEpoch(previous.getEpoch() + (leader.equals(previous.getLeader()) ? 0 : 1))
                .setWorker(worker)
                .build();
    }

    private static ShardAssignment.Builder describeWriters(
            ShardAssignment previous, ShardHolders holders, String controller) {
        List<LiveNode> trainers = holders.trainers;
        String owner = trainers.isEmpty() ? controller : trainers.getFirst().getName();
        return ShardAssignment.newBuilder()
                .setOwner(owner)
                .setEpoch(previous.getEpoch() + (owner.equals(previous.getOwner()) ? 0 : 1))
                .addAllStandbys(trainers.stream().skip(1).map(LiveNode::getName).toList())
                .addAllStandbys(holders.absentNames);
    }

    private static List<String> listLoaded(int shard, List<LiveNode> trainers, List<LiveNode> replicas) {
        return Stream.concat(replicas.stream(), trainers.stream())
                .filter(node -> node.hasLoaded(shard))
                .map(LiveNode::getName)
                .sorted()
                .toList();
    }
}
