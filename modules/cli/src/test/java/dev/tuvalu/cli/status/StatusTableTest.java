package dev.tuvalu.cli.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.v1.ClusterHealth;
import dev.tuvalu.api.v1.ShardStatus;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.cli.local.NodeRole;
import dev.tuvalu.monitoring.HealthCause;
import dev.tuvalu.monitoring.NodeState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class StatusTableTest {
    private static final ClusterHealth HEALTH = ClusterHealth.newBuilder()
            .setVerdict("degraded")
            .setRowCount(1000)
            .addReasons(HealthCause.NODE_MISSING.createReason("Missing: storage-1"))
            .addNodes(ClusterHealth.Node.newBuilder()
                    .setName("storage-0")
                    .setRole("storage")
                    .setState("ready"))
            .addNodes(ClusterHealth.Node.newBuilder()
                    .setName("storage-1")
                    .setRole("storage")
                    .setState("missing"))
            .build();

    @Test
    void listsOnlyTheOutliersOfALargeCluster() {
        List<NodeStatus> nodes = new ArrayList<>();
        nodes.add(createNode("trainer-0", NodeRole.TRAINER, NodeState.READY, "owner", 0));
        nodes.add(createNode("trainer-1", NodeRole.TRAINER, NodeState.READY, "standby", 0));
        for (int index = 0; index < 58; index++) {
            nodes.add(createNode("replica-" + index, NodeRole.REPLICA, NodeState.READY, "serving", 100));
        }
        nodes.add(createNode("replica-58", NodeRole.REPLICA, NodeState.READY, "serving", 4200));
        nodes.add(createNode("replica-59", NodeRole.REPLICA, NodeState.NOT_READY, "loading", Long.MAX_VALUE));

        assertThat(StatusTable.formatStatus(new ClusterStatus(HEALTH, nodes), false))
                .isEqualTo("""
                61 of 62 nodes are ready. 1 of 2 storage nodes are writable. The model has 1,000 rows.
                The cluster is degraded:
                  degraded  Missing: storage-1

                ROLE     READY  ROWS HELD  TABLES  BACKLOG  MEDIAN LAG  WORST LAG
                trainer  2/2    2,000      -       -        -           -
                replica  59/60  60,000     -       -        100 ms      4,200 ms

                NODE        STATE      PID  SHARDS  PARTITIONS  ROWS   LAG       URL
                replica-59  not_ready  -    1       -           1,000  -         -
                replica-58  ready      -    1       -           1,000  4,200 ms  -

                Listed 2 of 2 outliers; --all lists every node.""");
        assertThat(StatusTable.formatStatus(new ClusterStatus(HEALTH, nodes), true))
                .contains("replica-17");
    }

    @Test
    void omitsWhatIsUnknownAndIsNotReadyWhileCritical() throws IOException {
        var status = new ClusterStatus(
                ClusterHealth.newBuilder().setVerdict("critical").build(),
                List.of(createNode("replica-0", NodeRole.REPLICA, NodeState.READY, "serving", 100)));

        assertThat(StatusTable.formatStatus(status, false)).startsWith("1 of 1 nodes are ready.\n");
        assertThat(status.toJson())
                .contains("\"ready\" : false", "\"verdict\" : \"critical\"")
                .doesNotContain("\n  \"row_count\"", "storage");
    }

    private static NodeStatus createNode(
            String name, NodeRole role, NodeState state, String shardState, long lagMillis) {
        StatusResponse response = StatusResponse.newBuilder()
                .addShards(ShardStatus.newBuilder()
                        .setState(shardState)
                        .setRowCount(1000)
                        .setLagMs(lagMillis))
                .build();
        return NodeStatus.summarizeResponse(name, role, null, state, null, null, response);
    }
}
