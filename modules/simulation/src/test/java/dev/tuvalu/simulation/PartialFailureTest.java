package dev.tuvalu.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Role;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Failures of some links or threads of a node, which keeps sending heartbeats. All durations are simulated. */
class PartialFailureTest {
    private static final Duration MAX_FAILOVER_TIME = ofSeconds(3);
    private static final ClusterSpec SINGLE_HOLDERS = new ClusterSpec(2, 3, 3, ClusterSpec.DEFAULT.overrides())
            .withOverrides("cluster.shards=3", "serving.copies=1");

    @ParameterizedTest
    @EnumSource(names = {"INGEST", "TRAINER"})
    void controllerThatIsCutOffFromOneRoleIsReplaced(Role role) {
        var scenario = startCluster(ClusterSpec.DEFAULT);
        SimulatedNode controller = scenario.cluster.getNode(
                scenario.cluster.getView().getPlacement().getController());

        cutLinks(scenario, controller, scenario.cluster.listNodes(role));

        assertFailover(scenario);
    }

    @Test
    void controllerThatIsCutOffFromTheReplicasIsReplaced() {
        var scenario = startCluster(ClusterSpec.DEFAULT);
        var cluster = scenario.cluster;
        String controller = cluster.getView().getPlacement().getController();
        List<SimulatedNode> replicas = cluster.listNodes(Role.REPLICA);

        cutLinks(scenario, cluster.getNode(controller), replicas);

        cluster.runUntil(
                "another controller lists every replica",
                () -> !cluster.getView().getPlacement().getController().equals(controller)
                        && cluster.getView().listMembers(Role.REPLICA).size() == replicas.size(),
                ofSeconds(8));
        assertFailover(scenario);
    }

    @Test
    void ownerThatNoReplicaReachesLosesItsShards() {
        var scenario = startCluster(ClusterSpec.DEFAULT);
        SimulatedNode owner =
                scenario.cluster.getNode(scenario.cluster.getView().getShard(0).getOwner());

        cutLinks(scenario, owner, scenario.cluster.listNodes(Role.REPLICA));

        assertFailover(scenario);
    }

    @ParameterizedTest
    @CsvSource({"TRAINER, REPLICA", "INGEST, TRAINER"})
    void nodeWhoseLargePacketsAreLostLosesItsWork(Role role, Role peerRole) {
        verifyFailoverWithoutLargePackets(role, peerRole);
    }

    @Test
    void trainerWhoseLargePacketsToTrainersAreLostLosesItsWork() {
        verifyFailoverWithoutLargePackets(Role.TRAINER, Role.TRAINER);
    }

    private static void verifyFailoverWithoutLargePackets(Role role, Role peerRole) {
        var scenario = startCluster(ClusterSpec.DEFAULT);
        SimulatedNode node = scenario.cluster.listNodes(role).getFirst();
        scenario.traffic.repeatAction(ofMillis(50), () -> {
            var _ = scenario.traffic.sendBatch(scenario.requests.drawBatch(400).build());
        });

        for (SimulatedNode peer : scenario.cluster.listNodes(peerRole)) {
            scenario.network.dropLargeMessages(node.getProcess(), peer.getProcess(), 200);
        }

        assertFailover(scenario);
    }

    @Test
    void ownerThatTheHoldersOfItsShardCannotReachLosesIt() {
        var scenario = startCluster(new ClusterSpec(2, 4, 4, ClusterSpec.DEFAULT.overrides())
                .withOverrides("cluster.shards=4", "serving.copies=2"));
        var shards = scenario.cluster.getView().getPlacement().getShardsList();
        var shard = shards.stream()
                .filter(sparse -> !sparse.getOwner().equals(shards.getLast().getOwner()))
                .findFirst()
                .orElseThrow();

        cutLinks(scenario, scenario.cluster.getNode(shard.getOwner()), scenario.cluster.listNodes(Role.REPLICA));

        assertFailover(scenario);
    }

    @Test
    void ownerThatHalfOfTheReplicasCannotReachLosesItsShards() {
        var scenario = startCluster(ClusterSpec.DEFAULT.withReplicas(2).withOverrides("serving.copies=1"));
        var shard = scenario.cluster.getView().getShard(0);
        SimulatedNode holder = scenario.cluster.getNode(shard.getReplicas(0));

        cutLinks(scenario, scenario.cluster.getNode(shard.getOwner()), List.of(holder));

        assertFailover(scenario);
    }

    /** Each earlier timeout lengthens a stream's next one. With a fanout of 2, three of five holders follow a relay. */
    @ParameterizedTest
    @CsvSource({"1, 8, 0", "1, 8, 2", "2, 8, 2", "5, 2, 0"})
    void ownerThatItsHoldersCannotReachLosesItsShardWithin3Seconds(int copies, int fanout, int outageCount) {
        var scenario = startCluster(ClusterSpec.DEFAULT
                .withReplicas(3 * copies)
                .withOverrides("cluster.shards=4", "serving.copies=" + copies, "serving.relay_fanout=" + fanout));
        var shard = scenario.cluster.getView().getShard(0);
        List<SimulatedNode> holders =
                shard.getReplicasList().stream().map(scenario.cluster::getNode).toList();
        for (int outage = 0; outage < outageCount; outage++) {
            holders.forEach(holder -> scenario.blockSteps(holder, 0));
            scenario.simulator.runFor(ofSeconds(4));
            scenario.network.heal();
            scenario.simulator.runFor(ofSeconds(10));
        }

        cutLinks(scenario, scenario.cluster.getNode(shard.getOwner()), holders);

        assertFailover(scenario);
    }

    @Test
    void shardMovesToTheOnlyTrainerThatItsHolderReaches() {
        var scenario = startCluster(SINGLE_HOLDERS);
        var shard = scenario.cluster.getView().getShard(0);

        cutLinks(
                scenario,
                scenario.cluster.getNode(shard.getReplicas(0)),
                List.of(scenario.cluster.getNode(shard.getOwner()), scenario.cluster.getNode(shard.getStandbys(0))));

        assertFailover(scenario);
    }

    @Test
    void onlyHolderThatReachesNoTrainerLeavesNoneSlow() {
        var scenario = startCluster(SINGLE_HOLDERS);

        cutLinks(scenario, scenario.cluster.getNode("replica-0"), scenario.cluster.listNodes(Role.TRAINER));
        scenario.simulator.runFor(ofSeconds(12));

        assertThat(scenario.cluster.getView().listMembers(Role.TRAINER)).noneMatch(Member::getSlow);
    }

    @Test
    void replicaThatReachesNoTrainerMovesNoShard() {
        var scenario = startCluster(ClusterSpec.DEFAULT);
        var before = scenario.cluster.getView().getPlacement().getShardsList();

        cutLinks(scenario, scenario.cluster.getNode("replica-0"), scenario.cluster.listNodes(Role.TRAINER));
        scenario.simulator.runFor(ofSeconds(8));

        assertThat(scenario.cluster.getView().listMembers(Role.TRAINER)).noneMatch(Member::getSlow);
        assertThat(scenario.cluster.getView().getPlacement().getShardsList()).isEqualTo(before);
    }

    /** Of eight trainers, each has a link to an observer with at most four of the others. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
    void brokenLinkBetweenAWorkerAndAnyOwnerMovesOneOfThem(int shard) {
        var scenario = startCluster(
                new ClusterSpec(2, 8, 2, ClusterSpec.DEFAULT.overrides()).withOverrides("cluster.shards=8"));
        ClusterView view = scenario.cluster.getView();

        cutLinks(
                scenario,
                scenario.cluster.getNode(view.getPartition(0).getWorker()),
                List.of(scenario.cluster.getNode(view.getShard(shard).getOwner())));

        assertFailover(scenario);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ingest-0", "trainer-0"})
    void nodeWithHungDataLoopsLosesItsWork(String name) {
        var scenario = startCluster(ClusterSpec.DEFAULT);

        scenario.cluster.getNode(name).getProcess().pauseDataLoops();

        scenario.simulator.runFor(MAX_FAILOVER_TIME);
        assertThat(scenario.cluster.getView().isWriterOrWorker(name)).isFalse();
        scenario.trainRange(0, 20);
    }

    @Test
    void earlierStallOfThePeerDoesNotDelayTheFailoverOfHungDataLoops() {
        var scenario = startCluster(ClusterSpec.DEFAULT);
        SimulatedNode peer = scenario.cluster.getNode("ingest-1");
        peer.getProcess().pauseDataLoops();
        scenario.simulator.runFor(ofMillis(1800));
        peer.getProcess().resume();
        scenario.simulator.runFor(ofSeconds(1));

        scenario.cluster.getNode("ingest-0").getProcess().pauseDataLoops();

        scenario.simulator.runFor(MAX_FAILOVER_TIME);
        assertThat(scenario.cluster.getView().isWriterOrWorker("ingest-0")).isFalse();
        scenario.trainRange(0, 20);
    }

    @Test
    void trainersWhoseDataLoopsAreAllBusyKeepTheirWork() {
        var scenario = startCluster(ClusterSpec.DEFAULT);

        for (SimulatedNode trainer : scenario.cluster.listNodes(Role.TRAINER)) {
            trainer.getProcess().pauseDataLoops();
            scenario.simulator.runFor(ofMillis(300));
        }

        for (int index = 0; index < 30; index++) {
            scenario.simulator.runFor(ofMillis(100));
            assertThat(scenario.cluster.getView().listMembers(Role.TRAINER)).noneMatch(Member::getSlow);
        }
    }

    private static Scenario startCluster(ClusterSpec spec) {
        var scenario = Scenario.startIdle(spec);
        scenario.traffic.enableBatchRouting();
        scenario.measureMaxVisibility(scenario.cluster.listNodes(Role.REPLICA), ofSeconds(1));
        return scenario;
    }

    private static void cutLinks(Scenario scenario, SimulatedNode node, List<SimulatedNode> peers) {
        peers.stream()
                .filter(peer -> !peer.equals(node))
                .forEach(peer -> scenario.network.setPartitioned(node.getProcess(), peer.getProcess(), true));
    }

    private static void assertFailover(Scenario scenario) {
        assertThat(scenario.measureMaxVisibility(scenario.cluster.listNodes(Role.REPLICA), ofSeconds(5)))
                .isLessThan(MAX_FAILOVER_TIME);
    }
}
