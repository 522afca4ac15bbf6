package dev.tuvalu.trainer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The limit is 4 MiB, so with steps of 1 MiB a replica is far behind from five steps on. */
class FanOutThrottleTest {
    private final FanOutThrottle throttle = new FanOutThrottle(0);

    FanOutThrottleTest() {
        LongStream.rangeClosed(1, 100).forEach(version -> throttle.recordStep(version, 1 << 20));
    }

    @Test
    void throttlesOnlyWhileMostReplicasAreFarBehind() {
        throttle.recordReport("first", 95, 0);
        throttle.recordReport("second", 96, 0);
        assertThat(throttle.isThrottling(0)).isFalse();

        throttle.recordReport("third", 95, 0);
        assertThat(throttle.isThrottling(0)).isTrue();

        throttle.recordReport("third", 96, 0);
        assertThat(throttle.isThrottling(0)).isFalse();
    }

    @Test
    void ignoresAReplicaThatMakesNoProgress() {
        throttle.recordReport("first", 10, 0);
        throttle.recordReport("first", 10, 1);

        assertThat(throttle.isThrottling(1)).isFalse();
    }

    @Test
    void forgetsAReportAfter1500Milliseconds() {
        throttle.recordReport("first", 10, 0);

        assertThat(throttle.isThrottling(1_500_000_000)).isTrue();
        assertThat(throttle.isThrottling(1_500_000_001)).isFalse();
    }
}
