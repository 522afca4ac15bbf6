package dev.tuvalu.simulation;

import static dev.tuvalu.simulation.Scenario.assertFailsWith;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.ShardStatus;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.simulation.history.RowKey;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FreshnessGateTest {
    private static final Duration DELAY = ofSeconds(40);

    @Test
    void idleClusterStaysReadyAndFresh() {
        var scenario = Scenario.startIdle(ClusterSpec.DEFAULT);

        for (int second = 0; second < 90; second++) {
            scenario.simulator.runFor(ofSeconds(1));
            assertThat(scenario.cluster.listNodes()).allMatch(SimulatedNode::isReady);
            assertThat(scenario.scoreCandidates(scenario.cluster.drawNode(Role.REPLICA), false)
                            .getAgeMs())
                    .isLessThan(1500);
        }
    }

    @Test
    void trainingOutageLeavesTheFeedUpAndFlagsItAfterMaxLag() {
        var scenario = Scenario.startWithTraffic(ClusterSpec.DEFAULT);
        List<Throwable> failures = scenario.collectScoringFailures(() -> scenario.cluster.listNodes(Role.REPLICA));
        SimulatedNode replica = scenario.cluster.getNode("replica-0");

        scenario.crashNodes(Role.TRAINER);

        scenario.simulator.runFor(ofSeconds(28));
        assertThat(scenario.scoreCandidates(replica, false).getStale()).isFalse();
        scenario.simulator.runFor(ofSeconds(12));
        assertThat(scenario.scoreCandidates(replica, false).getStale()).isTrue();
        assertThat(replica.isReady()).isTrue();
        scenario.restartNodes(Role.TRAINER);
        scenario.verifyConvergence();
        assertThat(failures).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"serving.relay_fanout=0", "serving.relay_fanout=2", "serving.copies=2"})
    void replicaRestartedDuringATrainingOutageServesFlaggedResponses(String override) {
        var scenario =
                Scenario.startWithTraffic(ClusterSpec.DEFAULT.withReplicas(4).withOverrides(override));
        scenario.crashNodes(Role.TRAINER);
        scenario.simulator.runFor(ofSeconds(35));
        SimulatedNode replica = scenario.cluster.getNode("replica-0");

        replica.getProcess().restart();

        scenario.cluster.runUntil(
                "the replica is loaded", () -> replica.isReady() && replica.isCurrent(ofSeconds(2)), ofSeconds(12));
        assertThat(scenario.scoreCandidates(replica, false).getStale()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"serving.relay_fanout=0", "serving.relay_fanout=2", "serving.copies=2"})
    void stepsThatNoReplicaReceivedBeforeATrainingOutageAreReadFromTheSealedLog(String override) {
        var scenario = Scenario.startWithTraffic(
                ClusterSpec.DEFAULT.withReplicas(4).withOverrides(override, "serving.max_lag=5s"));
        List<SimulatedNode> replicas = scenario.cluster.listNodes(Role.REPLICA);
        List<Throwable> failures = scenario.collectScoringFailures(() -> replicas);
        replicas.forEach(replica -> scenario.blockSteps(replica, 0));
        scenario.simulator.runFor(ofMillis(500));

        scenario.crashNodes(Role.TRAINER);
        scenario.network.heal();
        scenario.simulator.runFor(ofSeconds(12));

        assertThat(failures).isEmpty();
        assertThat(replicas)
                .allMatch(replica -> scenario.scoreCandidates(replica, false).getStale());
    }

    @Test
    void ingestOutageLeavesTheFeedUp() {
        var scenario = Scenario.startWithTraffic(ClusterSpec.DEFAULT);
        List<Throwable> failures = scenario.collectScoringFailures(() -> scenario.cluster.listNodes(Role.REPLICA));

        scenario.crashNodes(Role.INGEST);
        scenario.simulator.runFor(ofSeconds(40));

        assertThat(failures).isEmpty();
    }

    @Test
    void replicasStayFreshWhileTheOnlyLiveIngestNodeIsOnProbation() {
        var scenario = Scenario.startWithTraffic(ClusterSpec.DEFAULT.withOverrides("serving.max_lag=5s"));
        SimulatedNode survivor = scenario.cluster.getNode("ingest-0");
        scenario.network.setSendDelay(survivor.getProcess(), ofMillis(100));
        scenario.cluster.runUntil(
                "ingest-0 is slow", () -> scenario.cluster.getView().isSlow("ingest-0"), Scenario.TIMEOUT);
        scenario.network.heal();

        scenario.cluster.getNode("ingest-1").getProcess().crash();

        // The checks span the probation of 15 s, which exceeds serving.max_lag.
        for (int check = 0; check < 80; check++) {
            scenario.simulator.runFor(ofMillis(250));
            assertThat(scenario.cluster.listNodes(Role.REPLICA))
                    .noneMatch(
                            replica -> scenario.scoreCandidates(replica, false).getStale());
        }
    }

    @Test
    void replicaWhoseMessagesAreAllDelayedRefusesAfterMaxLagUnlessStaleIsAllowed() {
        var scenario = Scenario.startWithTraffic(ClusterSpec.DEFAULT);
        SimulatedNode replica = scenario.cluster.getNode("replica-0");

        scenario.delayMessages(scenario.cluster.listNodes(), replica, DELAY);

        scenario.simulator.runFor(ofSeconds(28));
        assertThat(scenario.scoreCandidates(replica, false).getStale()).isFalse();
        for (int check = 0; check < 3; check++) {
            scenario.simulator.runFor(ofSeconds(check == 0 ? 3 : 15));
            assertFailsWith(ErrorCode.STALE, () -> scenario.scoreCandidates(replica, false));
            assertThat(scenario.scoreCandidates(replica, true).getStale()).isTrue();
            assertThat(replica.isReady()).isFalse();
        }
        scenario.network.heal();
        scenario.verifyConvergence();
    }

    @Test
    void readOfALaggingCopyWaitsForItsTokenUntilMaxWait() {
        var scenario = Scenario.startIdle(ClusterSpec.DEFAULT.withOverrides("serving.max_lag=2s"));
        SimulatedNode replica = scenario.cluster.getNode("replica-0");
        scenario.delayMessages(scenario.cluster.listNodes(), replica, DELAY);
        scenario.simulator.runFor(ofSeconds(5));
        var request = scenario.requests
                .createFullRowsRequest("clip")
                .setMinToken(scenario.sendBatch(7).encode())
                .setMaxWaitMs(10_000)
                .setAllowStale(true);
        // This read marks the peers as failed, so that the next one does not wait for them.
        scenario.readEveryShard(replica, true);

        var read = scenario.cluster.getClient().getRows(replica, request.build());

        scenario.simulator.runFor(ofMillis(9900));
        assertThat(read).isNotDone();
        RowsResponse response = scenario.cluster.awaitResult(read, ofMillis(200));
        assertThat(response.getStale()).isTrue();
        assertThat(response.getTokenReflected()).isFalse();
    }

    @Test
    void laggingShardIsReadFromAFreshPeer() {
        var scenario = Scenario.startWithTraffic(ClusterSpec.DEFAULT);
        SimulatedNode replica = scenario.cluster.getNode("replica-0");

        scenario.blockSteps(replica, 0);
        scenario.simulator.runFor(ofSeconds(35));

        assertThat(replica.getAdmin().getStatus().getShardsList())
                .extracting(ShardStatus::getState)
                .containsExactly("lagging", "serving", "serving", "serving");
        RowsResponse response = scenario.readEveryShard(replica, false);
        assertThat(response.getStale()).isFalse();
        assertThat(response.getVersions().getVersions(0))
                .isGreaterThan(replica.getAdmin().getStatus().getShards(0).getVersion());
    }

    @Test
    void versionReadFromAPeerIsNotRolledBackByTheLaggingLocalCopy() {
        var scenario = Scenario.startWithTraffic(ClusterSpec.DEFAULT.withOverrides("serving.max_lag=2s"));
        SimulatedNode replica = scenario.cluster.getNode("replica-0");
        scenario.blockSteps(replica, 0);
        scenario.simulator.runFor(ofSeconds(4));
        scenario.readEveryShard(replica, false);

        scenario.network.setIsolated(replica.getProcess(), true);

        assertThatThrownBy(() -> scenario.readEveryShard(replica, true)).isInstanceOf(TuvaluException.class);
    }

    @Test
    void restartedReplicaDoesNotRollBackThroughAPeerThatIsBehind() {
        var scenario = Scenario.startWithTraffic(ClusterSpec.DEFAULT.withReplicas(2));
        SimulatedNode replica = scenario.cluster.getNode("replica-0");
        scenario.blockSteps(scenario.cluster.getNode("replica-1"), 0);
        scenario.simulator.runFor(ofSeconds(2));
        scenario.readEveryShard(replica, false);

        scenario.blockSteps(replica, 0);
        replica.getProcess().restart();
        scenario.simulator.runFor(ofSeconds(2));

        assertFailsWith(ErrorCode.UNAVAILABLE, () -> scenario.readEveryShard(replica, true));
    }

    @Test
    void deposedOwnerProvesNoFreshness() {
        var scenario = Scenario.startWithTraffic(ClusterSpec.DEFAULT.withOverrides("serving.max_lag=2s"));
        SimulatedNode replica = scenario.cluster.getNode("replica-0");
        SimulatedNode owner =
                scenario.cluster.getNode(scenario.cluster.getView().getShard(0).getOwner());
        var request = scenario.requests
                .createFullRowsRequest("clip")
                .clearIds()
                .addIds(findClipOfShard(scenario, 0))
                .build();

        // The owner's append stays in flight, so it never learns of the fence.
        scenario.simulator.getLedgerStore().getConditions().suspendClient(owner.getProcess());
        scenario.splitNetwork(List.of(replica, owner));

        for (int check = 0; check < 100; check++) {
            var _ = scenario.cluster.getClient().getRows(replica, request);
            scenario.simulator.runFor(ofMillis(100));
        }
        assertThat(replica.getAdmin().getStatus().getShards(0).getState()).isEqualTo("lagging");
    }

    private static long findClipOfShard(Scenario scenario, int shard) {
        Schema schema = scenario.cluster.getHistory().getSchema();
        return LongStream.iterate(0, id -> id + 1)
                .filter(id -> new RowKey(schema.findFeature("clip"), id).selectShard(schema) == shard)
                .findFirst()
                .orElseThrow();
    }
}
