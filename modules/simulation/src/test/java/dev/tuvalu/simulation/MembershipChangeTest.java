package dev.tuvalu.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.proto.ShardAssignment;
import dev.tuvalu.core.service.AdminService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipChangeTest {
    private static final ClusterSpec SPEC = ClusterSpec.DEFAULT.withReplicas(6).withOverrides("cluster.shards=8");

    @ParameterizedTest
    @ValueSource(strings = {"serving.relay_fanout=2", "serving.copies=1", "serving.copies=2"})
    void rollingRestartFailsNoRequestAndKeepsFreshnessUnder1Second(String override) {
        var scenario = Scenario.startWithTraffic(SPEC.withOverrides(override));
        var serving = new ArrayList<>(scenario.cluster.listNodes(Role.REPLICA));
        List<Throwable> failures = scenario.collectScoringFailures(() -> serving);

        for (SimulatedNode node : scenario.cluster.listNodes()) {
            boolean wasServing = serving.remove(node);
            while (node.getRole() != Role.COORDINATOR
                    && !node.getAdmin().drainNode().getDrained()) {
                assertFreshness(scenario, serving, "draining " + node);
            }
            node.getProcess().restart();
            do {
                assertFreshness(scenario, serving, "restarting " + node);
            } while (!node.isReady());
            if (wasServing) {
                serving.add(node);
            }
            assertThat(failures).as("failures at " + node).isEmpty();
        }
        scenario.verifyConvergence();
    }

    @ParameterizedTest
    @CsvSource({"ingest, storage", "trainer, storage", "trainer, replicas"})
    void drainWaitsWhileTheOnlySuccessorIsCutOff(String role, String peers) {
        var scenario = Scenario.startWithTraffic(new ClusterSpec(2, 2, 2, ClusterSpec.DEFAULT.overrides()));
        List<SimulatedNode> replicas = scenario.cluster.listNodes(Role.REPLICA);
        var conditions = scenario.simulator.getLedgerStore().getConditions();
        var successor = scenario.cluster.getNode(role + "-1").getProcess();
        AdminService admin = scenario.cluster.getNode(role + "-0").getAdmin();
        conditions.setDisconnected(successor, peers.equals("storage"));
        replicas.forEach(
                replica -> scenario.network.setPartitioned(successor, replica.getProcess(), peers.equals("replicas")));
        scenario.simulator.runFor(ofSeconds(22));
        assertThat(admin.getVerdict().getReasonsList())
                .anyMatch(reason -> reason.getMessage().endsWith(role + "-1"));

        var _ = admin.drainNode();

        assertThat(scenario.measureMaxVisibility(replicas, ofSeconds(3))).isLessThan(ofSeconds(1));
        assertThat(admin.drainNode().getDrained()).isFalse();
        assertThat(admin.getVerdict().getReasonsList())
                .anyMatch(reason -> reason.getCause().equals("drain_blocked"));
        conditions.heal();
        scenario.network.heal();
        scenario.cluster.runUntil("the drain finishes", () -> admin.drainNode().getDrained(), Scenario.TIMEOUT);
    }

    @Test
    void drainWaitsWhileTheOnlySuccessorWasCutOffWhenIdle() {
        var scenario = Scenario.startWithTraffic(ClusterSpec.DEFAULT.withOverrides("cluster.partitions=1"));
        var status = StorageStatus.newBuilder();
        for (int index = 0; index < 3; index++) {
            status.addNodesBuilder().setName("storage-" + index).setState("writable");
        }
        scenario.simulator.getLedgerStore().setStatus(status.build());
        String leader =
                scenario.cluster.getView().getPlacement().getPartitions(0).getLeader();
        var successor = scenario.cluster
                .getNode(leader.equals("ingest-0") ? "ingest-1" : "ingest-0")
                .getProcess();
        AdminService admin = scenario.cluster.getNode(leader).getAdmin();
        scenario.simulator.getLedgerStore().getConditions().setDisconnected(successor, true);
        scenario.simulator.runFor(ofSeconds(22));

        var _ = admin.drainNode();
        scenario.simulator.runFor(ofSeconds(1));

        assertThat(admin.drainNode().getDrained()).as("the drain has finished").isFalse();
    }

    @Test
    void stoppingOwnerWaitsForItsLaggingStandby() {
        var scenario = Scenario.startWithTraffic(new ClusterSpec(2, 2, 2, ClusterSpec.DEFAULT.overrides()));
        ShardAssignment shard = scenario.cluster.getView().getShard(0);
        scenario.blockSteps(scenario.cluster.getNode(shard.getStandbys(0)), 0);
        scenario.simulator.runFor(ofSeconds(3));

        scenario.cluster.getNode(shard.getOwner()).requestStop();
        scenario.simulator.runFor(ofSeconds(3));

        assertThat(scenario.cluster.getView().getShard(0).getOwner()).isEqualTo(shard.getOwner());
        scenario.network.heal();
        assertThat(scenario.measureMaxVisibility(scenario.cluster.listNodes(Role.REPLICA), ofSeconds(6)))
                .isLessThan(ofSeconds(1));
        assertThat(scenario.cluster.getView().getShard(0).getOwner()).isEqualTo(shard.getStandbys(0));
    }

    @Test
    void drainWaitsForASuccessorWhoseCopyHasStoppedWithinMaxLag() {
        var scenario = Scenario.startWithTraffic(ClusterSpec.DEFAULT.withReplicas(2));
        AdminService admin = scenario.cluster.getNode("replica-0").getAdmin();
        scenario.blockSteps(scenario.cluster.getNode("replica-1"), 0);
        scenario.simulator.runFor(ofSeconds(4));

        var _ = admin.drainNode();
        scenario.simulator.runFor(ofSeconds(3));

        assertThat(admin.drainNode().getDrained()).isFalse();
        scenario.network.heal();
        scenario.cluster.runUntil("the drain finishes", () -> admin.drainNode().getDrained(), Scenario.TIMEOUT);
    }

    @Test
    void drainedReplicaIsNotMissingAlthoughItsCopiesWereOfferedAgain() {
        var scenario = Scenario.startIdle(ClusterSpec.DEFAULT.withReplicas(2));
        SimulatedNode drained = scenario.cluster.getNode("replica-0");
        SimulatedNode successor = scenario.cluster.getNode("replica-1");
        scenario.cluster.runUntil(
                "the drain finishes", () -> drained.getAdmin().drainNode().getDrained(), Scenario.TIMEOUT);
        scenario.blockSteps(successor, 0);
        scenario.cluster.runUntil(
                "its copy is offered again", () -> scenario.cluster.getView().hasWork("replica-0"), Scenario.TIMEOUT);

        drained.getProcess().crash();
        scenario.simulator.runFor(ofSeconds(5));

        assertThat(scenario.cluster.getView().findMember("replica-0")).isNull();
        assertThat(scenario.cluster.getView().isMissing("replica-0")).isFalse();
    }

    @ParameterizedTest
    @EnumSource(names = {"INGEST", "TRAINER"})
    void joiningNodeReceivesNoLogUntilItsStorageClientWorks(Role role) {
        var scenario = Scenario.startWithTraffic(SPEC.withOverrides("cluster.partitions=4"));
        List<SimulatedNode> replicas = scenario.cluster.listNodes(Role.REPLICA);
        var conditions = scenario.simulator.getLedgerStore().getConditions();

        SimulatedNode node = scenario.cluster.addNode(role);
        conditions.setDisconnected(node.getProcess(), true);

        assertThat(scenario.measureMaxVisibility(replicas, ofSeconds(10))).isLessThan(ofSeconds(1));
        assertThat(node.isReady()).isFalse();
        conditions.heal();
        assertThat(scenario.measureMaxVisibility(replicas, ofSeconds(20))).isLessThan(ofSeconds(1));
        assertThat(node.getAdmin().getStatus().getPartitionsCount()).isPositive();
    }

    @ParameterizedTest
    @EnumSource(names = {"INGEST", "TRAINER", "REPLICA"})
    void joiningNodeReceivesWorkWithoutAFailedRequest(Role role) {
        var scenario = Scenario.startWithTraffic(SPEC.withOverrides("serving.copies=2", "cluster.partitions=4"));
        List<SimulatedNode> replicas = scenario.cluster.listNodes(Role.REPLICA);
        List<Throwable> failures = scenario.collectScoringFailures(() -> replicas);

        SimulatedNode node = scenario.cluster.addNode(role);

        assertThat(scenario.measureMaxVisibility(replicas, ofSeconds(10))).isLessThan(ofSeconds(1));
        StatusResponse status = node.getAdmin().getStatus();
        assertThat(status.getShardsCount() + status.getPartitionsCount()).isPositive();
        assertThat(failures).isEmpty();
        scenario.verifyConvergence();
    }

    @Test
    void pausedReplicaDelaysPartitionedReadsByLessThan50Milliseconds() {
        var scenario = Scenario.startWithTraffic(SPEC.withOverrides("serving.copies=2"));
        SimulatedNode paused = scenario.cluster.getNode("replica-0");

        paused.getProcess().pause();

        for (int round = 0; round < 50; round++) {
            for (SimulatedNode replica : scenario.listReplicasExcept(paused)) {
                ScoreRequest request =
                        scenario.requests.createFullScoreRequest().build();
                scenario.cluster.awaitResult(
                        scenario.cluster.getClient().scoreCandidates(replica, request), ofMillis(40));
            }
            scenario.simulator.runFor(ofMillis(50));
        }
    }

    @Test
    void pausedReplicaDelaysAReadThatMayWaitForItsTokenByLessThan1Second() {
        var scenario = Scenario.startIdle(SPEC.withOverrides("serving.copies=2"));
        SimulatedNode paused = scenario.cluster.getNode("replica-0");
        ScoreRequest request = scenario.requests
                .createFullScoreRequest()
                .setMinToken(scenario.sendBatch(1).encode())
                .setMaxWaitMs(10_000)
                .build();

        paused.getProcess().pause();

        scenario.listReplicasExcept(paused).stream()
                .map(replica -> scenario.cluster.getClient().scoreCandidates(replica, request))
                .toList()
                .forEach(response -> assertThat(scenario.cluster
                                .awaitResult(response, ofSeconds(1))
                                .getTokenReflected())
                        .isTrue());
    }

    private static void assertFreshness(Scenario scenario, List<SimulatedNode> replicas, String phase) {
        assertThat(scenario.simulator.getNanos())
                .as(phase)
                .isLessThan(Duration.ofMinutes(3).toNanos());
        assertThat(scenario.measureMaxVisibility(replicas, ofSeconds(1)))
                .as(phase)
                .isLessThan(ofSeconds(1));
    }

    @Test
    void shardsThatMoveToAReplicaHaveAKnownAgeAtOnce() {
        var scenario = Scenario.startWithTraffic(
                ClusterSpec.DEFAULT.withReplicas(4).withOverrides("serving.copies=2", "controller.replica_grace=1s"));
        SimulatedNode lost = scenario.cluster.getNode("replica-0");
        List<SimulatedNode> others = scenario.listReplicasExcept(lost);
        others.forEach(
                replica -> scenario.delayMessages(scenario.cluster.listNodes(Role.INGEST), replica, ofMillis(700)));
        var ages = new ArrayList<Long>();
        scenario.traffic.repeatAction(
                ofMillis(20),
                () -> others.forEach(replica -> {
                    var _ = scenario.cluster
                            .getClient()
                            .scoreCandidates(
                                    replica,
                                    scenario.requests.createFullScoreRequest().build())
                            .thenAccept(response -> ages.add((long) response.getAgeMs()));
                }));

        lost.getProcess().crash();
        scenario.simulator.runFor(ofSeconds(8));

        assertThat(ages).isNotEmpty().allMatch(ageMillis -> ageMillis < 3000);
    }
}
