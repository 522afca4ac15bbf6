package dev.tuvalu.storage.zookeeper;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProbeTimeoutTest {
    private final ProbeTimeout timeout = new ProbeTimeout();

    @Test
    void slowProbeRaisesTheTimeoutAboveItsLatency() {
        timeout.recordLatency(MILLISECONDS.toNanos(300));

        assertThat(timeout.getNanos()).isEqualTo(MILLISECONDS.toNanos(1200));
    }

    @Test
    void timeoutReturnsFromTheMaximumToTheMinimumAfterFastProbes() {
        timeout.recordLatency(MILLISECONDS.toNanos(60_000));
        assertThat(timeout.getNanos()).isEqualTo(ProbeTimeout.MAX_NANOS);

        for (int probe = 0; probe < 36; probe++) {
            timeout.recordLatency(MILLISECONDS.toNanos(1));
        }

        assertThat(timeout.getNanos()).isEqualTo(ProbeTimeout.MIN_NANOS);
    }
}
