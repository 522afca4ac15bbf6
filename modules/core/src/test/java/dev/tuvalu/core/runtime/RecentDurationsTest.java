package dev.tuvalu.core.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class RecentDurationsTest {
    private static final long MILLISECOND = 1_000_000;

    @Test
    void countsEndedOperationsForASecondAndPendingOnesWithTheirAge() {
        var durations = new RecentDurations(0);
        durations.recordOperation(0, MILLISECOND, 300);
        durations.recordOperation(MILLISECOND, 8 * MILLISECOND, 450);

        assertThat(durations.computeRootMeanSquareMicros(750 * MILLISECOND)).isEqualTo(5_000);
        assertThat(durations.computeBytesPerSecond(750 * MILLISECOND)).isEqualTo(1_000);
        assertThat(durations.computeRootMeanSquareMicros(1_000 * MILLISECOND)).isZero();
        assertThat(durations.computeRootMeanSquareMicros(9_000 * MILLISECOND, 7_000 * MILLISECOND))
                .isEqualTo(2_000_000);
    }
}
