package dev.tuvalu.trainer.owner;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class DenseScheduleTest {
    private static final Duration TICK = Duration.ofMillis(10);
    private static final long WINDOW_BYTES = 4000;

    private final DenseSchedule schedule = new DenseSchedule(1_000_000, WINDOW_BYTES, 0);

    @ParameterizedTest
    @CsvSource({"10000, 0, 1000", "250000, 0, 44", "250000, 500000, 1000", "50000000, 0, 10"})
    void publishesWhatTheRateAndTheRowsPayForAndAtLeastEverySecond(
            long networkBytes, long rowBytesPerTick, int expectedCount) {
        int networkCount = 0;
        for (long tick = 0; tick < 1000; tick++) {
            networkCount +=
                    schedule.tryDeferStep(networkBytes, TICK, tick * rowBytesPerTick, 0, tick * TICK.toNanos()) ? 0 : 1;
        }

        assertThat(networkCount).isEqualTo(expectedCount);
    }

    @Test
    void publishesDeferredGradientsAtTheirDueTimeWithoutFurtherPushes() {
        assertThat(schedule.tryDeferStep(3_000_000, TICK, 0, 0, 0)).isFalse();
        assertThat(schedule.tryDeferStep(3_000_000, TICK, 0, 0, 0)).isTrue();

        long dueNanos = schedule.limitDueNanos(Long.MAX_VALUE / 2);

        assertThat(dueNanos).isEqualTo(DenseSchedule.MAX_DELAY.toNanos());
        assertThat(schedule.tryDeferStep(3_000_000, TICK, 0, 0, dueNanos - 1)).isTrue();
        assertThat(schedule.tryDeferStep(3_000_000, TICK, 0, 0, dueNanos)).isFalse();
    }

    @Test
    void publishesBeforeAWorkerWouldPause() {
        assertThat(schedule.tryDeferStep(3_000_000, TICK, 0, 0, 0)).isFalse();

        assertThat(schedule.tryDeferStep(3_000_000, TICK, 0, WINDOW_BYTES / 4 - 1, 0))
                .isTrue();
        assertThat(schedule.tryDeferStep(3_000_000, TICK, 0, WINDOW_BYTES / 4, 0))
                .isFalse();
    }
}
