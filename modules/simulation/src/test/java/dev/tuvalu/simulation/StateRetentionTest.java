package dev.tuvalu.simulation;

import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.api.v1.CheckpointRequest;
import dev.tuvalu.core.proto.Role;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The simulated wall clocks differ by up to an hour. */
class StateRetentionTest {
    private Scenario scenario;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void takeoverRestartsNeitherTheCheckpointIntervalNorTheRetention(long seed) throws IOException {
        scenario = Scenario.startIdle(
                seed,
                ClusterSpec.DEFAULT.withOverrides(
                        "log.retention=40s", "checkpoint.interval=60s", "log.ledger_max_age=1s"));
        scenario.trainRange(0, 10);
        long initialVersion = readCheckpointVersion(getHead());
        for (int seconds = 0; seconds < 62 && readCheckpointVersion(getHead()) == initialVersion; seconds++) {
            scenario.simulator.runFor(ofSeconds(1));
        }
        scenario.simulator.runFor(ofSeconds(55));
        long version = getHead();

        scenario.restartNodes(Role.TRAINER);
        scenario.simulator.runFor(ofSeconds(15));
        assertThat(readCheckpointVersion(getHead())).isGreaterThan(version);

        scenario.cluster
                .getNode(scenario.cluster.getView().getShard(0).getOwner())
                .getProcess()
                .crash();
        scenario.simulator.runFor(ofSeconds(24));
        assertThat(readCheckpointVersion(version)).isBetween(initialVersion + 1, version);

        scenario.simulator.runFor(ofSeconds(25));
        assertThatThrownBy(() -> readCheckpointVersion(version)).hasMessageContaining("no longer retains");
    }

    private long getHead() {
        return scenario.cluster.getHistory().getShard(0).getHead();
    }

    private long readCheckpointVersion(long maxVersion) throws IOException {
        return new SimulatedModel(scenario)
                .readCheckpoint(
                        CheckpointRequest.newBuilder().setMaxVersion(maxVersion).build())
                .getOldestVersion();
    }
}
