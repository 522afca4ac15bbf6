package dev.tuvalu.model.dense;

import static dev.tuvalu.model.dense.InputBlock.BLOCK_SIZE;

import dev.tuvalu.model.ModelShape;
import dev.tuvalu.model.math.Matrix;
import dev.tuvalu.model.math.MatrixMath;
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

    private final InputBlock block;
    private final ModelShape shape;
    private final DenseGradient gradient;
    private final float[] ones = new float[BLOCK_SIZE];

    /** For the parameter in turn, the derivative of each event's logit. */
    private final float[] derivatives = new float[BLOCK_SIZE];

    /** The change of each event's logit under the Newton steps of the scales so far. */
    private final float[] logitChanges = new float[BLOCK_SIZE];

    /** By the scale's index within its objective. */
    private final float[] curvatures;

    private final Matrix scaledEmbeddings;
    private final Matrix dimensionDerivatives;

    /** The sum of the curvatures along each of those steps alone. */
    private float separateCurvature;

    /** The number of those steps. */
    private int activeScaleCount;

    ScaleGradients(InputBlock block, DenseGradient gradient) {
        this.block = block;
        this.shape = block.getShape();
        this.gradient = gradient;
        Arrays.fill(ones, 1);
        curvatures = new float[shape.getScaleCount()];
        scaledEmbeddings = Matrix.allocate(BLOCK_SIZE, shape.getPaddedDimension());
        dimensionDerivatives = Matrix.allocate(BLOCK_SIZE, shape.getPaddedDimension());
    }

    void addGlobalBiasGradient(DenseNetwork network, int objective, LossDerivatives loss, int count) {
        gradient.getValues()[shape.getGlobalBiasOffset(objective)] +=
                VectorMath.computeDotProduct(loss.errors, 0, ones, 0, count);
        gradient.addGlobalBiasCurvature(objective, loss.sumCurvatures(ones, count), network.getGlobalBias(objective));
    }

    void addGradients(DenseNetwork network, int objective, LossDerivatives loss, int count) {
        Arrays.fill(logitChanges, 0);
        separateCurvature = 0;
        activeScaleCount = 0;
        for (int position = 0; position < shape.featureCount(); position++) {
            int parameter = shape.getBiasScaleOffset(objective) + position;
            addScaleGradient(parameter, block.getBiases(objective, position), loss, count);
            addPairGradients(network, objective, position, loss, count);
        }
        if (shape.hasDimensionScales()) {
            addDimensionGradients(network, objective, loss, count);
        }
        // The steps were fitted to these same events, so even independent scales add about 1 / count each to the ratio.
        float sampleOverlap = (float) activeScaleCount / Math.max(count, MIN_OVERLAP_SAMPLE_EVENTS);
        float ratio = loss.sumExactCurvatures(logitChanges, count) / separateCurvature - sampleOverlap;
        float overlap = ratio > 1 ? Math.min(ratio, curvatures.length) : 1;
        int firstGroup = shape.getScalarGroup(shape.getBiasScaleOffset(objective));
        for (int scale = 0; scale < curvatures.length; scale++) {
            gradient.addCurvatures(firstGroup + scale, curvatures[scale], overlap * curvatures[scale]);
        }
    }

    private void addPairGradients(DenseNetwork network, int objective, int position, LossDerivatives loss, int count) {
        int padded = shape.getPaddedDimension();
        Matrix embeddings = block.getEmbeddings(position);
        if (shape.hasDimensionScales()) {
            Arrays.fill(scaledEmbeddings.values(), 0, count * padded, 0);
            MatrixMath.addElementProducts(
                    1, embeddings, network.getDimensionScales(objective), scaledEmbeddings, count, padded);
            embeddings = scaledEmbeddings;
        }
        for (int earlier = 0; earlier < position; earlier++) {
            MatrixMath.computeDotProducts(embeddings, block.getEmbeddings(earlier), derivatives, count, padded);
            addScaleGradient(shape.getPairScaleOffset(objective, position) + earlier, derivatives, loss, count);
        }
    }

    private void addDimensionGradients(DenseNetwork network, int objective, LossDerivatives loss, int count) {
        int padded = shape.getPaddedDimension();
        Arrays.fill(dimensionDerivatives.values(), 0, count * padded, 0);
        for (int position = 0; position < shape.featureCount(); position++) {
            for (int earlier = 0; earlier < position; earlier++) {
                MatrixMath.addElementProducts(
                        network.getPairScale(objective, earlier, position),
                        block.getEmbeddings(position),
                        block.getEmbeddings(earlier),
                        dimensionDerivatives,
                        count,
                        padded);
            }
        }
        for (int column = 0; column < shape.dimension(); column++) {
            for (int event = 0; event < count; event++) {
                derivatives[event] = dimensionDerivatives.values()[event * padded + column];
            }
            addScaleGradient(shape.getDimensionScaleOffset(objective) + column, derivatives, loss, count);
        }
    }

    private void addScaleGradient(int parameter, float[] logitDerivatives, LossDerivatives loss, int count) {
        float derivative = VectorMath.computeDotProduct(loss.errors, 0, logitDerivatives, 0, count);
        float curvature = loss.sumExactCurvatures(logitDerivatives, count);
        gradient.getValues()[parameter] += derivative;
        curvatures[(parameter - shape.getBiasScaleOffset(0)) % curvatures.length] = curvature;
        if (curvature >= Float.MIN_NORMAL) {
            float step = derivative / curvature;
            VectorMath.addScaled(step, logitDerivatives, 0, logitChanges, 0, count);
            separateCurvature += step * derivative;
            activeScaleCount++;
        }
    }
}
