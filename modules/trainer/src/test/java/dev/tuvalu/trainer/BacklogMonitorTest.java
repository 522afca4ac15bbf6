package dev.tuvalu.trainer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogMonitorTest {
    @Test
    void donatesAtAQuarterOfTheRateForASecondAfterALongWait() {
        var monitor = new BacklogMonitor(0);

        monitor.recordEventWait(MILLISECONDS.toNanos(100), 0);
        assertThat(monitor.getDonorFraction(0)).isEqualTo(1);

        monitor.recordEventWait(MILLISECONDS.toNanos(101), 0);
        assertThat(monitor.getDonorFraction(MILLISECONDS.toNanos(999))).isEqualTo(0.25);
        assertThat(monitor.getDonorFraction(MILLISECONDS.toNanos(1000))).isEqualTo(1);
    }
}
