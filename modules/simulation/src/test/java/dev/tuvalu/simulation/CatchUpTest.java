package dev.tuvalu.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.proto.Role;
import dev.tuvalu.testkit.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CatchUpTest {
    private static final ClusterSpec ONE_SHARD = ClusterSpec.DEFAULT
            .withReplicas(1)
            .withOverrides("cluster.shards=1", "model.dimension=16", "table.segments=256");

    @Test
    void emptyReplicaConvergesWithOnlyOneAndAHalfTimesTheLiveBandwidth() {
        var scenario = Scenario.startIdle(ONE_SHARD);
        long idCount = 30_000;
        for (long firstId = 0; firstId < idCount; firstId += 5000) {
            scenario.trainRange(firstId, firstId + 5000);
        }
        scenario.traffic.repeatAction(ofMillis(50), () -> {
            long[] ids = scenario.simulator.getRandom().longs(100, 0, idCount).toArray();
            var _ = scenario.traffic.sendBatch(
                    scenario.requests.createBatch(ids).build());
        });
        SimulatedProcess existing = scenario.cluster.getNode("replica-0").getProcess();
        long startBytes = scenario.network.getTraffic(existing).receivedBytes();
        // The batches have random intervals, so the rate of a shorter period can be 15% too low.
        scenario.simulator.runFor(ofSeconds(30));
        long liveBytesPerSecond = (scenario.network.getTraffic(existing).receivedBytes() - startBytes) / 30;
        long snapshotBytes = 4 * idCount * (Long.BYTES + 17 * Short.BYTES + 1);
        Duration idealTime = ofSeconds(snapshotBytes / (liveBytesPerSecond / 2));

        SimulatedNode replica = scenario.cluster.addNode(Role.REPLICA);
        scenario.network.setReceiveBandwidth(replica.getProcess(), liveBytesPerSecond * 3 / 2);

        scenario.cluster.runUntil(
                "the replica is ready",
                replica::isReady,
                idealTime.multipliedBy(3).dividedBy(2));
        assertThat(replica.getCount("tuvalu.catch.up.reloads")).isZero();
        scenario.verifyConvergence();
    }

    @ParameterizedTest
    @CsvSource({"4096, 0", "8, 5"})
    void gapBeyondEveryWindowIsReplayedFromTheLogUnlessItIsTooLong(int maxReplaySteps, int expectedReloadCount) {
        var scenario = Scenario.startWithTraffic(ClusterSpec.DEFAULT.withOverrides(
                "catch_up.window_size=1KiB", "catch_up.max_replay_steps=" + maxReplaySteps));
        SimulatedNode replica = scenario.cluster.getNode("replica-0");

        replica.getProcess().pause();
        scenario.simulator.runFor(ofSeconds(10));
        replica.getProcess().resume();

        scenario.verifyConvergence();
        assertThat(replica.getCount("tuvalu.catch.up.reloads")).isEqualTo(expectedReloadCount);
    }

    @Test
    void truncationBoundsTheStoredBytes() {
        var scenario = Scenario.startWithTraffic(ClusterSpec.DEFAULT.withOverrides(
                "checkpoint.interval=2s",
                "log.ledger_max_age=1s",
                "log.orphan_delay=6s",
                "ingest.checkpoint_interval=2s",
                "ingest.retry_horizon=15s"));
        long earlyBytes = measureMaxStoredBytes(scenario);

        for (String name : List.of("trainer-0", "ingest-0", "trainer-1")) {
            scenario.cluster.getNode(name).getProcess().restart();
            scenario.simulator.runFor(ofSeconds(20));
        }

        assertThat(measureMaxStoredBytes(scenario)).isLessThan(earlyBytes * 3 / 2);
        scenario.verifyConvergence();
    }

    private static long measureMaxStoredBytes(Scenario scenario) {
        long maxBytes = 0;
        for (int sample = 0; sample < 40; sample++) {
            scenario.simulator.runFor(ofMillis(500));
            maxBytes = Math.max(maxBytes, scenario.simulator.getLedgerStore().getStoredBytes());
        }
        return maxBytes;
    }

    @Test
    void massRestartFinishesWhenItsRequestsExceedTheDonorRate() {
        var scenario = Scenario.startIdle(ClusterSpec.DEFAULT
                .withReplicas(6)
                .withOverrides("cluster.shards=16", "table.segments=1", "catch_up.donor_rate=16KiB"));
        scenario.trainRange(0, 1400);

        scenario.restartNodes(Role.REPLICA);

        scenario.verifyConvergence();
    }
}
