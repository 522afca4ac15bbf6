package dev.tuvalu.controller.capacity;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.tuvalu.controller.placement.ReplicaMemory;
import dev.tuvalu.controller.placement.ShardPlanner;
import dev.tuvalu.controller.proto.NodeMemory;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.proto.ShardAssignment;
import dev.tuvalu.table.TableLayout;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.ToLongBiFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Computes the rows per shard that one resource of the nodes holds, memory or disks, also after the loss of one machine or zone.
 *
 * @param trainerCopies the trainers that must hold each shard: 2, or 1 if the standbys may be given up
 * @param coversZones whether a whole zone may be lost
 * @param settingKey names the resource's limit, which the nodes give as {@code max_table_bytes}
 * @param countRows converts the bytes of one copy to rows
 */
record CapacityCalculator(
        int shardCount,
        int trainerCopies,
        int servingCopies,
        boolean coversZones,
        TableLayout trainerLayout,
        TableLayout replicaLayout,
        String settingKey,
        ToLongBiFunction<TableLayout, Long> countRows) {
    /** The part of a node's limit that tables take at the capacity; below every threshold for dropping a copy. */
    private static final int CAPACITY_PERCENT = 90;

    /** The size of a node's largest file, divided by the mean size. */
    private static final double MAX_FILE_SIZE_RATIO = 1.1;

    record Capacity(long shardRowCount, String reason) {}

    /** Returns the capacity whichever nodes are alive, or empty if no node has a limit. */
    Optional<Capacity> computeCapacity(List<NodeMemory> nodes) {
        return selectLower(
                computeTrainerCapacity(filterByRole(nodes, Role.TRAINER)),
                computeReplicaCapacity(filterByRole(nodes, Role.REPLICA)));
    }

    /** Lists the sets of {@code nodes} that may fail together. Nothing could survive the loss of the only zone. */
    List<List<NodeMemory>> listFailureDomains(List<NodeMemory> nodes) {
        return Stream.concat(groupNodes(nodes, NodeMemory::getMachine).stream(), listZones(nodes).stream())
                .toList();
    }

    /**
     * Returns the part of {@code node}'s disk from which to compute the capacity. A file is written before its predecessor is deleted,
     * and one of fewer than ten files exceeds the space that {@link #CAPACITY_PERCENT} leaves.
     */
    double computeRewritableDiskBytes(NodeMemory node, List<NodeMemory> nodes) {
        List<NodeMemory> peers = filterByRole(nodes, node.getRole());
        int copyCount = node.getRole() == Role.TRAINER
                ? countTrainerShards(peers, trainerCopies)
                : Math.ceilDiv(shardCount, servingCopies == 0 ? 1 : peers.size());
        double fileCount = (double) copyCount * trainerLayout.segmentCount();
        double maxUsedPercent = 100 * fileCount / (fileCount + MAX_FILE_SIZE_RATIO);
        return node.getMaxDiskBytes() * Math.min(1, maxUsedPercent / CAPACITY_PERCENT);
    }

    static Optional<Capacity> selectLower(Optional<Capacity> first, Optional<Capacity> second) {
        return Stream.concat(first.stream(), second.stream()).min(Comparator.comparingLong(Capacity::shardRowCount));
    }

    /**
     * A trainer holds an equal part of the owners and standbys, or of the owners alone once the largest machine or zone is lost,
     * and one more copy for a move. The lost standbys are replaced only as far as they fit.
     */
    private int countTrainerShards(List<NodeMemory> trainers, int copies) {
        int largestDomainSize =
                listFailureDomains(trainers).stream().mapToInt(List::size).max().orElse(0);
        int survivorCount = trainers.size() - largestDomainSize;
        int copyCount = Math.max(
                Math.ceilDiv(copies * shardCount, Math.max(1, trainers.size())),
                survivorCount == 0 ? 0 : Math.ceilDiv(shardCount, survivorCount));
        return Math.min(shardCount, copyCount + 1);
    }

    private Optional<Capacity> computeTrainerCapacity(List<NodeMemory> trainers) {
        int copyCount = countTrainerShards(trainers, trainerCopies);
        return findSmallestCapacity(trainers, trainer -> computeNodeCapacity(trainer, copyCount, trainerLayout));
    }

    /**
     * After the loss of several machines, an owner stops growing before it exceeds its node's memory. A trainer that has only taken
     * over the shards of which it was the standby does not lower the capacity.
     */
    Optional<Capacity> computeOwnerCapacity(List<NodeMemory> nodes, Placement placement) {
        List<NodeMemory> trainers = filterByRole(nodes, Role.TRAINER);
        Multiset<String> ownedCounts = HashMultiset.create(
                Lists.transform(placement.getShardsList().subList(0, shardCount), ShardAssignment::getOwner));
        int plannedCount = countTrainerShards(trainers, ShardPlanner.COPY_COUNT);
        return findSmallestCapacity(
                trainers.stream()
                        .filter(trainer -> ownedCounts.count(trainer.getName()) > plannedCount)
                        .toList(),
                trainer -> computeNodeCapacity(trainer, ownedCounts.count(trainer.getName()), trainerLayout));
    }

    private Optional<Capacity> computeReplicaCapacity(List<NodeMemory> replicas) {
        if (servingCopies == 0) {
            return findSmallestCapacity(replicas, replica -> computeNodeCapacity(replica, shardCount, replicaLayout));
        }
        if (replicas.isEmpty() || replicas.stream().anyMatch(replica -> replica.getMaxTableBytes() == 0)) {
            return Optional.empty();
        }
        long machineBytes = ReplicaMemory.computeMaxShardBytes(
                listLimits(groupNodes(replicas, NodeMemory::getMachine)), shardCount, servingCopies);
        long zoneBytes = computeZoneShardBytes(listLimits(listZones(replicas)));
        return Optional.of(new Capacity(
                countRows.applyAsLong(replicaLayout, Math.min(machineBytes, zoneBytes)),
                settingKey
                        + " = %d bytes in total on %d replicas, with serving.copies = %d%s"
                                .formatted(
                                        replicas.stream()
                                                .mapToLong(NodeMemory::getMaxTableBytes)
                                                .sum(),
                                        replicas.size(),
                                        servingCopies,
                                        zoneBytes < machineBytes ? " and the loss of a zone" : "")));
    }

    /** Returns the largest shard size at which two zones hold a copy each. A single copy must fit without the largest zone. */
    private long computeZoneShardBytes(List<List<Long>> zones) {
        if (zones.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (servingCopies == 1) {
            return ReplicaMemory.computeMaxShardBytes(zones, shardCount, 1);
        }
        return zones.stream()
                .map(zone -> ReplicaMemory.computeMaxShardBytes(List.of(zone), shardCount, 1))
                .sorted(Comparator.reverseOrder())
                .toList()
                .get(1);
    }

    /** Returns no zone, or at least two. */
    private Collection<List<NodeMemory>> listZones(List<NodeMemory> nodes) {
        Collection<List<NodeMemory>> zones = groupNodes(nodes, NodeMemory::getZone);
        return coversZones && zones.size() > 1 ? zones : List.of();
    }

    private static List<List<Long>> listLimits(Collection<List<NodeMemory>> groups) {
        return groups.stream()
                .map(group -> Lists.transform(group, NodeMemory::getMaxTableBytes))
                .toList();
    }

    private static Optional<Capacity> findSmallestCapacity(
            List<NodeMemory> nodes, Function<NodeMemory, Capacity> computeCapacity) {
        return nodes.stream()
                .filter(node -> node.getMaxTableBytes() > 0)
                .map(computeCapacity)
                .min(Comparator.comparingLong(Capacity::shardRowCount));
    }

    private Capacity computeNodeCapacity(NodeMemory node, int copyCount, TableLayout layout) {
        return new Capacity(
                countRows.applyAsLong(layout, node.getMaxTableBytes() / 100 * CAPACITY_PERCENT / copyCount),
                settingKey
                        + " = %d bytes on %s, for %d shards"
                                .formatted(node.getMaxTableBytes(), node.getName(), copyCount));
    }

    static List<NodeMemory> filterByRole(List<NodeMemory> nodes, Role role) {
        return nodes.stream().filter(node -> node.getRole() == role).toList();
    }

    private static Collection<List<NodeMemory>> groupNodes(
            List<NodeMemory> nodes, Function<NodeMemory, String> getKey) {
        return nodes.stream()
                .collect(Collectors.groupingBy(getKey, TreeMap::new, Collectors.toList()))
                .values();
    }
}
