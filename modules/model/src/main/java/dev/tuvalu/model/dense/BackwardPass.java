package dev.tuvalu.model.dense;

import static dev.tuvalu.model.dense.InputBlock.BLOCK_SIZE;

import dev.tuvalu.core.data.EventLabels;
import dev.tuvalu.model.ModelShape;
import dev.tuvalu.model.late.LateLabelLimiter;
import dev.tuvalu.model.math.Matrix;
import dev.tuvalu.model.math.MatrixMath;
import dev.tuvalu.model.math.PairMath;
import java.util.Arrays;

/** Differentiates the weighted log loss of the block that a {@link ForwardPass} has predicted. */
public final class BackwardPass {
    private final InputBlock block;
    private final ModelShape shape;
    private final DenseGradient denseGradient;
    private final LossDerivatives[] losses;
    private final LayerGradients layerGradients;
    private final ScaleGradients scaleGradients;
    private final InputGradients inputGradients;
    private final BackwardWeights weights;

    /** The derivatives of one objective's logits by the inputs. */
    private final Matrix inputJacobians;

    /** The inputs of a block that trains the dense network, with a column per event. */
    private final Matrix transposedInputs;

    /** Creates a pass that adds the dense network's gradient to {@code denseGradient}. */
    public BackwardPass(ForwardPass forward, DenseGradient denseGradient) {
        this.denseGradient = denseGradient;
        block = forward.getBlock();
        shape = block.getShape();
        losses = new LossDerivatives[shape.objectiveCount()];
        Arrays.setAll(losses, _ -> new LossDerivatives());
        layerGradients = new LayerGradients(forward, denseGradient);
        scaleGradients = new ScaleGradients(forward, denseGradient);
        weights = new BackwardWeights(shape, forward.getPackedNetwork());
        inputGradients = new InputGradients(shape, block.getOrder(), losses, weights);
        inputJacobians = Matrix.allocateBlock(shape.getInputCount() + shape.getPaddedDimension());
        transposedInputs = Matrix.allocatePacked(
                shape.getInputCount() + PairMath.TILE_POSITIONS * shape.getPaddedDimension(), BLOCK_SIZE);
    }

    /**
     * Sets the mean weights for the blocks of a batch, from its own events and those that trained {@code network}.
     *
     * @param limiter has started the batch, and receives its blocks
     * @return whether a normalized weight can differ from 1
     */
    public boolean normalizeWeights(DenseNetwork network, EventLabels labels, LateLabelLimiter limiter) {
        denseGradient.getLabelWeights().addEvents(labels, network.getLabelWeights());
        LabelWeights labelWeights = network.getLabelWeights().mergeWith(denseGradient.getLabelWeights());
        boolean isWeighted = labels.hasWeights();
        for (int objective = 0; objective < losses.length; objective++) {
            losses[objective].setPastLabels(network, objective, limiter.getObjective(objective));
            limiter.getObjective(objective)
                    .getRequestBiases()
                    .setScales(listRequestScales(network, objective), shape.dimension() + objective);
            isWeighted |= losses[objective].setMeanWeights(
                    labelWeights.getMeanWeight(objective, 0), labelWeights.getMeanWeight(objective, 1));
        }
        return isWeighted;
    }

    /**
     * Propagates the errors of a block to its inputs and the global biases. Embeddings that were set after the prediction are used with their new values: two
     * absent rows read as zeros, which would give neither a gradient, so the caller sets their initial values first.
     *
     * @param first the index of the block's first event in {@code probabilities[objective]} and {@code labels}
     * @return the gradients of the block's inputs, which the next call overwrites
     */
    public InputGradients propagateErrors(
            DenseNetwork network, float[][] probabilities, EventLabels labels, int first, int count) {
        for (int objective = 0; objective < losses.length; objective++) {
            losses[objective].computeDerivatives(
                    network.getLabelWeights(), objective, probabilities[objective], labels, first, count);
        }
        weights.setNetwork(network);
        float weightSum = inputGradients.startBlock(first, count);
        for (int objective = 0; objective < losses.length; objective++) {
            computeJacobians(network, objective, count);
            inputGradients.addObjective(objective, inputJacobians);
            scaleGradients.addGlobalBiasGradient(
                    network, objective, losses[objective].selectForGlobalBias(count), count);
        }

        denseGradient.addEvents(count, weightSum);
        return inputGradients;
    }

    /** Adds the gradient of the layers and scales for the block of the latest {@link #propagateErrors}. */
    public void addDenseGradient(DenseNetwork network, int count) {
        block.getInputs().transposeTo(transposedInputs, count, shape.getInputCount());
        for (int objective = 0; objective < losses.length; objective++) {
            scaleGradients.addGradients(
                    network, transposedInputs, objective, losses[objective].selectForScales(count), count);
        }
        layerGradients.addGradients(transposedInputs, losses, count);
    }

    private float[] listRequestScales(DenseNetwork network, int objective) {
        var scales = new float[shape.featureCount()];
        for (int position = 0; position < block.getOrder().getRequestFeatureCount(); position++) {
            scales[block.getOrder().getFeature(position)] = network.getBiasScale(objective, position);
        }
        return scales;
    }

    private void computeJacobians(DenseNetwork network, int objective, int count) {
        weights.packed.pairMath.computeJacobians(
                block.getInputs(),
                weights.packed.pairScales[objective],
                network.getDimensionScales(objective),
                inputJacobians,
                count);
        MatrixMath.addProduct(
                inputJacobians,
                layerGradients.computeJacobians(network, objective, count),
                weights.transposedWeights,
                inputJacobians,
                count,
                shape.hiddenUnitCount(),
                shape.getInputCount());
    }
}
