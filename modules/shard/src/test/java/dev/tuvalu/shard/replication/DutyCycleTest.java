package dev.tuvalu.shard.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class DutyCycleTest {
    private final DutyCycle cycle = new DutyCycle(0.25, 0);

    @Test
    void consecutivePartsAddUpTheirIntervals() {
        assertThat(cycle.recordWork(10, 10)).isEqualTo(40);
        assertThat(cycle.recordWork(10, 20)).isEqualTo(80);
    }

    @Test
    void idleTimeAllowsNoBurst() {
        assertThat(cycle.recordWork(10, 1010)).isEqualTo(1040);
    }
}
