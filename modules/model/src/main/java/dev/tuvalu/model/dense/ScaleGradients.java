package dev.tuvalu.model.dense;

import static dev.tuvalu.model.dense.InputBlock.BLOCK_SIZE;

import dev.tuvalu.model.ModelShape;
import dev.tuvalu.model.math.Matrix;
import dev.tuvalu.model.math.PairMath;
import dev.tuvalu.model.math.VectorMath;
import java.util.Arrays;

/**
 * Adds a block's gradient and curvatures of each global bias and scale to a {@link DenseGradient}.
 *
 * <p>The scales of an objective can correct the same error. Their <i>overlap</i> is the factor by which their separate
 * Newton steps together overshoot: about 1 in ordinary traffic, and their number if all events are equal.
 */
final class ScaleGradients {
    /** A single event cannot show that the scales are independent. */
    private static final int MIN_OVERLAP_SAMPLE_EVENTS = 2;

    private final ForwardPass forward;
    private final InputBlock block;
    private final ModelShape shape;
    private final DenseGradient gradient;
    private final float[] ones = new float[BLOCK_SIZE];

    /** For the scales in turn, the derivative of each event's logit. It is row-major, with a row per scale. */
    private final Matrix derivatives;

    private final float[] weightedDerivatives = new float[BLOCK_SIZE];

    /** The change of each event's logit under the Newton steps of the scales so far. */
    private final float[] logitChanges = new float[BLOCK_SIZE];

    /** By the scale's index within its objective. */
    private final float[] curvatures;

    /** The sum of the curvatures along each of those steps alone. */
    private float separateCurvature;

    /** The number of those steps. */
    private int activeScaleCount;

    ScaleGradients(ForwardPass forward, DenseGradient gradient) {
        this.forward = forward;
        this.block = forward.getBlock();
        this.shape = block.getShape();
        this.gradient = gradient;
        Arrays.fill(ones, 1);
        int padded = shape.getPaddedDimension();
        int rowCount = Math.max(shape.featureCount() + PairMath.TILE_POSITIONS, padded);
        derivatives = Matrix.wrapRows(new float[rowCount * BLOCK_SIZE], 0, BLOCK_SIZE);
        curvatures = new float[shape.getScaleCount()];
    }

    void addGlobalBiasGradient(DenseNetwork network, int objective, LossDerivatives loss, int count) {
        gradient.getValues()[shape.getGlobalBiasOffset(objective)] +=
                VectorMath.computeDotProduct(loss.errors, 0, ones, 0, count);
        gradient.addGlobalBiasCurvature(objective, loss.sumCurvatures(ones, count), network.getGlobalBias(objective));
    }

    void addGradients(DenseNetwork network, Matrix transposedInputs, int objective, LossDerivatives loss, int count) {
        Arrays.fill(logitChanges, 0);
        separateCurvature = 0;
        activeScaleCount = 0;
        int firstParameter = shape.getBiasScaleOffset(objective);
        for (int position = 0; position < shape.featureCount(); position++) {
            Matrix biases = block.getBiases(position);
            for (int event = 0; event < count; event++) {
                derivatives.values()[position * BLOCK_SIZE + event] = biases.getValue(event, objective);
            }
        }
        int scale = addScaleGradients(firstParameter, 0, shape.featureCount(), loss, count);
        for (int position = 1; position < shape.featureCount(); position++) {
            forward.getPackedNetwork()
                    .pairMath
                    .computeDotProducts(
                            transposedInputs, position, network.getDimensionScales(objective), derivatives, count);
            scale = addScaleGradients(firstParameter, scale, position, loss, count);
        }
        if (shape.hasDimensionScales()) {
            forward.getProducts(objective).transposeTo(derivatives, count, shape.dimension());
            addScaleGradients(firstParameter, scale, shape.dimension(), loss, count);
        }
        addCurvatures(shape.getScalarGroup(firstParameter), loss, count);
    }

    /** Adds the first {@code scaleCount} rows of {@code derivatives}, and returns the index of the next scale. */
    private int addScaleGradients(int firstParameter, int firstScale, int scaleCount, LossDerivatives loss, int count) {
        float[] values = derivatives.values();
        for (int row = 0; row < scaleCount; row++) {
            int offset = row * BLOCK_SIZE;
            for (int event = 0; event < count; event++) {
                weightedDerivatives[event] = loss.exactCurvatures[event] * values[offset + event];
            }
            float derivative = VectorMath.computeDotProduct(loss.errors, 0, values, offset, count);
            float curvature = VectorMath.computeDotProduct(weightedDerivatives, 0, values, offset, count);
            gradient.getValues()[firstParameter + firstScale + row] += derivative;
            curvatures[firstScale + row] = curvature;
            if (curvature >= Float.MIN_NORMAL) {
                float step = derivative / curvature;
                VectorMath.addScaled(step, values, offset, logitChanges, 0, count);
                separateCurvature += step * derivative;
                activeScaleCount++;
            }
        }
        return firstScale + scaleCount;
    }

    private void addCurvatures(int firstGroup, LossDerivatives loss, int count) {
        // The steps were fitted to these same events, so even independent scales add about 1 / count each to the ratio.
        float sampleOverlap = (float) activeScaleCount / Math.max(count, MIN_OVERLAP_SAMPLE_EVENTS);
        float ratio = loss.sumExactCurvatures(logitChanges, count) / separateCurvature - sampleOverlap;
        float overlap = ratio > 1 ? Math.min(ratio, curvatures.length) : 1;
        for (int scale = 0; scale < curvatures.length; scale++) {
            gradient.addCurvatures(firstGroup + scale, curvatures[scale], overlap * curvatures[scale]);
        }
    }
}
