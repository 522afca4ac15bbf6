package dev.tuvalu.model;

import dev.tuvalu.core.data.Schema;

/**
 * Trains a private dense network after every event. It updates the weights in place, because a copy and a
 * transposition per event would cost more than the event itself. Not thread-safe.
 */
public final class SequentialDenseTrainer {
    private final ForwardPass forward;
    private final BackwardPass backward;
    private final DenseGradient gradient;
    private final DenseOptimizer optimizer;
    private final DenseNetwork network;
    private final float[] evidence = new float[ModelShape.LAYER_COUNT];

    public SequentialDenseTrainer(Schema schema, ModelSettings settings, ForwardPass forward) {
        this.forward = forward;
        gradient = new DenseGradient(schema, settings);
        backward = new BackwardPass(forward, gradient);
        optimizer = new DenseOptimizer(schema, settings);
        network = DenseNetwork.createInitial(schema, settings);
    }

    /** Returns the probability of event 0 of the forward pass. */
    public float predictEvent() {
        forward.predictEvents(network, 1);
        return forward.getProbability(0);
    }

    /** Learns from the predicted event, and returns the pass that holds the gradients of its rows. */
    public BackwardPass learnEvent(float[] probability, byte[] label) {
        gradient.clear();
        backward.propagateSingleError(network, probability, label);
        optimizer.updateInPlace(network, evidence, gradient);
        return backward;
    }
}
