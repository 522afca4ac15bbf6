package dev.tuvalu.simulation;

import static dev.tuvalu.simulation.Scenario.TIMEOUT;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.proto.Role;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Restarts that wait only for the previous node's readiness probe, as a StatefulSet does. Loading a copy takes seconds. */
class RollingRestartTest {
    @ParameterizedTest
    @CsvSource({"TRAINER, 2, 1", "TRAINER, 2, 25", "TRAINER, 3, 25", "REPLICA, 4, 1", "REPLICA, 4, 25"})
    void nextNodeCanStopOnceTheProbeSucceeds(Role role, int nodeCount, int downtimeSeconds) {
        var spec = new ClusterSpec(
                2,
                role == Role.TRAINER ? nodeCount : 2,
                role == Role.REPLICA ? nodeCount : 2,
                ClusterSpec.DEFAULT.overrides());
        var scenario = Scenario.startIdle(spec.withOverrides("serving.copies=2", "catch_up.donor_rate=16KiB"));
        scenario.trainRange(0, 2000);

        for (SimulatedNode node : scenario.cluster.listNodes(role).subList(0, 2)) {
            node.requestStop();
            scenario.cluster.runUntil("the exit", () -> !node.getProcess().isAlive(), TIMEOUT);
            scenario.simulator.runFor(ofSeconds(downtimeSeconds));
            node.getProcess().restart();
            scenario.cluster.runUntil("the probe succeeds", node.getAdmin()::passesReadinessProbe, TIMEOUT);

            for (int shard = 0;
                    shard < scenario.cluster.getHistory().getSchema().shardCount();
                    shard++) {
                assertThat(countCopies(scenario.cluster.listNodes(role), shard))
                        .as("copies of shard %d", shard)
                        .isGreaterThanOrEqualTo(2);
            }
        }
    }

    private static long countCopies(List<SimulatedNode> nodes, int shard) {
        return nodes.stream()
                .flatMap(node -> node.getAdmin().getStatus().getShardsList().stream())
                .filter(copy -> copy.getShard() == shard && !copy.getState().equals("loading"))
                .count();
    }
}
