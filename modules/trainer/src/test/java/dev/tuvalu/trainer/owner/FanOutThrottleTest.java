package dev.tuvalu.trainer.owner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FanOutThrottleTest {
    private static final int STEP_BYTES = 1 << 20;

    /** Its limit is 8 steps, so after 100 steps version 92 is the oldest that is not behind. */
    private final FanOutThrottle throttle = new FanOutThrottle(32L * STEP_BYTES);

    @BeforeEach
    void recordSteps() {
        for (int version = 1; version <= 100; version++) {
            throttle.recordStep(version, STEP_BYTES);
        }
    }

    @Test
    void throttlesWhileSeveralReplicasAreBeyondTheLimit() {
        throttle.recordReport("a", 91, 0);
        throttle.recordReport("b", 91, 0);
        throttle.recordReport("c", 100, 0);
        assertThat(throttle.isThrottling(3, 0)).isTrue();

        throttle.recordReport("a", 92, 0);
        assertThat(throttle.isThrottling(3, 0)).isFalse();
    }

    @Test
    void throttlesOnlyAboveAQuarterOfManyReplicas() {
        for (int replica = 0; replica < 60; replica++) {
            throttle.recordReport("replica-" + replica, replica < 15 ? 10 : 100, 0);
        }
        assertThat(throttle.isThrottling(60, 0)).isFalse();

        throttle.recordReport("replica-15", 10, 0);
        assertThat(throttle.isThrottling(60, 0)).isTrue();
    }

    @Test
    void ignoresOneSlowReplicaOfTwo() {
        throttle.recordReport("a", 10, 0);
        throttle.recordReport("b", 100, 0);
        assertThat(throttle.isThrottling(2, 0)).isFalse();
    }

    @Test
    void ignoresReplicaThatMakesNoProgress() {
        long stallNanos = TimeUnit.SECONDS.toNanos(5);
        throttle.recordReport("a", 10, 0);
        throttle.recordReport("a", 10, stallNanos);
        assertThat(throttle.isThrottling(1, stallNanos)).isTrue();

        throttle.recordReport("a", 10, stallNanos + 1);
        assertThat(throttle.isThrottling(1, stallNanos + 1)).isFalse();
    }

    @Test
    void forgetsReplicaThatStopsReporting() {
        throttle.recordReport("a", 10, 0);
        long lifetimeNanos = TimeUnit.MILLISECONDS.toNanos(1500);
        assertThat(throttle.isThrottling(1, lifetimeNanos)).isTrue();
        assertThat(throttle.isThrottling(1, lifetimeNanos + 1)).isFalse();
    }

    @Test
    void throttlesWithinTheSmallWindowsOfManyShards() {
        var small = new FanOutThrottle(2L * STEP_BYTES);
        for (int version = 1; version <= 100; version++) {
            small.recordStep(version, STEP_BYTES / 8);
        }
        small.recordReport("a", 90, 0);

        assertThat(small.isThrottling(1, 0)).isTrue();
    }
}
