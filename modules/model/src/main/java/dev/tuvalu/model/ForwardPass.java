package dev.tuvalu.model;

import static com.google.common.base.Preconditions.checkArgument;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import java.util.Arrays;

/**
 * Predicts a block of events or candidates. Scoring, training and evaluation all use this class.
 *
 * <p>The logit is the sum of the global bias, the rows' biases, the dense network's output, and the factorization term:
 * the dot product of every request-side embedding with every candidate-side embedding. When the schema has no
 * request-side feature, its first feature takes that role in the term.
 */
public final class ForwardPass {
    /** The largest block. Its buffers stay in the L1 cache at the default model size. */
    public static final int BLOCK_SIZE = 64;

    private final ModelShape shape;
    private final int requestFeatureCount;
    private final int leftFeatureCount;
    /** Each feature's position among the inputs, where request-side features come first. */
    private final int[] featurePositions;

    private final Matrix inputs;
    private final Matrix[] embeddings;
    private final float[][] biases;
    private final Matrix leftSums;
    private final Matrix rightSums;
    private final Matrix sharedLeftSums;
    private final Matrix activations;
    private final Matrix sharedActivations;
    private final Matrix candidateInputs;
    private final float[] partialSums = new float[BLOCK_SIZE * VectorMath.MAX_LANES];
    private final int[] weightOffsets = new int[BLOCK_SIZE];
    private final float[] logits = new float[BLOCK_SIZE];

    public ForwardPass(Schema schema, ModelSettings settings) {
        shape = new ModelShape(schema, settings);
        int featureCount = shape.featureCount();
        requestFeatureCount = (int) schema.features().stream()
                .filter(feature -> feature.side() == Schema.Side.REQUEST)
                .count();
        checkArgument(requestFeatureCount < featureCount, "model.features has no feature with side = candidate");
        leftFeatureCount = Math.max(1, requestFeatureCount);
        featurePositions = new int[featureCount];
        int nextRequestPosition = 0;
        int nextCandidatePosition = requestFeatureCount;
        for (int feature = 0; feature < featureCount; feature++) {
            boolean requestSide = schema.features().get(feature).side() == Schema.Side.REQUEST;
            featurePositions[feature] = requestSide ? nextRequestPosition++ : nextCandidatePosition++;
        }
        inputs = Matrix.allocate(BLOCK_SIZE, shape.getInputCount());
        embeddings = new Matrix[featureCount];
        Arrays.setAll(embeddings, position -> inputs.skipColumns(position * shape.getPaddedDimension()));
        candidateInputs = inputs.skipColumns(requestFeatureCount * shape.getPaddedDimension());
        biases = new float[featureCount][BLOCK_SIZE];
        leftSums = Matrix.allocate(BLOCK_SIZE, shape.getPaddedDimension());
        rightSums = Matrix.allocate(BLOCK_SIZE, shape.getPaddedDimension());
        sharedLeftSums = leftSums.repeatFirstRow();
        activations = Matrix.allocate(BLOCK_SIZE, shape.hiddenUnitCount());
        sharedActivations = activations.repeatFirstRow();
    }

    /** Sets one feature of the block's first events; event {@code i} has the row {@code rowIndexes[offset + i]}. */
    public void setRows(int feature, RowBatch rows, int[] rowIndexes, int offset, int eventCount) {
        for (int event = 0; event < eventCount; event++) {
            weightOffsets[event] = rowIndexes[offset + event] * rows.getRowLength();
        }
        convertRows(feature, rows.getWeights(), 0, eventCount);
    }

    /** Sets one feature of the block's first events from consecutive rows. */
    void setConsecutiveRows(int feature, RowBatch rows, int firstRow, int eventCount) {
        for (int event = 0; event < eventCount; event++) {
            weightOffsets[event] = (firstRow + event) * rows.getRowLength();
        }
        convertRows(feature, rows.getWeights(), 0, eventCount);
    }

    /** Sets one feature of one event of the block from a fixed-point row. */
    public void setRow(int event, int feature, short[] weights) {
        weightOffsets[event] = 0;
        convertRows(feature, weights, event, event + 1);
    }

    /** Sets one feature of one event of the block from a row in real units. */
    public void setRow(int event, int feature, float[] weights) {
        int position = featurePositions[feature];
        Matrix target = embeddings[position];
        System.arraycopy(weights, 0, target.values(), target.getRowOffset(event), shape.dimension());
        biases[position][event] = weights[shape.dimension()];
    }

    /** Predicts events whose rows have all been set. */
    public void predictEvents(DenseNetwork network, int eventCount) {
        computeLogits(network, eventCount, false);
    }

    /** Predicts candidates that share the request-side rows of event 0, with the results of {@link #predictEvents}. */
    void predictCandidates(DenseNetwork network, int candidateCount) {
        computeLogits(network, candidateCount, true);
    }

    /** Returns the predicted probability of a positive action. */
    public float getProbability(int event) {
        return VectorMath.computeSigmoid(logits[event]);
    }

    private void convertRows(int feature, short[] weights, int fromEvent, int toEvent) {
        int position = featurePositions[feature];
        MatrixMath.convertRows(weights, weightOffsets, embeddings[position], fromEvent, toEvent, shape.dimension());
        for (int event = fromEvent; event < toEvent; event++) {
            biases[position][event] = weights[weightOffsets[event] + shape.dimension()] * RowBatch.WEIGHT_UNIT;
        }
    }

    private void computeLogits(DenseNetwork network, int count, boolean sharedRequest) {
        int requestCount = sharedRequest ? 1 : count;
        Arrays.fill(logits, 0, count, network.getGlobalBias());
        for (int position = 0; position < biases.length; position++) {
            if (sharedRequest && position < requestFeatureCount) {
                Arrays.fill(biases[position], 1, count, biases[position][0]);
            }
            VectorMath.addScaled(1, biases[position], 0, logits, 0, count);
        }

        int padded = shape.getPaddedDimension();
        boolean sharedLeft = sharedRequest && requestFeatureCount > 0;
        sumEmbeddings(sharedLeft ? 1 : count, count);
        MatrixMath.addDotProducts(
                sharedLeft ? sharedLeftSums : leftSums, rightSums, logits, partialSums, count, padded);

        int unitCount = shape.hiddenUnitCount();
        int requestInputCount = requestFeatureCount * padded;
        Matrix weights = network.getHiddenWeights();
        MatrixMath.copyRows(network.getHiddenBiases(), activations, requestCount, unitCount);
        MatrixMath.addProduct(inputs, weights, 0, activations, requestCount, requestInputCount, unitCount);
        if (sharedRequest) {
            MatrixMath.copyRows(sharedActivations, activations, count, unitCount);
        }
        int candidateInputCount = biases.length * padded - requestInputCount;
        MatrixMath.addProduct(
                candidateInputs, weights, requestInputCount, activations, count, candidateInputCount, unitCount);
        MatrixMath.selectWherePositive(activations, activations, activations, count, unitCount);
        MatrixMath.addDotProducts(activations, network.getOutputWeights(), logits, partialSums, count, unitCount);
    }

    /** Computes the two factors of the factorization term from the current rows. */
    void sumEmbeddings(int leftCount, int rightCount) {
        sumPositions(0, leftFeatureCount, leftSums, leftCount);
        sumPositions(leftFeatureCount, embeddings.length, rightSums, rightCount);
    }

    private void sumPositions(int from, int to, Matrix sums, int count) {
        for (int position = from; position < to; position++) {
            if (position == from) {
                MatrixMath.copyRows(embeddings[position], sums, count, shape.getPaddedDimension());
            } else {
                MatrixMath.addRows(embeddings[position], sums, count, shape.getPaddedDimension());
            }
        }
    }

    /** Returns the sum of the embeddings by which the factorization term multiplies a feature's embedding. */
    Matrix getPartnerSums(int feature) {
        return featurePositions[feature] < leftFeatureCount ? rightSums : leftSums;
    }

    int getInputOffset(int feature) {
        return featurePositions[feature] * shape.getPaddedDimension();
    }

    ModelShape getShape() {
        return shape;
    }

    Matrix getInputs() {
        return inputs;
    }

    Matrix getActivations() {
        return activations;
    }
}
