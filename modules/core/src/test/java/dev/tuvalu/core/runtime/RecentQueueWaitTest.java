package dev.tuvalu.core.runtime;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RecentQueueWaitTest {
    @Test
    void averagesRecentWaitsAndDecaysWithoutCalls() {
        var clock = new AtomicLong();
        var wait = new RecentQueueWait(clock::get);
        wait.recordWait(1_000_000);
        wait.recordWait(3_000_000);
        assertThat(wait.getMeanNanos()).isEqualTo(2_000_000);

        clock.addAndGet(SECONDS.toNanos(1));
        assertThat(wait.getMeanNanos()).isLessThan(1_000);
    }
}
