package dev.tuvalu.model.dense;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.ModelShape;
import dev.tuvalu.model.math.Matrix;
import dev.tuvalu.model.row.EmbeddingSeeds;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.jspecify.annotations.Nullable;

/**
 * The immutable, finite parameters that all events share: one ReLU layer over all embeddings, and each objective's output
 * weights, global bias and scales. It also takes the {@link LabelWeights} of past events and the {@link EmbeddingSeeds}
 * to the workers; scores do not depend on them.
 *
 * <p>Format, little-endian: int32 version (6), int32 feature count, int32 dimension, int32 hidden unit count, int32
 * objective count, the label weights, the {@link LabelTotals}, a uint8 seed per feature, then the float32 parameters in the order of {@link
 * ModelShape}. A network without totals has version 5. Version 4 also lacks the sums of fractional and late labels. Version 3 also lacks the seeds, and has the initial ones. Version 2 also lacks the label weights. Version 1 has
 * one objective, and also lacks that count and the scales; with full scales it gives the same scores as before.
 */
public final class DenseNetwork {
    private static final String NAME = "The dense network";
    private static final int HEADER_BYTES = 4 * Integer.BYTES;
    private static final long INITIAL_SEED = 1;
    private static final float INITIAL_OUTPUT_WEIGHT = 0.05f;

    private final ModelShape shape;
    private final float[] parameters;
    private final LabelWeights labelWeights;
    private final @Nullable LabelTotals labelTotals;
    private final ByteString embeddingSeeds;
    private final Matrix hiddenWeights;
    private final Matrix hiddenBiases;
    private final Matrix[] outputWeights;
    private final Matrix[] dimensionScales;

    public DenseNetwork(ModelShape shape, float[] parameters, LabelWeights labelWeights, ByteString embeddingSeeds) {
        this(shape, parameters, labelWeights, /* labelTotals= */ null, embeddingSeeds);
    }

    DenseNetwork(
            ModelShape shape,
            float[] parameters,
            LabelWeights labelWeights,
            @Nullable LabelTotals labelTotals,
            ByteString embeddingSeeds) {
        this.labelTotals = labelTotals;
        this.embeddingSeeds = embeddingSeeds;
        this.shape = shape;
        this.labelWeights = labelWeights;
        this.parameters = parameters;
        hiddenWeights = Matrix.wrapRows(parameters, 0, shape.hiddenUnitCount());
        hiddenBiases = Matrix.wrapRows(parameters, shape.getHiddenBiasOffset(), 0);
        outputWeights = new Matrix[shape.objectiveCount()];
        Arrays.setAll(
                outputWeights, objective -> Matrix.wrapRows(parameters, shape.getOutputWeightOffset(objective), 0));
        dimensionScales = new Matrix[shape.objectiveCount()];
        if (shape.hasDimensionScales()) {
            Arrays.setAll(
                    dimensionScales,
                    objective -> Matrix.wrapRows(parameters, shape.getDimensionScaleOffset(objective), 0));
        } else {
            dimensionScales[0] = Matrix.allocateRow(shape.getPaddedDimension());
            Arrays.fill(dimensionScales[0].values(), 1);
        }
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
        for (int objective = 0; objective < shape.objectiveCount(); objective++) {
            for (int unit = 0; unit < shape.hiddenUnitCount(); unit++) {
                // Rows of a Hadamard matrix, so that the objectives start with orthogonal output weights.
                parameters[shape.getOutputWeightOffset(objective) + unit] =
                        Integer.bitCount(unit & (objective + 1)) % 2 == 0
                                ? INITIAL_OUTPUT_WEIGHT
                                : -INITIAL_OUTPUT_WEIGHT;
            }
        }
        setInitialScales(shape, ScalePriors.listPriors(schema, settings), parameters);
        return new DenseNetwork(
                shape,
                parameters,
                new LabelWeights(shape.objectiveCount()),
                EmbeddingSeeds.createInitial(shape.featureCount()));
    }

    /** Throws IllegalArgumentException when {@code encoded} is corrupt or has a newer version or another shape. */
    public static DenseNetwork decode(Schema schema, ModelSettings settings, ByteString encoded) {
        var shape = new ModelShape(schema, settings);
        int version = BinaryFormat.readVersion(NAME, encoded, LabelTotals.FIRST_VERSION);
        boolean hasScales = version > 1;
        int labelWeightBytes = version > 2 ? LabelWeights.getEncodedBytes(shape.objectiveCount(), version) : 0;
        int totalBytes = version >= LabelTotals.FIRST_VERSION ? LabelTotals.getEncodedBytes(shape.objectiveCount()) : 0;
        int seedBytes = version > 3 ? shape.featureCount() : 0;
        var parameters = new float[shape.getParameterCount()];
        if (!hasScales) {
            setInitialScales(shape, ScalePriors.listFullScalePriors(schema, settings), parameters);
        }
        int storedCount = hasScales ? parameters.length : shape.getBiasScaleOffset(0);
        int headerBytes = hasScales ? HEADER_BYTES : HEADER_BYTES - Integer.BYTES;
        ByteBuffer body = BinaryFormat.openMessage(
                NAME, encoded, headerBytes + labelWeightBytes + totalBytes + seedBytes + storedCount * Float.BYTES);
        var storedShape = new ModelShape(body.getInt(), body.getInt(), body.getInt(), hasScales ? body.getInt() : 1);
        if (!storedShape.equals(shape)) {
            throw new IllegalArgumentException("%s has %s; expected %s".formatted(NAME, storedShape, shape));
        }
        var labelWeights = new LabelWeights(shape.objectiveCount());
        if (labelWeightBytes > 0) {
            labelWeights.addEncoded(body, version);
        }
        LabelTotals totals = totalBytes > 0 ? LabelTotals.decode(body, shape.objectiveCount()) : null;
        ByteString seeds = seedBytes > 0
                ? ByteString.copyFrom(body, seedBytes)
                : EmbeddingSeeds.createInitial(shape.featureCount());
        body.asFloatBuffer().get(parameters, 0, storedCount);
        for (int index = 0; index < parameters.length; index++) {
            if (!Float.isFinite(parameters[index])) {
                throw new IllegalArgumentException("Parameter %d of the dense network is %s; expected a finite value"
                        .formatted(index, parameters[index]));
            }
        }
        return new DenseNetwork(shape, parameters, labelWeights, totals, seeds);
    }

    private static void setInitialScales(ModelShape shape, ScalePriors.Prior[] priors, float[] parameters) {
        for (int index = 0; index < priors.length; index++) {
            parameters[shape.getBiasScaleOffset(0) + index] = priors[index].initialValue();
        }
    }

    DenseNetwork withGlobalBiases(float[] biases) {
        float[] changed = parameters.clone();
        System.arraycopy(biases, 0, changed, shape.getGlobalBiasOffset(0), biases.length);
        return new DenseNetwork(shape, changed, labelWeights, labelTotals, embeddingSeeds);
    }

    /** Returns an equal network whose successors sum their labels. Its encoding requires {@link LabelTotals#MIN_CLUSTER_VERSION}. */
    public DenseNetwork withLabelTotals() {
        return labelTotals != null
                ? this
                : new DenseNetwork(
                        shape, parameters, labelWeights, new LabelTotals(shape.objectiveCount()), embeddingSeeds);
    }

    public ByteString encode() {
        ByteBuffer message = BinaryFormat.startMessage(
                        labelTotals == null ? BinaryFormat.FORMAT_VERSION : LabelTotals.FIRST_VERSION,
                        HEADER_BYTES
                                + (labelTotals == null ? 0 : LabelTotals.getEncodedBytes(shape.objectiveCount()))
                                + LabelWeights.getEncodedBytes(shape.objectiveCount())
                                + embeddingSeeds.size()
                                + parameters.length * Float.BYTES)
                .putInt(shape.featureCount())
                .putInt(shape.dimension())
                .putInt(shape.hiddenUnitCount())
                .putInt(shape.objectiveCount());
        labelWeights.encodeTo(message);
        if (labelTotals != null) {
            labelTotals.encodeTo(message);
        }
        embeddingSeeds.copyTo(message);
        return BinaryFormat.finishMessage(message, parameters);
    }

    /** Returns a pseudorandom number that changes with nearly every training step. */
    public long computeSamplingHash() {
        return KeyBatch.hashKey(0, Float.floatToRawIntBits(getGlobalBias(0)));
    }

    public ByteString getEmbeddingSeeds() {
        return embeddingSeeds;
    }

    /** Returns the backing array, which the caller must not modify. */
    public float[] getParameters() {
        return parameters;
    }

    /** The caller must not modify the result. */
    LabelWeights getLabelWeights() {
        return labelWeights;
    }

    @Nullable
    LabelTotals getLabelTotals() {
        return labelTotals;
    }

    public Matrix getHiddenWeights() {
        return hiddenWeights;
    }

    public Matrix getHiddenBiases() {
        return hiddenBiases;
    }

    public Matrix getOutputWeights(int objective) {
        return outputWeights[objective];
    }

    public float getGlobalBias(int objective) {
        return parameters[shape.getGlobalBiasOffset(objective)];
    }

    public float getBiasScale(int objective, int position) {
        return parameters[shape.getBiasScaleOffset(objective) + position];
    }

    /** Requires {@code earlierPosition < position}. */
    public float getPairScale(int objective, int earlierPosition, int position) {
        return parameters[shape.getPairScaleOffset(objective, position) + earlierPosition];
    }

    /** Returns one repeated row, which is all ones for a single objective. */
    public Matrix getDimensionScales(int objective) {
        return dimensionScales[objective];
    }
}
