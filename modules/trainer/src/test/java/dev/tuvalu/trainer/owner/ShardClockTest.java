package dev.tuvalu.trainer.owner;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ShardClockTest {
    private static final long MILLISECOND_NANOS = 1_000_000;

    private final ShardClock clock = new ShardClock(5000, new long[] {10, 10}, 0);

    @Test
    void stopsAfterOneSecondUntilEveryPartitionHasAdvanced() {
        assertThat(clock.advanceClock(new long[] {11, 10}, 100 * MILLISECOND_NANOS))
                .isEqualTo(5100);
        assertThat(clock.advanceClock(new long[] {12, 10}, 1500 * MILLISECOND_NANOS))
                .isEqualTo(6000);
        assertThat(clock.advanceClock(new long[] {13, 10}, 9000 * MILLISECOND_NANOS))
                .isEqualTo(6000);
        assertThat(clock.advanceClock(new long[] {13, 11}, 9100 * MILLISECOND_NANOS))
                .isEqualTo(6000);
        assertThat(clock.advanceClock(new long[] {13, 11}, 9300 * MILLISECOND_NANOS))
                .isEqualTo(6200);
    }

    @Test
    void countsAnOutageAsOneSecond() {
        assertThat(clock.advanceClock(new long[] {11, 11}, 3_600_000 * MILLISECOND_NANOS))
                .isEqualTo(6000);
        assertThat(clock.advanceClock(new long[] {12, 12}, 3_600_010 * MILLISECOND_NANOS))
                .isEqualTo(6010);
    }

    @Test
    void accumulatesFractionsOfAMillisecond() {
        long clockMillis = 0;
        for (long step = 1; step <= 1000; step++) {
            clockMillis = clock.advanceClock(new long[] {10 + step, 10 + step}, step * 3 * MILLISECOND_NANOS / 2);
        }

        assertThat(clockMillis).isEqualTo(6500);
    }
}
