package dev.tuvalu.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.testkit.SimulatedProcess;
import dev.tuvalu.testkit.StoreConditions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverTest {
    enum Fault {
        KILL,
        PAUSE,
        NETWORK_ISOLATION,
        FULL_ISOLATION,
        IMMEDIATE_RESTART
    }

    static Stream<Arguments> listNodeFaults() {
        return Stream.of(
                        "coordinator-0",
                        "coordinator-1",
                        "coordinator-2",
                        "ingest-0",
                        "ingest-1",
                        "trainer-0",
                        "trainer-1",
                        "trainer-2",
                        "replica-0")
                .flatMap(node -> Stream.of(Fault.values()).map(fault -> Arguments.of(node, fault)));
    }

    @Test
    void eventIsVisibleEverywhereWithin100MillisecondsWithoutFaults() {
        var scenario = Scenario.startWithTraffic(ClusterSpec.DEFAULT);

        assertThat(scenario.measureMaxVisibility(scenario.cluster.listNodes(Role.REPLICA), ofSeconds(5)))
                .isLessThan(ofMillis(100));
        scenario.verifyConvergence();
    }

    @ParameterizedTest
    @MethodSource("listNodeFaults")
    void everyEventIsAcknowledgedAndVisibleWithin3SecondsOfAnyOneFault(String nodeName, Fault fault) {
        var scenario = Scenario.startWithTraffic(ClusterSpec.DEFAULT.withOverrides("serving.relay_fanout=2"));
        SimulatedNode node = scenario.cluster.getNode(nodeName);
        List<SimulatedNode> replicas = scenario.listReplicasExcept(node);
        List<Throwable> failures = scenario.collectScoringFailures(() -> replicas);

        injectFault(scenario, node.getProcess(), fault);

        assertThat(scenario.measureMaxVisibility(replicas, ofSeconds(6))).isLessThan(ofSeconds(3));
        assertThat(failures).isEmpty();
    }

    @Test
    void secondTrainerIsReadyOnlyWithAStandbyOfEveryShard() {
        var scenario = Scenario.startWithTraffic(
                new ClusterSpec(2, 2, 3, ClusterSpec.DEFAULT.overrides()).withOverrides("controller.replica_grace=2s"));
        SimulatedNode late = scenario.cluster.getNode("trainer-1");
        late.getProcess().crash();
        scenario.cluster.runUntil(
                "no shard has a standby",
                () -> scenario.cluster.getView().getPlacement().getShardsList().stream()
                        .allMatch(shard -> shard.getStandbysCount() == 0),
                Scenario.TIMEOUT);

        late.getProcess().restart();
        scenario.cluster.runUntil(
                "the trainer is ready", () -> late.getAdmin().getStatus().getReady(), Scenario.TIMEOUT);

        assertThat(late.getAdmin().getStatus().getShardsList()).hasSize(4);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ingest-0", "trainer-0"})
    void writerWithoutStorageLosesItsWork(String nodeName) {
        var scenario = Scenario.startWithTraffic(ClusterSpec.DEFAULT);

        scenario.simulator
                .getLedgerStore()
                .getConditions()
                .setDisconnected(scenario.cluster.getNode(nodeName).getProcess(), true);

        assertThat(scenario.measureMaxVisibility(scenario.cluster.listNodes(Role.REPLICA), ofSeconds(6)))
                .isLessThan(ofSeconds(3));
    }

    @ParameterizedTest
    @ValueSource(strings = {"ingest-0", "trainer-0"})
    void writerWhoseAppendsGetNoResponseLosesItsWorkWithin3SecondsAndDoesNotGetItBack(String nodeName) {
        var scenario = Scenario.startWithTraffic(ClusterSpec.DEFAULT);
        List<SimulatedNode> replicas = scenario.cluster.listNodes(Role.REPLICA);

        scenario.simulator
                .getLedgerStore()
                .getConditions()
                .suspendClient(scenario.cluster.getNode(nodeName).getProcess());

        assertThat(scenario.measureMaxVisibility(replicas, ofSeconds(4))).isLessThan(ofSeconds(3));
        assertThat(scenario.measureMaxVisibility(replicas, ofSeconds(20))).isLessThan(ofSeconds(1));
    }

    @ParameterizedTest
    @ValueSource(strings = {"ingest-0", "trainer-0"})
    void writerGetsWorkAgainOnceItReachesStorage(String nodeName) {
        var scenario = Scenario.startWithTraffic(ClusterSpec.DEFAULT);
        StoreConditions conditions = scenario.simulator.getLedgerStore().getConditions();
        conditions.setDisconnected(scenario.cluster.getNode(nodeName).getProcess(), true);
        scenario.simulator.runFor(ofSeconds(25));
        assertThat(writesLog(scenario, nodeName)).isFalse();

        conditions.heal();

        scenario.cluster.runUntil("the writer has work", () -> writesLog(scenario, nodeName), ofSeconds(10));
    }

    @ParameterizedTest
    @CsvSource({"1, 400", "1, 1000", "1, 2500", "700, 800"})
    void slowStorageMovesNoLog(int minDelayMillis, int maxDelayMillis) {
        var scenario = Scenario.startWithTraffic(ClusterSpec.DEFAULT);
        Placement before = scenario.cluster.getView().getPlacement();

        scenario.simulator
                .getLedgerStore()
                .getConditions()
                .setDelayRange(ofMillis(minDelayMillis), ofMillis(maxDelayMillis));
        scenario.simulator.runFor(ofSeconds(60));

        Placement after = scenario.cluster.getView().getPlacement();
        assertThat(after.getPartitionsList()).isEqualTo(before.getPartitionsList());
        assertThat(after.getShardsList()).isEqualTo(before.getShardsList());
    }

    @ParameterizedTest
    @ValueSource(strings = {"ingest-0", "trainer-0"})
    void pausedWriterThatWakesWithoutNewsOrFencesChangesNothing(String nodeName) {
        var scenario = Scenario.startWithTraffic(ClusterSpec.DEFAULT);
        SimulatedProcess writer = scenario.cluster.getNode(nodeName).getProcess();
        writer.pause();
        scenario.cluster
                .listNodes(Role.COORDINATOR)
                .forEach(node -> scenario.network.setPartitioned(node.getProcess(), writer, true));
        scenario.simulator.runFor(ofSeconds(5));

        scenario.simulator.getLedgerStore().forgetFences();
        writer.resume();

        assertThat(scenario.measureMaxVisibility(scenario.cluster.listNodes(Role.REPLICA), ofSeconds(5)))
                .isLessThan(ofSeconds(1));
        scenario.network.heal();
        scenario.verifyConvergence();
    }

    @Test
    void trainingContinuesWithoutCoordinatorsAndMetadataStore() {
        var scenario = Scenario.startWithTraffic(ClusterSpec.DEFAULT);

        scenario.crashNodes(Role.COORDINATOR);
        scenario.simulator.getMetadataStore().getConditions().setUnavailable(true);

        assertThat(scenario.measureMaxVisibility(scenario.cluster.listNodes(Role.REPLICA), ofSeconds(40)))
                .isLessThan(ofMillis(100));
    }

    @Test
    void powerLossOnAllNodesLosesNothing() {
        var scenario = Scenario.startWithTraffic(
                ClusterSpec.DEFAULT.withOverrides("checkpoint.interval=1s", "log.ledger_max_age=500ms"));
        scenario.simulator.runFor(ofSeconds(5));

        scenario.cluster.listNodes().forEach(node -> node.getProcess().restart());

        scenario.simulator.runFor(ofSeconds(5));
        scenario.verifyConvergence();
    }

    private static boolean writesLog(Scenario scenario, String nodeName) {
        Placement placement = scenario.cluster.getView().getPlacement();
        return placement.getPartitionsList().stream()
                        .anyMatch(partition -> partition.getLeader().equals(nodeName))
                || placement.getShardsList().stream()
                        .anyMatch(shard -> shard.getOwner().equals(nodeName));
    }

    private static void injectFault(Scenario scenario, SimulatedProcess process, Fault fault) {
        switch (fault) {
            case KILL -> process.crash();
            case PAUSE -> process.pause();
            case IMMEDIATE_RESTART -> process.restart();
            case NETWORK_ISOLATION -> scenario.network.setIsolated(process, true);
            case FULL_ISOLATION -> {
                scenario.network.setIsolated(process, true);
                scenario.simulator.getLedgerStore().getConditions().setDisconnected(process, true);
                scenario.simulator.getMetadataStore().getConditions().setDisconnected(process, true);
            }
        }
    }
}
