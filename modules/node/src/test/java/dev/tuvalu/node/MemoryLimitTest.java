package dev.tuvalu.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class MemoryLimitTest {
    private static final long GIB = 1L << 30;

    @Test
    void theDefaultMemoryLimitLeavesRoomForTheHeapAndAReserve() {
        assertThat(MemoryLimit.computeMemoryLimit(20 * GIB, 4 * GIB)).isEqualTo(15 * GIB);
        assertThat(MemoryLimit.computeMemoryLimit(4 * GIB, GIB)).isEqualTo(3 * GIB - (768 << 20));
        assertThat(MemoryLimit.computeMemoryLimit(20 * GIB, 32 * GIB)).isEqualTo(2 * GIB);
    }

    @Test
    void onlyAnUnsetMemoryLimitIsDerivedFromTheMachine() {
        assertThat(resolveMemoryLimit("table.max_memory=0")).isPositive();
        assertThat(resolveMemoryLimit("table.max_memory=1GiB")).isEqualTo(GIB);
    }

    private static long resolveMemoryLimit(String override) {
        return MemoryLimit.resolveMemoryLimit(Configuration.loadConfig(null, List.of(override)))
                .getBytes("table.max_memory");
    }
}
