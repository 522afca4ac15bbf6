package dev.tuvalu.model.dense;

import static dev.tuvalu.model.dense.InputBlock.BLOCK_SIZE;
import static dev.tuvalu.model.math.VectorMath.MAX_LANES;

import dev.tuvalu.model.ModelShape;
import dev.tuvalu.model.math.BlockMath;
import dev.tuvalu.model.math.Matrix;
import dev.tuvalu.model.math.MatrixMath;
import dev.tuvalu.model.math.VectorMath;
import java.util.Arrays;

/**
 * Adds a block's gradients and curvatures of the hidden layer and the output weights to a {@link DenseGradient}.
 *
 * <p>A layer's <i>alignment</i> is the fraction of its curvature that lies along its gradient: 1 if all events are equal,
 * and far less in ordinary traffic. It costs a matrix product, so it is measured on the first block of a batch only.
 */
final class LayerGradients {
    private final InputBlock block;
    private final ModelShape shape;
    private final int unitCount;
    private final DenseGradient gradient;
    private final Matrix activations;
    private final Matrix hiddenWeightGradients;
    private final Matrix packedWeightGradients;
    private final Matrix hiddenBiasGradients;

    /** By objective, the derivatives of the logits by the hidden units before their ReLU. */
    private final Matrix[] jacobians;

    /** The derivatives of the loss of all objectives by those units, and then their changes along the gradient. */
    private final Matrix unitValues;

    /** By group. */
    private final float[] alignments;

    private final Matrix partialSums = Matrix.allocateBlock(MAX_LANES).repeatFirstChunk();
    private final float[] ones = new float[BLOCK_SIZE];
    private final float[] products = new float[BLOCK_SIZE];
    private final float[] squaredNorms = new float[BLOCK_SIZE];

    LayerGradients(ForwardPass forward, DenseGradient gradient) {
        block = forward.getBlock();
        shape = block.getShape();
        unitCount = shape.hiddenUnitCount();
        this.gradient = gradient;
        activations = forward.getActivations();
        hiddenWeightGradients = Matrix.wrapRows(gradient.getValues(), 0, unitCount);
        packedWeightGradients = Matrix.allocatePacked(shape.getInputCount(), unitCount);
        hiddenBiasGradients = Matrix.wrapRows(gradient.getValues(), shape.getHiddenBiasOffset(), 0);
        jacobians = new Matrix[shape.objectiveCount()];
        Arrays.setAll(jacobians, _ -> Matrix.allocateBlock(unitCount));
        unitValues = Matrix.allocateBlock(unitCount);
        alignments = new float[shape.getOutputGroup(shape.objectiveCount())];
        Arrays.fill(ones, 1);
    }

    /** Returns the derivatives of an objective's logits by the hidden units, which {@link #addGradients} needs too. */
    Matrix computeJacobians(DenseNetwork network, int objective, int count) {
        BlockMath.selectWherePositive(
                activations, network.getOutputWeights(objective), jacobians[objective], count, unitCount);
        return jacobians[objective];
    }

    void addGradients(Matrix transposedInputs, LossDerivatives[] losses, int count) {
        addHiddenGradient(transposedInputs, losses, count);
        computeDotProducts(activations, activations, squaredNorms, count, unitCount);
        for (int objective = 0; objective < losses.length; objective++) {
            LossDerivatives loss = losses[objective];
            int offset = shape.getOutputWeightOffset(objective);
            var outputGradients = Matrix.wrapRows(gradient.getValues(), offset, 0);
            BlockMath.addWeightedSum(loss.errors, activations, outputGradients, count, unitCount);
            float curvature = VectorMath.computeDotProduct(loss.curvatures, 0, squaredNorms, 0, count);
            int group = shape.getOutputGroup(objective);
            if (gradient.getTotalCurvature(group) == 0) {
                partialSums.clearRows(0, count, MAX_LANES);
                BlockMath.addScaledColumns(outputGradients, activations, partialSums, count, unitCount);
                BlockMath.sumRows(partialSums, products, count);
                setAlignment(group, loss.sumCurvatures(products, count), curvature, offset, unitCount);
            }
            gradient.addCurvatures(group, curvature, alignments[group] * curvature);
        }
    }

    private void addHiddenGradient(Matrix transposedInputs, LossDerivatives[] losses, int count) {
        Matrix inputs = block.getInputs();
        computeDotProducts(inputs, inputs, squaredNorms, count, shape.getInputCount());
        int paddedCount = Math.ceilDiv(count, MAX_LANES) * MAX_LANES;
        unitValues.clearRows(0, paddedCount, unitCount);
        float curvature = 0;
        for (int objective = 0; objective < losses.length; objective++) {
            Matrix jacobian = jacobians[objective];
            BlockMath.addScaledRows(losses[objective].errors, jacobian, unitValues, count, unitCount);
            computeDotProducts(jacobian, jacobian, products, count, unitCount);
            for (int event = 0; event < count; event++) {
                products[event] *= squaredNorms[event] + 1;
            }
            curvature += VectorMath.computeDotProduct(losses[objective].curvatures, 0, products, 0, count);
        }
        BlockMath.addWeightedSum(ones, unitValues, hiddenBiasGradients, count, unitCount);
        MatrixMath.addProduct(
                hiddenWeightGradients,
                transposedInputs,
                unitValues,
                hiddenWeightGradients,
                shape.getInputCount(),
                paddedCount,
                unitCount);
        if (gradient.getTotalCurvature(ModelShape.HIDDEN_GROUP) == 0) {
            measureHiddenAlignment(losses, curvature, count);
        }
        gradient.addCurvatures(ModelShape.HIDDEN_GROUP, curvature, alignments[ModelShape.HIDDEN_GROUP] * curvature);
    }

    private void measureHiddenAlignment(LossDerivatives[] losses, float curvature, int count) {
        if (count == 1) {
            alignments[ModelShape.HIDDEN_GROUP] = 1;
            return;
        }
        hiddenWeightGradients.copyTo(packedWeightGradients, shape.getInputCount(), unitCount);
        MatrixMath.addProduct(
                hiddenBiasGradients,
                block.getInputs(),
                packedWeightGradients,
                unitValues,
                count,
                shape.getInputCount(),
                unitCount);
        float projectedCurvature = 0;
        for (int objective = 0; objective < losses.length; objective++) {
            computeDotProducts(jacobians[objective], unitValues, products, count, unitCount);
            projectedCurvature += losses[objective].sumCurvatures(products, count);
        }
        setAlignment(ModelShape.HIDDEN_GROUP, projectedCurvature, curvature, 0, shape.getOutputWeightOffset(0));
    }

    /** Writes the dot product of each row of {@code left} with that of {@code right}. */
    private void computeDotProducts(Matrix left, Matrix right, float[] target, int count, int columnCount) {
        partialSums.clearRows(0, count, MAX_LANES);
        BlockMath.addScaledProducts(ones, left, right, partialSums, count, columnCount);
        BlockMath.sumRows(partialSums, target, count);
    }

    /** @param projectedCurvature the curvature along the gradient, times the gradient's squared length */
    private void setAlignment(int group, float projectedCurvature, float curvature, int offset, int length) {
        float[] values = gradient.getValues();
        float squaredLength = VectorMath.computeDotProduct(values, offset, values, offset, length);
        float alignment = projectedCurvature / squaredLength / curvature;
        alignments[group] = alignment < 1 ? alignment : 1;
    }
}
