package dev.tuvalu.cli.status;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.tuvalu.cli.local.NodeRole;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of every node.
 *
 * @param ready whether each of {@code nodes} is ready
 * @param rowCount the rows of the model, as the reachable shard owners report them
 * @param storage the storage nodes, when {@code nodes} does not list them and an ingest node or trainer has answered
 */
public record ClusterStatus(
        boolean ready, long rowCount, @Nullable StorageCounts storage, List<NodeStatus> nodes) {
    ClusterStatus(List<NodeStatus> nodes) {
        this(
                nodes.stream().allMatch(node -> node.state() == NodeStatus.State.READY),
                nodes.stream().mapToLong(NodeStatus::ownedRowCount).sum(),
                findStorageCounts(nodes),
                nodes);
    }

    private static @Nullable StorageCounts findStorageCounts(List<NodeStatus> nodes) {
        if (nodes.stream().anyMatch(node -> node.hasRole(NodeRole.STORAGE))) {
            return null;
        }
        return nodes.stream()
                .filter(node -> node.hasRole(NodeRole.INGEST) || node.hasRole(NodeRole.TRAINER))
                .filter(node -> node.state() != NodeStatus.State.UNREACHABLE)
                .map(NodeStatus::storage)
                .max(Comparator.comparingInt(StorageCounts::getTotal))
                .orElse(null);
    }

    public String toJson() throws IOException {
        return JsonMapper.builder()
                .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                .defaultPropertyInclusion(JsonInclude.Value.ALL_NON_NULL)
                .enable(SerializationFeature.WRITE_ENUMS_USING_TO_STRING, SerializationFeature.INDENT_OUTPUT)
                .build()
                .writeValueAsString(this);
    }
}
