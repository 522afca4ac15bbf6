package dev.tuvalu.shard.replication;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.runtime.RecentQueueWait;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class OverloadDetectorTest {
    private long nowNanos;
    private final RecentQueueWait wait = new RecentQueueWait(() -> nowNanos);
    private final OverloadDetector detector = new OverloadDetector(() -> nowNanos, wait::getMeanNanos);

    @ParameterizedTest
    @CsvSource({"1900, 5000, false", "2100, 300, false", "2100, 400, true", "10000, 400, true"})
    void requiresSustainedWaitsOfOverTwoMilliseconds(int waitMicros, int durationMillis, boolean isOverloaded) {
        for (int millis = 0; millis < durationMillis; millis++) {
            nowNanos += MILLISECONDS.toNanos(1);
            wait.recordWait(MICROSECONDS.toNanos(waitMicros));
        }

        assertThat(detector.isOverloaded()).isEqualTo(isOverloaded);
    }
}
