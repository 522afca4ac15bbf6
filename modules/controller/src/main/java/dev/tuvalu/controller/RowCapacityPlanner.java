package dev.tuvalu.controller;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.tuvalu.controller.proto.NodeMemory;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.proto.ShardAssignment;
import dev.tuvalu.table.TableLayout;
import dev.tuvalu.table.TableSettings;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Computes the row count of a shard at which its owner starts to evict: the highest at which the nodes of the {@link
 * MemoryRegistry} hold their copies and can absorb the loss of one machine. See journal/memory-limit.md.
 */
final class RowCapacityPlanner {
    /** The part of {@code table.max_memory} that tables take at the capacity; below every threshold for dropping a copy. */
    private static final int CAPACITY_PERCENT = 90;

    private record Capacity(long shardRowCount, String reason) {}

    private final MemoryRegistry registry = new MemoryRegistry();
    private final int shardCount;
    private final IntSupplier servingCopiesSupplier;
    private final TableLayout trainerLayout;
    private final TableLayout replicaLayout;

    RowCapacityPlanner(Schema schema, TableSettings tableSettings, IntSupplier servingCopiesSupplier) {
        this.shardCount = schema.shardCount();
        this.servingCopiesSupplier = servingCopiesSupplier;
        this.trainerLayout = tableSettings.createLayout(schema, true);
        this.replicaLayout = tableSettings.createLayout(schema, false);
    }

    /** Returns {@code next} with the registered nodes that follow those of {@code previous}, and their row capacity. */
    Plan addRowCapacity(Plan previous, Plan next, List<LiveNode> liveNodes, long nowNanos) {
        List<NodeMemory> nodes = registry.updateNodes(markRemovedNodes(previous), liveNodes, nowNanos);
        Placement.Builder placement = next.placement().toBuilder();
        List<NodeMemory> trainers = filterByRole(nodes, Role.TRAINER);
        Stream.of(
                        computeTrainerCapacity(trainers),
                        computeOwnerCapacity(trainers, next.placement()),
                        computeReplicaCapacity(filterByRole(nodes, Role.REPLICA)))
                .flatMap(Optional::stream)
                .min(Comparator.comparingLong(Capacity::shardRowCount))
                .ifPresent(capacity -> placement
                        .setShardRowCapacity(capacity.shardRowCount())
                        .setRowCapacityReason(capacity.reason()));
        return new Plan(placement.build(), next.assignments(), nodes);
    }

    /**
     * A trainer holds an equal part of the owners and standbys, or of the owners alone once the largest machine is lost,
     * and one more copy for a move. The standbys of a lost machine are replaced only as far as they fit.
     */
    private Optional<Capacity> computeTrainerCapacity(List<NodeMemory> trainers) {
        int largestMachineSize =
                groupByMachine(trainers).stream().mapToInt(List::size).max().orElse(0);
        int survivorCount = trainers.size() - largestMachineSize;
        return findSmallestCapacity(trainers, trainer -> {
            int copyCount = Math.max(
                    Math.ceilDiv(2 * shardCount, trainers.size()),
                    survivorCount == 0 ? 0 : Math.ceilDiv(shardCount, survivorCount));
            return computeNodeCapacity(trainer, Math.min(shardCount, copyCount + 1), trainerLayout);
        });
    }

    /** After the loss of several machines, an owner stops growing before it exceeds its node's memory. */
    private Optional<Capacity> computeOwnerCapacity(List<NodeMemory> trainers, Placement placement) {
        Multiset<String> ownedCounts = HashMultiset.create(
                Lists.transform(placement.getShardsList().subList(0, shardCount), ShardAssignment::getOwner));
        return findSmallestCapacity(
                trainers.stream()
                        .filter(trainer -> ownedCounts.contains(trainer.getName()))
                        .toList(),
                trainer -> computeNodeCapacity(trainer, ownedCounts.count(trainer.getName()), trainerLayout));
    }

    private Optional<Capacity> computeReplicaCapacity(List<NodeMemory> replicas) {
        int servingCopies = servingCopiesSupplier.getAsInt();
        if (servingCopies == 0) {
            return findSmallestCapacity(replicas, replica -> computeNodeCapacity(replica, shardCount, replicaLayout));
        }
        if (replicas.isEmpty() || replicas.stream().anyMatch(replica -> replica.getMaxTableBytes() == 0)) {
            return Optional.empty();
        }
        List<List<Long>> machines = groupByMachine(replicas).stream()
                .map(machine -> Lists.transform(machine, NodeMemory::getMaxTableBytes))
                .toList();
        return Optional.of(new Capacity(
                replicaLayout.computeRowCapacity(
                        ReplicaMemory.computeMaxShardBytes(machines, shardCount, servingCopies)),
                "table.max_memory = %d bytes in total on %d replicas, with serving.copies = %d"
                        .formatted(
                                replicas.stream()
                                        .mapToLong(NodeMemory::getMaxTableBytes)
                                        .sum(),
                                replicas.size(),
                                servingCopies)));
    }

    private static Optional<Capacity> findSmallestCapacity(
            List<NodeMemory> nodes, Function<NodeMemory, Capacity> computeCapacity) {
        return nodes.stream()
                .filter(node -> node.getMaxTableBytes() > 0)
                .map(computeCapacity)
                .min(Comparator.comparingLong(Capacity::shardRowCount));
    }

    private static Capacity computeNodeCapacity(NodeMemory node, int copyCount, TableLayout layout) {
        return new Capacity(
                layout.computeRowCapacity(node.getMaxTableBytes() / 100 * CAPACITY_PERCENT / copyCount),
                "table.max_memory = %d bytes on %s, for %d shards"
                        .formatted(node.getMaxTableBytes(), node.getName(), copyCount));
    }

    /** A node that the cluster no longer expects counts as drained. */
    private static List<NodeMemory> markRemovedNodes(Plan plan) {
        var view = new ClusterView(plan.placement());
        return plan.nodeMemories().stream()
                .map(node -> plan.placement().hasRecord()
                                && view.findMember(node.getName()) == null
                                && !view.isMissing(node.getName())
                        ? node.toBuilder().setDraining(true).build()
                        : node)
                .toList();
    }

    private static List<NodeMemory> filterByRole(List<NodeMemory> nodes, Role role) {
        return nodes.stream().filter(node -> node.getRole() == role).toList();
    }

    private static Collection<List<NodeMemory>> groupByMachine(List<NodeMemory> nodes) {
        return nodes.stream()
                .collect(Collectors.groupingBy(NodeMemory::getMachine, TreeMap::new, Collectors.toList()))
                .values();
    }
}
