package dev.tuvalu.table.codec;

import static dev.tuvalu.table.TestShard.createKeys;
import static dev.tuvalu.table.TestShard.getWeights;
import static dev.tuvalu.table.TestShard.readRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.table.Key;
import dev.tuvalu.table.TableSettings;
import dev.tuvalu.table.TestShard;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class UpdateEncodingTest {
    private static final List<Key> ONE_KEY = List.of(new Key(1, 0));
    private static final double[] MIXED_UNITS = {
        300, -300, 0.25, -0.25, 17.5, -41.3, 0, 1, 2, 3, 100, -100, 299, -5, 5, 150, -0.6
    };

    @ParameterizedTest
    @EnumSource(names = {"INT4", "INT8", "ABSOLUTE"})
    void roundsWithoutBias(UpdateEncoding encoding) {
        double[] errors = measureMeanErrors(encoding);

        for (int weight = 0; weight < errors.length; weight++) {
            double tolerance = encoding == UpdateEncoding.INT4 && weight < 16 ? 0.7 : 0.05;
            assertThat(errors[weight]).as("weight %d", weight).isCloseTo(0, within(tolerance));
        }
    }

    @Test
    void meanErrorOfInt2IsBoundedAndOrthogonalToTheUpdate() {
        double[] errors = measureMeanErrors(UpdateEncoding.INT2);

        // The levels are 92 and 275 units, and the update of 150 is the farthest from its level.
        assertThat(Arrays.stream(errors)).allMatch(error -> Math.abs(error) < 126);
        double squaredNorm = multiplyEmbeddings(MIXED_UNITS, MIXED_UNITS);
        assertThat(multiplyEmbeddings(errors, errors) / squaredNorm).isLessThan(0.29);
        assertThat(multiplyEmbeddings(errors, MIXED_UNITS) / squaredNorm).isCloseTo(0, within(0.001));
        assertThat(errors[16]).isCloseTo(0, within(0.05));
    }

    @ParameterizedTest
    @EnumSource(names = {"INT4", "INT8", "ABSOLUTE"})
    void boundsTheErrorAtEveryMagnitudeAndNeverWrapsAround(UpdateEncoding encoding) {
        var random = new SplittableRandom(2);
        try (var shard = new TestShard(encoding)) {
            shard.commitStep(ONE_KEY, _ -> 0);
            for (int step = 0; step < 3000; step++) {
                short[] before = getWeights(readRows(shard.replica, ONE_KEY), 0);
                double magnitude = Math.pow(2, random.nextDouble(18));
                double[] units = random.doubles(17, -magnitude, magnitude).toArray();
                shard.commitStep(ONE_KEY, weight -> units[weight]);
                short[] after = getWeights(readRows(shard.replica, ONE_KEY), 0);

                double maxLevel = (1 << (encoding.getBitsPerWeight() - 1)) - 1;
                double scale = encoding == UpdateEncoding.ABSOLUTE ? 0 : 1.07 * Math.min(magnitude, 65_535) / maxLevel;
                for (int weight = 0; weight < units.length; weight++) {
                    double exact = Math.clamp(before[weight] + units[weight], Short.MIN_VALUE, Short.MAX_VALUE);
                    assertThat((double) after[weight]).isCloseTo(exact, within(weight < 16 ? scale + 1.1 : 1.1));
                }
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void dropsNonFiniteValuesAndSaturatesHugeOnes(UpdateEncoding encoding) {
        double[] units = {Double.NaN, Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, 1e38, -1e38};
        try (var shard = new TestShard(4, new TableSettings(1, 0, 0, encoding))) {
            for (int step = 0; step < 2; step++) {
                shard.commitStep(ONE_KEY, weight -> units[weight]);
                assertThat(getWeights(readRows(shard.replica, ONE_KEY), 0))
                        .containsExactly(0, 0, 0, Short.MAX_VALUE, Short.MIN_VALUE);
            }
        }
    }

    @Test
    void roundsEquallyInVectorAndScalarCode() {
        var random = new SplittableRandom(4);
        float[] specialValues = {Float.NaN, Float.NEGATIVE_INFINITY, Float.MAX_VALUE, -20, 0};
        // Three weights are fewer than any vector's lanes, and sixteen fill whole vectors.
        var scalarRounder = new UpdateRounder(3);
        var vectorRounder = new UpdateRounder(16);
        short[] weights = new short[17];
        float[] update = new float[17];
        for (int seed = 0; seed < 5000; seed++) {
            for (int index = 0; index < 3; index++) {
                weights[index] = (short) random.nextInt();
                update[index] =
                        random.nextInt(5) == 0 ? specialValues[random.nextInt(5)] : (float) random.nextGaussian();
            }
            int scale = random.nextInt(1, 100);
            scalarRounder.setSeed(seed);
            vectorRounder.setSeed(seed);

            assertThat(vectorRounder.loadUpdate(update)).isEqualTo(scalarRounder.loadUpdate(update));
            assertThat(vectorRounder.roundUpdate(weights, scale))
                    .startsWith(Arrays.copyOf(scalarRounder.roundUpdate(weights, scale), 3));
        }
    }

    @Test
    void sendsAtMost16BytesPerRowWithInt4() {
        try (var shard = new TestShard(16, new TableSettings(64, 0, 0, UpdateEncoding.INT4))) {
            List<Key> keys = createKeys(1, 0, 200_000);
            shard.commitStep(keys);
            assertThat(shard.commitStep(keys.subList(0, 100)).columns().rows().size())
                    .isLessThan(16 * 100);
        }
    }

    /** Adds {@link #MIXED_UNITS} to many rows, and returns each weight's mean error. */
    private static double[] measureMeanErrors(UpdateEncoding encoding) {
        List<Key> keys = createKeys(1, 0, 20_000);
        try (var shard = new TestShard(encoding)) {
            shard.commitStep(keys, _ -> 0);
            RowBatch before = readRows(shard.replica, keys);
            shard.commitStep(keys, weight -> MIXED_UNITS[weight]);
            RowBatch after = readRows(shard.replica, keys);
            return IntStream.range(0, MIXED_UNITS.length)
                    .mapToDouble(weight -> IntStream.range(0, keys.size())
                            .map(row -> row * MIXED_UNITS.length + weight)
                            .mapToDouble(index ->
                                    after.getWeights()[index] - before.getWeights()[index] - MIXED_UNITS[weight])
                            .average()
                            .orElseThrow())
                    .toArray();
        }
    }

    private static double multiplyEmbeddings(double[] left, double[] right) {
        return IntStream.range(0, 16)
                .mapToDouble(index -> left[index] * right[index])
                .sum();
    }
}
