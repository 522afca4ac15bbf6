package dev.tuvalu.model;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.data.Schema;
import java.util.List;

/**
 * Computes one step of the dense network, as a pure function of committed state and the step's gradients.
 *
 * <p>State format, little-endian: int32 version (1), then the float32 evidence of each layer. The state of the initial
 * network is empty.
 */
public final class DenseOptimizer {
    private static final float MEMORY_EVENTS = 4096;
    private static final int DIRECTION_COUNT = 16;
    private static final float MAX_WEIGHT = 16;
    private static final int STATE_BODY_BYTES = ModelShape.LAYER_COUNT * Float.BYTES;

    /** The next network and optimizer state, and the number of events that produced them. */
    public record Result(DenseNetwork network, ByteString state, long eventCount) {}

    private final ModelShape shape;
    private final LearningRate[] layerRates;
    private final Damping damping;

    public DenseOptimizer(Schema schema, ModelSettings settings) {
        shape = new ModelShape(schema, settings);
        damping = Damping.createForDenseLayers();
        var weightRate = new LearningRate(settings.denseVariance(), MEMORY_EVENTS, DIRECTION_COUNT);
        layerRates = new LearningRate[] {weightRate, weightRate, new LearningRate(1, MEMORY_EVENTS, 1)};
    }

    /**
     * Applies the sum of {@code gradients}. Without events, the result holds the given network and state. The new
     * weights are finite for any gradient values.
     *
     * @throws IllegalArgumentException when the state or a gradient has another format version or size
     */
    public Result applyGradients(DenseNetwork network, ByteString state, List<ByteString> gradients) {
        var gradient = new DenseGradient(shape);
        gradients.forEach(gradient::addEncoded);
        long eventCount = gradient.getEventCount();
        if (eventCount == 0) {
            return new Result(network, state, 0);
        }
        var evidence = new float[ModelShape.LAYER_COUNT];
        if (!state.isEmpty()) {
            BinaryFormat.openMessage("The dense optimizer state", state, STATE_BODY_BYTES)
                    .asFloatBuffer()
                    .get(evidence);
        }
        var next = new DenseNetwork(shape, network.getParameters().clone());
        updateInPlace(next, evidence, gradient);
        return new Result(
                next, BinaryFormat.finishMessage(BinaryFormat.startMessage(STATE_BODY_BYTES), evidence), eventCount);
    }

    /** Applies {@code gradient} to a network that the caller has not shared, and overwrites the gradient. */
    void updateInPlace(DenseNetwork network, float[] evidence, DenseGradient gradient) {
        float eventCount = (float) gradient.getEventCount();
        float[] changes = gradient.getValues();
        for (int layer = 0; layer < ModelShape.LAYER_COUNT; layer++) {
            float curvature = gradient.getCurvature(layer);
            float rate = layerRates[layer].computeRate(evidence[layer], curvature, damping.computeFactor(eventCount));
            evidence[layer] = layerRates[layer].updateEvidence(evidence[layer], curvature, eventCount);
            int offset = shape.getLayerOffset(layer);
            int length = shape.getLayerOffset(layer + 1) - offset;
            VectorMath.scaleAndClip(-rate, LearningRate.MAX_UPDATE, changes, offset, changes, offset, length);
        }
        float[] parameters = network.getParameters();
        VectorMath.addScaled(1, changes, 0, parameters, 0, parameters.length);
        VectorMath.scaleAndClip(1, MAX_WEIGHT, parameters, 0, parameters, 0, parameters.length);
    }
}
