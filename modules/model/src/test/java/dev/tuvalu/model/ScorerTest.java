package dev.tuvalu.model;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.model.dense.DenseNetwork;
import dev.tuvalu.model.dense.ForwardPass;
import dev.tuvalu.model.dense.InputBlock;
import dev.tuvalu.model.math.VectorMath;
import dev.tuvalu.model.row.RowIndexes;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class ScorerTest {
    private static final int ROW_COUNT = 300;

    private final Random random = new Random(1);

    @ParameterizedTest
    @MethodSource({"dev.tuvalu.model.TestModel#listVariants", "listWidestVariant"})
    void matchesScalarReferenceAndSingleEventPredictions(String overrides) {
        TestModel model = TestModel.parseConfig(overrides);
        int featureCount = model.schema().getFeatureCount();
        DenseNetwork network = model.createRandomNetwork(random);
        double[] parameters = TestModel.readParameters(network);
        var scorer = new Scorer(model.schema(), model.settings());
        var block = new InputBlock(model.schema(), model.settings());
        var forward = new ForwardPass(block);
        RowBatch rows = model.createRandomRows(ROW_COUNT, random);
        double[][] rowValues = TestModel.readRows(rows, ROW_COUNT);
        var probabilities = new float[model.schema().getObjectiveCount()][1];

        for (int candidateCount : new int[] {131, 1, 64, 65, 3}) {
            var eventRows = new int[candidateCount][featureCount][];
            for (int candidate = 0; candidate < candidateCount; candidate++) {
                for (int feature = 0; feature < featureCount; feature++) {
                    eventRows[candidate][feature] = candidate > 0 && model.isRequestSide(feature)
                            ? eventRows[0][feature]
                            : model.drawRows(feature, ROW_COUNT, random);
                }
            }
            RowIndexes rowIndexes = model.createRowIndexes(eventRows);
            float[][] scores = scorer.scoreCandidates(network, new KeyBatch(), rows, rowIndexes, candidateCount);

            for (int candidate = 0; candidate < candidateCount; candidate++) {
                for (int feature = 0; feature < featureCount; feature++) {
                    block.setRows(feature, rows, rowIndexes, candidate, 1);
                }
                forward.predictEvents(network, 1, probabilities, 0);
                for (int objective = 0; objective < scores.length; objective++) {
                    assertThat(scores[objective][candidate]).isEqualTo(probabilities[objective][0]);
                    assertThat((double) scores[objective][candidate])
                            .isCloseTo(
                                    model.computeProbability(parameters, rowValues, eventRows[candidate], objective),
                                    within(1e-5));
                }
            }
        }
    }

    @Test
    void scoresAbsentRowsOfInitialNetworkAsOneHalf() {
        TestModel model = TestModel.DEFAULT;
        var rows = new RowBatch(model.schema());
        rows.reserveRows(4);

        assertThat(scoreFirstRows(DenseNetwork.createInitial(model.schema(), model.settings()), rows))
                .isEqualTo(0.5f);
    }

    @Test
    void returnsProbabilityForExtremeWeights() {
        RowBatch rows = TestModel.DEFAULT.createRandomRows(4, random);
        Arrays.fill(rows.getWeights(), Short.MIN_VALUE);
        Arrays.fill(rows.getWeights(), 0, rows.getRowLength(), Short.MAX_VALUE);

        assertThat(scoreFirstRows(TestModel.DEFAULT.createRandomNetwork(random), rows))
                .isBetween(0f, 1f);
    }

    @Test
    void sigmoidMatchesExactFunction() {
        for (int step = -3000; step <= 3000; step++) {
            float logit = step / 100f;
            var values = new float[VectorMath.MAX_LANES];
            values[0] = logit;
            VectorMath.computeSigmoids(values, 1);
            assertThat((double) values[0]).isCloseTo(1 / (1 + Math.exp(-logit)), withinPercentage(3e-4));
        }
    }

    static Stream<String> listWidestVariant() {
        return Stream.of(IntStream.range(2, 64)
                .mapToObj(feature -> "f" + feature)
                .collect(joining(",", "model { dimension = 2, features = [user, clip, ", "] }")));
    }

    private static float scoreFirstRows(DenseNetwork network, RowBatch rows) {
        TestModel model = TestModel.DEFAULT;
        RowIndexes rowIndexes = model.createRowIndexes(new int[][][] {{{0}, {1}, {2}, {3}}});
        return new Scorer(model.schema(), model.settings())
                .scoreCandidates(network, new KeyBatch(), rows, rowIndexes, 1)[0][0];
    }
}
