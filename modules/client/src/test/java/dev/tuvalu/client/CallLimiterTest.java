package dev.tuvalu.client;

import static dev.tuvalu.client.CallLimiter.MAX_CALLS;
import static dev.tuvalu.client.CallLimiter.MAX_THROTTLED_CALLS;
import static dev.tuvalu.client.CallLimiter.THROTTLE_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CallLimiterTest {
    private final CallLimiter limiter = new CallLimiter(0);

    @Test
    void admitsOneCallForEachRemovedCallAtTheLimit() {
        assertThat(addCallsUntilRefused(0)).isEqualTo(MAX_CALLS);
        limiter.removeCall(1);
        assertThat(addCallsUntilRefused(0)).isEqualTo(1);
    }

    @Test
    void lowersTheLimitAfterRefusalUntilTheThrottleEnds() {
        limiter.recordRefusal(0);
        assertThat(addCallsUntilRefused(THROTTLE_NANOS - 1)).isEqualTo(MAX_THROTTLED_CALLS);
        assertThat(addCallsUntilRefused(THROTTLE_NANOS)).isEqualTo(MAX_CALLS - MAX_THROTTLED_CALLS);
    }

    @Test
    void countsACallByItsWeight() {
        assertThat(limiter.tryAddCall(3, 0)).isTrue();
        assertThat(addCallsUntilRefused(0)).isEqualTo(MAX_CALLS - 3);
        limiter.removeCall(3);
        assertThat(addCallsUntilRefused(0)).isEqualTo(3);
    }

    private int addCallsUntilRefused(long nowNanos) {
        int count = 0;
        while (limiter.tryAddCall(1, nowNanos)) {
            count++;
        }
        return count;
    }
}
