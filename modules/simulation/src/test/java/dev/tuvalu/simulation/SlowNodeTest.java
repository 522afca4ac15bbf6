package dev.tuvalu.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.proto.ShardAssignment;
import dev.tuvalu.testkit.CpuThrottle;
import dev.tuvalu.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

class SlowNodeTest {
    private static final ClusterSpec SPEC = ClusterSpec.DEFAULT.withReplicas(7).withOverrides("serving.relay_fanout=2");
    private static final Duration HEALTHY_VISIBILITY = ofMillis(60);

    enum Slowness {
        FIFTH_OF_THE_CPU,
        DELAY,
        LOSS,
        HIGH_LOSS;

        void setActive(Scenario scenario, SimulatedNode node, boolean isActive) {
            SimulatedProcess process = node.getProcess();
            switch (this) {
                case FIFTH_OF_THE_CPU ->
                    process.throttleCpu(isActive ? new CpuThrottle(ofMillis(30), ofMillis(150)) : CpuThrottle.NONE);
                case DELAY -> scenario.network.setSendDelay(process, ofMillis(isActive ? 100 : 0));
                case LOSS -> scenario.network.setPacketLoss(process, isActive ? 0.02 : 0);
                case HIGH_LOSS -> scenario.network.setPacketLoss(process, isActive ? 0.05 : 0);
            }
        }
    }

    static Stream<Arguments> listSlowNodes() {
        return Stream.of("ingest-0", "trainer-0", "replica-0")
                .flatMap(node -> Stream.of(Slowness.values()).map(slowness -> Arguments.of(node, slowness)));
    }

    @ParameterizedTest
    @MethodSource("listSlowNodes")
    void slowNodeLosesItsWorkWithin3SecondsAndRegainsItAfterItsRecovery(String name, Slowness slowness) {
        var scenario = startBusyCluster(1);
        SimulatedNode slow = scenario.cluster.getNode(name);

        slowness.setActive(scenario, slow, true);
        scenario.simulator.runFor(ofSeconds(3));

        assertThat(scenario.cluster.getView().isSlow(name)).isTrue();
        assertThat(scenario.cluster.getView().isWriterOrWorker(name)).isFalse();
        assertThat(measureVisibility(scenario, slow, ofSeconds(3))).isLessThan(HEALTHY_VISIBILITY);

        slowness.setActive(scenario, slow, false);
        assertThat(measureVisibility(scenario, slow, ofSeconds(22))).isLessThan(ofMillis(200));
        assertThat(scenario.cluster.getView().isSlow(name)).isFalse();
        assertThat(scenario.cluster.getView().isWriterOrWorker(name)).isEqualTo(slow.getRole() != Role.REPLICA);
        scenario.verifyConvergence();
    }

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("seeds", 20));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void ingestNodeWithPacketLossLosesItsPartitionsWithin3Seconds(long seed) {
        var scenario = startBusyCluster(seed);

        Slowness.LOSS.setActive(scenario, scenario.cluster.getNode("ingest-0"), true);
        scenario.simulator.runFor(ofSeconds(3));

        assertThat(scenario.cluster.getView().isSlow("ingest-0")).isTrue();
        assertThat(scenario.cluster.getView().isWriterOrWorker("ingest-0")).isFalse();
    }

    @Test
    void slowControllerNamesAnother() {
        var scenario = Scenario.startWithTraffic(SPEC);
        String controller = scenario.cluster.getView().getPlacement().getController();

        Slowness.DELAY.setActive(scenario, scenario.cluster.getNode(controller), true);
        scenario.simulator.runFor(ofSeconds(3));

        Placement placement = scenario.cluster.getView().getPlacement();
        assertThat(placement.getController()).isNotEqualTo(controller);
        assertThat(placement.getMembersList())
                .filteredOn(Member::getSlow)
                .extracting(Member::getName)
                .containsExactly(controller);
    }

    @ParameterizedTest
    @EnumSource(names = {"FIFTH_OF_THE_CPU", "DELAY"})
    void nothingMovesWhenAllNodesAreEquallySlow(Slowness slowness) {
        var scenario = Scenario.startWithTraffic(SPEC);
        Placement before = scenario.cluster.getView().getPlacement();

        scenario.cluster.listNodes().forEach(node -> slowness.setActive(scenario, node, true));
        scenario.simulator.runFor(ofSeconds(30));

        Placement after = scenario.cluster.getView().getPlacement();
        assertThat(after.getPartitionsList()).isEqualTo(before.getPartitionsList());
        assertThat(after.getShardsList()).isEqualTo(before.getShardsList());
    }

    @ParameterizedTest
    @CsvSource({"5, 1", "20, 3", "40, 5"})
    void intermittentlySlowTrainerCausesFewHandOvers(int healthySeconds, int maxHandOverCount) {
        var scenario = Scenario.startIdle(ClusterSpec.DEFAULT);
        SimulatedNode slow = scenario.cluster.getNode("trainer-0");
        List<ShardAssignment> before = scenario.cluster.getView().getPlacement().getShardsList();

        for (int round = 0; round < 8; round++) {
            Slowness.FIFTH_OF_THE_CPU.setActive(scenario, slow, true);
            scenario.simulator.runFor(ofSeconds(3));
            Slowness.FIFTH_OF_THE_CPU.setActive(scenario, slow, false);
            scenario.simulator.runFor(ofSeconds(healthySeconds));
        }

        for (int shard = 0; shard < before.size(); shard++) {
            assertThat(scenario.cluster.getView().getShard(shard).getEpoch()
                            - before.get(shard).getEpoch())
                    .isLessThanOrEqualTo(maxHandOverCount);
        }
        assertThat(scenario.cluster.getView().isSlow(slow.getName())).isTrue();
    }

    private static Scenario startBusyCluster(long seed) {
        var scenario = Scenario.startIdle(seed, SPEC);
        scenario.traffic.enableBatchRouting();
        scenario.traffic.repeatAction(ofMillis(8), () -> {
            var _ = scenario.traffic.sendBatch(scenario.requests.drawBatch(1).build());
        });
        scenario.simulator.runFor(ofSeconds(1));
        return scenario;
    }

    private static Duration measureVisibility(Scenario scenario, SimulatedNode slow, Duration duration) {
        return scenario.measureMaxVisibility(scenario.listReplicasExcept(slow), duration);
    }
}
