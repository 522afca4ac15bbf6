package dev.tuvalu.model.dense;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.Damping;
import dev.tuvalu.model.LearningRate;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.ModelShape;
import dev.tuvalu.model.math.VectorMath;
import java.util.Arrays;
import java.util.List;

/**
 * Computes one step of the dense network, as a pure function of committed state and the step's gradients.
 *
 * <p>State format, little-endian: int32 version (2 to 4), then the float32 evidence of each group of {@link ModelShape}.
 * Version 1 lacks the groups of the scales. The state of the initial network is empty.
 */
public final class DenseOptimizer {
    private static final String STATE_NAME = "The dense optimizer state";
    private static final float MEMORY_EVENTS = 4096;

    /** Each scale adds about {@code 1 / (4 * memory)} of noise to the log loss, and there are many scales. */
    private static final float SCALE_MEMORY_EVENTS = 50_000;

    /** The Newton step of a scale is long while its rows are small, and they grow before the step is visible. */
    private static final float MAX_SCALE_UPDATE = 0.05f;

    private static final int DIRECTION_COUNT = 16;
    static final float MAX_WEIGHT = 16;

    /** The next network and optimizer state, and the number of events that produced them. */
    public record Result(DenseNetwork network, ByteString state, long eventCount) {}

    private final ModelShape shape;
    private final ScalePriors.Prior[] scalePriors;
    private final int firstScaleGroup;

    /** The index of each group's first parameter, then the parameter count. */
    private final int[] groupOffsets;

    private final LearningRate[] groupRates;
    private final Damping layerDamping = Damping.createForDenseLayers();
    private final Damping scaleDamping = Damping.createForScales();
    private final Damping biasDamping = Damping.createForGlobalBiases();

    public DenseOptimizer(Schema schema, ModelSettings settings) {
        shape = new ModelShape(schema, settings);
        scalePriors = ScalePriors.listPriors(schema, settings);
        firstScaleGroup = shape.getScalarGroup(shape.getBiasScaleOffset(0));
        groupOffsets = new int[shape.getGroupCount() + 1];
        for (int objective = 0; objective < shape.objectiveCount(); objective++) {
            groupOffsets[shape.getOutputGroup(objective)] = shape.getOutputWeightOffset(objective);
        }
        for (int parameter = shape.getGlobalBiasOffset(0); parameter <= shape.getParameterCount(); parameter++) {
            groupOffsets[shape.getScalarGroup(parameter)] = parameter;
        }
        groupRates = new LearningRate[shape.getGroupCount()];
        Arrays.setAll(groupRates, group -> createRate(settings, group));
    }

    /**
     * Applies the sum of {@code gradients}. Without events, the result holds the given network and state. The new
     * weights are finite for any gradient values.
     *
     * @throws IllegalArgumentException when the state or a gradient has a newer format version or another size
     */
    public Result applyGradients(DenseNetwork network, ByteString state, List<ByteString> gradients) {
        var gradient = new DenseGradient(shape);
        gradients.forEach(gradient::addEncoded);
        long eventCount = gradient.getEventCount();
        if (eventCount == 0) {
            return new Result(network, state, 0);
        }
        float[] evidence = decodeState(shape, state);
        var next = new DenseNetwork(
                shape,
                network.getParameters().clone(),
                network.getLabelWeights().mergeWith(gradient.getLabelWeights()),
                network.getEmbeddingSeeds());
        updateInPlace(next, evidence, gradient);
        return new Result(next, encodeState(evidence), eventCount);
    }

    static ByteString encodeState(float[] evidence) {
        return BinaryFormat.finishMessage(BinaryFormat.startMessage(evidence.length * Float.BYTES), evidence);
    }

    static float[] decodeState(ModelShape shape, ByteString state) {
        var evidence = new float[shape.getGroupCount()];
        if (!state.isEmpty()) {
            int groupCount = BinaryFormat.readVersion(STATE_NAME, state) > 1
                    ? evidence.length
                    : shape.getScalarGroup(shape.getBiasScaleOffset(0));
            BinaryFormat.openMessage(STATE_NAME, state, groupCount * Float.BYTES)
                    .asFloatBuffer()
                    .get(evidence, 0, groupCount);
        }
        return evidence;
    }

    /** Applies {@code gradient} to a network that the caller has not shared, and overwrites the gradient. */
    void updateInPlace(DenseNetwork network, float[] evidence, DenseGradient gradient) {
        float weightSum = gradient.getWeightSum();
        float layerFactor = layerDamping.computeFactor((float) gradient.getEventCount());
        float scaleFactor = scaleDamping.computeFactor((float) gradient.getEventCount());
        float biasFactor = biasDamping.computeFactor((float) gradient.getEventCount());
        float[] changes = gradient.getValues();
        for (int objective = 0; objective < shape.objectiveCount(); objective++) {
            // Subtracts the error that the steps in flight have removed, as RowOptimizer does for a row's bias.
            changes[shape.getGlobalBiasOffset(objective)] +=
                    biasFactor * gradient.computeGradientDrift(objective, network.getGlobalBias(objective));
        }
        int firstBiasGroup = shape.getGlobalBiasGroup(0);
        for (int group = 0; group < groupRates.length; group++) {
            float damping = group < firstBiasGroup ? layerFactor : group < firstScaleGroup ? biasFactor : scaleFactor;
            float rate = groupRates[group].computeRate(evidence[group], gradient.getLimitingCurvature(group), damping);
            evidence[group] =
                    groupRates[group].updateEvidence(evidence[group], gradient.getTotalCurvature(group), weightSum);
            int offset = groupOffsets[group];
            int length = groupOffsets[group + 1] - offset;
            float limit = group < firstScaleGroup ? LearningRate.MAX_UPDATE : MAX_SCALE_UPDATE;
            if (group >= firstBiasGroup && group < firstScaleGroup && network.getParameters()[offset] == 0) {
                // An untrained global bias moves all the way to the workers' InitialBiases.
                limit = MAX_WEIGHT;
            }
            VectorMath.scaleAndClip(-rate, limit, changes, offset, changes, offset, length);
        }
        float[] parameters = network.getParameters();
        int scaleOffset = groupOffsets[firstScaleGroup];
        VectorMath.addScaled(1, changes, 0, parameters, 0, scaleOffset);
        VectorMath.scaleAndClip(1, MAX_WEIGHT, parameters, 0, parameters, 0, scaleOffset);
        for (int index = 0; index < scalePriors.length; index++) {
            float scale = parameters[scaleOffset + index];
            parameters[scaleOffset + index] = Math.clamp(
                    scale + changes[scaleOffset + index], scalePriors[index].minimum(), ScalePriors.MAX_SCALE);
        }
    }

    private LearningRate createRate(ModelSettings settings, int group) {
        if (group >= firstScaleGroup) {
            return new LearningRate(scalePriors[group - firstScaleGroup].variance(), SCALE_MEMORY_EVENTS, 1);
        }
        boolean isGlobalBias = group >= shape.getGlobalBiasGroup(0);
        return isGlobalBias
                ? new LearningRate(1, MEMORY_EVENTS, 1)
                : new LearningRate(settings.denseVariance(), MEMORY_EVENTS, DIRECTION_COUNT);
    }
}
