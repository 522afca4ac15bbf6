package dev.tuvalu.cli.status;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.util.List;

/**
 * The state of every node.
 *
 * @param ready whether every node is ready
 * @param rowCount the rows of the model, as the reachable shard owners report them
 */
public record ClusterStatus(boolean ready, long rowCount, List<NodeStatus> nodes) {
    ClusterStatus(List<NodeStatus> nodes) {
        this(
                nodes.stream().allMatch(node -> node.state() == NodeStatus.State.READY),
                nodes.stream().mapToLong(NodeStatus::ownedRowCount).sum(),
                nodes);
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
