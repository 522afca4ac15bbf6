package dev.tuvalu.simulation;

import static dev.tuvalu.simulation.Scenario.TIMEOUT;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.proto.Role;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The readiness probe while partitions and shards move between nodes. */
class HandoverReadinessTest {
    private final Scenario scenario = Scenario.startIdle(ClusterSpec.DEFAULT);
    private final SimulatedCluster cluster = scenario.cluster;

    @ParameterizedTest
    @EnumSource(names = {"INGEST", "TRAINER"})
    void probesSucceedWhileAStalledNodeTakesItsWorkBack(Role role) {
        List<SimulatedNode> nodes = cluster.listNodes(role);
        SimulatedNode stalled = nodes.getFirst();
        String name = stalled.getProcess().getName();
        scenario.trainRange(0, 100);
        stalled.getProcess().pause();
        cluster.runUntil("its work has moved", () -> !cluster.getView().isWriterOrWorker(name), TIMEOUT);
        scenario.simulator.runFor(ofSeconds(1));
        stalled.getProcess().resume();
        cluster.runUntil(
                "every probe succeeds after the stall",
                () -> !stalled.getView().isWriterOrWorker(name)
                        && nodes.stream().allMatch(node -> node.getAdmin().isReady()),
                TIMEOUT);

        for (int elapsedMillis = 0; elapsedMillis < 40_000; elapsedMillis++) {
            scenario.simulator.runFor(ofMillis(1));
            assertThat(nodes).allMatch(node -> node.getAdmin().passesReadinessProbe(), "passes the probe");
        }

        assertThat(cluster.getView().isWriterOrWorker(name)).isTrue();
    }

    @Test
    void probeFailsIfTheTakeoverCannotFinish() {
        SimulatedNode survivor = cluster.getNode("ingest-0");
        scenario.simulator.getLedgerStore().getConditions().setUnavailable(true);
        cluster.getNode("ingest-1").getProcess().crash();

        cluster.runUntil("the probe fails", () -> !survivor.getAdmin().passesReadinessProbe(), ofSeconds(20));
    }
}
