package dev.tuvalu.controller;

import dev.tuvalu.controller.membership.LiveNode;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.proto.ShardAssignment;
import java.time.Duration;
import java.util.List;

/** Finds the drains that wait for a repair or a further node, and not only for a successor to load. */
final class BlockedDrains {
    private BlockedDrains() {}

    static List<String> listNames(Placement placement, List<LiveNode> nodes, Duration failureTimeout) {
        var view = new ClusterView(placement);
        return nodes.stream()
                .filter(node ->
                        node.getMember().getDraining() && !node.getMember().getStopping())
                .filter(node -> view.hasWork(node.getName()) && isBlocked(node, placement, nodes, failureTimeout))
                .map(LiveNode::getName)
                .toList();
    }

    private static boolean isBlocked(
            LiveNode node, Placement placement, List<LiveNode> nodes, Duration failureTimeout) {
        List<LiveNode> successors = nodes.stream()
                .filter(other ->
                        other.getRole() == node.getRole() && !other.getMember().getDraining() && !other.isScorer())
                .toList();
        if (successors.stream()
                .noneMatch(other -> other.getRole() == Role.REPLICA || other.canWriteLogs(failureTimeout))) {
            return true;
        }
        boolean hasIncompleteMove = false;
        for (int shard = 0; shard < placement.getShardsCount(); shard++) {
            ShardAssignment assignment = placement.getShards(shard);
            List<LiveNode> holders = listHolders(assignment, successors);
            // A successor loads only a few shards at a time, so the others may have no holder yet.
            if (isLoading(shard, holders)) {
                return false;
            }
            hasIncompleteMove |=
                    assignment.getLoadedList().contains(node.getName()) && isMoveIncomplete(node, shard, holders);
        }
        return hasIncompleteMove;
    }

    private static boolean isMoveIncomplete(LiveNode node, int shard, List<LiveNode> holders) {
        return node.hasRequiredCopy(shard, holders) || holders.stream().anyMatch(holder -> !holder.hasLoaded(shard));
    }

    private static boolean isLoading(int shard, List<LiveNode> holders) {
        return holders.stream().anyMatch(holder -> !holder.hasLoaded(shard) && !holder.isDegraded());
    }

    private static List<LiveNode> listHolders(ShardAssignment assignment, List<LiveNode> nodes) {
        return nodes.stream()
                .filter(node -> assignment.getOwner().equals(node.getName())
                        || assignment.getStandbysList().contains(node.getName())
                        || assignment.getReplicasList().contains(node.getName()))
                .toList();
    }
}
