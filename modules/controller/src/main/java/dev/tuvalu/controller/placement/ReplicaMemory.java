package dev.tuvalu.controller.placement;

import dev.tuvalu.controller.membership.LiveNode;
import dev.tuvalu.core.proto.NodeReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Converts the replicas' {@code table.max_memory} to numbers of sparse shards. Keys are hashed, so all shards have about
 * the same size.
 *
 * @param shardBytes the estimated table memory of one shard on a replica; 0 while it is unknown
 * @param shardDiskBytes the estimated size of one shard's files on a replica; 0 while no complete shard has dormant rows
 */
public record ReplicaMemory(int shardCount, long shardBytes, long shardDiskBytes) {
    /** Leaves a margin for the estimate's error and for growth, below the level at which a node discards a loading copy. */
    private static final int LOADING_PERCENT = 90;

    /** Lower, so that a model whose size varies around a threshold does not add and remove a group repeatedly. */
    private static final int NEW_GROUP_PERCENT = 80;

    /** Uses the largest reported size. The previous one remains while no node has a complete copy, as after a restart. */
    static ReplicaMemory estimateFromReports(List<LiveNode> nodes, int shardCount, long previousShardBytes) {
        long reportedBytes = findMaxBytes(nodes, NodeReport::getReplicaShardBytes);
        return new ReplicaMemory(
                shardCount,
                reportedBytes > 0 ? reportedBytes : previousShardBytes,
                findMaxBytes(nodes, NodeReport::getReplicaShardDiskBytes));
    }

    /**
     * Returns the largest shard size at which the machines form two serving groups, unless {@code copies} or their number
     * is 1, and still one group without the largest machine. Further groups are given up rather than rows.
     *
     * @param machines for each machine, the {@code table.max_memory} of its replicas, which is not 0
     */
    public static long computeMaxShardBytes(List<List<Long>> machines, int shardCount, int copies) {
        int groupCount = Math.min(2, Math.min(copies, machines.size()));
        List<Long> largest = Collections.max(machines, Comparator.comparingLong(ReplicaMemory::sumBytes));
        List<List<Long>> survivors = new ArrayList<>(machines);
        if (machines.size() > 1) {
            survivors.remove(largest);
        }
        long low = 0;
        long high = sumBytes(largest);
        while (low < high) {
            var memory = new ReplicaMemory(shardCount, (low + high + 1) >>> 1, /* shardDiskBytes= */ 0);
            if (memory.countGroups(machines, NEW_GROUP_PERCENT) >= groupCount
                    && memory.countGroups(survivors, NEW_GROUP_PERCENT) >= 1) {
                low = memory.shardBytes();
            } else {
                high = memory.shardBytes() - 1;
            }
        }
        return low;
    }

    /**
     * Returns the replica's {@code table.max_memory}, or the memory of the shards whose files fill its {@code table.max_disk}
     * if that is less, and less than a whole copy needs. Only an unlimited replica gives 0.
     */
    long computeUsableBytes(LiveNode replica) {
        long maxTableBytes = replica.getReport().getMaxTableBytes();
        long maxDiskBytes = replica.getReport().getMaxDiskBytes();
        if (shardCount * shardDiskBytes <= maxDiskBytes / 100 * NEW_GROUP_PERCENT) {
            return maxTableBytes;
        }
        long usableBytes = Math.max(1, (long) ((double) maxDiskBytes / shardDiskBytes * shardBytes));
        return maxTableBytes == 0 ? usableBytes : Math.min(maxTableBytes, usableBytes);
    }

    /** Returns how many shards a replica may hold, at most all of them. A {@code maxTableBytes} of 0 is unlimited. */
    int computeCapacity(long maxTableBytes) {
        return computeCapacity(maxTableBytes, LOADING_PERCENT);
    }

    /**
     * Returns the number of serving groups: {@code copies}, or fewer if the machines cannot hold as many, but at least 1.
     *
     * @param machines for each machine, the {@code table.max_memory} of its replicas
     */
    int selectGroupCount(Collection<List<Long>> machines, int copies, int previousGroupCount) {
        return Math.clamp(countFittingGroups(machines, previousGroupCount), 1, copies);
    }

    /** Returns how many whole copies the machines hold. One beyond {@code previousGroupCount} needs a larger margin. */
    int countFittingGroups(Collection<List<Long>> machines, int previousGroupCount) {
        return Math.min(
                Math.max(previousGroupCount, countGroups(machines, NEW_GROUP_PERCENT)),
                countGroups(machines, LOADING_PERCENT));
    }

    /** Explains to an operator why only {@code completeCount} of {@code copies} serving groups hold every shard. */
    String describeShortage(List<Long> maxTableBytes, int copies, int completeCount, List<String> namesLimitedByDisk) {
        String problem = completeCount == 0
                ? "The model does not fit on the replicas"
                : "Only %d of serving.copies = %d copies fit on the replicas".formatted(completeCount, copies);
        if (!namesLimitedByDisk.isEmpty()) {
            return ("%s: a copy has %d shards whose files take about %d bytes each, and table.max_disk limits the shards on %s."
                            + " Add replicas or disk space.")
                    .formatted(problem, shardCount, shardDiskBytes, String.join(", ", namesLimitedByDisk));
        }
        return ("%s: a copy has %d shards of about %d bytes. The %d replicas have table.max_memory = %d bytes in total,"
                        + " and capacity for %d shards within %d%% of it, or %d within the %d%% that adding a copy requires."
                        + " Add replicas or memory.")
                .formatted(
                        problem,
                        shardCount,
                        shardBytes,
                        maxTableBytes.size(),
                        sumBytes(maxTableBytes),
                        sumCapacities(maxTableBytes, LOADING_PERCENT),
                        LOADING_PERCENT,
                        sumCapacities(maxTableBytes, NEW_GROUP_PERCENT),
                        NEW_GROUP_PERCENT);
    }

    private static long findMaxBytes(List<LiveNode> nodes, ToLongFunction<NodeReport> getBytes) {
        return nodes.stream()
                .filter(node -> !node.isScorer())
                .map(LiveNode::getReport)
                .mapToLong(getBytes)
                .max()
                .orElse(0);
    }

    private static long sumBytes(List<Long> maxTableBytes) {
        return maxTableBytes.stream().mapToLong(Long::longValue).sum();
    }

    private int countGroups(Collection<List<Long>> machines, int percent) {
        int groupCount = 0;
        int capacity = 0;
        for (List<Long> machine : machines) {
            capacity += sumCapacities(machine, percent);
            if (capacity >= shardCount) {
                groupCount++;
                capacity = 0;
            }
        }
        return groupCount;
    }

    private int sumCapacities(List<Long> maxTableBytes, int percent) {
        return maxTableBytes.stream()
                .mapToInt(bytes -> computeCapacity(bytes, percent))
                .sum();
    }

    private int computeCapacity(long maxTableBytes, int percent) {
        return maxTableBytes == 0 || shardBytes == 0
                ? shardCount
                : (int) Math.min(shardCount, maxTableBytes / 100 * percent / shardBytes);
    }
}
