package dev.tuvalu.cli.status;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.tuvalu.api.v1.ClusterHealth;
import dev.tuvalu.cli.local.NodeRole;
import dev.tuvalu.core.data.EnumNames;
import dev.tuvalu.monitoring.Severity;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's verdict and the state of every node.
 *
 * @param ready whether each of {@code nodes} is ready, and the verdict is not critical
 * @param rowCount the rows of the model; null while a shard has no reachable copy
 * @param storage the storage nodes, when {@code nodes} does not list them and the cluster knows any
 */
public record ClusterStatus(
        boolean ready,
        @JsonUnwrapped HealthSummary health,
        @Nullable Long rowCount,
        @Nullable StorageCounts storage,
        List<NodeStatus> nodes) {
    ClusterStatus(ClusterHealth health, List<NodeStatus> nodes) {
        this(
                nodes.stream().allMatch(node -> node.state().isReady())
                        && !health.getVerdict().equals(EnumNames.formatName(Severity.CRITICAL)),
                HealthSummary.fromHealth(health),
                health.hasRowCount() ? health.getRowCount() : null,
                nodes.stream().anyMatch(node -> node.hasRole(NodeRole.STORAGE))
                        ? null
                        : StorageCounts.countNodes(health),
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
