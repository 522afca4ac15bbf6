package dev.tuvalu.model;

import static dev.tuvalu.model.ForwardPass.BLOCK_SIZE;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Differentiates the log loss of the block that a {@link ForwardPass} has predicted. */
public final class BackwardPass {
    private final ForwardPass forward;
    private final ModelShape shape;
    private final DenseGradient denseGradient;
    private final Matrix hiddenWeightGradients;
    private final Matrix hiddenBiasGradients;
    private final Matrix outputWeightGradients;
    private final Matrix transposedWeights;
    /** The derivatives of each event's logit by the hidden units before their ReLU, and by the inputs. */
    private final Matrix hiddenJacobians;

    private final Matrix inputJacobians;
    private final Matrix firstHiddenJacobians;
    /** For a single event, the partial sums of each input's Jacobian. */
    private final Matrix inputProducts;

    private final Matrix[] featureJacobians;
    private final PairJacobians pairJacobians;
    private final float[] errors = new float[BLOCK_SIZE];
    private final float[] curvatures = new float[BLOCK_SIZE];
    private final float[] squaredNorms = new float[BLOCK_SIZE];
    private final float[] squaredInputNorms = new float[BLOCK_SIZE];
    private @Nullable DenseNetwork transposedNetwork;
    private int eventCount;

    /** @param denseGradient receives the dense network's gradient of every block */
    public BackwardPass(ForwardPass forward, DenseGradient denseGradient) {
        this.forward = forward;
        this.denseGradient = denseGradient;
        shape = forward.getShape();
        hiddenWeightGradients = new Matrix(denseGradient.getValues(), 0, shape.hiddenUnitCount());
        hiddenBiasGradients = new Matrix(denseGradient.getValues(), shape.getHiddenBiasOffset(), 0);
        outputWeightGradients = new Matrix(denseGradient.getValues(), shape.getOutputWeightOffset(), 0);
        transposedWeights = Matrix.allocate(shape.hiddenUnitCount(), shape.getInputCount());
        hiddenJacobians = Matrix.allocate(BLOCK_SIZE, shape.hiddenUnitCount());
        inputJacobians = Matrix.allocate(BLOCK_SIZE, shape.getInputCount());
        firstHiddenJacobians = hiddenJacobians.repeatFirstRow();
        inputProducts = Matrix.allocate(shape.getInputCount(), VectorMath.MAX_LANES);
        int padded = shape.getPaddedDimension();
        pairJacobians = new PairJacobians(
                padded,
                forward.getRequestFeatureCount() * padded,
                shape.featureCount() * padded,
                forward.getSameSideWeight());
        featureJacobians = new Matrix[shape.featureCount()];
        Arrays.setAll(
                featureJacobians,
                feature -> inputJacobians.skipColumns(
                        forward.getEmbeddings(feature).offset()));
    }

    /**
     * Propagates the errors of a block. Rows that were set after the prediction are used with their new values: two
     * absent rows read as zeros, which would give neither a gradient, so the caller sets their initial values first.
     *
     * @param probabilities holds the block's predictions at {@code offset}
     * @param labels holds the block's labels, 1 or 0, at {@code offset}
     */
    public void propagateErrors(DenseNetwork network, float[] probabilities, byte[] labels, int offset, int count) {
        computeErrors(probabilities, labels, offset, count);
        computePartialJacobians(network);
        transposeWeights(network);
        MatrixMath.addProduct(
                inputJacobians,
                hiddenJacobians,
                transposedWeights,
                inputJacobians,
                count,
                shape.hiddenUnitCount(),
                shape.getInputCount());
        addDenseCurvatures();
        addDenseGradient();
    }

    /** Propagates the error of a block of one event, and keeps nothing of {@code network}, which may then change. */
    void propagateSingleError(DenseNetwork network, float[] probability, byte[] label) {
        computeErrors(probability, label, 0, 1);
        computePartialJacobians(network);
        int inputCount = shape.getInputCount();
        Arrays.fill(inputProducts.values(), 0);
        MatrixMath.addPartialDotProducts(
                inputProducts,
                1,
                network.getHiddenWeights(),
                firstHiddenJacobians,
                inputProducts,
                inputCount,
                shape.hiddenUnitCount());
        MatrixMath.addPartialSums(inputProducts, inputJacobians.values(), inputCount);
        addDenseCurvatures();
        addDenseGradient();
    }

    private void computeErrors(float[] probabilities, byte[] labels, int offset, int count) {
        eventCount = count;
        for (int event = 0; event < count; event++) {
            float probability = probabilities[offset + event];
            errors[event] = probability - labels[offset + event];
            // A confident, wrong prediction has almost no curvature, and its Newton step would be unbounded.
            curvatures[event] = Math.max(probability * (1 - probability), Math.abs(errors[event]) / 4);
        }
    }

    /** Adds the block's gradients for one feature; event {@code i} uses the row at {@code rowIndexes[offset + i]}. */
    public void addRowGradients(int feature, int[] rowIndexes, int offset, RowGradients gradients) {
        Matrix jacobians = featureJacobians[feature];
        computeSquaredNorms(jacobians, shape.getPaddedDimension(), squaredNorms);
        for (int event = 0; event < eventCount; event++) {
            gradients.addEvent(
                    rowIndexes[offset + event],
                    errors[event],
                    curvatures[event],
                    jacobians.values(),
                    jacobians.getRowOffset(event),
                    squaredNorms[event]);
        }
    }

    /** Computes the hidden Jacobians, and the factorization machine's part of the input Jacobians. */
    private void computePartialJacobians(DenseNetwork network) {
        MatrixMath.selectWherePositive(
                forward.getActivations(),
                network.getOutputWeights(),
                hiddenJacobians,
                eventCount,
                shape.hiddenUnitCount());
        pairJacobians.computeJacobians(forward.getInputs(), inputJacobians, eventCount);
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

    private void addDenseCurvatures() {
        computeSquaredNorms(forward.getInputs(), shape.getInputCount(), squaredInputNorms);
        computeSquaredNorms(hiddenJacobians, shape.hiddenUnitCount(), squaredNorms);
        float hiddenCurvature = 0;
        for (int event = 0; event < eventCount; event++) {
            hiddenCurvature += curvatures[event] * squaredNorms[event] * (squaredInputNorms[event] + 1);
        }
        computeSquaredNorms(forward.getActivations(), shape.hiddenUnitCount(), squaredNorms);
        float outputCurvature = 0;
        float biasCurvature = 0;
        for (int event = 0; event < eventCount; event++) {
            outputCurvature += curvatures[event] * squaredNorms[event];
            biasCurvature += curvatures[event];
        }
        denseGradient.addEvents(eventCount, hiddenCurvature, outputCurvature, biasCurvature);
    }

    /** Overwrites the hidden Jacobians with their products with the errors. */
    private void addDenseGradient() {
        int unitCount = shape.hiddenUnitCount();
        MatrixMath.addWeightedSum(errors, forward.getActivations(), outputWeightGradients, eventCount, unitCount);
        MatrixMath.addWeightedSum(errors, hiddenJacobians, hiddenBiasGradients, eventCount, unitCount);
        MatrixMath.scaleRows(errors, hiddenJacobians, eventCount, unitCount);
        MatrixMath.addTransposedProduct(
                forward.getInputs(),
                hiddenJacobians,
                hiddenWeightGradients,
                shape.getInputCount(),
                eventCount,
                unitCount);
        float errorSum = 0;
        for (int event = 0; event < eventCount; event++) {
            errorSum += errors[event];
        }
        denseGradient.getValues()[shape.getGlobalBiasOffset()] += errorSum;
    }

    private void computeSquaredNorms(Matrix rows, int columnCount, float[] norms) {
        MatrixMath.computeSquaredNorms(rows, norms, eventCount, columnCount);
    }
}
