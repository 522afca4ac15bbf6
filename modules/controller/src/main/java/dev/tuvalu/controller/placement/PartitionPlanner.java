package dev.tuvalu.controller.placement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tuvalu.controller.membership.LiveNode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/**
 * Spreads the partitions' leaders, or their workers, evenly over a pool and its zones. Neither has state to prepare before a move.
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
        var counts = new WorkCounts();
        previous.stream().filter(pool::canKeepWork).map(pool.eligible()::get).forEach(counts::addWork);
        Multiset<String> ownedCounts = HashMultiset.create(shardOwners);
        Comparator<LiveNode> byLoad =
                counts.compareByWork().thenComparingInt(node -> ownedCounts.count(node.getName()));
        List<LiveNode> assigned = new ArrayList<>();
        for (String name : previous) {
            LiveNode node = pool.canKeepWork(name) ? pool.findUsable(name) : null;
            if (node == null) {
                node = Collections.min(pool.targets(), byLoad);
                counts.addWork(node);
            }
            assigned.add(node);
        }
        List<LiveNode> current =
                pool.stable().stream().filter(LiveNode::isCurrent).toList();
        if (!current.isEmpty()) {
            LiveNode source = Collections.max(assigned, counts.compareByWork());
            LiveNode target = Collections.min(current, counts.compareByWork());
            if (counts.improvesBalance(source, target)) {
                assigned.set(assigned.lastIndexOf(source), target);
            }
        }
        return assigned.stream().map(LiveNode::getName).toList();
    }
}
