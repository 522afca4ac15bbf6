package dev.tuvalu.controller;

import static dev.tuvalu.controller.placement.PlacementQueries.computeImbalance;
import static dev.tuvalu.controller.placement.PlacementQueries.listSparseShards;
import static dev.tuvalu.controller.placement.PlacementQueries.listTrainerCopies;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.proto.ShardAssignment;
import dev.tuvalu.testkit.FaultInjector;
import dev.tuvalu.testkit.FaultInjector.Fault;
import dev.tuvalu.testkit.SimulatedNetwork.Traffic;
import dev.tuvalu.testkit.SimulatedProcess;
import dev.tuvalu.testkit.Simulator;
import java.time.Duration;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Runs the controllers under seeded faults and at full scale. {@code -Dseeds=N} sets the number of fault runs. */
final class ControllerSimulationTest {
    @Test
    void convergesAfterRandomFaults() {
        assertConvergesAfterFaults(
                EnumSet.complementOf(EnumSet.of(Fault.SLOW_CPU, Fault.SLOW_NETWORK, Fault.PACKET_LOSS)),
                Duration.ofSeconds(25));
    }

    @Test
    void convergesAfterTheProbationOfSlowNodes() {
        Duration secondProbation = Duration.ofSeconds(30);
        assertConvergesAfterFaults(EnumSet.allOf(Fault.class), secondProbation.plusSeconds(5));
    }

    private static void assertConvergesAfterFaults(Set<Fault> faultKinds, Duration timeout) {
        for (long seed = 0; seed < Long.getLong("seeds", 30); seed++) {
            var fixture = ControllerFixture.startSmallCluster(seed, "serving.copies = " + seed % 3);
            Simulator simulator = fixture.simulator;
            var faults = FaultInjector.startFaults(
                    simulator, simulator.listProcesses(), Duration.ofMillis(500), Duration.ofSeconds(5), faultKinds);
            simulator.runFor(Duration.ofSeconds(30));
            faults.stopFaults();
            simulator.runFor(timeout);

            // Verifying inside the simulator adds the seed to a failure.
            int copies = (int) (seed % 3);
            simulator.schedule(Duration.ZERO, () -> assertConverged(fixture, copies == 0 ? 3 : copies));
            simulator.runFor(Duration.ofMillis(1));
        }
    }

    @Test
    void boundsTrafficAndMovesNothingWhenThousandNodesRestart() {
        var fixture = new ControllerFixture(1, "cluster.shards = 256, cluster.partitions = 64, serving.copies = 8");
        Simulator simulator = fixture.simulator;
        fixture.startNodes("ingest", 32);
        fixture.startNodes("trainer", 128);
        fixture.startNodes("replica", 837);
        runUntilSteady(fixture);
        assertConverged(fixture, 8);
        Placement before = fixture.getPlacement();
        SimulatedProcess replica = fixture.getProcess("replica-0");
        Traffic trafficBefore = simulator.getNetwork().getTraffic(replica);

        for (SimulatedProcess process : simulator.listProcesses()) {
            process.crash();
            simulator.schedule(Duration.ofMillis(simulator.getRandom().nextInt(1000, 5000)), process::restart);
        }
        simulator.runFor(Duration.ofSeconds(6));
        runUntilSteady(fixture);

        assertConverged(fixture, 8);
        Traffic traffic = simulator.getNetwork().getTraffic(replica);
        long versionCount = fixture.getPlacement().getVersion() - before.getVersion();
        long receivedBytes = traffic.receivedBytes() - trafficBefore.receivedBytes();
        System.out.printf(
                "creationVersions=%d restartVersions=%d receivedBytesPerNode=%d sentMessagesPerNode=%d%n",
                before.getVersion(),
                versionCount,
                receivedBytes,
                traffic.sentMessages() - trafficBefore.sentMessages());
        assertThat(versionCount).isLessThanOrEqualTo(10);
        assertThat(receivedBytes).isLessThan(500_000);
        assertThat(listTrainerCopies(fixture.getPlacement()))
                .containsExactlyInAnyOrderElementsOf(listTrainerCopies(before));
        assertThat(listReplicas(fixture.getPlacement())).isEqualTo(listReplicas(before));
    }

    /** Runs until the placement has been constant for longer than the write interval at 1,000 nodes. */
    private static void runUntilSteady(ControllerFixture fixture) {
        long version;
        do {
            version = fixture.getStoredVersion();
            fixture.simulator.runFor(Duration.ofMillis(2500));
        } while (version != fixture.getStoredVersion()
                && fixture.simulator.getNanos() < Duration.ofMinutes(1).toNanos());
    }

    private static List<?> listReplicas(Placement placement) {
        return placement.getShardsList().stream()
                .map(ShardAssignment::getReplicasList)
                .toList();
    }

    private static void assertConverged(ControllerFixture fixture, int replicaCopies) {
        Placement placement = fixture.getPlacement();
        assertThat(placement.getMembersList()).hasSize(fixture.nodes.size()).allMatch(Member::getReady);
        assertThat(fixture.nodes.values()).allMatch(node -> node.getPlacement().getVersion() == placement.getVersion());
        assertThat(listSparseShards(placement))
                .allMatch(shard -> shard.getStandbysCount() == 1 && shard.getLoadedCount() == 2 + replicaCopies);
        assertThat(computeImbalance(placement, Role.TRAINER, listTrainerCopies(placement)))
                .isLessThanOrEqualTo(1);
        Map<List<Long>, String> ownersByEpoch = new HashMap<>();
        for (Placement published : fixture.history.values()) {
            for (int shard = 0; shard < published.getShardsCount(); shard++) {
                ShardAssignment assignment = published.getShards(shard);
                assertThat(ownersByEpoch.computeIfAbsent(
                                List.of((long) shard, assignment.getEpoch()), _ -> assignment.getOwner()))
                        .as("OneOwnerPerEpoch")
                        .isEqualTo(assignment.getOwner());
            }
        }
    }
}
