package dev.tuvalu.simulation;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofMinutes;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.ClusterHealth;
import dev.tuvalu.monitoring.HealthCause;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LabelChangeTest {
    private static final int BATCH_SIZE = 100;

    private double labelRate = 0.3;

    @Test
    void verdictIgnoresANewModelAndAFailoverAndReportsZeroedLabelsUntilARestore(@TempDir Path directory)
            throws IOException {
        var fixture = new LifecycleFixture(directory);
        Scenario scenario = fixture.scenario;
        Path snapshot = fixture.takeSnapshot();
        scenario.traffic.repeatAction(ofMillis(100), () -> sendBatch(scenario));
        assertQuietFor(scenario, 130);
        scenario.cluster.getNode("trainer-0").getProcess().crash();
        assertQuietFor(scenario, 130);

        labelRate = 0.21;
        scenario.cluster.runUntil(
                "the change is reported", () -> findReason(scenario).isPresent(), ofMinutes(2));

        assertThat(findReason(scenario).orElseThrow()).containsPattern("label rate .* factor of 0\\.[67]");
        labelRate = 0.3;
        scenario.cluster.getNode("trainer-0").getProcess().restart();
        scenario.awaitStableCluster();
        fixture.restoreSnapshot(snapshot);
        scenario.simulator.runFor(ofSeconds(5));
        assertQuietFor(scenario, 1);
    }

    private void sendBatch(Scenario scenario) {
        var actions = new byte[BATCH_SIZE];
        for (int event = 0; event < BATCH_SIZE; event++) {
            actions[event] = (byte) (scenario.simulator.getRandom().nextDouble() < labelRate ? 1 : 0);
        }
        var _ = scenario.traffic.sendBatch(scenario.requests
                .drawBatch(BATCH_SIZE)
                .setActions(ByteString.copyFrom(actions))
                .build());
    }

    private static void assertQuietFor(Scenario scenario, int seconds) {
        for (int elapsed = 0; elapsed < seconds; elapsed++) {
            scenario.simulator.runFor(ofSeconds(1));
            assertThat(findReason(scenario)).isEmpty();
        }
    }

    private static Optional<String> findReason(Scenario scenario) {
        return scenario.cluster.getNode("replica-0").getAdmin().getVerdict().getReasonsList().stream()
                .filter(HealthCause.LABELS_CHANGED::matches)
                .map(ClusterHealth.Reason::getMessage)
                .findFirst();
    }
}
