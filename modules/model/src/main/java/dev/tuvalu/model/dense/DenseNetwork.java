package dev.tuvalu.model.dense;

import static com.google.common.base.Preconditions.checkArgument;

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
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The immutable, finite parameters that all events share: one ReLU layer over all embeddings, and each objective's output
 * weights, global bias and scales. It also takes the {@link LabelWeights} of past events and the {@link EmbeddingSeeds}
 * to the workers; scores do not depend on them.
 *
 * <p>Format, little-endian: int32 version (5), the shape of {@link BinaryFormat#putShape}, the int64 mask of the
 * disabled features, the label weights, a uint8 seed per feature, then the float32 parameters in the order of {@link
 * ModelShape}. Version 4 lacks the count of request-side features, the mask, and the sums of fractional and late labels. Version 3 also lacks the seeds, and has the initial ones. Version 2 also lacks the label weights. Version 1 has
 * one objective, and also lacks that count and the scales; with full scales it gives the same scores as before.
 */
public final class DenseNetwork {
    private static final String NAME = "The dense network";

    private static final long INITIAL_SEED = 1;
    private static final float INITIAL_OUTPUT_WEIGHT = 0.05f;

    private final ModelShape shape;
    private final float[] parameters;
    private final LabelWeights labelWeights;
    private final ByteString embeddingSeeds;
    private final Matrix hiddenWeights;
    private final Matrix hiddenBiases;
    private final Matrix[] outputWeights;
    private final Matrix[] dimensionScales;
    private final long disabledFeatures;

    /** The latest result of {@link #resizeTo}. */
    private volatile @Nullable DenseNetwork resized;

    public DenseNetwork(ModelShape shape, float[] parameters, LabelWeights labelWeights, ByteString embeddingSeeds) {
        this(shape, parameters, labelWeights, embeddingSeeds, 0);
    }

    DenseNetwork(
            ModelShape shape,
            float[] parameters,
            LabelWeights labelWeights,
            ByteString embeddingSeeds,
            long disabledFeatures) {
        this.disabledFeatures = disabledFeatures;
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
                EmbeddingSeeds.createInitial(shape.featureCount()),
                schema.disabledFeatures());
    }

    /** Throws IllegalArgumentException when {@code encoded} is corrupt or has a newer version or another shape. */
    public static DenseNetwork decode(Schema schema, ModelSettings settings, ByteString encoded) {
        DenseNetwork network = decodeAnySize(schema, settings, encoded);
        var shape = new ModelShape(schema, settings);
        checkArgument(network.shape.equals(shape), "%s has %s; expected %s", NAME, network.shape, shape);
        return network;
    }

    /** Like {@link #decode}, but also accepts the network of an earlier or a later schema of the same cluster, and keeps its shape. */
    public static DenseNetwork decodeAnySize(Schema schema, ModelSettings settings, ByteString encoded) {
        int version = BinaryFormat.readVersion(NAME, encoded);
        boolean hasScales = version > 1;
        boolean hasMask = version > 4;
        int shapeFieldCount = hasMask ? 5 : hasScales ? 4 : 3;
        IntFunction<Schema> limitFeatures = count ->
                schema.withFeatures(schema.features().subList(0, Math.clamp(count, 0, schema.getFeatureCount())));
        ModelShape shape = BinaryFormat.readShape(
                NAME,
                encoded,
                shapeFieldCount,
                count -> new ModelShape(limitFeatures.apply(count), settings).requestFeatureCount(),
                new ModelShape(schema, settings));
        int labelWeightBytes = version > 2 ? LabelWeights.getEncodedBytes(shape.objectiveCount(), version) : 0;
        int seedBytes = version > 3 ? shape.featureCount() : 0;
        var parameters = new float[shape.getParameterCount()];
        if (!hasScales) {
            setInitialScales(
                    shape,
                    ScalePriors.listFullScalePriors(limitFeatures.apply(shape.featureCount()), settings),
                    parameters);
        }
        int storedCount = hasScales ? parameters.length : shape.getBiasScaleOffset(0);
        int shapeBytes = shapeFieldCount * Integer.BYTES;
        ByteBuffer body = BinaryFormat.openMessage(
                        NAME,
                        encoded,
                        shapeBytes
                                + (hasMask ? Long.BYTES : 0)
                                + labelWeightBytes
                                + seedBytes
                                + storedCount * Float.BYTES)
                .position(shapeBytes);
        long disabledFeatures = hasMask ? body.getLong() : 0;
        var labelWeights = new LabelWeights(shape.objectiveCount());
        if (labelWeightBytes > 0) {
            labelWeights.addEncoded(body, version);
        }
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
        return new DenseNetwork(shape, parameters, labelWeights, seeds, disabledFeatures);
    }

    /**
     * Returns this network in the shape of another schema of the same cluster. Further parameters are 0, so a request that both
     * schemas accept gets the same scores under either. Thread-safe.
     */
    public DenseNetwork resizeTo(ModelShape target) {
        if (target.equals(shape)) {
            return this;
        }
        DenseNetwork result = resized;
        if (result == null || !result.shape.equals(target)) {
            result = copyInto(
                    target,
                    ShapeMapping.createForAppends(shape, target),
                    new float[target.getParameterCount()],
                    EmbeddingSeeds.resizeSeeds(embeddingSeeds, target.featureCount()),
                    disabledFeatures);
            resized = result;
        }
        return result;
    }

    /** Returns a network of {@code targetParameters}, in which it overwrites those that this one has too. */
    DenseNetwork copyInto(
            ModelShape target, ShapeMapping mapping, float[] targetParameters, ByteString seeds, long disabled) {
        if (target.hasDimensionScales()) {
            // These are implicit in a network of one objective.
            Arrays.fill(targetParameters, target.getDimensionScaleOffset(0), target.getBiasScaleOffset(1), 1);
        }
        mapping.copyParameters(parameters, targetParameters);
        var copy = new DenseNetwork(
                target,
                targetParameters,
                new LabelWeights(target.objectiveCount()).addSumsOf(labelWeights),
                seeds,
                disabled);
        if (!target.hasDimensionScales()) {
            // The first objective needs its trained scales, although a single one has no parameters for them.
            dimensionScales[0].copyTo(copy.dimensionScales[0], 1, target.getPaddedDimension());
        }
        return copy;
    }

    DenseNetwork withParameters(float[] newParameters, LabelWeights newLabelWeights) {
        return new DenseNetwork(shape, newParameters, newLabelWeights, embeddingSeeds, disabledFeatures);
    }

    /** Returns whether this network of the same cluster has exactly the features and objectives of {@code schema}, and disables the same. */
    public boolean hasSchema(Schema schema) {
        return shape.featureCount() == schema.getFeatureCount()
                && shape.objectiveCount() == schema.getObjectiveCount()
                && disabledFeatures == schema.disabledFeatures();
    }

    public ModelShape getShape() {
        return shape;
    }

    /** Returns the features that scoring omits. They are part of the network, so that equal versions give equal scores. */
    public long getDisabledFeatures() {
        return disabledFeatures;
    }

    private static void setInitialScales(ModelShape shape, ScalePriors.Prior[] priors, float[] parameters) {
        for (int index = 0; index < shape.objectiveCount() * shape.getScaleCount(); index++) {
            parameters[shape.getBiasScaleOffset(0) + index] = priors[index].initialValue();
        }
    }

    DenseNetwork withGlobalBiases(float[] biases) {
        float[] changed = parameters.clone();
        System.arraycopy(biases, 0, changed, shape.getGlobalBiasOffset(0), biases.length);
        return withParameters(changed, labelWeights);
    }

    public ByteString encode() {
        ByteBuffer message = BinaryFormat.startMessage(BinaryFormat.SHAPE_BYTES
                + Long.BYTES
                + LabelWeights.getEncodedBytes(shape.objectiveCount())
                + embeddingSeeds.size()
                + parameters.length * Float.BYTES);
        BinaryFormat.putShape(message, shape).putLong(disabledFeatures);
        embeddingSeeds.copyTo(labelWeights.encodeTo(message));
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
