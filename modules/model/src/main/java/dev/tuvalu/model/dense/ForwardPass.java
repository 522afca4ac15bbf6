package dev.tuvalu.model.dense;

import static dev.tuvalu.model.dense.InputBlock.BLOCK_SIZE;
import static dev.tuvalu.model.math.VectorMath.MAX_LANES;

import dev.tuvalu.model.ModelShape;
import dev.tuvalu.model.math.Matrix;
import dev.tuvalu.model.math.MatrixMath;
import dev.tuvalu.model.math.PairMath;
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
    /** One objective's sums over the first positions, which are common to all events of a block. */
    private static final class PartialLogit {
        final Matrix products = Matrix.allocate(1, MAX_LANES).repeatFirstRow();

        /** For each later position, the first positions' part of its partner; see {@link PairMath}. */
        final Matrix[] partners;

        float biasSum;

        PartialLogit(ModelShape shape) {
            partners = new Matrix[shape.featureCount()];
            Arrays.setAll(partners, _ -> Matrix.allocate(1, shape.getPaddedDimension()));
        }
    }

    private final InputBlock block;
    private final ModelShape shape;
    private final int requestFeatureCount;
    private final PartialLogit emptyLogit;
    private final PartialLogit[] requestLogits;
    private final Matrix requestActivations;
    private final Matrix activations;

    /** Each event's products, in {@link VectorMath#MAX_LANES} partial sums. */
    private final Matrix products = Matrix.allocate(BLOCK_SIZE, MAX_LANES);

    private final float[] logits = new float[BLOCK_SIZE];

    public ForwardPass(InputBlock block) {
        this.block = block;
        shape = block.getShape();
        requestFeatureCount = block.getOrder().getRequestFeatureCount();
        emptyLogit = new PartialLogit(shape);
        requestLogits = new PartialLogit[shape.objectiveCount()];
        Arrays.setAll(requestLogits, _ -> new PartialLogit(shape));
        requestActivations = Matrix.allocate(1, shape.hiddenUnitCount()).repeatFirstRow();
        activations = Matrix.allocate(BLOCK_SIZE, shape.hiddenUnitCount());
    }

    /** Predicts events whose features have all been set, and writes {@code probabilities[objective][offset + event]}. */
    public void predictEvents(DenseNetwork network, int count, float[][] probabilities, int offset) {
        addHiddenLayer(network, network.getHiddenBiases(), 0, shape.featureCount(), activations, count);
        for (int objective = 0; objective < probabilities.length; objective++) {
            emptyLogit.biasSum = network.getGlobalBias(objective);
            addPositions(network, objective, emptyLogit, 0, shape.featureCount(), count);
            computeProbabilities(network, objective, count, probabilities[objective], offset);
        }
    }

    /** Computes the sums over the request-side features of event 0, for {@link #predictCandidates}. */
    public void prepareRequest(DenseNetwork network) {
        addHiddenLayer(network, network.getHiddenBiases(), 0, requestFeatureCount, activations, 1);
        System.arraycopy(activations.values(), 0, requestActivations.values(), 0, shape.hiddenUnitCount());
        int padded = shape.getPaddedDimension();
        for (int objective = 0; objective < requestLogits.length; objective++) {
            PartialLogit request = requestLogits[objective];
            emptyLogit.biasSum = network.getGlobalBias(objective);
            addPositions(network, objective, emptyLogit, 0, requestFeatureCount, 1);
            request.biasSum = logits[0];
            if (requestFeatureCount > 0) {
                System.arraycopy(products.values(), 0, request.products.values(), 0, MAX_LANES);
            }
            for (int position = requestFeatureCount; position < shape.featureCount(); position++) {
                float[] partner = request.partners[position].values();
                Arrays.fill(partner, 0);
                for (int earlier = 0; earlier < requestFeatureCount; earlier++) {
                    float scale = network.getPairScale(objective, earlier, position);
                    VectorMath.addScaled(scale, block.getInputs().values(), earlier * padded, partner, 0, padded);
                }
            }
        }
    }

    /** Like {@link #predictEvents}, for candidates of which only the candidate-side features have been set. */
    public void predictCandidates(DenseNetwork network, int count, float[][] probabilities, int offset) {
        addHiddenLayer(network, requestActivations, requestFeatureCount, shape.featureCount(), activations, count);
        for (int objective = 0; objective < probabilities.length; objective++) {
            addPositions(
                    network, objective, requestLogits[objective], requestFeatureCount, shape.featureCount(), count);
            computeProbabilities(network, objective, count, probabilities[objective], offset);
        }
    }

    InputBlock getBlock() {
        return block;
    }

    /** Returns the hidden units of the latest prediction, after their ReLU. */
    Matrix getActivations() {
        return activations;
    }

    private void addHiddenLayer(DenseNetwork network, Matrix base, int from, int to, Matrix target, int count) {
        int padded = shape.getPaddedDimension();
        MatrixMath.addProduct(
                base,
                block.getEmbeddings(from),
                network.getHiddenWeights().skipRows(from * padded),
                target,
                count,
                (to - from) * padded,
                shape.hiddenUnitCount());
    }

    /** Writes {@code base} plus the biases and pairs of a range of positions to {@code logits} and {@code products}. */
    private void addPositions(DenseNetwork network, int objective, PartialLogit base, int from, int to, int count) {
        float[] parameters = network.getParameters();
        Arrays.fill(logits, 0, count, base.biasSum);
        for (int position = from; position < to; position++) {
            float biasScale = network.getBiasScale(objective, position);
            VectorMath.addScaled(biasScale, block.getBiases(objective, position), 0, logits, 0, count);
            PairMath.addProducts(
                    position == from ? base.products : products,
                    block.getEmbeddings(position),
                    network.getDimensionScales(objective),
                    base.partners[position],
                    parameters,
                    shape.getPairScaleOffset(objective, position) + from,
                    position - from,
                    products,
                    count,
                    shape.getPaddedDimension());
        }
    }

    private void computeProbabilities(DenseNetwork network, int objective, int count, float[] target, int offset) {
        MatrixMath.addOutputLayer(
                activations, network.getOutputWeights(objective), products, count, shape.hiddenUnitCount());
        MatrixMath.addPartialSums(products, logits, count);
        VectorMath.computeSigmoids(logits, count);
        System.arraycopy(logits, 0, target, offset, count);
    }
}
