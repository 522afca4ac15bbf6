package dev.tuvalu.model.dense;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tuvalu.api.NumericValues;
import dev.tuvalu.core.data.EventLabels;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.model.TestModel;
import dev.tuvalu.model.row.RowGradients;
import dev.tuvalu.model.row.RowIndexes;
import java.util.Arrays;
import java.util.Random;
import java.util.function.DoubleSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class BackwardPassTest {
    private static final int EVENT_COUNT = 5;

    /** So few that events and features have rows in common. */
    private static final int ROW_COUNT = 9;

    private static final double STEP = 1e-7;

    private final Random random = new Random(2);
    private final EventLabels labels = new EventLabels();

    @ParameterizedTest
    @MethodSource("dev.tuvalu.model.TestModel#listVariants")
    void gradientsMatchFiniteDifferencesOfReferenceLoss(String overrides) {
        TestModel model = TestModel.parseConfig(overrides);
        DenseNetwork network = model.createRandomNetwork(random);
        RowBatch rows = model.createRandomRows(ROW_COUNT, random);
        var eventRows = new int[EVENT_COUNT][model.schema().getFeatureCount()][];
        for (int event = 0; event < EVENT_COUNT; event++) {
            Arrays.setAll(eventRows[event], feature -> model.drawRows(feature, ROW_COUNT, random));
            int omittedMask = random.nextInt(256) & ~1;
            labels.add(random.nextInt(256) & ~omittedMask, omittedMask, random.nextFloat(0.5f, 2));
            if (event % 2 == 1) {
                labels.setLabel(event, 0, random.nextFloat());
                labels.setWeightFactor(event, 0, 1.5f);
            }
            if (event == 1 || event == 2) {
                labels.markAsLate(event);
            }
        }
        var denseGradient = new DenseGradient(model.schema(), model.settings());
        var rowGradients = new RowGradients(model.schema());
        rowGradients.growTo(ROW_COUNT);
        computeGradients(model, network, rows, model.createRowIndexes(eventRows), denseGradient, rowGradients);

        double[] parameters = TestModel.readParameters(network);
        double[][] rowValues = TestModel.readRows(rows, ROW_COUNT);
        DoubleSupplier loss = () -> computeLoss(model, parameters, rowValues, eventRows);
        for (int index = 0; index < parameters.length; index++) {
            assertThat((double) denseGradient.getValues()[index])
                    .as("dense parameter %d", index)
                    .isCloseTo(differentiateLoss(loss, parameters, index), within(1e-4));
        }
        for (int row = 0; row < ROW_COUNT; row++) {
            for (int index = 0; index < rows.getRowLength(); index++) {
                assertThat((double) rowGradients.getValues()[rowGradients.getRowOffset(row) + index])
                        .as("row %d, weight %d", row, index)
                        .isCloseTo(differentiateLoss(loss, rowValues[row], index), within(1e-4));
            }
        }
    }

    /** The number 9 lies a quarter of the way from the row of 7 to that of 15. */
    @ParameterizedTest
    @ValueSource(ints = {7, 16, 21})
    void aNumberHasTheGradientsOfAListWithTheSameShares(int dimension) {
        TestModel model = TestModel.parseConfig(
                "model { features = [clip, amount], objectives = [a, b], dimension = %d }, features.amount.max_ids = 4"
                        .formatted(dimension));
        DenseNetwork network = model.createRandomNetwork(random);
        RowBatch rows = model.createRandomRows(ROW_COUNT, random);
        var eventRows = new int[EVENT_COUNT][][];
        Arrays.fill(eventRows, new int[][] {{0}, {3, 3, 3, 4}});
        var numbers = new long[EVENT_COUNT];
        Arrays.fill(numbers, NumericValues.encodeNumber(9));
        RowIndexes numberIndexes = model.createRowIndexes(eventRows);
        numberIndexes.addNumbers(1, numbers, null, EVENT_COUNT, Math::toIntExact);
        IntStream.range(0, EVENT_COUNT).forEach(event -> labels.add(event & 3, 0, 1));
        var fromNumbers = new RowGradients(model.schema());
        var fromLists = new RowGradients(model.schema());
        fromNumbers.growTo(ROW_COUNT);
        fromLists.growTo(ROW_COUNT);

        computeGradients(
                model, network, rows, numberIndexes, new DenseGradient(model.schema(), model.settings()), fromNumbers);
        computeGradients(
                model,
                network,
                rows,
                model.createRowIndexes(eventRows),
                new DenseGradient(model.schema(), model.settings()),
                fromLists);

        for (int row : new int[] {0, 3, 4}) {
            int from = fromLists.getRowOffset(row);
            int to = from + rows.getRowLength();
            assertThat(Arrays.copyOfRange(fromNumbers.getValues(), from, to))
                    .doesNotContain(0f)
                    .containsExactly(Arrays.copyOfRange(fromLists.getValues(), from, to), within(1e-5f));
        }
    }

    /** Uses two blocks, of which the second is shorter than a kernel's tile. */
    private void computeGradients(
            TestModel model,
            DenseNetwork network,
            RowBatch rows,
            RowIndexes rowIndexes,
            DenseGradient dense,
            RowGradients rowGradients) {
        var block = new InputBlock(model.schema(), model.settings());
        var forward = new ForwardPass(block);
        var backward = new BackwardPass(forward, dense);
        var probabilities = new float[model.schema().getObjectiveCount()][EVENT_COUNT];
        for (int first = 0; first < EVENT_COUNT; first += EVENT_COUNT - 1) {
            int count = Math.min(EVENT_COUNT - 1, EVENT_COUNT - first);
            for (int feature = 0; feature < model.schema().getFeatureCount(); feature++) {
                block.setRows(feature, rows, rowIndexes, first, count);
            }
            forward.predictEvents(network, count, probabilities, first);
            InputGradients gradients = backward.propagateErrors(network, probabilities, labels, first, count);
            backward.addDenseGradient(network, count);
            for (int feature = 0; feature < model.schema().getFeatureCount(); feature++) {
                gradients.addRowGradients(
                        feature, rowIndexes, model.settings().getTrainedIdLimit(model.schema(), feature), rowGradients);
            }
        }
    }

    private double computeLoss(TestModel model, double[] parameters, double[][] rowValues, int[][][] eventRows) {
        double loss = 0;
        for (int event = 0; event < EVENT_COUNT; event++) {
            for (int objective = 0; objective < model.schema().getObjectiveCount(); objective++) {
                if (labels.hasLabel(event, objective)) {
                    double probability = model.computeProbability(parameters, rowValues, eventRows[event], objective);
                    double label = labels.getLabel(event, objective);
                    // A late event has the loss of its label, minus that of the label 0.
                    double negativeShare = (labels.isLate(event) ? 0 : 1) - label;
                    loss -= labels.getWeight(event, objective)
                            * (label * Math.log(probability) + negativeShare * Math.log(1 - probability));
                }
            }
        }
        return loss;
    }

    private static double differentiateLoss(DoubleSupplier loss, double[] values, int index) {
        double original = values[index];
        values[index] = original + STEP;
        double above = loss.getAsDouble();
        values[index] = original - STEP;
        double below = loss.getAsDouble();
        values[index] = original;
        return (above - below) / (2 * STEP);
    }
}
