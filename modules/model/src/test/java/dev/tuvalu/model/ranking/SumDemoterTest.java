package dev.tuvalu.model.ranking;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.cluster.ClusterVersions;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SumDemoterTest {
    @ParameterizedTest
    @CsvSource({"400, 0", "0, -1e6", "300, -1000", "8e18, -8e18", "1e-40, -1", "1e-44, 0", "0, 0"})
    void eachDepthIsFiniteAndBelowThePreviousOne(float maxSum, float minSum) {
        for (int maxDepth : new int[] {1, 2, 3, 4, 5, 32, 256}) {
            var demoter = new SumDemoter(new float[] {maxSum, minSum}, maxDepth, ClusterVersions.MAX_VERSION);
            for (int depth = 1; depth <= maxDepth; depth++) {
                assertThat(demoter.demoteSum(maxSum, depth)).isLessThan(demoter.demoteSum(minSum, depth - 1));
                assertThat(new float[] {
                            demoter.demoteSum(minSum, depth),
                            demoter.demoteSum(0, depth),
                            demoter.demoteSum(maxSum, depth)
                        })
                        .isSorted();
            }
            assertThat(demoter.demoteSum(minSum, maxDepth)).isFinite();
        }
    }

    @ParameterizedTest
    @CsvSource({"400, 0, 2, 44", "0, -1e6, 2, 44", "300, -1000, 1, 44", "1000, 0, 4, 27", "1000, -1000, 4, 12"})
    void adjacentSumsKeepTheirStrictOrder(float maxSum, float minSum, int maxDepth, int octaveCount) {
        var demoter = new SumDemoter(new float[] {maxSum, minSum}, maxDepth, ClusterVersions.MAX_VERSION);
        double[] sums = DoubleStream.of(maxSum, minSum)
                .filter(limit -> limit != 0)
                .flatMap(limit -> IntStream.range(0, 4 * octaveCount)
                        .mapToDouble(quarter -> (float) (limit * Math.pow(2, -quarter / 4.0))))
                .flatMap(start -> DoubleStream.iterate(start, sum -> Math.nextAfter((float) sum, 0))
                        .limit(8))
                .sorted()
                .toArray();

        assertThat(DoubleStream.of(sums)
                        .map(sum -> demoter.demoteSum((float) sum, maxDepth))
                        .toArray())
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    @ExpectedToFail(value = "32 depths have more sums than there are floats", withExceptions = AssertionError.class)
    void adjacentSumsKeepTheirStrictOrderAmong32DemotedCategories() {
        adjacentSumsKeepTheirStrictOrder(400, 0, 32, 12);
    }

    @Test
    void clusterVersion1SubtractsTwiceTheRangePerDepth() {
        assertThat(new SumDemoter(new float[] {300, -100}, 4, 1).demoteSum(25, 3))
                .isEqualTo(25 - 3 * 800);
    }
}
