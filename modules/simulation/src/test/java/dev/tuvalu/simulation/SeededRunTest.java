package dev.tuvalu.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeededRunTest {
    private static final int SEEDS_PER_CORE = 64;

    @Test
    void invariantsHoldAndClusterConvergesUnderRandomFaults() {
        Long onlySeed = Long.getLong("simulation.seed");
        long firstSeed = Long.getLong("simulation.first_seed", 0);
        long seedCount = Long.getLong(
                "simulation.seeds", (long) SEEDS_PER_CORE * Runtime.getRuntime().availableProcessors());
        LongStream seeds =
                onlySeed != null ? LongStream.of(onlySeed) : LongStream.range(firstSeed, firstSeed + seedCount);
        seeds.parallel().forEach(SeededRun::runSeed);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void equalSeedsGiveEqualRuns(long seed) {
        SeededRun.Result result = SeededRun.runSeed(seed);

        assertThat(SeededRun.runSeed(seed)).isEqualTo(result);
        assertThat(result.completedReadCount()).isPositive();
    }
}
