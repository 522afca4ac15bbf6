package dev.tuvalu.simulation;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResendBufferTest {
    @ParameterizedTest
    @ValueSource(ints = {32, 256})
    void smallestBufferAtMostDoublesTheTrainingTimeOfSmallBatches(int hiddenUnitCount) {
        ClusterSpec spec =
                ClusterSpec.DEFAULT.withOverrides("trainer.step_size=3KiB", "model.hidden_units=" + hiddenUnitCount);

        assertThat(measureTrainingNanos(spec.withOverrides("trainer.resend_buffer_size=1")))
                .isLessThan(2 * measureTrainingNanos(spec));
    }

    private static long measureTrainingNanos(ClusterSpec spec) {
        var scenario = Scenario.startIdle(spec);
        scenario.network.setDelayRange(ofMillis(1), ofMillis(10));
        long startNanos = scenario.simulator.getNanos();
        scenario.trainRange(0, 3000);
        return scenario.simulator.getNanos() - startNanos;
    }
}
