package dev.tuvalu.model.dense;

import static dev.tuvalu.model.dense.InputBlock.BLOCK_SIZE;

import dev.tuvalu.core.data.EventLabels;
import dev.tuvalu.model.ModelShape;
import dev.tuvalu.model.math.Matrix;
import dev.tuvalu.model.math.MatrixMath;
import dev.tuvalu.model.math.PairMath;
import dev.tuvalu.model.math.VectorMath;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Differentiates the weighted log loss of the block that a {@link ForwardPass} has predicted. */
public final class BackwardPass {
    private final InputBlock block;
    private final ModelShape shape;
    private final DenseGradient denseGradient;
    private final LossDerivatives[] losses;
    private final LayerGradients layerGradients;
    private final ScaleGradients scaleGradients;
    private final InputGradients inputGradients;
    private final Matrix transposedWeights;

    /** The derivatives of one objective's logits by the inputs. */
    private final Matrix inputJacobians;

    /** For a single event, the partial sums of each input's Jacobian. */
    private final Matrix inputProducts;

    private final float[] pairScales;
    private @Nullable DenseNetwork transposedNetwork;

    /** Creates a pass that adds the dense network's gradient to {@code denseGradient}. */
    public BackwardPass(ForwardPass forward, DenseGradient denseGradient) {
        this.denseGradient = denseGradient;
        block = forward.getBlock();
        shape = block.getShape();
        losses = new LossDerivatives[shape.objectiveCount()];
        Arrays.setAll(losses, _ -> new LossDerivatives());
        layerGradients = new LayerGradients(forward, denseGradient);
        scaleGradients = new ScaleGradients(block, denseGradient);
        inputGradients = new InputGradients(shape, block.getOrder(), losses);
        transposedWeights = Matrix.allocate(shape.hiddenUnitCount(), shape.getInputCount());
        inputJacobians = Matrix.allocate(BLOCK_SIZE, shape.getInputCount());
        inputProducts = Matrix.allocate(shape.getInputCount(), VectorMath.MAX_LANES);
        pairScales = new float[shape.featureCount()];
    }

    /**
     * Sets the mean weights for the blocks of a batch, from its own events and those that trained {@code network}.
     *
     * @return whether a normalized weight can differ from 1
     */
    public boolean normalizeWeights(DenseNetwork network, EventLabels labels) {
        denseGradient.getLabelWeights().addEvents(labels);
        LabelWeights weights = network.getLabelWeights().mergeWith(denseGradient.getLabelWeights());
        boolean isWeighted = labels.hasWeights();
        for (int objective = 0; objective < losses.length; objective++) {
            losses[objective].setPastLabels(network, objective);
            isWeighted |= losses[objective].setMeanWeights(
                    weights.getMeanWeight(objective, 0), weights.getMeanWeight(objective, 1));
        }
        return isWeighted;
    }

    /**
     * Propagates the errors of a block to its inputs and the global biases. Embeddings that were set after the prediction are used with their new values: two
     * absent rows read as zeros, which would give neither a gradient, so the caller sets their initial values first.
     *
     * <p>For a block of one event nothing of {@code network} is kept, so the caller may change it afterwards.
     *
     * @param first the index of the block's first event in {@code probabilities[objective]} and {@code labels}
     * @return the gradients of the block's inputs, which the next call overwrites
     */
    public InputGradients propagateErrors(
            DenseNetwork network, float[][] probabilities, EventLabels labels, int first, int count) {
        for (int objective = 0; objective < losses.length; objective++) {
            losses[objective].computeDerivatives(objective, probabilities[objective], labels, first, count);
        }
        float weightSum = inputGradients.startBlock(network, first, count);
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
        for (int objective = 0; objective < losses.length; objective++) {
            scaleGradients.addGradients(network, objective, losses[objective].selectForScales(count), count);
        }
        layerGradients.addGradients(losses, count);
    }

    private void computeJacobians(DenseNetwork network, int objective, int count) {
        int padded = shape.getPaddedDimension();
        for (int position = 0; position < shape.featureCount(); position++) {
            for (int other = 0; other < shape.featureCount(); other++) {
                pairScales[other] = other == position
                        ? 0
                        : network.getPairScale(objective, Math.min(position, other), Math.max(position, other));
            }
            PairMath.computeJacobians(
                    block.getInputs(),
                    pairScales,
                    network.getDimensionScales(objective),
                    inputJacobians.skipColumns(position * padded),
                    count,
                    padded);
        }
        int unitCount = shape.hiddenUnitCount();
        int inputCount = shape.getInputCount();
        Matrix hiddenJacobians = layerGradients.computeJacobians(network, objective, count);
        if (count == 1) {
            // Transposing the weights would cost more than the event.
            Arrays.fill(inputProducts.values(), 0);
            MatrixMath.addPartialDotProducts(
                    network.getHiddenWeights(), hiddenJacobians.repeatFirstRow(), inputProducts, inputCount, unitCount);
            MatrixMath.addPartialSums(inputProducts, inputJacobians.values(), inputCount);
        } else {
            transposeWeights(network);
            MatrixMath.addProduct(
                    inputJacobians, hiddenJacobians, transposedWeights, inputJacobians, count, unitCount, inputCount);
        }
    }

    @SuppressWarnings("ReferenceEquality") // Networks are immutable, so the same object has the same weights.
    private void transposeWeights(DenseNetwork network) {
        if (network == transposedNetwork) {
            return;
        }
        transposedNetwork = network;
        float[] source = network.getParameters();
        float[] target = transposedWeights.values();
        int unitCount = shape.hiddenUnitCount();
        int inputCount = shape.getInputCount();
        for (int unit = 0; unit < unitCount; unit++) {
            for (int input = 0; input < inputCount; input++) {
                target[unit * inputCount + input] = source[input * unitCount + unit];
            }
        }
    }
}
