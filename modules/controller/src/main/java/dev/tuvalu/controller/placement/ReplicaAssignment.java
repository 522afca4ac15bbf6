package dev.tuvalu.controller.placement;

import dev.tuvalu.controller.membership.LiveNode;
import dev.tuvalu.controller.proto.StoredAssignment;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The sparse shards of one replica while they are being planned. */
final class ReplicaAssignment {
    final String replica;
    final String machine;

    /** See {@link ReplicaMemory#computeUsableBytes}. */
    final long maxTableBytes;

    /** The number of shards that fit in the replica's memory and disk. */
    final int capacity;

    final BitSet shards = new BitSet();

    /** Null while the replica has timed out and its assignment is reserved. */
    final @Nullable LiveNode node;

    ReplicaAssignment(LiveNode node, ReplicaMemory memory) {
        this(node.getName(), node.getMember().getMachine(), memory.computeUsableBytes(node), node, memory);
    }

    ReplicaAssignment(StoredAssignment reserved, ReplicaMemory memory) {
        this(reserved.getReplica(), reserved.getMachine(), reserved.getMaxTableBytes(), null, memory);
    }

    private ReplicaAssignment(
            String replica, String machine, long maxTableBytes, @Nullable LiveNode node, ReplicaMemory memory) {
        this.replica = replica;
        this.machine = machine;
        this.maxTableBytes = maxTableBytes;
        this.capacity = memory.computeCapacity(maxTableBytes);
        this.node = node;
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
                .setMaxTableBytes(maxTableBytes)
                .setServingGroup(servingGroup)
                .addAllShards(shards.stream().boxed().toList())
                .build();
    }
}
