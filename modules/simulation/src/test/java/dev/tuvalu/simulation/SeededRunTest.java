package dev.tuvalu.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.tuvalu.simulation.history.PairCoverage.Mechanism;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SeededRunTest {
    private static final int SEEDS_PER_CORE = 64;
    private static final int COVERING_SEED_COUNT = 128;

    @Test
    void invariantsHoldAndClusterConvergesUnderRandomFaults() {
        Long onlySeed = Long.getLong("simulation.seed");
        long firstSeed = Long.getLong("simulation.first_seed", 0);
        long seedCount = Long.getLong(
                "simulation.seeds",
                Math.max(
                        COVERING_SEED_COUNT,
                        (long) SEEDS_PER_CORE * Runtime.getRuntime().availableProcessors()));
        LongStream seeds =
                onlySeed != null ? LongStream.of(onlySeed) : LongStream.range(firstSeed, firstSeed + seedCount);
        Multiset<Set<Mechanism>> seedCountsByPair = ConcurrentHashMultiset.create();

        seeds.parallel().forEach(seed -> {
            SeededRun.Result result = SeededRun.runSeed(seed);
            if (seed < COVERING_SEED_COUNT) {
                seedCountsByPair.addAll(result.coveredPairs());
            }
        });

        if (onlySeed == null && firstSeed == 0 && seedCount >= COVERING_SEED_COUNT) {
            assertThat(seedCountsByPair.elementSet()).containsAll(Sets.combinations(EnumSet.allOf(Mechanism.class), 2));
        }
    }

    /** These seeds have disks, and shards of up to 485 KB. The timeout adds the time in which one donor sends six. */
    @ParameterizedTest
    @ValueSource(longs = {70, 144, 161})
    void clusterWithDisksConvergesAtTheLowestDonorRate(long seed) {
        var recovery = new SeededRun.Recovery(
                RecoveryMonitor.LOAD_PERIOD, Convergence.TIMEOUT.plusSeconds(6 * 485_000 / (16 << 10)));

        assertThat(SeededRun.runSeed(seed, recovery, "catch_up.donor_rate=16KiB")
                        .completedReadCount())
                .isPositive();
    }

    /** The load outlasts the probations of the faults, so nodes get their work back under it. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void noNodeBecomesSlowDuringALongLoadAfterTheFaults(long seed) {
        var recovery = new SeededRun.Recovery(Duration.ofSeconds(40), Convergence.TIMEOUT);

        assertThat(SeededRun.runSeed(seed, recovery).completedReadCount()).isPositive();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void equalSeedsGiveEqualRuns(long seed) {
        SeededRun.Result result = SeededRun.runSeed(seed);

        assertThat(SeededRun.runSeed(seed)).isEqualTo(result);
        assertThat(result.completedReadCount()).isPositive();
    }
}
