package dev.tuvalu.core.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecentQueueWaitTest {
    private final AtomicLong clock = new AtomicLong();
    private final RecentQueueWait wait = new RecentQueueWait(clock::get);

    @Test
    void averagesRecentWaitsAndDecaysWithoutCalls() {
        recordWaitsOfTwoThreads(400, 1_000_000, 3_000_000);
        assertThat(wait.getMeanNanos()).isCloseTo(2_000_000, withinPercentage(0.01));

        clock.addAndGet(SECONDS.toNanos(1));
        assertThat(wait.getMeanNanos()).isLessThan(1_000);
    }

    @Test
    void forgetsLongWaitsWhileShorterOnesContinue() {
        recordWaitsOfTwoThreads(1000, 20_000_000, 20_000_000);
        recordWaitsOfTwoThreads(1000, 1_000_000, 1_000_000);

        assertThat(wait.getMeanNanos()).isBetween(999_000L, 1_001_000L);
    }

    @Test
    void reportsOneOverloadedThreadBesideAnIdleOne() {
        recordWaitsOfTwoThreads(400, 0, 20_000_000);

        assertThat(wait.getMeanNanos()).isCloseTo(10_000_000, withinPercentage(0.01));
    }

    @ParameterizedTest
    @CsvSource({"100, 1, 500", "8, 8, 250", "250, 1, 1000"})
    void ignoresBurstsThatLeaveTheThreadMostlyIdle(int callCount, int workMillis, int periodMillis) {
        for (int burst = 0; burst < 10; burst++) {
            long startNanos = clock.get();
            for (int call = 0; call < callCount; call++) {
                wait.recordWait(clock.get() - startNanos);
                assertThat(wait.getMeanNanos()).isZero();
                clock.addAndGet(MILLISECONDS.toNanos(workMillis));
            }
            clock.set(startNanos + MILLISECONDS.toNanos(periodMillis));
        }
    }

    private void recordWaitsOfTwoThreads(int durationMillis, long firstWaitNanos, long secondWaitNanos) {
        for (int millis = 0; millis < durationMillis; millis++) {
            clock.addAndGet(MILLISECONDS.toNanos(1));
            wait.recordWait(firstWaitNanos);
            wait.recordWait(secondWaitNanos);
        }
    }
}
