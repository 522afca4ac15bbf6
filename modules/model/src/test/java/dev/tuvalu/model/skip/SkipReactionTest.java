package dev.tuvalu.model.skip;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.model.math.VectorMath;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SkipReactionTest {
    private static final int RUN_LENGTH = 1024;

    /** The ascending distinct predictions of runs of adjacent logits, from beyond the lowest to beyond the highest. */
    private static final double[] PREDICTIONS = IntStream.rangeClosed(-320, 320)
            .mapToObj(start -> predictRun(start / 8f))
            .flatMapToDouble(run -> IntStream.range(0, RUN_LENGTH).mapToDouble(index -> run[index]))
            .sorted()
            .distinct()
            .toArray();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 256})
    void eachDepthLiesBelowThePreviousOneAndAboveZero(int maxDepth) {
        float lowest = (float) PREDICTIONS[0];
        for (int depth = 1; depth <= maxDepth; depth++) {
            assertThat(SkipReaction.demoteProbability(1, depth, maxDepth))
                    .isLessThan(SkipReaction.demoteProbability(lowest, depth - 1, maxDepth));
        }
        assertThat(SkipReaction.demoteProbability(lowest, maxDepth, maxDepth)).isGreaterThanOrEqualTo(Float.MIN_NORMAL);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void distinctPredictionsKeepTheirStrictOrder(int depth) {
        assertThat(Arrays.stream(PREDICTIONS)
                        .map(prediction -> SkipReaction.demoteProbability((float) prediction, depth, 4))
                        .distinct()
                        .toArray())
                .isSorted()
                .hasSameSizeAs(PREDICTIONS);
    }

    private static float[] predictRun(float firstLogit) {
        var values = new float[RUN_LENGTH];
        values[0] = firstLogit;
        for (int index = 1; index < RUN_LENGTH; index++) {
            values[index] = Math.nextUp(values[index - 1]);
        }
        VectorMath.computeSigmoids(values, RUN_LENGTH);
        return values;
    }
}
