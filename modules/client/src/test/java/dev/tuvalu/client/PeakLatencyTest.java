package dev.tuvalu.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PeakLatencyTest {
    private final PeakLatency latency = new PeakLatency(0);

    @Test
    void jumpsToHigherSampleAndApproachesLowerOnesGradually() {
        latency.recordSample(100e6, 0);
        assertThat(latency.estimateNanos(0)).isEqualTo(100e6);
        latency.recordSample(2e6, MILLISECONDS.toNanos(10));
        assertThat(latency.estimateNanos(MILLISECONDS.toNanos(10))).isBetween(95e6, 99e6);
        latency.recordSample(2e6, SECONDS.toNanos(5));
        assertThat(latency.estimateNanos(SECONDS.toNanos(5))).isBetween(2e6, 2.1e6);
    }

    @Test
    void decaysWithinSecondsAfterAnyPause() {
        latency.recordSample(3_600e9, 0);
        assertThat(latency.estimateNanos(SECONDS.toNanos(4))).isLessThan(1e6);
    }
}
