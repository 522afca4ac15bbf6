package dev.tuvalu.model;

import dev.tuvalu.core.data.Schema;

/**
 * The layout of the dense network's inputs and parameters.
 *
 * <p>Each embedding is padded with zeros to a multiple of 16 inputs. Request-side embeddings come first, so a scoring
 * request computes their share of the hidden layer once. The parameters are the hidden weights (input by input), the
 * hidden biases, the output weights and the global bias.
 */
record ModelShape(int featureCount, int dimension, int hiddenUnitCount) {
    /** The parameter groups with a learning rate of their own: hidden layer, output weights and global bias. */
    static final int LAYER_COUNT = 3;

    ModelShape(Schema schema, ModelSettings settings) {
        this(schema.getFeatureCount(), schema.dimension(), settings.hiddenUnitCount());
    }

    int getPaddedDimension() {
        return VectorMath.roundUp(dimension, VectorMath.MAX_LANES);
    }

    int getInputCount() {
        return VectorMath.roundUp(featureCount * getPaddedDimension(), MatrixMath.TILE_COLUMNS);
    }

    int getHiddenBiasOffset() {
        return getInputCount() * hiddenUnitCount;
    }

    int getOutputWeightOffset() {
        return getHiddenBiasOffset() + hiddenUnitCount;
    }

    int getGlobalBiasOffset() {
        return getOutputWeightOffset() + hiddenUnitCount;
    }

    int getParameterCount() {
        return getGlobalBiasOffset() + 1;
    }

    /** Returns the index of a layer's first parameter; {@link #LAYER_COUNT} gives the parameter count. */
    int getLayerOffset(int layer) {
        return switch (layer) {
            case 0 -> 0;
            case 1 -> getOutputWeightOffset();
            case 2 -> getGlobalBiasOffset();
            default -> getParameterCount();
        };
    }
}
