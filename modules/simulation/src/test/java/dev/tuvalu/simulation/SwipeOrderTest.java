package dev.tuvalu.simulation;

import static dev.tuvalu.simulation.SkipRecordTest.assertDemotions;
import static dev.tuvalu.simulation.SkipRecordTest.sendSwipes;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.RoutingHash;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.core.proto.EventRequest;
import dev.tuvalu.core.proto.Role;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Swipes count in the order of their acknowledgements. Each start of a simulated process has another uptime and wall clock. */
class SwipeOrderTest {
    private static final int PARTITION_COUNT = 3;
    private static final ClusterSpec SPEC = ClusterSpec.DEFAULT.withOverrides("cluster.partitions=" + PARTITION_COUNT);
    private static final String LIKES = "like 0, like 0, like 0, like 0";
    private static final String SKIPS = "skip 0, skip 0, skip 0";

    @ParameterizedTest
    @EnumSource(names = {"COORDINATOR", "INGEST"})
    void keepsTheOrderUnderAOneWayDelayToAnIngestNode(Role sourceRole) {
        var scenario = Scenario.startIdle(SPEC);
        SimulatedNode target = scenario.cluster.getNode("ingest-1");
        scenario.delayMessages(scenario.cluster.listNodes(sourceRole), target, ofMillis(60));
        // A new process has no sample from before the delay.
        target.getProcess().restart();
        scenario.awaitStableCluster();

        for (int round = 0; round < 10; round++) {
            assertDemotions(scenario, sendSwipes(scenario, LIKES + ", " + SKIPS), 0);
            assertDemotions(scenario, sendSwipes(scenario, SKIPS + ", like 0"));
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void keepsTheOrderAcrossRestartsOfAllNodes(boolean hasBacklog) {
        // The times must also survive the truncation of the logs.
        var scenario = Scenario.startIdle(SPEC.withOverrides("ingest.checkpoint_interval=1s"));
        for (int round = 0; round < 4; round++) {
            if (hasBacklog) {
                scenario.crashNodes(Role.COORDINATOR);
                scenario.crashNodes(Role.TRAINER);
            }
            Token token = sendSwipes(scenario, LIKES);
            scenario.simulator.runFor(ofSeconds(5));
            scenario.cluster.listNodes().forEach(node -> node.getProcess().crash());
            // No controller acts while it waits for the replicas.
            Stream.of(Role.COORDINATOR, Role.INGEST, Role.TRAINER).forEach(scenario::restartNodes);
            token = token.merge(sendSwipes(scenario, "like 0, " + SKIPS));
            scenario.restartNodes(Role.REPLICA);
            scenario.awaitStableCluster();

            assertDemotions(scenario, token, 0);
        }
    }

    @Test
    void keepsTheOrderOfABacklogOfHoursWhosePartitionsAreTrainedInTurn() {
        var scenario = Scenario.startIdle(SPEC);
        List<Role> stoppedRoles = List.of(Role.COORDINATOR, Role.TRAINER, Role.REPLICA);
        stoppedRoles.forEach(scenario::crashNodes);
        Token skips = sendSwipes(scenario, String.join(", ", SKIPS, SKIPS, SKIPS, SKIPS));
        Token like = sendSwipes(scenario, "like 0");
        // The clocks of paused processes advance, and simulating them takes no time.
        scenario.cluster
                .listNodes(Role.INGEST)
                .forEach(node -> node.getProcess().pause());
        scenario.simulator.runFor(Duration.ofHours(5));
        scenario.cluster
                .listNodes(Role.INGEST)
                .forEach(node -> node.getProcess().resume());
        Token laterSwipes = like.merge(sendSwipes(scenario, "view 1"));
        Token token = skips.merge(laterSwipes);
        int latePartition = IntStream.range(0, PARTITION_COUNT)
                .filter(partition -> laterSwipes.getOffset(partition) == 0)
                .findFirst()
                .orElseThrow();
        assertThat(skips.getOffset(latePartition)).isPositive();
        for (SimulatedNode trainer : scenario.cluster.listNodes(Role.TRAINER)) {
            scenario.network.dropRequests(
                    trainer.getProcess(),
                    request -> request instanceof EventRequest first && first.getPartition() == latePartition);
        }
        stoppedRoles.forEach(scenario::restartNodes);
        Token otherPartitions = Token.ofOffsets(IntStream.range(0, PARTITION_COUNT)
                .mapToLong(partition -> partition == latePartition ? 0 : token.getOffset(partition))
                .toArray());
        scenario.cluster.runUntil(
                "the other partitions are trained",
                () -> scenario.cluster.getHistory().isTrained(otherPartitions),
                Scenario.TIMEOUT);
        scenario.network.heal();
        scenario.awaitStableCluster();

        assertDemotions(scenario, token);
    }

    @Test
    void acknowledgesWithoutAControllerWhileAnotherLeaderIsDown() {
        var scenario = Scenario.startIdle(SPEC);
        List<String> leaders = Stream.of(0, 1)
                .map(partition ->
                        scenario.cluster.getView().getPartition(partition).getLeader())
                .toList();
        assertThat(leaders).doesNotHaveDuplicates();
        scenario.crashNodes(Role.COORDINATOR);
        scenario.cluster.getNode(leaders.get(1)).getProcess().crash();
        scenario.simulator.runFor(Duration.ofMinutes(1));
        SendEventsRequest batch = Stream.generate(
                        () -> scenario.requests.drawBatch(1).build())
                .filter(request -> RoutingHash.compute(request).selectPartition(PARTITION_COUNT) == 0)
                .findFirst()
                .orElseThrow();

        var token = scenario.cluster.getClient().sendEvents(scenario.cluster.getNode(leaders.get(0)), batch);
        scenario.simulator.runFor(ofMillis(20));

        assertThat(token).isCompleted();
    }
}
