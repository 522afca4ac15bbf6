package dev.tuvalu.frontend;

import static dev.tuvalu.frontend.BacklogLimiter.INTERVAL_NANOS;
import static dev.tuvalu.frontend.BacklogLimiter.MAX_BACKLOG;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogLimiterTest {
    private final BacklogLimiter limiter = new BacklogLimiter();

    @Test
    void admitsBurstUntilItHasLastedOneInterval() {
        addCalls(10 * MAX_BACKLOG, 0);
        assertThat(limiter.tryAddCall(INTERVAL_NANOS - 1)).isTrue();
        assertThat(limiter.tryAddCall(INTERVAL_NANOS)).isFalse();
    }

    @Test
    void admitsRepeatedBurstsThatDrain() {
        for (int burst = 0; burst < 3; burst++) {
            addCalls(2 * MAX_BACKLOG, burst * INTERVAL_NANOS);
            removeCalls(2 * MAX_BACKLOG);
        }
    }

    @Test
    void holdsBacklogAtTheLimitUntilOneIntervalPassesWithoutRefusal() {
        addCalls(MAX_BACKLOG + 1, 0);
        assertThat(limiter.tryAddCall(INTERVAL_NANOS)).isFalse();
        removeCalls(MAX_BACKLOG + 1);
        addCalls(MAX_BACKLOG, 2 * INTERVAL_NANOS - 1);
        assertThat(limiter.tryAddCall(2 * INTERVAL_NANOS - 1)).isFalse();
        removeCalls(MAX_BACKLOG);
        addCalls(2 * MAX_BACKLOG, 3 * INTERVAL_NANOS - 1);
    }

    private void addCalls(int count, long nowNanos) {
        for (int index = 0; index < count; index++) {
            assertThat(limiter.tryAddCall(nowNanos)).isTrue();
        }
    }

    private void removeCalls(int count) {
        for (int index = 0; index < count; index++) {
            limiter.removeCall();
        }
    }
}
