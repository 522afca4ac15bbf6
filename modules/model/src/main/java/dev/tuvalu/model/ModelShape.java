package dev.tuvalu.model;

import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.math.MatrixMath;
import dev.tuvalu.model.math.VectorMath;

/**
 * The layout of the dense network's inputs and parameters.
 *
 * <p>Each embedding is padded with zeros to a multiple of 16 inputs, at its <i>position</i> in {@code InputOrder}. The
 * parameters are the hidden weights (input by input), the hidden biases, the output weights of each objective, the
 * global bias of each objective, and then the <i>scales</i> of each objective:
 *
 * <ul>
 *   <li>one per position, for its bias;
 *   <li>one per pair of positions, for their dot product, ordered by the later position and then by the earlier one;
 *   <li>with several objectives, one per padded dimension, for that term of every dot product.
 * </ul>
 *
 * <p>A <i>group</i> is a range of parameters with a learning rate of its own: the hidden layer, an objective's output
 * weights, a global bias or a single scale. Groups are numbered in the order of their parameters.
 */
public record ModelShape(int featureCount, int dimension, int hiddenUnitCount, int objectiveCount) {
    public static final int HIDDEN_GROUP = 0;

    public ModelShape(Schema schema, ModelSettings settings) {
        this(schema.getFeatureCount(), schema.dimension(), settings.hiddenUnitCount(), schema.getObjectiveCount());
    }

    public int getPaddedDimension() {
        return roundUp(dimension, VectorMath.MAX_LANES);
    }

    public int getInputCount() {
        return roundUp(featureCount * getPaddedDimension(), MatrixMath.TILE_COLUMNS);
    }

    public int getHiddenBiasOffset() {
        return getInputCount() * hiddenUnitCount;
    }

    public int getOutputWeightOffset(int objective) {
        return getHiddenBiasOffset() + (1 + objective) * hiddenUnitCount;
    }

    public int getGlobalBiasOffset(int objective) {
        return getOutputWeightOffset(objectiveCount) + objective;
    }

    public int getBiasScaleOffset(int objective) {
        return getGlobalBiasOffset(objectiveCount) + objective * getScaleCount();
    }

    /** Returns the index of the scale of the pair of positions 0 and {@code position}; further pairs follow it. */
    public int getPairScaleOffset(int objective, int position) {
        return getBiasScaleOffset(objective) + featureCount + countPairs(position);
    }

    public int getDimensionScaleOffset(int objective) {
        return getPairScaleOffset(objective, featureCount);
    }

    public boolean hasDimensionScales() {
        return objectiveCount > 1;
    }

    /** Returns the number of scales of one objective. */
    public int getScaleCount() {
        return featureCount + countPairs(featureCount) + (hasDimensionScales() ? getPaddedDimension() : 0);
    }

    public int getParameterCount() {
        return getBiasScaleOffset(objectiveCount);
    }

    public int getOutputGroup(int objective) {
        return 1 + objective;
    }

    public int getGlobalBiasGroup(int objective) {
        return getScalarGroup(getGlobalBiasOffset(objective));
    }

    /** Returns the group of the global bias or scale with the index {@code parameter}. */
    public int getScalarGroup(int parameter) {
        return getOutputGroup(objectiveCount) + parameter - getGlobalBiasOffset(0);
    }

    public int getGroupCount() {
        return getScalarGroup(getParameterCount());
    }

    private static int countPairs(int positionCount) {
        return positionCount * (positionCount - 1) / 2;
    }

    /** Is not in {@link VectorMath}, because that needs the vector module, which an ingest node's JVM lacks. */
    private static int roundUp(int value, int multiple) {
        return Math.ceilDiv(value, multiple) * multiple;
    }
}
