package dev.tuvalu.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.proto.Role;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Steps and snapshots yield to the scoring requests of an overloaded replica. */
class ScoringPriorityTest {
    private static final String SENT_BYTES = "tuvalu.catch.up.sent";
    private static final String PEER_READS = "tuvalu.serving.peer.reads";

    @Test
    void overloadedRelayDefersStepsWithoutDelayingItsFollowersAndCatchesUp() {
        var scenario = Scenario.startBusy(ClusterSpec.DEFAULT.withReplicas(10).withOverrides("serving.relay_fanout=2"));
        SimulatedNode relay = scenario.cluster.getNode("replica-0");
        List<SimulatedNode> others = scenario.listReplicasExcept(relay);
        List<Throwable> failures = scenario.collectScoringFailures(() -> List.of(relay));
        long changeCount = sumCounts(others, "tuvalu.follower.source.changes");

        var overload = new ScoringOverload(scenario.simulator, List.of(relay), ofMillis(5));

        assertThat(scenario.measureMaxVisibility(others, ofSeconds(5))).isLessThan(ofMillis(50));
        assertThat(scenario.measureMaxVisibility(List.of(relay), ofSeconds(3)))
                .isBetween(ofMillis(1500), ofMillis(3500));
        assertThat(sumCounts(others, "tuvalu.follower.source.changes")).isEqualTo(changeCount);
        assertThat(failures).isEmpty();

        overload.stop();
        scenario.simulator.runFor(ofMillis(500));

        assertThat(scenario.measureMaxVisibility(List.of(relay), ofSeconds(1))).isLessThan(ofMillis(50));
        scenario.verifyConvergence();
    }

    @Test
    void ownersMakeFewerStepsOnlyWhileMostReplicasAreOverloaded() {
        var scenario = Scenario.startBusy(ClusterSpec.DEFAULT.withReplicas(4));
        List<SimulatedNode> replicas = scenario.cluster.listNodes(Role.REPLICA);
        long normalStepCount = countStepsPerSecond(scenario);

        var overload = new ScoringOverload(scenario.simulator, replicas, Duration.ofNanos(100_000));
        scenario.simulator.runFor(ofSeconds(4));

        assertThat(countStepsPerSecond(scenario)).isBetween(6L, 7L);
        assertThat(scenario.measureMaxVisibility(replicas, ofSeconds(2))).isLessThan(ofMillis(250));

        overload.stop();
        scenario.simulator.runFor(ofSeconds(17));

        assertThat(countStepsPerSecond(scenario)).isGreaterThan(normalStepCount * 3 / 4);
        scenario.verifyConvergence();
    }

    @Test
    void lastingOverloadOfEveryReplicaCausesNoRefusalAndNoReload() {
        var scenario = Scenario.startBusy(ClusterSpec.DEFAULT.withOverrides("serving.max_lag=2s"));
        List<SimulatedNode> replicas = scenario.cluster.listNodes(Role.REPLICA);
        List<Throwable> failures = scenario.collectScoringFailures(() -> replicas);

        var overload = new ScoringOverload(scenario.simulator, replicas, ofMillis(20));
        scenario.simulator.runFor(ofSeconds(10));
        overload.stop();

        assertThat(sumCounts(replicas, "tuvalu.follower.yield")).isPositive();
        assertThat(failures).isEmpty();
        assertThat(sumCounts(replicas, "tuvalu.catch.up.reloads")).isZero();
        scenario.verifyConvergence();
    }

    @Test
    void overloadedHoldersDeferNoStepThatAScorerNeeds() {
        var scenario = Scenario.startBusy(ClusterSpec.DEFAULT
                .withReplicas(6)
                .withOverrides("serving.copies=2", "serving.scorers=\"replica-[01]\"", "serving.active_rows=64"));
        List<SimulatedNode> replicas = scenario.cluster.listNodes(Role.REPLICA);
        scenario.simulator.runFor(ofSeconds(3));
        List<Throwable> failures = scenario.collectScoringFailures(() -> replicas.subList(0, 2));

        var overload = new ScoringOverload(scenario.simulator, replicas.subList(2, 6), ofMillis(5));
        scenario.simulator.runFor(ofSeconds(10));
        overload.stop();

        assertThat(failures).isEmpty();
        scenario.verifyConvergence();
    }

    /** Each read from a peer raises the version floor again. */
    @Test
    void overloadedReplicaReturnsFromItsPeersToItsOwnCopies() {
        var scenario = Scenario.startBusy(ClusterSpec.DEFAULT);
        SimulatedNode replica = scenario.cluster.getNode("replica-0");
        var overload = new ScoringOverload(scenario.simulator, List.of(replica), ofMillis(2));
        var _ = scenario.collectScoringFailures(() -> List.of(replica));
        replica.getProcess().restart();
        scenario.simulator.runFor(ofSeconds(6));
        long peerReadCount = replica.getCount(PEER_READS);

        scenario.simulator.runFor(ofSeconds(2));

        assertThat(peerReadCount).isPositive();
        assertThat(replica.getCount(PEER_READS)).isEqualTo(peerReadCount);
        overload.stop();
        scenario.verifyConvergence();
    }

    @Test
    void replicaLoadsFromTheTrainersWhileItsManyPeersAreOverloaded() {
        var scenario = Scenario.startIdle(ClusterSpec.DEFAULT.withReplicas(40).withOverrides("cluster.shards=1"));
        scenario.trainRange(0, 100);
        SimulatedNode restarted = scenario.cluster.getNode("replica-0");
        List<SimulatedNode> peers = scenario.listReplicasExcept(restarted);
        var overload = new ScoringOverload(scenario.simulator, peers, Duration.ZERO);
        long sentBytes = sumCounts(peers, SENT_BYTES);

        restarted.getProcess().restart();

        scenario.cluster.runUntil("the replica is ready", restarted::isReady, ofSeconds(5));
        assertThat(sumCounts(peers, SENT_BYTES)).isEqualTo(sentBytes);
        overload.stop();
        scenario.verifyConvergence();
    }

    @Test
    void returningZoneLoadsFromItselfWhileTheOtherZonesAreOverloaded() {
        var scenario = Scenario.startIdle(
                ClusterSpec.DEFAULT.withReplicas(60).withZones(3).withOverrides("cluster.shards=2"));
        scenario.trainRange(0, 1000);
        List<SimulatedNode> replicas = scenario.cluster.listNodes(Role.REPLICA);
        String zone = replicas.getFirst().getZone();
        List<SimulatedNode> returning =
                replicas.stream().filter(node -> node.getZone().equals(zone)).toList();
        List<SimulatedNode> others =
                replicas.stream().filter(node -> !returning.contains(node)).toList();
        List<SimulatedNode> trainers = scenario.cluster.listNodes(Role.TRAINER);
        var overload = new ScoringOverload(scenario.simulator, others, Duration.ZERO);
        long replicaBytes = sumCounts(others, SENT_BYTES);
        long trainerBytes = sumCounts(trainers, SENT_BYTES);

        returning.forEach(node -> node.getProcess().restart());

        scenario.cluster.runUntil(
                "the zone is ready", () -> returning.stream().allMatch(SimulatedNode::isReady), ofSeconds(10));
        assertThat(sumCounts(others, SENT_BYTES)).isEqualTo(replicaBytes);
        assertThat(sumCounts(returning, SENT_BYTES))
                .isGreaterThan(4 * (sumCounts(trainers, SENT_BYTES) - trainerBytes));
        overload.stop();
        scenario.verifyConvergence();
    }

    private static long countStepsPerSecond(Scenario scenario) {
        SimulatedNode replica = scenario.cluster.getNode("replica-0");
        long version = replica.getAdmin().getStatus().getShards(0).getVersion();
        scenario.simulator.runFor(ofSeconds(1));
        return replica.getAdmin().getStatus().getShards(0).getVersion() - version;
    }

    private static long sumCounts(List<SimulatedNode> nodes, String meterName) {
        return nodes.stream().mapToLong(node -> node.getCount(meterName)).sum();
    }
}
