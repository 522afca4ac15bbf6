package dev.tuvalu.controller.placement;

import com.google.common.collect.Lists;
import dev.tuvalu.controller.membership.LiveNode;
import dev.tuvalu.controller.proto.StoredAssignment;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.OptionalInt;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The sparse shards of one replica while they are being planned. */
final class ReplicaAssignment {
    final String replica;
    final String machine;
    final String zone;

    /** See {@link ReplicaMemory#computeUsableBytes}. */
    final long maxTableBytes;

    /** The number of shards that fit in the replica's memory and disk. */
    final int capacity;

    final BitSet shards = new BitSet();

    /** The serving group in the previous plan, in which the replica had {@link #shards}; absent if it is joining. */
    OptionalInt previousGroup = OptionalInt.empty();

    /** Null while the replica has timed out and its assignment is reserved. */
    final @Nullable LiveNode node;

    ReplicaAssignment(LiveNode node, ReplicaMemory memory) {
        this(
                node.getName(),
                node.getMember().getMachine(),
                node.getZone(),
                memory.computeUsableBytes(node),
                node,
                memory);
    }

    ReplicaAssignment(StoredAssignment reserved, ReplicaMemory memory) {
        this(
                reserved.getReplica(),
                reserved.getMachine(),
                reserved.getZone(),
                reserved.getMaxTableBytes(),
                null,
                memory);
    }

    private ReplicaAssignment(
            String replica,
            String machine,
            String zone,
            long maxTableBytes,
            @Nullable LiveNode node,
            ReplicaMemory memory) {
        this.replica = replica;
        this.machine = machine;
        this.zone = zone;
        this.maxTableBytes = maxTableBytes;
        this.capacity = memory.computeCapacity(maxTableBytes);
        this.node = node;
    }

    void continueFrom(StoredAssignment stored) {
        previousGroup = OptionalInt.of(stored.getServingGroup());
        stored.getShardsList().forEach(shards::set);
    }

    int countShards() {
        return shards.cardinality();
    }

    boolean hasFreeCapacity() {
        return countShards() < capacity;
    }

    boolean exceedsCapacity() {
        return countShards() > capacity;
    }

    boolean shouldRemoveShard() {
        return exceedsCapacity() || (isDegraded() && countShards() > 0);
    }

    boolean isDegraded() {
        return node != null && node.isDegraded();
    }

    boolean isLimitedByDisk() {
        return node != null && maxTableBytes != node.getReport().getMaxTableBytes();
    }

    boolean hasLoaded(int shard) {
        return node != null && node.hasLoaded(shard);
    }

    long countLoading() {
        return shards.stream().filter(shard -> !hasLoaded(shard)).count();
    }

    /** Returns the shard that is cheapest to give up: one that is not loaded, if there is one. */
    int selectShardToRemove() {
        return shards.stream().filter(shard -> !hasLoaded(shard)).max().orElse(shards.length() - 1);
    }

    void replaceShard(int removed, int added) {
        shards.clear(removed);
        shards.set(added);
    }

    StoredAssignment describeAssignment(int servingGroup) {
        return StoredAssignment.newBuilder()
                .setReplica(replica)
                .setMachine(machine)
                .setZone(zone)
                .setMaxTableBytes(maxTableBytes)
                .setServingGroup(servingGroup)
                .addAllShards(shards.stream().boxed().toList())
                .build();
    }

    static int sumCapacities(Collection<ReplicaAssignment> assignments) {
        return assignments.stream().mapToInt(assignment -> assignment.capacity).sum();
    }

    static List<List<ReplicaAssignment>> groupByMachine(List<ReplicaAssignment> assignments) {
        return List.copyOf(assignments.stream()
                .collect(Collectors.groupingBy(assignment -> assignment.machine, TreeMap::new, Collectors.toList()))
                .values());
    }

    /** Lists the usable bytes of each machine's replicas. */
    static List<List<Long>> listMachineBytes(List<ReplicaAssignment> assignments) {
        return groupByMachine(assignments).stream()
                .map(machine -> Lists.transform(machine, assignment -> assignment.maxTableBytes))
                .toList();
    }
}
