package dev.tuvalu.controller;

import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.proto.ShardAssignment;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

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
                        other.getRole() == node.getRole() && !other.getMember().getDraining())
                .toList();
        return successors.stream()
                        .noneMatch(other -> other.getRole() == Role.REPLICA || other.canWriteLogs(failureTimeout))
                || IntStream.range(0, placement.getShardsCount())
                        .anyMatch(shard -> isShardBlocked(node, shard, placement.getShards(shard), successors));
    }

    private static boolean isShardBlocked(
            LiveNode node, int shard, ShardAssignment assignment, List<LiveNode> successors) {
        List<LiveNode> holders = successors.stream()
                .filter(other -> assignment.getOwner().equals(other.getName())
                        || assignment.getStandbysList().contains(other.getName())
                        || assignment.getReplicasList().contains(other.getName()))
                .toList();
        return assignment.getLoadedList().contains(node.getName())
                && node.hasRequiredCopy(shard, holders)
                && holders.stream().allMatch(holder -> holder.hasLoaded(shard) || holder.isDegraded());
    }
}
