package dev.tuvalu.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HedgeDelayTest {
    private static final long MIN_NANOS = MILLISECONDS.toNanos(3);
    private static final int CALL_COUNT = 20_000;

    private final HedgeDelay delay = new HedgeDelay(MIN_NANOS);
    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @ValueSource(ints = {2, 20, 100})
    void hedgesOneCallInTwentyAtAnyMeanLatency(int meanMillis) {
        measureLateShare(meanMillis);
        assertThat(measureLateShare(meanMillis)).isBetween(0.045, 0.055);
    }

    @Test
    void returnsToMinimumAfterOverload() {
        measureLateShare(10_000);
        assertThat(delay.getDelayNanos()).isBetween(MILLISECONDS.toNanos(490), MILLISECONDS.toNanos(500));
        measureLateShare(0);
        assertThat(delay.getDelayNanos()).isEqualTo(MIN_NANOS);
    }

    private double measureLateShare(int meanMillis) {
        int lateCount = 0;
        for (int call = 0; call < CALL_COUNT; call++) {
            long latencyNanos = (long) (random.nextExponential() * meanMillis * 1e6);
            if (latencyNanos > delay.getDelayNanos()) {
                lateCount++;
            }
            delay.recordLatency(latencyNanos);
        }
        return (double) lateCount / CALL_COUNT;
    }
}
