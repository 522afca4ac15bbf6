package dev.tuvalu.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.CheckStopRequest;
import dev.tuvalu.api.v1.ClusterHealth;
import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.core.data.EnumNames;
import dev.tuvalu.core.proto.ClusterRecord;
import dev.tuvalu.core.proto.Overview;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.proto.ShardAssignment;
import dev.tuvalu.core.service.AdminService;
import dev.tuvalu.monitoring.HealthCause;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every node reaches the same verdict from its placement, which is what its metrics and {@code /readyz} report. */
class HealthTest {
    private static final Duration DETECTION_TIMEOUT = ofSeconds(15);

    private Scenario scenario = Scenario.startIdle(ClusterSpec.DEFAULT);

    @ParameterizedTest
    @ValueSource(strings = {"coordinator-1", "ingest-1", "trainer-1", "replica-1"})
    void lostNodeIsNamedAfterEveryOtherNodeHasRestartedUntilItIsRemoved(String name) {
        awaitHealthy();
        SimulatedNode lost = scenario.cluster.getNode(name);
        lost.getProcess().crash();
        scenario.cluster.listNodes().stream()
                .filter(node -> !node.equals(lost))
                .forEach(node -> node.getProcess().restart());
        scenario.awaitStableCluster();
        scenario.simulator.runFor(ofSeconds(60));

        assertThat(awaitReason(HealthCause.NODE_MISSING)).endsWith(": " + name);
        assertThat(getAdmin().getVerdict().getVerdict()).isEqualTo("degraded");

        Scenario.assertFailsWith(ErrorCode.INVALID_ARGUMENT, () -> getAdmin().removeNode("trainer-0"));
        scenario.cluster.runUntil("the node is removed", () -> getAdmin().removeNode(name), ofSeconds(2));
        if (name.startsWith("coordinator")) {
            // It still counts toward the size of the quorum.
            scenario.simulator.runFor(ofSeconds(10));
            assertThat(awaitReason(HealthCause.NODE_MISSING)).startsWith("Listed in cluster.coordinators");
        } else {
            awaitHealthy();
        }

        lost.getProcess().restart();
        scenario.awaitStableCluster();
        lost.getProcess().crash();
        assertThat(awaitReason(HealthCause.NODE_MISSING)).endsWith(": " + name);
    }

    @ParameterizedTest
    @ValueSource(strings = {"coordinator-1", "ingest-1", "trainer-1", "replica-1"})
    void slowNodeIsNamedUntilItsProbationEnds(String name) {
        awaitHealthy();
        SimulatedNode node = scenario.cluster.getNode(name);

        SlowNodeTest.Slowness.DELAY.setActive(scenario, node, true);

        assertThat(awaitReason(HealthCause.NODE_SLOW)).endsWith(": " + name);
        assertThat(collectOverview().getRolesList()).allMatch(role -> role.getReadyCount() == role.getNodeCount());

        SlowNodeTest.Slowness.DELAY.setActive(scenario, node, false);
        scenario.simulator.runFor(ofSeconds(15));
        awaitHealthy();
    }

    @ParameterizedTest
    @ValueSource(strings = {"ingest-1", "trainer-1", "replica-1"})
    void drainedNodeIsForgotten(String name) {
        SimulatedNode node = scenario.cluster.getNode(name);
        scenario.cluster.runUntil(
                "the node is drained", () -> node.getAdmin().drainNode().getDrained(), Scenario.TIMEOUT);

        node.requestStop();
        scenario.simulator.runFor(ofSeconds(10));

        assertThat(node.getProcess().isAlive()).isFalse();
        awaitHealthy();
    }

    @ParameterizedTest
    @ValueSource(strings = {"ingest-0", "trainer-0"})
    void stoppedWriterHandsOverWithoutFailoverPauseAndIsExpectedBack(String name) {
        SimulatedNode node = scenario.cluster.getNode(name);

        node.requestStop();
        scenario.cluster.runUntil("the process exits", () -> !node.getProcess().isAlive(), ofSeconds(3));

        assertThat(scenario.cluster.getView().isWriterOrWorker(name)).isFalse();
        assertThat(scenario.measureMaxVisibility(scenario.cluster.listNodes(Role.REPLICA), ofSeconds(3)))
                .isLessThan(ofMillis(700));
        assertThat(awaitReason(HealthCause.NODE_MISSING)).endsWith(": " + name);
    }

    @Test
    void restartedReplicaLeavesTheTopologyFirstAndMovesNoShard() {
        scenario = Scenario.startIdle(ClusterSpec.DEFAULT.withReplicas(4).withOverrides("serving.copies=2"));
        SimulatedNode replica = scenario.cluster.getNode("replica-1");
        List<List<String>> holders = listShardReplicas();

        replica.requestStop();
        scenario.simulator.runFor(ofSeconds(1));
        assertThat(replica.isReady()).isFalse();
        assertThat(getAdmin().getTopology().getNodesList())
                .filteredOn(node -> !node.getReady())
                .extracting(Topology.Node::getName)
                .containsExactly("replica-1");
        assertThat(scenario.readEveryShard(replica, false).getStale()).isFalse();
        assertThat(listShardReplicas()).isEqualTo(holders);

        scenario.simulator.runFor(ofSeconds(8));
        assertThat(replica.getProcess().isAlive()).isFalse();
        replica.getProcess().restart();
        scenario.awaitStableCluster();
        assertThat(listShardReplicas()).isEqualTo(holders);
    }

    @Test
    void nodesThatStopTogetherDoNotWaitForEachOther() {
        List<SimulatedNode> nodes = scenario.cluster.listNodes().stream()
                .filter(node -> node.getRole() != Role.COORDINATOR)
                .toList();

        nodes.forEach(SimulatedNode::requestStop);

        scenario.cluster.runUntil(
                "all exit",
                () -> nodes.stream().noneMatch(node -> node.getProcess().isAlive()),
                ofSeconds(1));
    }

    @ParameterizedTest
    @CsvSource({"events-1, PARTITION_UNAVAILABLE, partition 1", "deltas-2, SHARD_UNAVAILABLE, shard 2"})
    void stuckRecoveryStaysCriticalWhileItsLogMovesBetweenNodes(String log, HealthCause cause, String subject) {
        scenario.simulator.getLedgerStore().setUnrecoverableLog(log);
        scenario.cluster.listNodes().forEach(node -> node.getProcess().restart());
        awaitReason(cause);
        scenario.simulator.runFor(ofSeconds(10));

        for (int check = 0; check < 600; check++) {
            scenario.simulator.runFor(ofMillis(100));
            assertThat(findReason(getAdmin(), cause))
                    .get()
                    .asString()
                    .contains(subject + ": ", "Cannot recover ledger");
        }

        scenario.simulator.getLedgerStore().setUnrecoverableLog("");
        scenario.awaitStableCluster();
        awaitHealthy();
    }

    @Test
    void lossOfEveryTrainerIsCriticalAndThenSoIsTheAge() {
        scenario.crashNodes(Role.TRAINER);
        scenario.sendBatch(1);

        assertThat(awaitReason(HealthCause.ROLE_UNAVAILABLE)).contains("No trainer");
        awaitReason(HealthCause.TRAINING_BEHIND);
        assertThat(collectOverview().getTrainingDelayMs()).isGreaterThan(5000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 10})
    void overviewShowsNoTrainingDelayWhileEventsAreTrainedAtOnce(int batchesPerRound) {
        for (int round = 0; round < 60; round++) {
            for (int index = 0; index < batchesPerRound; index++) {
                scenario.sendBatch(index);
                scenario.simulator.runFor(ofMillis(100));
            }
            scenario.simulator.runFor(ofMillis(37));
            assertThat(collectOverview().getTrainingDelayMs()).isZero();
        }
    }

    @Test
    void overviewListsALossItsTakeoverAndTheReturnAfterEveryNodeHasRestarted() {
        SimulatedNode trainer = scenario.cluster.getNode("trainer-1");
        trainer.getProcess().crash();
        scenario.simulator.runFor(ofSeconds(30));
        trainer.getProcess().restart();
        scenario.awaitStableCluster();
        scenario.cluster.listNodes().forEach(node -> node.getProcess().restart());
        scenario.awaitStableCluster();

        List<ClusterRecord.Change> changes = collectOverview().getChangesList().reversed().stream()
                .dropWhile(change -> !change.getMessage().equals("Slow: trainer-1"))
                .toList();

        assertThat(changes.get(1).getMessage()).startsWith("Shards moved from trainer-1 to ");
        assertThat(changes).extracting(ClusterRecord.Change::getMessage).contains("Missing: trainer-1");
        assertThat(changes)
                .filteredOn(change -> change.getMessage().equals("No longer missing: trainer-1"))
                .first()
                .satisfies(change -> assertThat(
                                change.getUnixMillis() - changes.getFirst().getUnixMillis())
                        .isBetween(28_000L, 32_000L));
    }

    @Test
    void overviewListsALossOfTheCoordinatorsQuorum() {
        // The simulated metadata store does not depend on the coordinators, so all of them must pause.
        List<SimulatedNode> paused = scenario.cluster.listNodes(Role.COORDINATOR);
        paused.forEach(node -> node.getProcess().pause());
        var _ = awaitReason(HealthCause.NO_CONTROLLER);
        scenario.simulator.runFor(ofSeconds(20));
        paused.forEach(node -> node.getProcess().resume());
        scenario.awaitStableCluster();

        assertThat(collectOverview().getChangesList())
                .extracting(ClusterRecord.Change::getMessage)
                .filteredOn(message -> message.contains("no_controller"))
                .singleElement()
                .asString()
                .matches("Reported: no_controller, for about 2\\d s");
    }

    @Test
    void backlogIsUnknownWithoutIngestNodes() {
        assertThat(collectOverview().hasBacklogBytes()).isTrue();

        scenario.crashNodes(Role.INGEST);

        assertThat(awaitReason(HealthCause.ROLE_UNAVAILABLE)).contains("No ingest node");
        assertThat(collectOverview().hasBacklogBytes()).isFalse();
    }

    @Test
    void nodesWithoutControllerExportNoOtherCause() {
        scenario.crashNodes(Role.COORDINATOR);
        scenario.cluster.getNode("replica-1").getProcess().restart();

        awaitReason(HealthCause.NO_CONTROLLER);

        assertThat(readGauge(scenario.cluster.getNode("replica-0"), HealthCause.NODE_MISSING))
                .isNaN();
        assertThat(collectOverview().getHealth().getReasons(1).getMessage())
                .contains("coordinator-0, coordinator-1, coordinator-2");
    }

    @Test
    void storageProblemsNameTheirNodes() {
        setStorage(0, "writable", "writable", "writable", "writable", "missing");
        assertThat(awaitReason(HealthCause.NODE_MISSING)).endsWith(": storage-4");
        assertThat(getAdmin().getVerdict().getVerdict()).isEqualTo("degraded");

        setStorage(7, "writable", "writable", "read_only", "missing", "missing");
        assertThat(awaitReason(HealthCause.STORAGE_INSUFFICIENT)).startsWith("2 of 5");
        assertThat(awaitReason(HealthCause.STORAGE_READ_ONLY)).endsWith(": storage-2");
        assertThat(awaitReason(HealthCause.DISK_LOW)).contains("storage-2 (100 MiB free");
        assertThat(awaitReason(HealthCause.LEDGERS_UNDER_REPLICATED)).endsWith(": 7");

        setStorage(0, "writable", "writable", "writable");
        awaitHealthy();
    }

    @Test
    void fourStorageNodesOnTwoMachinesAreCritical() {
        scenario = Scenario.startIdle(ClusterSpec.DEFAULT);
        var status = StorageStatus.newBuilder();
        for (int index = 0; index < 4; index++) {
            status.addNodesBuilder()
                    .setName("storage-" + index)
                    .setState("writable")
                    .setMachine("machine-" + index % 2);
        }

        scenario.simulator.getLedgerStore().setStatus(status.build());

        assertThat(awaitReason(HealthCause.STORAGE_INSUFFICIENT)).contains("4 of 4", "machine-0, machine-1");
        assertThat(getAdmin().getVerdict().getVerdict()).isEqualTo("critical");
    }

    @Test
    void evictionsNameTheCapacityAlsoAfterEveryNodeHasRestarted() {
        scenario = Scenario.startIdle(ClusterSpec.DEFAULT.withOverrides("table.max_rows=2000"));
        scenario.trainRange(0, 400);
        scenario.trainRange(400, 800);
        awaitReason(HealthCause.ROWS_EVICTED);

        scenario.cluster.listNodes().forEach(node -> node.getProcess().restart());
        scenario.awaitStableCluster();

        assertThat(awaitReason(HealthCause.ROWS_EVICTED)).contains("2,000 rows", "table.max_rows");
    }

    @Test
    void laggingReplicaIsNamed() {
        scenario.blockSteps(scenario.cluster.getNode("replica-1"), 0);

        assertThat(awaitReason(HealthCause.REPLICA_LAGGING)).endsWith("(on replica-1)");
        assertThat(getAdmin().getVerdict().getVerdict()).isEqualTo("degraded");
    }

    @Test
    void differingSettingIsNamedWithBothValues() {
        scenario.cluster.getNode("trainer-1").restartWithOverrides("features.user.ttl=2s");

        assertThat(awaitReason(HealthCause.SETTINGS_DIFFER))
                .startsWith("features.user.ttl is 2s on trainer-1, but stays 30d");
    }

    @Test
    void slowStorageNodeIsNamed() {
        var status = StorageStatus.newBuilder();
        for (int index = 0; index < 4; index++) {
            status.addNodesBuilder()
                    .setName("storage-" + index)
                    .setState("writable")
                    .setSlow(index == 2);
        }
        scenario.simulator.getLedgerStore().setStatus(status.build());

        assertThat(awaitReason(HealthCause.NODE_SLOW)).endsWith(": storage-2");

        setStorage(0, "writable", "writable", "writable", "writable");
        awaitHealthy();
    }

    @Test
    void checkStopCountsASlowStorageNodeUntilItHasRecovered() {
        var status = StorageStatus.newBuilder();
        for (int index = 0; index < 5; index++) {
            status.addNodesBuilder()
                    .setName("storage-" + index)
                    .setMachine("machine-" + index)
                    .setState("writable")
                    .setSlow(index == 2);
        }
        scenario.simulator.getLedgerStore().setStatus(status.build());
        scenario.simulator.runFor(ofSeconds(4));
        assertThat(listStopRisks("storage-2")).isEmpty();

        status.getNodesBuilder(2).setSlow(false);
        scenario.simulator.getLedgerStore().setStatus(status.build());
        scenario.simulator.runFor(ofSeconds(3));
        assertThat(listStopRisks("storage-0")).anyMatch(risk -> risk.endsWith("storage-2 fail or are late"));

        scenario.simulator.runFor(ofSeconds(5));
        assertThat(listStopRisks("storage-0")).isEmpty();
    }

    @Test
    void checkStopSeesAStorageNodeThatHasJustFailed() {
        setStorage(0, "writable", "writable", "writable", "writable");
        scenario.simulator.runFor(ofSeconds(4));
        assertThat(listStopRisks("storage-0")).isEmpty();

        setStorage(0, "writable", "writable", "missing", "writable");

        assertThat(listStopRisks("storage-0")).anyMatch(risk -> risk.contains("storage-2"));
    }

    @Test
    void ledgerWithoutARunningCopyIsCritical() {
        var status = StorageStatus.newBuilder().setUnavailableLedgerCount(1);
        for (int index = 0; index < 3; index++) {
            status.addNodesBuilder().setName("storage-" + index).setState("writable");
        }
        scenario.simulator.getLedgerStore().setStatus(status.build());

        assertThat(awaitReason(HealthCause.LEDGERS_UNAVAILABLE)).contains("storage node: 1.");
        assertThat(getAdmin().getVerdict().getVerdict()).isEqualTo("critical");
    }

    private List<String> listStopRisks(String name) {
        var request = CheckStopRequest.newBuilder().addNames(name).build();
        return scenario.cluster
                .awaitResult(getAdmin().checkStop(request), Scenario.TIMEOUT)
                .getRisksList();
    }

    private void setStorage(int underReplicatedCount, String... states) {
        var status = StorageStatus.newBuilder().setUnderReplicatedLedgerCount(underReplicatedCount);
        for (String state : states) {
            int index = status.getNodesCount();
            status.addNodesBuilder()
                    .setName("storage-" + index)
                    .setState(state)
                    .setMinFreeBytes(512 << 20)
                    .setFreeBytes(state.equals("read_only") ? 100 << 20 : 1L << 40);
        }
        scenario.simulator.getLedgerStore().setStatus(status.build());
    }

    @Test
    void rowCountIncludesTheRowsThatScorersLack() {
        scenario = Scenario.startIdle(ClusterSpec.DEFAULT.withOverrides(
                "serving.copies=1", "serving.scorers=replica-0", "serving.active_rows=4"));
        Token token = scenario.sendBatch(LongStream.range(0, 100).toArray());
        scenario.cluster.runUntil(
                "the batch is trained", () -> scenario.cluster.getHistory().isTrained(token), Scenario.TIMEOUT);
        scenario.simulator.runFor(ofSeconds(3));

        assertThat(collectOverview().getHealth().getRowCount()).isEqualTo(400);
    }

    @Test
    void healthCallNamesAnIdleTrainerThatIsCutOffFromStorage() {
        var trainer = scenario.cluster.getNode("trainer-0").getProcess();
        scenario.simulator.getLedgerStore().getConditions().setDisconnected(trainer, true);
        scenario.simulator.runFor(ofSeconds(25));

        assertThat(scenario.cluster
                        .awaitResult(getAdmin().collectHealth(), Scenario.TIMEOUT)
                        .getReasonsList())
                .anyMatch(reason -> reason.getMessage().endsWith("trainer-0"));
    }

    private void awaitHealthy() {
        scenario.cluster.runUntil(
                "every node finds the cluster healthy",
                () -> streamObservers()
                        .allMatch(node ->
                                node.getAdmin().getVerdict().getVerdict().equals("healthy")),
                DETECTION_TIMEOUT);
    }

    /** Waits until every node has the cause in its verdict and its metrics, and returns the message. */
    private String awaitReason(HealthCause cause) {
        scenario.cluster.runUntil(
                "every node reports " + cause,
                () -> streamObservers().allMatch(node -> readGauge(node, cause) == 1),
                DETECTION_TIMEOUT);
        return findReason(getAdmin(), cause).orElseThrow();
    }

    private Stream<SimulatedNode> streamObservers() {
        return scenario.cluster.listNodes().stream()
                .filter(node ->
                        node.getRole() != Role.COORDINATOR && node.getProcess().isAlive());
    }

    private static Optional<String> findReason(AdminService admin, HealthCause cause) {
        return admin.getVerdict().getReasonsList().stream()
                .filter(cause::matches)
                .map(ClusterHealth.Reason::getMessage)
                .findFirst();
    }

    private static double readGauge(SimulatedNode node, HealthCause cause) {
        return node.getProcess()
                .getContext()
                .metrics()
                .get("tuvalu.cluster.unhealthy")
                .tag("cause", EnumNames.formatName(cause))
                .gauge()
                .value();
    }

    private Overview collectOverview() {
        scenario.simulator.runFor(ofSeconds(1));
        return scenario.cluster.awaitResult(getAdmin().getOverview(), Scenario.TIMEOUT);
    }

    private List<List<String>> listShardReplicas() {
        return scenario.cluster.getView().getPlacement().getShardsList().stream()
                .<List<String>>map(ShardAssignment::getReplicasList)
                .toList();
    }

    private AdminService getAdmin() {
        return scenario.cluster.getNode("replica-0").getAdmin();
    }
}
