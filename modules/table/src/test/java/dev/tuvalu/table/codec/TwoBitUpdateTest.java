package dev.tuvalu.table.codec;

import static dev.tuvalu.table.TestShard.createKeys;
import static dev.tuvalu.table.TestShard.getWeights;
import static dev.tuvalu.table.TestShard.readRows;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.table.Key;
import dev.tuvalu.table.TableSettings;
import dev.tuvalu.table.TestShard;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TwoBitUpdateTest {
    private static final List<Key> ONE_KEY = createKeys(1, 0, 1);

    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @ValueSource(doubles = {0.1, 3, 40, 1000})
    void changesARowAlongItsUpdateByTheExactAmountOnAverage(double deviation) {
        double[] units = IntStream.range(0, 17)
                .mapToDouble(_ -> deviation * random.nextGaussian())
                .toArray();
        List<Key> keys = createKeys(1, 0, 100_000);
        try (var shard = new TestShard(UpdateEncoding.INT2)) {
            shard.commitStep(keys, _ -> 0);
            RowBatch before = readRows(shard.replica, keys);
            shard.commitStep(keys, weight -> units[weight]);
            RowBatch after = readRows(shard.replica, keys);

            var means = new double[units.length];
            for (int index = 0; index < keys.size() * units.length; index++) {
                means[index % units.length] +=
                        (after.getWeights()[index] - before.getWeights()[index]) / (double) keys.size();
            }
            assertThat(computeProduct(means, units))
                    .isCloseTo(computeProduct(units, units), withinPercentage(deviation < 1 ? 5 : 0.5));
            assertThat(computeProduct(means, means)).isLessThan(1.25 * computeProduct(units, units));
            assertThat(means[16]).isCloseTo(units[16], withinPercentage(deviation < 1 ? 10 : 0.5));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 5, 16, 35})
    void matchesAScalarReferenceAndNeverWrapsAround(int dimension) {
        try (var shard = new TestShard(dimension, new TableSettings(1, 0, 0, UpdateEncoding.INT2))) {
            shard.commitStep(ONE_KEY, _ -> 0);
            for (int step = 0; step < 2000; step++) {
                short[] before = getWeights(readRows(shard.replica, ONE_KEY), 0);
                // Integer ratios to a largest magnitude of 1,024 survive the encoder's normalization.
                int[] ratios = random.ints(dimension, -1024, 1025).toArray();
                ratios[random.nextInt(dimension)] = 1024;
                double factor = Math.scalb(1.0, random.nextInt(-6, 5));
                double biasUnits = random.nextDouble(-40_000, 40_000);
                shard.commitStep(ONE_KEY, weight -> weight == dimension ? biasUnits : ratios[weight] * factor);
                short[] after = getWeights(readRows(shard.replica, ONE_KEY), 0);

                int threshold = 5 * Arrays.stream(ratios).map(Math::abs).sum() / (4 * dimension);
                int[] levels = Arrays.stream(ratios)
                        .map(ratio -> (ratio > 0 ? 1 : -1) * (Math.abs(ratio) > threshold ? 3 : 1))
                        .toArray();
                double scale = factor
                        * Arrays.stream(ratios).map(ratio -> ratio * ratio).sum()
                        / IntStream.range(0, dimension)
                                .map(index -> levels[index] * ratios[index])
                                .sum();
                double tolerance = 3 * (1 + scale / 16);
                boolean mayOverflow = IntStream.range(0, dimension)
                        .anyMatch(weight ->
                                Math.abs(before[weight] + levels[weight] * scale) + tolerance > Short.MAX_VALUE);
                boolean isExact = IntStream.range(0, dimension)
                        .allMatch(weight -> computeError(after[weight], before[weight] + ratios[weight] * factor) <= 1);
                for (int weight = 0; weight < dimension && !(mayOverflow && isExact); weight++) {
                    assertThat(computeError(after[weight], before[weight] + levels[weight] * scale))
                            .isLessThanOrEqualTo(tolerance);
                }
                assertThat(computeError(after[dimension], before[dimension] + biasUnits))
                        .isLessThanOrEqualTo(1 + Math.abs(biasUnits) / 8);
            }
        }
    }

    @Test
    void changesNothingForZeroOrNonFiniteValuesAndSaturatesHugeOnes() {
        double[] units = {Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, 0, Double.NaN};
        try (var shard = new TestShard(4, new TableSettings(1, 0, 0, UpdateEncoding.INT2))) {
            shard.commitStep(ONE_KEY, _ -> 0);
            shard.commitStep(ONE_KEY, weight -> units[weight]);
            assertThat(getWeights(readRows(shard.replica, ONE_KEY), 0)).containsOnly(0);

            shard.commitStep(ONE_KEY, weight -> weight % 2 == 0 ? 1e38 : -1e38);
            assertThat(getWeights(readRows(shard.replica, ONE_KEY), 0))
                    .containsExactly(32_767, -32_768, 32_767, -32_768, 32_767);
        }
    }

    @Test
    void takesEightBytesPerRowAtTheDensityOfThePeak() {
        try (var shard = new TestShard(16, new TableSettings(64, 0, 0, UpdateEncoding.INT2))) {
            List<Key> keys = createKeys(1, 0, 400_000);
            shard.commitStep(keys);
            List<Key> updated = random.ints(100, 0, keys.size())
                    .distinct()
                    .mapToObj(keys::get)
                    .toList();

            assertThat(shard.commitStep(updated).columns().rows().size()).isLessThan(8 * 100 + 40);
        }
    }

    @Test
    void decodesTheStoredFormat() {
        // A scale of 34, a bias update of -18, and the codes 0, 1, 2, 3, 3, 3, 3, 3 and 1.
        byte[] update = {33, 17 << 1 | 1, (byte) 0b1110_0100, (byte) 0xFF, 0b01, 0};
        try (var arena = Arena.ofConfined()) {
            MemorySegment weights = arena.allocate(JAVA_SHORT, 10);

            new TwoBitUpdateCodec(9).applyUpdate(update, 0, weights.address());

            assertThat(weights.toArray(JAVA_SHORT)).containsExactly(-102, -34, 34, 102, 102, 102, 102, 102, -34, -18);
        }
    }

    private static double computeError(short actual, double expected) {
        return Math.abs(actual - Math.clamp(expected, Short.MIN_VALUE, Short.MAX_VALUE));
    }

    private static double computeProduct(double[] left, double[] right) {
        return IntStream.range(0, 16)
                .mapToDouble(index -> left[index] * right[index])
                .sum();
    }
}
