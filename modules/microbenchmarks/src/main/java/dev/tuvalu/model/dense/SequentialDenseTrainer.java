package dev.tuvalu.model.dense;

import dev.tuvalu.core.data.EventLabels;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;

/**
 * Trains a private dense network after every event. It updates the weights in place, because a copy per event would
 * cost more than the event itself. Not thread-safe.
 */
public final class SequentialDenseTrainer {
    private final ForwardPass forward;
    private final BackwardPass backward;
    private final DenseGradient gradient;
    private final DenseOptimizer optimizer;
    private DenseNetwork network;
    private final float[] evidence;

    public SequentialDenseTrainer(Schema schema, ModelSettings settings, InputBlock block) {
        forward = new ForwardPass(block);
        gradient = new DenseGradient(schema, settings);
        backward = new BackwardPass(forward, gradient);
        optimizer = new DenseOptimizer(schema, settings);
        network = DenseNetwork.createInitial(schema, settings);
        evidence = new float[block.getShape().getGroupCount()];
    }

    /** Predicts event 0 of the block, and writes {@code probabilities[objective][index]}. */
    public void predictEvent(float[][] probabilities, int index) {
        forward.predictEvents(network, 1, probabilities, index);
    }

    /** Learns from the predicted event, whose labels are at {@code index}, and returns the gradients of its inputs. */
    public InputGradients learnEvent(float[][] probabilities, EventLabels labels, int index) {
        gradient.clear();
        InputGradients inputGradients = backward.propagateErrors(network, probabilities, labels, index, 1);
        backward.addDenseGradient(network, 1);
        optimizer.updateInPlace(network, evidence, gradient);
        // The passes repack the weights only for another object.
        network = new DenseNetwork(
                gradient.getShape(), network.getParameters(), network.getLabelWeights(), network.getEmbeddingSeeds());
        return inputGradients;
    }
}
