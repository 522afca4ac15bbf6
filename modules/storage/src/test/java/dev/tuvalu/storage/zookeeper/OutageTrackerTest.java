package dev.tuvalu.storage.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class OutageTrackerTest {
    private long nowNanos;
    private final OutageTracker tracker = new OutageTracker(() -> nowNanos);

    @Test
    void outageCountsFromBeforeTheFirstResponseUntilTheRecentDurationHasPassed() {
        respondEverySecond(Duration.ofSeconds(3));
        assertThat(tracker.hasRecentOutage()).isFalse();

        nowNanos += OutageTracker.MIN_OUTAGE_DURATION.toNanos();
        assertThat(tracker.hasRecentOutage()).isTrue();
        tracker.recordResponse();
        respondEverySecond(OutageTracker.RECENT_DURATION.minusSeconds(1));
        assertThat(tracker.hasRecentOutage()).isTrue();

        respondEverySecond(Duration.ofSeconds(1));
        assertThat(tracker.hasRecentOutage()).isFalse();
    }

    private void respondEverySecond(Duration duration) {
        for (int second = 0; second < duration.toSeconds(); second++) {
            nowNanos += Duration.ofSeconds(1).toNanos();
            tracker.recordResponse();
        }
    }
}
