package dev.tuvalu.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class CounterProgressTest {
    @Test
    void isUnreadyFromTheTimeoutUntilTheNextIncrement() {
        var nowNanos = new AtomicLong();
        var progress = new CounterProgress(nowNanos::get);

        nowNanos.addAndGet(CounterProgress.TIMEOUT.toNanos());
        assertThat(progress.getUnreadyReason()).isEmpty();

        nowNanos.incrementAndGet();
        assertThat(progress.getUnreadyReason()).contains("no write to its disk");

        progress.recordIncrement();
        assertThat(progress.getUnreadyReason()).isEmpty();
    }
}
