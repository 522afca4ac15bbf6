package dev.tuvalu.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tuvalu.core.data.RowBatch;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ScorerTest {
    private final Random random = new Random(1);

    @ParameterizedTest
    @MethodSource("dev.tuvalu.model.TestModel#listVariants")
    void matchesScalarReferenceAndSingleEventPredictions(String overrides) {
        TestModel model = TestModel.parseConfig(overrides);
        int featureCount = model.schema().getFeatureCount();
        DenseNetwork network = model.createRandomNetwork(random);
        double[] parameters = TestModel.readParameters(network);
        var scorer = new Scorer(model.schema(), model.settings());
        var forward = new ForwardPass(model.schema(), model.settings());
        for (int candidateCount : new int[] {131, 1, 64, 0, 65, 3}) {
            int rowCount = featureCount * Math.max(1, candidateCount);
            RowBatch rows = model.createRandomRows(rowCount, random);
            int[] rowIndexes = random.ints(rowCount, 0, rowCount).toArray();
            var scores = new float[candidateCount];

            scorer.scoreCandidates(network, rows, rowIndexes, candidateCount, scores);

            for (int candidate = 0; candidate < candidateCount; candidate++) {
                var eventRows = new double[featureCount][];
                for (int feature = 0, firstRow = 0; feature < featureCount; feature++) {
                    int row = rowIndexes[model.isRequestSide(feature) ? firstRow : firstRow + candidate];
                    firstRow += model.isRequestSide(feature) ? 1 : candidateCount;
                    eventRows[feature] = TestModel.readRow(rows, row);
                    forward.setRows(feature, rows, new int[] {row}, 0, 1);
                }
                forward.predictEvents(network, 1);
                assertThat(scores[candidate]).isEqualTo(forward.getProbability(0));
                assertThat((double) scores[candidate])
                        .isCloseTo(model.computeProbability(parameters, eventRows), within(1e-5));
            }
        }
    }

    @Test
    void scoresAbsentRowsOfInitialNetworkAsOneHalf() {
        TestModel model = TestModel.DEFAULT;
        var rows = new RowBatch(model.schema().dimension());
        rows.reserveRows(4);
        var scores = new float[1];

        new Scorer(model.schema(), model.settings())
                .scoreCandidates(
                        DenseNetwork.createInitial(model.schema(), model.settings()), rows, new int[4], 1, scores);

        assertThat(scores).containsExactly(0.5f);
    }

    @Test
    void returnsProbabilityForExtremeWeights() {
        TestModel model = TestModel.DEFAULT;
        RowBatch rows = model.createRandomRows(7, random);
        Arrays.fill(rows.getWeights(), Short.MIN_VALUE);
        Arrays.fill(rows.getWeights(), 0, rows.getRowLength(), Short.MAX_VALUE);
        var scores = new float[2];

        new Scorer(model.schema(), model.settings())
                .scoreCandidates(model.createRandomNetwork(random), rows, new int[] {0, 1, 2, 3, 4, 5, 6}, 2, scores);

        assertThat(scores[0]).isBetween(0f, 1f);
    }

    @Test
    void sigmoidMatchesExactFunction() {
        for (int step = -3000; step <= 3000; step++) {
            float logit = step / 100f;
            assertThat((double) VectorMath.computeSigmoid(logit))
                    .isCloseTo(1 / (1 + Math.exp(-logit)), withinPercentage(3e-4));
        }
    }
}
