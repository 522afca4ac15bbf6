package dev.tuvalu.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.proto.Role;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RelayTest {
    private static final ClusterSpec RELAYED =
            ClusterSpec.DEFAULT.withReplicas(10).withOverrides("serving.relay_fanout=2");

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void childrenOfALostRelayStayWithin1Second(boolean isPaused) {
        var scenario = Scenario.startWithTraffic(RELAYED);
        SimulatedNode relay = scenario.cluster.getNode("replica-0");

        if (isPaused) {
            relay.getProcess().pause();
        } else {
            relay.getProcess().crash();
        }

        assertThat(scenario.measureMaxVisibility(scenario.listReplicasExcept(relay), ofSeconds(8)))
                .isLessThan(ofSeconds(1));
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 2000, 40_000})
    void childrenOfADelayedRelayStayWithin1Second(int delayMillis) {
        var scenario = Scenario.startWithTraffic(RELAYED);
        SimulatedNode relay = scenario.cluster.getNode("replica-0");
        List<SimulatedNode> others = scenario.listReplicasExcept(relay);

        others.forEach(other -> scenario.delayMessages(List.of(relay), other, ofMillis(delayMillis)));

        assertThat(scenario.measureMaxVisibility(others, ofSeconds(12))).isLessThan(ofSeconds(1));
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 2000, 40_000})
    void childrenOfARelayThatReceivesStepsLateStayWithin1Second(int delayMillis) {
        var scenario = Scenario.startWithTraffic(RELAYED);
        SimulatedNode relay = scenario.cluster.getNode("replica-0");
        List<SimulatedNode> others = scenario.listReplicasExcept(relay);

        scenario.delayMessages(others, relay, ofMillis(delayMillis));
        scenario.delayMessages(scenario.cluster.listNodes(Role.TRAINER), relay, ofMillis(delayMillis));

        assertThat(scenario.measureMaxVisibility(others, ofSeconds(12))).isLessThan(ofSeconds(1));
    }

    @Test
    void slowReplicaDelaysNoOtherFollowerOfItsSource() {
        var scenario = Scenario.startWithTraffic(ClusterSpec.DEFAULT);
        SimulatedNode slow = scenario.cluster.getNode("replica-0");

        for (SimulatedNode source : scenario.cluster.listNodes()) {
            scenario.network.setBandwidth(source.getProcess(), slow.getProcess(), 2000);
        }

        assertThat(scenario.measureMaxVisibility(scenario.listReplicasExcept(slow), ofSeconds(10)))
                .isLessThan(ofMillis(100));
        scenario.network.heal();
        scenario.verifyConvergence();
    }
}
