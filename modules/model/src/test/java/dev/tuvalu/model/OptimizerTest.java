package dev.tuvalu.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.model.dense.DenseGradient;
import dev.tuvalu.model.dense.DenseNetwork;
import dev.tuvalu.model.dense.DenseOptimizer;
import dev.tuvalu.model.math.Matrix;
import dev.tuvalu.model.row.RowGradients;
import dev.tuvalu.model.row.RowOptimizer;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class OptimizerTest {
    private static final TestModel MODEL = TestModel.DEFAULT;
    private static final float[] EXTREME_VALUES = {
        Float.NaN, Float.POSITIVE_INFINITY, Float.NEGATIVE_INFINITY, Float.MAX_VALUE, -Float.MAX_VALUE, 0, 1, -1
    };

    private final Random random = new Random(4);
    private final DenseOptimizer denseOptimizer = new DenseOptimizer(MODEL.schema(), MODEL.settings());
    private final RowOptimizer rowOptimizer = new RowOptimizer(MODEL.schema(), MODEL.settings());
    private final DenseNetwork initial = DenseNetwork.createInitial(MODEL.schema(), MODEL.settings());

    @Test
    void denseStepWithoutEventsChangesNothing() {
        var result = denseOptimizer.applyGradients(initial, ByteString.EMPTY, List.of(ByteString.EMPTY));

        assertThat(result).isEqualTo(new DenseOptimizer.Result(initial, ByteString.EMPTY, 0));
    }

    @Test
    void denseStepSumsItsGradientsAndLeavesItsInputUnchanged() {
        ByteString before = initial.encode();

        var split = denseOptimizer.applyGradients(
                initial, ByteString.EMPTY, List.of(encodeUniformGradient(1, 3), encodeUniformGradient(2, 4)));
        var whole = denseOptimizer.applyGradients(initial, ByteString.EMPTY, List.of(encodeUniformGradient(3, 7)));

        assertThat(split.eventCount()).isEqualTo(7);
        assertThat(split.network().encode()).isEqualTo(whole.network().encode());
        assertThat(split.state()).isEqualTo(whole.state());
        assertThat(split.network().getGlobalBias(0)).isNegative();
        assertThat(initial.encode()).isEqualTo(before);
    }

    @Test
    void denseNetworkStaysFiniteAndKeepsLearningAfterExtremeGradients() {
        var result = new DenseOptimizer.Result(initial, ByteString.EMPTY, 0);
        for (int step = 0; step < 200; step++) {
            var gradient = new DenseGradient(MODEL.schema(), MODEL.settings());
            float[] statistics = new float[3];
            fillWithExtremeValues(statistics);
            gradient.addEvents(1, Math.abs(statistics[0]));
            gradient.addCurvatures(step % 13, statistics[1], statistics[2]);
            fillWithExtremeValues(gradient.getValues());
            result = denseOptimizer.applyGradients(result.network(), result.state(), List.of(gradient.encode()));
            DenseNetwork.decode(
                    MODEL.schema(), MODEL.settings(), result.network().encode());
        }

        var next = denseOptimizer.applyGradients(initial, result.state(), List.of(encodeUniformGradient(1, 1)));
        assertThat(next.network().getGlobalBias(0)).isNegative();
    }

    @Test
    void continuesFromStateOfFormatVersion1() {
        ByteBuffer state = ByteBuffer.allocate(16).order(ByteOrder.LITTLE_ENDIAN);
        state.putInt(1).putFloat(0).putFloat(0).putFloat(99);

        var result = denseOptimizer.applyGradients(
                initial, ByteString.copyFrom(state.array()), List.of(encodeUniformGradient(1, 1)));

        assertThat(result.network().getGlobalBias(0)).isEqualTo(-0.01f);
    }

    @Test
    void rowUpdateIsBoundedForExtremeGradients() {
        var gradients = new RowGradients(MODEL.schema());
        gradients.growTo(1);
        var update = new float[MODEL.schema().dimension() + 1];
        int state = 0;
        for (int step = 0; step < 1000; step++) {
            fillWithExtremeValues(gradients.getValues());
            state = rowOptimizer.computeUpdate(
                    step % 4, gradients, 0, new float[] {step % 3 - 1f}, step, state, update);
            for (float value : update) {
                assertThat(value).isBetween(-LearningRate.MAX_UPDATE, LearningRate.MAX_UPDATE);
            }
        }
    }

    @Test
    void embeddingDecayMovesTowardInitialEmbeddingWithoutOvershoot() {
        int dimension = MODEL.schema().dimension();
        var gradients = new RowGradients(MODEL.schema());
        gradients.growTo(1);
        for (int event = 0; event < 100_000; event++) {
            gradients.countEvent(0);
            gradients.addEmbeddingGradient(0, 1, 1, Matrix.allocateRow(dimension), 0, 0, 1);
        }
        int stateWithEvidence = 0x8000;
        var update = new float[dimension + 1];

        TestModel decayingModel = TestModel.parseConfig("model.embedding_decay = 0.00025");
        new RowOptimizer(decayingModel.schema(), decayingModel.settings())
                .addEmbeddingDecay(
                        3, 7, gradients, 0, new float[1], stateWithEvidence, new float[dimension], 0, update);

        short[] initialRow = createInitialRow(3, 7);
        for (int index = 0; index < dimension; index++) {
            assertThat(update[index] / (initialRow[index] * RowBatch.WEIGHT_UNIT))
                    .isBetween(0.9f, 1f);
        }
        assertThat(update[dimension]).isZero();
    }

    @Test
    void initialRowDependsOnlyOnKey() {
        assertThat(createInitialRow(3, 7)).isEqualTo(createInitialRow(3, 7));
        assertThat(createInitialRow(3, 7)).isNotEqualTo(createInitialRow(3, 8));
        assertThat(createInitialRow(3, 7)).endsWith(0);
    }

    private short[] createInitialRow(int feature, long id) {
        var weights = new short[MODEL.schema().dimension() + 1];
        rowOptimizer.initializeRow(feature, id, weights, 0);
        return weights;
    }

    private void fillWithExtremeValues(float[] values) {
        for (int index = 0; index < values.length; index++) {
            values[index] = EXTREME_VALUES[random.nextInt(EXTREME_VALUES.length)];
        }
    }

    private static ByteString encodeUniformGradient(float value, int eventCount) {
        var gradient = new DenseGradient(MODEL.schema(), MODEL.settings());
        gradient.addEvents(eventCount, eventCount);
        Arrays.fill(gradient.getValues(), value);
        return gradient.encode();
    }
}
