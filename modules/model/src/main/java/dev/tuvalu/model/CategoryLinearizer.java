package dev.tuvalu.model;

import static dev.tuvalu.model.SkipRecords.JACOBIAN_LENGTH;

import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.dense.DenseNetwork;
import dev.tuvalu.model.dense.InputOrder;
import dev.tuvalu.model.math.Matrix;
import dev.tuvalu.model.math.VectorMath;

/**
 * Approximates a category's logit for the first objective by a linear function of the user's embedding, with all other
 * features absent. A shard's owner ranks the categories by these functions, because it has neither their rows nor the network.
 */
final class CategoryLinearizer {
    /**
     * The user's embedding also activates and deactivates hidden units. The derivative of a ReLU is therefore averaged
     * over inputs within this distance of the input without a user.
     */
    private static final float RELU_INPUT_RADIUS = 1;

    private final ModelShape shape;
    private final InputOrder order;

    /** By hidden unit: its input, and then the logit's derivative by that input. */
    private final float[] unitValues;

    CategoryLinearizer(Schema schema, ModelSettings settings) {
        shape = new ModelShape(schema, settings);
        order = new InputOrder(schema);
        unitValues = new float[shape.hiddenUnitCount()];
    }

    /** Returns the logit at a zero embedding, without the global bias, and writes its derivative to {@code jacobian}. */
    float linearizeLogit(
            DenseNetwork network, int userFeature, int categoryFeature, short[] categoryRow, float[] jacobian) {
        int userPosition = order.getPosition(userFeature);
        int categoryPosition = order.getPosition(categoryFeature);
        float logit = network.getBiasScale(0, categoryPosition) * categoryRow[shape.dimension()] * RowBatch.WEIGHT_UNIT
                + computeDenseOutput(network, categoryPosition, categoryRow);
        float factor = network.getPairScale(0, userPosition, categoryPosition) * RowBatch.WEIGHT_UNIT;
        Matrix scales = network.getDimensionScales(0);
        Matrix weights = getHiddenWeights(network, userPosition);
        for (int column = 0; column < Math.min(shape.dimension(), JACOBIAN_LENGTH); column++) {
            jacobian[column] = factor * scales.values()[scales.getOffset(0, column)] * categoryRow[column]
                    + VectorMath.computeDotProduct(
                            unitValues, 0, weights.values(), weights.getRowOffset(column), unitValues.length);
        }
        return logit;
    }

    /** Returns the network's output for the category alone, and leaves the derivatives in {@code unitValues}. */
    private float computeDenseOutput(DenseNetwork network, int categoryPosition, short[] categoryRow) {
        Matrix biases = network.getHiddenBiases();
        System.arraycopy(biases.values(), biases.offset(), unitValues, 0, unitValues.length);
        Matrix weights = getHiddenWeights(network, categoryPosition);
        for (int column = 0; column < shape.dimension(); column++) {
            float input = categoryRow[column] * RowBatch.WEIGHT_UNIT;
            VectorMath.addScaled(
                    input, weights.values(), weights.getRowOffset(column), unitValues, 0, unitValues.length);
        }
        Matrix outputWeights = network.getOutputWeights(0);
        float output = 0;
        for (int unit = 0; unit < unitValues.length; unit++) {
            float weight = outputWeights.values()[outputWeights.getOffset(0, unit)];
            output += weight * Math.max(0, unitValues[unit]);
            unitValues[unit] = weight * (1 + VectorMath.clipValue(unitValues[unit] / RELU_INPUT_RADIUS, 1)) / 2;
        }
        return output;
    }

    private Matrix getHiddenWeights(DenseNetwork network, int position) {
        return network.getHiddenWeights().skipRows(position * shape.getPaddedDimension());
    }
}
