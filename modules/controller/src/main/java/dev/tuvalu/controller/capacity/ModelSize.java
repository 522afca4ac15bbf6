package dev.tuvalu.controller.capacity;

import dev.tuvalu.controller.membership.LiveNode;
import dev.tuvalu.core.proto.NodeReport;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import java.util.List;

/**
 * The size of the largest sparse shard, from the live nodes' reports.
 *
 * @param isComplete every shard is loaded on a trainer. Otherwise the other values are lower bounds.
 * @param allocatedBytes the memory of its rows on a trainer. A table reuses that memory, but never frees it.
 * @param mayHaveDormantRows a shard has dormant rows, or one that no trainer has loaded has used the disks
 */
record ModelSize(boolean isComplete, long rowCount, long allocatedBytes, boolean mayHaveDormantRows) {

    static ModelSize readReports(List<LiveNode> nodes, int shardCount, Placement previous) {
        List<NodeReport> reports = nodes.stream().map(LiveNode::getReport).toList();
        long loadedCount = nodes.stream()
                .filter(node -> node.getRole() == Role.TRAINER)
                .flatMap(node -> node.getReport().getLoadedShardsList().stream())
                .filter(shard -> shard < shardCount)
                .distinct()
                .count();
        return new ModelSize(
                loadedCount == shardCount,
                reports.stream().mapToLong(NodeReport::getShardRowCount).max().orElse(0),
                reports.stream().mapToLong(NodeReport::getTrainerRowBytes).max().orElse(0),
                reports.stream().anyMatch(NodeReport::getHasDormantRows)
                        || (loadedCount < shardCount && previous.getShardMemoryCapacity() > 0));
    }

    /** Returns whether every shard is known to be below the row capacity of {@code limits}. */
    boolean hasRoomWithin(CapacityLimits limits) {
        return isComplete && rowCount < limits.rowCount();
    }
}
