package dev.tuvalu.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RetryBudgetTest {
    private long nowNanos = -5;
    private final RetryBudget budget = new RetryBudget(100, 20, () -> nowNanos);

    @Test
    void allowsMaxBurstAndThenOneAttemptPerTenCalls() {
        assertThat(countGrantedAttempts()).isEqualTo(100);
        recordCalls(59);
        assertThat(countGrantedAttempts()).isEqualTo(5);
        recordCalls(1);
        assertThat(countGrantedAttempts()).isEqualTo(1);
    }

    @Test
    void refillsAtMinAttemptsPerSecondWithoutCalls() {
        assertThat(countGrantedAttempts()).isEqualTo(100);
        nowNanos += TimeUnit.MILLISECONDS.toNanos(50) - 1;
        assertThat(countGrantedAttempts()).isZero();
        nowNanos++;
        assertThat(countGrantedAttempts()).isEqualTo(1);
    }

    @Test
    void neverExceedsMaxBurst() {
        assertThat(countGrantedAttempts()).isEqualTo(100);
        recordCalls(10_000);
        nowNanos += TimeUnit.HOURS.toNanos(1);
        assertThat(countGrantedAttempts()).isEqualTo(100);
    }

    private void recordCalls(int callCount) {
        for (int call = 0; call < callCount; call++) {
            budget.recordCall();
        }
    }

    private int countGrantedAttempts() {
        int attemptCount = 0;
        while (budget.tryAcquireAttempt()) {
            attemptCount++;
        }
        return attemptCount;
    }
}
