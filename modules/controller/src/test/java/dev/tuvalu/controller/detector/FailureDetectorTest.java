package dev.tuvalu.controller.detector;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.controller.ControllerFixture;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.testkit.CpuThrottle;
import dev.tuvalu.testkit.SimulatedNetwork;
import dev.tuvalu.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Busy clusters with a round trip of 2 ms. All durations are simulated, and {@code -Dseeds=N} sets the number of runs, and {@code -Dseconds=N} the length of equal faults. */
final class FailureDetectorTest {
    private static final long SEED_COUNT = Long.getLong("seeds", 10);

    enum Fault {
        KILL,
        PAUSE,
        ISOLATION,
        FIFTH_OF_THE_CPU,
        DELAY,
        LOSS;

        void injectInto(ControllerFixture fixture, String name) {
            SimulatedProcess process = fixture.getProcess(name);
            SimulatedNetwork network = fixture.simulator.getNetwork();
            switch (this) {
                case KILL -> process.crash();
                case PAUSE -> process.pause();
                case ISOLATION -> network.setIsolated(process, true);
                case FIFTH_OF_THE_CPU -> process.throttleCpu(new CpuThrottle(ofMillis(20), ofMillis(100)));
                case DELAY -> network.setSendDelay(process, ofMillis(100));
                case LOSS -> network.setPacketLoss(process, 0.02);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"KILL, 60", "PAUSE, 250", "ISOLATION, 250", "FIFTH_OF_THE_CPU, 500", "DELAY, 500", "LOSS, 3000"})
    void everyNodeLearnsInTimeThatOnlyTheFaultyWriterHasLostItsWork(Fault fault, long maxMillis) {
        var millis = new LongSummaryStatistics();
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            var fixture = startBusyCluster(seed);
            List<String> names = List.of(seed % 2 == 0 ? "trainer-0" : "ingest-0");
            millis.accept(measureDetection(fixture, fault, names).toMillis());
            fixture.simulator.runFor(ofSeconds(4));
            assertThat(listEverSlowNames(fixture)).as("seed=%d", seed).isEqualTo(names);
        }
        System.out.printf("fault=%s failoverMillis=%s%n", fault, millis);
        assertThat(millis.getMax()).isLessThanOrEqualTo(maxMillis);
    }

    @Test
    @ExpectedToFail(
            value = "In about one seed of 130, too few packets are lost within 3 s",
            withExceptions = AssertionError.class)
    void packetLossIsDetectedWithin3SecondsInEverySeed() {
        for (long seed = 0; seed < 2000; seed++) {
            List<String> names = List.of(seed % 2 == 0 ? "trainer-0" : "ingest-0");

            assertThat(measureDetection(startBusyCluster(seed), Fault.LOSS, names))
                    .as("seed=%d", seed)
                    .isLessThanOrEqualTo(ofSeconds(3));
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"KILL", "PAUSE", "ISOLATION"})
    void lossOfTheActingControllerDoesNotDelayAFailover(Fault fault) {
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            var fixture = startBusyCluster(seed);
            assertThat(measureDetection(
                            fixture, fault, List.of(fixture.getPlacement().getController(), "trainer-0")))
                    .isLessThan(ofMillis(250));
        }
    }

    @Test
    void findsTenConsecutivePausedReplicasOfSixty() {
        var fixture = startBusyCluster(1);
        fixture.startNodes("replica-extra", 57);
        fixture.simulator.runFor(ofSeconds(4));
        List<String> names = IntStream.range(10, 20)
                .mapToObj(index -> "replica-extra-" + index)
                .toList();

        assertThat(measureDetection(fixture, Fault.PAUSE, names)).isLessThan(ofMillis(250));
        names.forEach(name -> fixture.getProcess(name).resume());
        fixture.simulator.runFor(ofSeconds(4));
        assertThat(listEverSlowNames(fixture)).hasSameElementsAs(names);
    }

    @ParameterizedTest
    @EnumSource(names = {"FIFTH_OF_THE_CPU", "DELAY", "LOSS"})
    void equalFaultOnAllNodesMarksNone(Fault fault) {
        for (long seed = 0; seed < SEED_COUNT; seed++) {
            var fixture = startBusyCluster(seed);
            fixture.nodes.keySet().forEach(name -> fault.injectInto(fixture, name));
            fixture.simulator.runFor(ofSeconds(Long.getLong("seconds", 10)));
            fixture.simulator.getNetwork().heal();
            fixture.simulator.runFor(ofSeconds(4));
            assertThat(listEverSlowNames(fixture)).as("seed=%d", seed).isEmpty();
        }
    }

    @Test
    void stallsOfASharedHostMarkNoNode() {
        var fixture = startBusyCluster(1);
        fixture.getProcess("trainer-0").throttleCpu(new CpuThrottle(ofMillis(350), ofMillis(500)));
        fixture.simulator.runFor(ofSeconds(30));

        assertThat(listEverSlowNames(fixture)).isEmpty();
    }

    @Test
    void oneBrokenLinkBetweenWritersMarksOneOfThem() {
        var fixture = startBusyCluster(1);
        fixture.simulator
                .getNetwork()
                .setPartitioned(fixture.getProcess("trainer-0"), fixture.getProcess("ingest-0"), true);
        fixture.simulator.runFor(ofSeconds(30));

        assertThat(listEverSlowNames(fixture)).singleElement().isIn("trainer-0", "ingest-0");
    }

    @Test
    void findsSlowReplicaWithALongReplicaTimeout() {
        var fixture = ControllerFixture.startSmallCluster(1, "controller.replica_timeout = 6s");

        assertThat(measureDetection(fixture, Fault.DELAY, List.of("replica-0"))).isLessThan(ofSeconds(3));
    }

    @ParameterizedTest
    @CsvSource({"true, false", "false, true", "true, true"})
    void lateNodeKeepsItsWorkUntilItsRoleHasSpareCapacity(boolean hasAbsentPeer, boolean hasUnpreparedPeer) {
        var fixture = startFourIngestNodes();
        if (hasUnpreparedPeer) {
            measureDetection(fixture, Fault.KILL, List.of("ingest-extra-0"));
            fixture.getProcess("ingest-extra-0").restart();
            fixture.simulator.runFor(ofMillis(100));
            fixture.nodes.get("ingest-extra-0").failureReasons.setStorageProbePending(true);
            fixture.simulator.runFor(ofSeconds(10));
        }
        if (hasAbsentPeer) {
            measureDetection(fixture, Fault.PAUSE, List.of("ingest-extra-1"));
        }

        Fault.FIFTH_OF_THE_CPU.injectInto(fixture, "ingest-0");
        fixture.simulator.runFor(ofSeconds(10));
        assertThat(listEverSlowNames(fixture)).doesNotContain("ingest-0");

        fixture.nodes.get("ingest-extra-0").failureReasons.clearStorageProbePending();
        fixture.getProcess("ingest-extra-1").resume();
        fixture.simulator.runFor(ofSeconds(5));
        assertThat(new ClusterView(fixture.getPlacement()).isWriterOrWorker("ingest-0"))
                .isFalse();
    }

    @Test
    void nodeWithoutStorageLosesItsWorkWithoutSpareCapacity() {
        var fixture = startFourIngestNodes();
        measureDetection(fixture, Fault.KILL, List.of("ingest-extra-0"));

        fixture.nodes.get("ingest-0").failureReasons.setStorageStallMillis(1100);
        fixture.simulator.runFor(ofSeconds(1));

        assertThat(new ClusterView(fixture.getPlacement()).isWriterOrWorker("ingest-0"))
                .isFalse();
    }

    @Test
    void lastLiveIngestNodeIsNotSlow() {
        var fixture = ControllerFixture.startSmallCluster(1, "");
        measureDetection(fixture, Fault.DELAY, List.of("ingest-0"));
        fixture.getProcess("ingest-1").crash();
        fixture.simulator.runFor(ofSeconds(2));

        assertThat(new ClusterView(fixture.getPlacement()).isSlow("ingest-0")).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"100, 300, false", "10, 5000, false", "60, 5000, true"})
    void ownerIsSlowOnlyIfItWaitsForAMuchSlowerDisk(int waitPercent, long serviceMicros, boolean isSlow) {
        var fixture = startBusyCluster(1);
        fixture.nodes.values().forEach(node -> node.failureReasons.setDiskServiceMicros(100));
        fixture.nodes
                .get("trainer-0")
                .failureReasons
                .setDiskWaitPercent(waitPercent)
                .setDiskServiceMicros(serviceMicros);
        fixture.simulator.runFor(ofSeconds(3));

        assertThat(listEverSlowNames(fixture)).isEqualTo(isSlow ? List.of("trainer-0") : List.of());
    }

    private static ControllerFixture startBusyCluster(long seed) {
        var fixture = ControllerFixture.startSmallCluster(seed, "");
        fixture.simulator.getNetwork().setDelayRange(Duration.ofNanos(500_000), Duration.ofNanos(1_500_000));
        fixture.nodes.get("ingest-1").failureReasons.setReceivedEvents(true);
        fixture.simulator.runFor(ofMillis(1500 + fixture.simulator.getRandom().nextInt(500)));
        return fixture;
    }

    private static ControllerFixture startFourIngestNodes() {
        var fixture = startBusyCluster(1);
        fixture.startNodes("ingest-extra", 2);
        fixture.simulator.runFor(ofSeconds(10));
        return fixture;
    }

    /** Returns the time until every other node has a placement in which the named nodes are slow and have no work. */
    private static Duration measureDetection(ControllerFixture fixture, Fault fault, List<String> names) {
        names.forEach(name -> fault.injectInto(fixture, name));
        return fixture.runUntil(() -> fixture.nodes.values().stream()
                .filter(node -> !names.contains(node.process.getName()))
                .map(node -> node.cluster.getView())
                .allMatch(view -> names.stream().allMatch(name -> view.isSlow(name) && !view.isWriterOrWorker(name))));
    }

    private static List<String> listEverSlowNames(ControllerFixture fixture) {
        return fixture.history.values().stream()
                .flatMap(placement -> placement.getMembersList().stream())
                .filter(Member::getSlow)
                .map(Member::getName)
                .distinct()
                .toList();
    }
}
