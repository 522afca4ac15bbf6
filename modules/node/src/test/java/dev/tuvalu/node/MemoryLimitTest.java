package dev.tuvalu.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.typesafe.config.Config;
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

    @Test
    void theStepWindowTakesAtMostAQuarterOfTheHeap() {
        Config config = Configuration.loadConfig(null, List.of("catch_up.window_size=1GiB"));

        assertThat(MemoryLimit.limitStepWindow(config, 8 * GIB).getBytes("catch_up.window_size"))
                .isEqualTo(GIB);
        assertThat(MemoryLimit.limitStepWindow(config, 2 * GIB).getBytes("catch_up.window_size"))
                .isEqualTo(GIB / 2);
    }

    private static long resolveMemoryLimit(String override) {
        return MemoryLimit.resolveMemoryLimit(Configuration.loadConfig(null, List.of(override)))
                .getBytes("table.max_memory");
    }
}
