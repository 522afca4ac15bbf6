package dev.tuvalu.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.proto.Member;
import org.junit.jupiter.api.Test;

/** Which stopped nodes leave the cluster without an operator. */
class ScaleDownTest {
    @Test
    void stoppedReplicaIsMissingForTheGraceAndThenLeaves() {
        var scenario = Scenario.startIdle(ClusterSpec.DEFAULT);

        scenario.cluster.getNode("replica-1").requestStop();
        scenario.simulator.runFor(ofSeconds(20));
        assertThat(scenario.cluster.getView().isMissing("replica-1")).isTrue();
        scenario.simulator.runFor(ofSeconds(7));

        assertThat(scenario.cluster.getNode("ingest-0").getAdmin().getVerdict().getReasonsList())
                .isEmpty();
    }

    @Test
    void crashedReplicaAndStoppedTrainerStayMissing() {
        var scenario = Scenario.startIdle(ClusterSpec.DEFAULT);

        scenario.cluster.getNode("replica-1").getProcess().crash();
        scenario.cluster.getNode("trainer-1").requestStop();
        scenario.simulator.runFor(ofSeconds(35));

        assertThat(scenario.cluster.getView().getPlacement().getRecord().getMissingMembersList())
                .extracting(Member::getName)
                .containsExactly("replica-1", "trainer-1");
    }

    @Test
    void stoppedHolderOfAServingGroupStaysMissing() {
        var scenario = Scenario.startIdle(ClusterSpec.DEFAULT.withOverrides("serving.copies=2"));

        scenario.cluster.getNode("replica-1").requestStop();
        scenario.simulator.runFor(ofSeconds(35));

        assertThat(scenario.cluster.getView().isMissing("replica-1")).isTrue();
    }
}
