package dev.tuvalu.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.tuvalu.core.data.RowBatch;
import java.util.Arrays;
import java.util.Random;
import java.util.function.DoubleSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class BackwardPassTest {
    private static final byte[] LABELS = {1, 0, 0, 1, 1};
    /** Each feature has three rows, so some rows sum two events. */
    private static final int ROWS_PER_FEATURE = 3;

    private static final double STEP = 1e-7;

    @ParameterizedTest
    @MethodSource("dev.tuvalu.model.TestModel#listVariants")
    void gradientsMatchFiniteDifferencesOfReferenceLoss(String overrides) {
        var random = new Random(2);
        TestModel model = TestModel.parseConfig(overrides);
        int rowCount = model.schema().getFeatureCount() * ROWS_PER_FEATURE;
        DenseNetwork network = model.createRandomNetwork(random);
        RowBatch rows = model.createRandomRows(rowCount, random);
        var denseGradient = new DenseGradient(model.schema(), model.settings());
        var rowGradients = new RowGradients(model.schema().dimension());
        rowGradients.growTo(rowCount);

        computeGradients(model, network, rows, denseGradient, rowGradients);

        double[] parameters = TestModel.readParameters(network);
        var rowValues = new double[rowCount][];
        Arrays.setAll(rowValues, row -> TestModel.readRow(rows, row));
        DoubleSupplier loss = () -> computeLoss(model, parameters, rowValues);
        for (int index = 0; index < parameters.length; index++) {
            assertThat((double) denseGradient.getValues()[index])
                    .as("dense parameter %d", index)
                    .isCloseTo(differentiateLoss(loss, parameters, index), within(1e-4));
        }
        for (int row = 0; row < rowCount; row++) {
            for (int index = 0; index < rows.getRowLength(); index++) {
                assertThat((double) rowGradients.getValues()[rowGradients.getRowOffset(row) + index])
                        .as("row %d, weight %d", row, index)
                        .isCloseTo(differentiateLoss(loss, rowValues[row], index), within(1e-4));
            }
        }
    }

    private static void computeGradients(
            TestModel model, DenseNetwork network, RowBatch rows, DenseGradient dense, RowGradients rowGradients) {
        var forward = new ForwardPass(model.schema(), model.settings());
        var backward = new BackwardPass(forward, dense);
        var rowIndexes = new int[model.schema().getFeatureCount()][LABELS.length];
        for (int feature = 0; feature < rowIndexes.length; feature++) {
            for (int event = 0; event < LABELS.length; event++) {
                rowIndexes[feature][event] = selectRow(feature, event);
            }
            forward.setRows(feature, rows, rowIndexes[feature], 0, LABELS.length);
        }
        forward.predictEvents(network, LABELS.length);
        var probabilities = new float[LABELS.length];
        for (int event = 0; event < LABELS.length; event++) {
            probabilities[event] = forward.getProbability(event);
        }
        backward.propagateErrors(network, probabilities, LABELS, 0, LABELS.length);
        for (int feature = 0; feature < rowIndexes.length; feature++) {
            backward.addRowGradients(feature, rowIndexes[feature], 0, rowGradients);
        }
    }

    private static int selectRow(int feature, int event) {
        return feature * ROWS_PER_FEATURE + (event + feature * (event / ROWS_PER_FEATURE)) % ROWS_PER_FEATURE;
    }

    private static double computeLoss(TestModel model, double[] parameters, double[][] rowValues) {
        double loss = 0;
        var eventRows = new double[model.schema().getFeatureCount()][];
        for (int event = 0; event < LABELS.length; event++) {
            for (int feature = 0; feature < eventRows.length; feature++) {
                eventRows[feature] = rowValues[selectRow(feature, event)];
            }
            double probability = model.computeProbability(parameters, eventRows);
            loss -= Math.log(LABELS[event] == 1 ? probability : 1 - probability);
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
