package dev.tuvalu.model.dense;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.Damping;
import dev.tuvalu.model.LearningRate;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.ModelShape;
import dev.tuvalu.model.RecentRates;
import dev.tuvalu.model.math.VectorMath;
import java.util.List;

/**
 * Computes one step of the dense network, from committed state and the step's gradients. With late labels it also uses {@link RecentRates}, and is not thread-safe.
 *
 * <p>State format, little-endian: int32 version (2 to 5), then the float32 evidence of each group of {@link ModelShape}.
 * Version 1 lacks the groups of the scales. The state of the initial network is empty.
 */
public final class DenseOptimizer {
    private static final String STATE_NAME = "The dense optimizer state";
    private static final float MEMORY_EVENTS = 4096;

    /** Each scale adds about {@code 1 / (4 * memory)} of noise to the log loss, and there are many scales. */
    private static final float SCALE_MEMORY_EVENTS = 50_000;

    /** The Newton step of a scale is long while its rows are small, and they grow before the step is visible. */
    private static final float MAX_SCALE_UPDATE = 0.05f;

    /**
     * A step with less curvature has a higher limit, in proportion. Its gradient is mostly that of a few positive events,
     * and a limit that cut those but not the many negative ones would bias the scales.
     */
    private static final float SMALL_STEP_CURVATURE = 3;

    private static final int DIRECTION_COUNT = 16;
    private static final float MAX_WEIGHT = 16;

    /** The next network and optimizer state, and the number of events that produced them. */
    public record Result(DenseNetwork network, ByteString state, long eventCount) {}

    private final ModelShape shape;
    private final ScalePriors.Prior[] scalePriors;
    private final LearningRate layerRate;
    private final LearningRate biasRate = new LearningRate(1, MEMORY_EVENTS, 1);
    /** Only for the evidence, because the variance of a scale depends on its value. */
    private final LearningRate scaleRate = new LearningRate(1, SCALE_MEMORY_EVENTS, 1);

    private final Damping layerDamping = Damping.createForDenseLayers();
    private final Damping scaleDamping = Damping.createForScales();
    private final Damping biasDamping = Damping.createForGlobalBiases();

    private final RecentRates recentRates;

    public DenseOptimizer(Schema schema, ModelSettings settings) {
        shape = new ModelShape(schema, settings);
        recentRates = new RecentRates(1, shape.getGroupCount());
        scalePriors = ScalePriors.listPriors(schema, settings);
        layerRate = new LearningRate(settings.denseVariance(), MEMORY_EVENTS, DIRECTION_COUNT);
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
        float[] parameters = network.getParameters().clone();
        LabelWeights labelWeights = network.getLabelWeights();
        ByteString seeds = network.getEmbeddingSeeds();
        updateInPlace(new DenseNetwork(shape, parameters, labelWeights, seeds), evidence, gradient);
        LabelTotals totals = network.getLabelTotals();
        var next = new DenseNetwork(
                shape,
                parameters,
                labelWeights.mergeWith(gradient.getLabelWeights()),
                totals == null ? null : totals.addLabels(gradient.getLabelWeights()),
                seeds);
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
        if (network.getLabelWeights().getLateLabels().hasLabels()
                || gradient.getLabelWeights().getLateLabels().hasLabels()) {
            recentRates.startStep(0, (float) gradient.getEventCount(), gradient.getWeightSum() == 0);
        } else {
            recentRates.skipStep();
        }
        updateLayer(
                ModelShape.HIDDEN_GROUP,
                0,
                shape.getOutputWeightOffset(0),
                gradient.getWeightSum(),
                evidence,
                gradient);
        for (int objective = 0; objective < shape.objectiveCount(); objective++) {
            float curvature = gradient.getTotalCurvature(shape.getGlobalBiasGroup(objective));
            float agingEvents = LearningRate.countInformativeEvents(gradient.getWeightSum(), curvature);
            updateLayer(
                    shape.getOutputGroup(objective),
                    shape.getOutputWeightOffset(objective),
                    shape.hiddenUnitCount(),
                    agingEvents,
                    evidence,
                    gradient);
            updateGlobalBias(network, objective, agingEvents, evidence, gradient);
            updateScales(network, objective, agingEvents, evidence, gradient);
        }
        float[] parameters = network.getParameters();
        int scaleOffset = shape.getBiasScaleOffset(0);
        VectorMath.addScaled(1, gradient.getValues(), 0, parameters, 0, scaleOffset);
        VectorMath.scaleAndClip(1, MAX_WEIGHT, parameters, 0, parameters, 0, scaleOffset);
    }

    /** Replaces the gradient of the {@code length} parameters at {@code offset} by their change. */
    private void updateLayer(
            int group, int offset, int length, float agingEvents, float[] evidence, DenseGradient gradient) {
        float damping = layerDamping.computeFactor((float) gradient.getEventCount());
        float rate = recentRates.limitRate(
                group, layerRate.computeRate(evidence[group], gradient.getLimitingCurvature(group), damping));
        evidence[group] = layerRate.updateEvidence(evidence[group], gradient.getTotalCurvature(group), agingEvents);
        float[] values = gradient.getValues();
        VectorMath.scaleAndClip(-rate, LearningRate.MAX_UPDATE, values, offset, values, offset, length);
    }

    /** Replaces the gradient of the bias by its change. */
    private void updateGlobalBias(
            DenseNetwork network, int objective, float agingEvents, float[] evidence, DenseGradient gradient) {
        int group = shape.getGlobalBiasGroup(objective);
        int offset = shape.getGlobalBiasOffset(objective);
        float[] values = gradient.getValues();
        float damping = biasDamping.computeFactor((float) gradient.getEventCount());
        float rate = recentRates.limitRate(
                group, biasRate.computeRate(evidence[group], gradient.getLimitingCurvature(group), damping));
        if (BiasWarmup.isActive(network, gradient, objective, evidence[group])) {
            values[offset] = BiasWarmup.computeChange(network, gradient, objective);
            evidence[group] = BiasWarmup.computeEvidence(network, gradient, objective);
            return;
        }
        // Subtracts the error that the steps in flight have removed, as RowOptimizer does for a row's bias.
        float error =
                values[offset] + damping * gradient.computeGradientDrift(objective, network.getGlobalBias(objective));
        evidence[group] = biasRate.updateEvidence(evidence[group], gradient.getTotalCurvature(group), agingEvents);
        values[offset] = VectorMath.clipValue(-rate * error, LearningRate.MAX_UPDATE);
    }

    private void updateScales(
            DenseNetwork network, int objective, float agingEvents, float[] evidence, DenseGradient gradient) {
        float damping = scaleDamping.computeFactor((float) gradient.getEventCount());
        float stepCurvature = gradient.getTotalCurvature(shape.getGlobalBiasGroup(objective));
        float limit = stepCurvature < SMALL_STEP_CURVATURE
                ? Math.min(LearningRate.MAX_UPDATE, MAX_SCALE_UPDATE * SMALL_STEP_CURVATURE / Math.abs(stepCurvature))
                : MAX_SCALE_UPDATE;
        float[] parameters = network.getParameters();
        int firstScale = shape.getBiasScaleOffset(0);
        int end = shape.getBiasScaleOffset(objective + 1);
        int group = shape.getScalarGroup(shape.getBiasScaleOffset(objective));
        for (int index = shape.getBiasScaleOffset(objective); index < end; index++, group++) {
            ScalePriors.Prior prior = scalePriors[index - firstScale];
            float scale = parameters[index];
            float rate = recentRates.limitRate(
                    group,
                    LearningRate.computeRate(
                            prior.variance().computeAt(scale),
                            evidence[group],
                            gradient.getLimitingCurvature(group),
                            damping));
            evidence[group] = scaleRate.updateEvidence(evidence[group], gradient.getTotalCurvature(group), agingEvents);
            float change = VectorMath.clipValue(-rate * gradient.getValues()[index], limit);
            // A restored or stored scale can be below its minimum. A jump to the minimum would change every score.
            parameters[index] = Math.clamp(scale + change, Math.min(scale, prior.minimum()), ScalePriors.MAX_SCALE);
        }
    }
}
