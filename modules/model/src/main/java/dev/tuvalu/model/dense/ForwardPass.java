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
 * Predicts the events or candidates of an {@link InputBlock}. Scoring, training and evaluation all use this class.
 *
 * <p>An objective's logit is the sum of its global bias, the scaled bias of each feature, the scaled dot product of each
 * pair of embeddings, and its output of the dense network.
 *
 * <p>Every sum runs over the positions in ascending order. The candidates of one request therefore start from shared
 * sums over the request side, and still get the same bits as separate events.
 */
public final class ForwardPass {
    private final InputBlock block;
    private final ModelShape shape;
    private final PackedNetwork packed;

    // The sums over the request side: one row each, and by objective the prefix of PairMath.sumProducts.
    private final int requestFeatureCount;
    private final Matrix requestActivations;
    private final Matrix requestBiasSums = Matrix.allocateRow(MAX_LANES);
    private final float[][] requestPrefixes;
    private final float[][] emptyPrefixes;

    private final Matrix activations;

    /** A column per objective. */
    private final Matrix biasSums = Matrix.allocateBlock(MAX_LANES);

    /** By objective, the sum of the pairs' scaled products in each dimension. */
    private final Matrix[] products;

    private final Matrix partialSums = Matrix.allocateBlock(MAX_LANES).repeatFirstChunk();
    private final float[] logits = new float[BLOCK_SIZE];

    public ForwardPass(InputBlock block) {
        this.block = block;
        shape = block.getShape();
        packed = new PackedNetwork(shape);
        requestFeatureCount = block.getOrder().getRequestFeatureCount();
        requestActivations = Matrix.allocateRow(shape.hiddenUnitCount());
        int prefixLength = (1 + shape.featureCount()) * shape.getPaddedDimension();
        requestPrefixes = new float[shape.objectiveCount()][prefixLength];
        emptyPrefixes = new float[shape.objectiveCount()][prefixLength];
        activations = Matrix.allocateBlock(shape.hiddenUnitCount());
        products = new Matrix[shape.objectiveCount()];
        Arrays.setAll(products, _ -> Matrix.allocateBlock(shape.getPaddedDimension()));
    }

    /** Predicts events whose features have all been set, and writes {@code probabilities[objective][offset + event]}. */
    public void predictEvents(DenseNetwork network, int count, float[][] probabilities, int offset) {
        packed.setNetwork(network);
        sumPositions(network.getHiddenBiases(), packed.globalBiases, emptyPrefixes, 0, shape.featureCount(), count);
        computeProbabilities(network, count, probabilities, offset);
    }

    /** Computes the sums over the request-side features of event 0, for {@link #predictCandidates}. */
    public void prepareRequest(DenseNetwork network) {
        packed.setNetwork(network);
        sumPositions(network.getHiddenBiases(), packed.globalBiases, emptyPrefixes, 0, requestFeatureCount, 1);
        activations.copyTo(requestActivations, 1, shape.hiddenUnitCount());
        biasSums.copyTo(requestBiasSums, 1, MAX_LANES);
        for (int objective = 0; objective < products.length; objective++) {
            packed.pairMath.computePrefix(
                    block.getInputs(),
                    requestFeatureCount,
                    packed.pairScales[objective],
                    products[objective],
                    requestPrefixes[objective]);
        }
    }

    /** Like {@link #predictEvents}, for candidates of which only the candidate-side features have been set. */
    public void predictCandidates(DenseNetwork network, int count, float[][] probabilities, int offset) {
        sumPositions(
                requestActivations, requestBiasSums, requestPrefixes, requestFeatureCount, shape.featureCount(), count);
        computeProbabilities(network, count, probabilities, offset);
    }

    InputBlock getBlock() {
        return block;
    }

    /** Returns the network of the latest prediction. */
    PackedNetwork getPackedNetwork() {
        return packed;
    }

    /** Returns the hidden units of the latest prediction, after their ReLU. */
    Matrix getActivations() {
        return activations;
    }

    /** Returns the derivatives of the latest prediction's logits by the dimensions' scales. */
    Matrix getProducts(int objective) {
        return products[objective];
    }

    /** Continues the sums over the earlier positions with a range of positions. */
    private void sumPositions(
            Matrix baseActivations, Matrix baseBiasSums, float[][] prefixes, int from, int to, int count) {
        int padded = shape.getPaddedDimension();
        MatrixMath.addProduct(
                baseActivations,
                block.getInputs().skipColumns(from * padded),
                packed.hiddenWeights.skipRows(from * padded),
                activations,
                count,
                (to - from) * padded,
                shape.hiddenUnitCount());
        BlockMath.fillRows(baseBiasSums, biasSums, count, products.length);
        for (int position = from; position < to; position++) {
            BlockMath.addScaledColumns(
                    packed.biasScales[position], block.getBiases(position), biasSums, count, products.length);
        }
        for (int objective = 0; objective < products.length; objective++) {
            packed.pairMath.sumProducts(
                    block.getInputs(),
                    from,
                    to,
                    packed.pairScales[objective],
                    prefixes[objective],
                    products[objective],
                    count);
        }
    }

    private void computeProbabilities(DenseNetwork network, int count, float[][] probabilities, int offset) {
        BlockMath.applyRelu(activations, count, shape.hiddenUnitCount());
        for (int objective = 0; objective < products.length; objective++) {
            partialSums.clearRows(0, count, MAX_LANES);
            BlockMath.addScaledColumns(
                    network.getDimensionScales(objective),
                    products[objective],
                    partialSums,
                    count,
                    shape.getPaddedDimension());
            BlockMath.addScaledColumns(
                    network.getOutputWeights(objective), activations, partialSums, count, shape.hiddenUnitCount());
            BlockMath.sumRows(partialSums, logits, count);
            for (int event = 0; event < count; event++) {
                logits[event] += biasSums.values()[event * MAX_LANES + objective];
            }
            VectorMath.computeSigmoids(logits, count);
            System.arraycopy(logits, 0, probabilities[objective], offset, count);
        }
    }
}
