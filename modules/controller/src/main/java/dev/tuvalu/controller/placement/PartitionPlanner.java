package dev.tuvalu.controller.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import dev.tuvalu.controller.membership.LiveNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Spreads the partitions' leaders, or their workers, evenly over a pool. Neither has state to prepare before a move.
 */
final class PartitionPlanner {
    private PartitionPlanner() {}

    /**
     * Returns the node of each partition, or an empty name when the pool is empty. Makes at most one optional move.
     *
     * @param shardOwners breaks ties, so that a failed trainer's workers and shards move to different trainers
     */
    static List<String> assignPartitions(List<String> previous, NodePool pool, List<String> shardOwners) {
        if (pool.targets().isEmpty()) {
            return Collections.nCopies(previous.size(), "");
        }
        List<String> assigned = new ArrayList<>(previous);
        Multiset<String> partitionCounts = HashMultiset.create(previous);
        Comparator<String> byCount = Comparator.comparingInt(partitionCounts::count);
        Comparator<String> byLoad = byCount.thenComparingInt(HashMultiset.create(shardOwners)::count);
        for (int partition = 0; partition < assigned.size(); partition++) {
            if (!pool.canKeepWork(assigned.get(partition))) {
                String target = Collections.min(Lists.transform(pool.targets(), LiveNode::getName), byLoad);
                assigned.set(partition, target);
                partitionCounts.add(target);
            }
        }
        List<LiveNode> current =
                pool.stable().stream().filter(LiveNode::isCurrent).toList();
        if (!current.isEmpty()) {
            String source = Collections.max(assigned, byCount);
            String target = Collections.min(Lists.transform(current, LiveNode::getName), byCount);
            if (partitionCounts.count(source) - partitionCounts.count(target) > 1) {
                assigned.set(assigned.lastIndexOf(source), target);
            }
        }
        return assigned;
    }
}
