package dev.tuvalu.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.proto.ShardAssignment;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;

class TrainerReadTest {
    @Test
    void restartedTrainersNeverServeTheRowsOfAnEarlierVersion() {
        var scenario =
                Scenario.startIdle(ClusterSpec.DEFAULT.withOverrides("cluster.shards=1", "log.ledger_max_age=500ms"));
        int eventCount = 40;
        for (int event = 0; event < eventCount; event++) {
            scenario.trainRange(7, 8);
            scenario.simulator.runFor(ofMillis(500));
        }
        scenario.simulator.getLedgerStore().getConditions().setDelayRange(ofMillis(20), ofMillis(40));
        scenario.restartNodes(Role.TRAINER);

        var eventCounts = new ArrayList<Long>();
        RowsRequest request =
                RowsRequest.newBuilder().setFeature("clip").addIds(7).build();
        for (int poll = 0; poll < 500; poll++) {
            for (SimulatedNode trainer : scenario.cluster.listNodes(Role.TRAINER)) {
                var _ = scenario.cluster
                        .getClient()
                        .getRows(trainer, request)
                        .thenAccept(response -> eventCounts.add(response.getEventCounts(0)));
            }
            scenario.simulator.runFor(ofMillis(20));
        }

        assertThat(eventCounts).isNotEmpty().containsOnly((long) eventCount);
    }

    @Test
    void trainerFlagsRowsAsStaleWhileIngestIsDown() {
        var scenario = Scenario.startWithTraffic(ClusterSpec.DEFAULT.withOverrides("serving.max_lag=2s"));
        SimulatedNode trainer = scenario.cluster.getNode("trainer-0");
        assertThat(scenario.readEveryShard(trainer, false).getStale()).isFalse();

        scenario.crashNodes(Role.INGEST);
        scenario.simulator.runFor(ofSeconds(3));

        assertThat(scenario.readEveryShard(trainer, false).getStale()).isTrue();
    }

    @Test
    void noGradientIsComputedFromAStandbyThatHasFallenBehind() {
        var scenario =
                Scenario.startIdle(ClusterSpec.DEFAULT.withOverrides("cluster.shards=1", "cluster.partitions=3"));
        ShardAssignment assignment = scenario.cluster.getView().getShard(0);
        SimulatedNode standby = scenario.cluster.getNode(assignment.getStandbys(0));
        scenario.crashNodes(Role.COORDINATOR);
        scenario.blockSteps(standby, 0);
        scenario.simulator.runFor(ofSeconds(3));
        scenario.cluster.getNode(assignment.getOwner()).getProcess().crash();

        for (int batch = 0; batch < 20; batch++) {
            scenario.sendBatch(batch);
        }
        scenario.simulator.runFor(ofSeconds(3));

        assertThat(standby.getCount("tuvalu.worker.events")).isZero();
    }
}
