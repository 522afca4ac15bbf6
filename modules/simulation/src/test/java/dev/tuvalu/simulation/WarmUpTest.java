package dev.tuvalu.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.proto.Role;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WarmUpTest {
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void coldReplicasScoreAfterPowerLossOfAllMachines(int copies) {
        Scenario scenario = Scenario.startIdle(ClusterSpec.DEFAULT.withOverrides("serving.copies=" + copies));
        scenario.trainRange(0, 20);
        List<SimulatedNode> replicas = scenario.cluster.listNodes(Role.REPLICA);

        replicas.forEach(replica -> replica.setWarm(false));
        scenario.cluster.listNodes().forEach(node -> node.getProcess().restart());

        scenario.cluster.runUntil(
                "every replica is ready", () -> replicas.stream().allMatch(SimulatedNode::isReady), ofSeconds(10));
        replicas.forEach(replica ->
                assertThat(scenario.readEveryShard(replica, false).getStale()).isFalse());
    }

    @Test
    void coldReplicaTakesNoTrafficUntilItsWarmPeersFail() {
        Scenario scenario = Scenario.startIdle(ClusterSpec.DEFAULT);
        SimulatedNode cold = scenario.cluster.getNode("replica-0");
        cold.setWarm(false);
        cold.getProcess().restart();

        scenario.simulator.runFor(ofSeconds(15));
        assertThat(cold.isCurrent(ofSeconds(1))).isTrue();
        assertThat(cold.isReady()).isFalse();

        scenario.listReplicasExcept(cold).forEach(peer -> peer.getProcess().crash());
        scenario.cluster.runUntil("the cold replica is ready", cold::isReady, ofSeconds(4));
    }
}
