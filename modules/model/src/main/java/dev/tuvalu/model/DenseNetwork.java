package dev.tuvalu.model;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.data.Schema;
import java.nio.ByteBuffer;
import java.util.Random;

/**
 * The immutable, finite weights of the dense network: one ReLU layer over all embeddings, and the global bias.
 *
 * <p>Format, little-endian: int32 version (1), int32 feature count, int32 dimension, int32 hidden unit count, then the
 * float32 parameters in the order of {@link ModelShape}.
 */
public final class DenseNetwork {
    private static final int HEADER_BYTES = 3 * Integer.BYTES;
    private static final long INITIAL_SEED = 1;
    private static final float INITIAL_OUTPUT_WEIGHT = 0.05f;

    private final ModelShape shape;
    private final float[] parameters;
    private final Matrix hiddenWeights;
    private final Matrix hiddenBiases;
    private final Matrix outputWeights;

    DenseNetwork(ModelShape shape, float[] parameters) {
        this.shape = shape;
        this.parameters = parameters;
        hiddenWeights = new Matrix(parameters, 0, shape.hiddenUnitCount());
        hiddenBiases = new Matrix(parameters, shape.getHiddenBiasOffset(), 0);
        outputWeights = new Matrix(parameters, shape.getOutputWeightOffset(), 0);
    }

    /** Returns the network of version 0, which is the same in every process and scores absent rows as 0.5. */
    public static DenseNetwork createInitial(Schema schema, ModelSettings settings) {
        var shape = new ModelShape(schema, settings);
        var parameters = new float[shape.getParameterCount()];
        // The algorithm of java.util.Random is part of its specification.
        var random = new Random(INITIAL_SEED);
        float limit = (float) Math.sqrt(3.0 / (shape.featureCount() * shape.dimension()));
        for (int input = 0; input < shape.featureCount() * shape.getPaddedDimension(); input++) {
            if (input % shape.getPaddedDimension() < shape.dimension()) {
                for (int unit = 0; unit < shape.hiddenUnitCount(); unit++) {
                    parameters[input * shape.hiddenUnitCount() + unit] = (2 * random.nextFloat() - 1) * limit;
                }
            }
        }
        for (int unit = 0; unit < shape.hiddenUnitCount(); unit++) {
            parameters[shape.getOutputWeightOffset() + unit] =
                    unit % 2 == 0 ? INITIAL_OUTPUT_WEIGHT : -INITIAL_OUTPUT_WEIGHT;
        }
        return new DenseNetwork(shape, parameters);
    }

    /** Throws IllegalArgumentException when {@code encoded} is corrupt or has another version or shape. */
    public static DenseNetwork decode(Schema schema, ModelSettings settings, ByteString encoded) {
        var shape = new ModelShape(schema, settings);
        var parameters = new float[shape.getParameterCount()];
        ByteBuffer body =
                BinaryFormat.openMessage("The dense network", encoded, HEADER_BYTES + parameters.length * Float.BYTES);
        var storedShape = new ModelShape(body.getInt(), body.getInt(), body.getInt());
        if (!storedShape.equals(shape)) {
            throw new IllegalArgumentException("The dense network has %s; expected %s".formatted(storedShape, shape));
        }
        body.asFloatBuffer().get(parameters);
        for (int index = 0; index < parameters.length; index++) {
            if (!Float.isFinite(parameters[index])) {
                throw new IllegalArgumentException("Parameter %d of the dense network is %s; expected a finite value"
                        .formatted(index, parameters[index]));
            }
        }
        return new DenseNetwork(shape, parameters);
    }

    public ByteString encode() {
        ByteBuffer message = BinaryFormat.startMessage(HEADER_BYTES + parameters.length * Float.BYTES)
                .putInt(shape.featureCount())
                .putInt(shape.dimension())
                .putInt(shape.hiddenUnitCount());
        return BinaryFormat.finishMessage(message, parameters);
    }

    /** Returns the backing array, which the caller must not modify. */
    float[] getParameters() {
        return parameters;
    }

    Matrix getHiddenWeights() {
        return hiddenWeights;
    }

    Matrix getHiddenBiases() {
        return hiddenBiases;
    }

    Matrix getOutputWeights() {
        return outputWeights;
    }

    float getGlobalBias() {
        return parameters[parameters.length - 1];
    }
}
