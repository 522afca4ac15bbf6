package dev.tuvalu.loadgen.connection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CallsTest {
    private static final Duration TIMEOUT = Duration.ofNanos(10);

    private long nowNanos;
    private int attemptCount;

    private final Stopwatch sinceProgress = Stopwatch.createStarted(new Ticker() {
        @Override
        public long read() {
            return nowNanos;
        }
    });

    @Test
    void progressPostponesTheTimeout() {
        assertThat(Calls.retryUntilSuccess(TIMEOUT, sinceProgress, () -> runLongAttempt(true)))
                .isEqualTo(2);
    }

    @Test
    void attemptWithoutProgressFailsAfterTheTimeout() {
        assertThatThrownBy(() -> Calls.retryUntilSuccess(TIMEOUT, sinceProgress, () -> runLongAttempt(false)))
                .hasMessage("attempt 1 failed");
    }

    private int runLongAttempt(boolean makesProgress) {
        nowNanos += 2 * TIMEOUT.toNanos();
        if (makesProgress) {
            sinceProgress.reset().start();
        }
        Calls.checkAvailable(++attemptCount > 1, "attempt %d failed", attemptCount);
        return attemptCount;
    }
}
