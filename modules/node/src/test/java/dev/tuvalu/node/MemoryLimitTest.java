package dev.tuvalu.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.OperatingSystemMXBean;
import com.typesafe.config.Config;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MemoryLimitTest {
    private static final long GIB = 1L << 30;

    @Test
    void theDefaultMemoryLimitExcludesTheHeapAndAReserve() {
        assertThat(MemoryLimit.computeMemoryLimit(20 * GIB, 4 * GIB)).isEqualTo(15 * GIB);
        assertThat(MemoryLimit.computeMemoryLimit(4 * GIB, GIB)).isEqualTo(3 * GIB - (768 << 20));
        assertThat(MemoryLimit.computeMemoryLimit(20 * GIB, 32 * GIB)).isEqualTo(2 * GIB);
    }

    @Test
    void skipRecordsTakeTwelvePercentMoreOnlyIfTheMachineHasThem() {
        assertThat(MemoryLimit.computeSkipRecordBytes(20 * GIB, 4 * GIB, 1_000_000_000))
                .isEqualTo(120_000_000);
        assertThat(MemoryLimit.computeSkipRecordBytes(20 * GIB, 4 * GIB, 15 * GIB))
                .isEqualTo(GIB / 2);
        assertThat(MemoryLimit.computeSkipRecordBytes(20 * GIB, 4 * GIB, 16 * GIB))
                .isZero();
    }

    @Test
    void onlyAnUnsetMemoryLimitIsDerivedFromTheMachine() {
        assertThat(resolveMemoryLimit("table.max_memory=0")).isPositive();
        assertThat(resolveMemoryLimit("table.max_memory=1GiB")).isEqualTo(GIB);
    }

    @Test
    void theStepWindowTakesAtMostAQuarterOfTheHeap() {
        Config config = Configuration.loadConfig(null, List.of("catch_up.window_size=1GiB"));

        assertThat(MemoryLimit.fitToHeap(config, 8 * GIB).getBytes("catch_up.window_size"))
                .isEqualTo(GIB);
        assertThat(MemoryLimit.fitToHeap(config, 2 * GIB).getBytes("catch_up.window_size"))
                .isEqualTo(GIB / 2);
    }

    @Test
    void theBudgetsOfRequestsTakeAtMostAnEighthOfTheHeapEach() {
        Config config = MemoryLimit.fitToHeap(Configuration.loadConfig(null, List.of()), GIB / 4);

        assertThat(config.getBytes("frontend.max_in_flight_size")).isEqualTo(GIB / 32);
        assertThat(config.getBytes("ingest.max_pending")).isEqualTo(GIB / 32);
    }

    @Test
    void theDefaultMemoryLimitLeavesCapacityForResponsesInDirectMemory() {
        Config config = Configuration.loadConfig(null, List.of());
        long totalBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();

        assertThat(resolveMemoryLimit("table.max_memory=0"))
                .isLessThanOrEqualTo(MemoryLimit.computeMemoryLimit(
                        totalBytes, Runtime.getRuntime().maxMemory() + config.getBytes("frontend.max_in_flight_size")));
    }

    @Test
    void theHeapOfA16GbMachineHoldsAnHourOf50000SmallBatchesPerSecond() {
        Config config = MemoryLimit.fitToHeap(Configuration.loadConfig(null, List.of()), 15 * GIB / 2);

        assertThat(config.getLong("ingest.max_fingerprints") / 10 * 9).isGreaterThan(50_000L * 3600);
    }

    @Test
    void refusesATrainerWhoseHeapCannotRestoreTheDenseNetwork() {
        assertThatThrownBy(() -> MemoryLimit.checkTrainerHeap(createWideConfig(896, 4), 2 * GIB))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContainingAll("heap has 2048 MiB", "cluster.partitions=4", "model.hidden_units");
        assertThatNoException().isThrownBy(() -> {
            MemoryLimit.checkTrainerHeap(createWideConfig(896, 4), 4 * GIB);
            MemoryLimit.checkTrainerHeap(createWideConfig(512, 4), 2 * GIB);
            MemoryLimit.checkTrainerHeap(Configuration.loadConfig(null, List.of("cluster.partitions=256")), GIB / 8);
        });
    }

    /** Each hidden unit takes 64 KiB. */
    private static Config createWideConfig(int hiddenUnitCount, int partitionCount) {
        String features = IntStream.range(0, 62).mapToObj(index -> "f" + index).collect(Collectors.joining(","));
        return Configuration.loadConfig(
                null,
                List.of(
                        "model.features=[user,category," + features + "]",
                        "model.dimension=256",
                        "model.hidden_units=" + hiddenUnitCount,
                        "cluster.partitions=" + partitionCount));
    }

    private static long resolveMemoryLimit(String override) {
        return MemoryLimit.resolveMemoryLimit(Configuration.loadConfig(null, List.of(override)))
                .getBytes("table.max_memory");
    }
}
