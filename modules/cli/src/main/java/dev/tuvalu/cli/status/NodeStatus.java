package dev.tuvalu.cli.status;

import dev.tuvalu.api.v1.PartitionStatus;
import dev.tuvalu.api.v1.ShardStatus;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.cli.local.NodeRole;
import dev.tuvalu.monitoring.CopyState;
import dev.tuvalu.monitoring.NodeState;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The state of one node, summarized over its shards and partitions.
 *
 * @param pid present in a local cluster
 * @param ownedRowCount the rows of the shards that a trainer owns
 * @param lagMs the largest lag of a shard; null when the node reports none
 * @param error the cluster's capacity error, or else the first error of a shard, or null
 */
record NodeStatus(
        String name,
        NodeRole role,
        @Nullable String zone,
        NodeState state,
        @Nullable Long pid,
        @Nullable String url,
        int shardCount,
        int partitionCount,
        long rowCount,
        long ownedRowCount,
        long tableBytes,
        long backlogBytes,
        @Nullable Long lagMs,
        @Nullable String error) {
    boolean hasRole(NodeRole expectedRole) {
        return role == expectedRole;
    }

    static NodeStatus summarizeResponse(
            String name,
            NodeRole role,
            @Nullable String zone,
            NodeState state,
            @Nullable Long pid,
            @Nullable String url,
            StatusResponse response) {
        Long lagMs = CopyState.streamCopies(response)
                .filter(shard -> CopyState.SERVING.matches(shard) || CopyState.LAGGING.matches(shard))
                .map(ShardStatus::getLagMs)
                .max(Long::compare)
                .orElse(null);
        return new NodeStatus(
                name,
                role,
                zone,
                state,
                pid,
                url,
                response.getShardsCount(),
                response.getPartitionsCount(),
                response.getShardsList().stream()
                        .mapToLong(ShardStatus::getRowCount)
                        .sum(),
                response.getShardsList().stream()
                        .filter(CopyState.OWNER::matches)
                        .mapToLong(ShardStatus::getRowCount)
                        .sum(),
                response.getTableBytes(),
                response.getPartitionsList().stream()
                        .mapToLong(PartitionStatus::getBacklogBytes)
                        .sum(),
                lagMs,
                Stream.concat(
                                Stream.of(response.getCapacityError()),
                                response.getShardsList().stream().map(ShardStatus::getError))
                        .filter(error -> !error.isEmpty())
                        .findFirst()
                        .orElse(null));
    }
}
