package dev.tuvalu.model;

import static dev.tuvalu.model.VectorMath.MAX_LANES;

import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import java.util.Arrays;

/**
 * Predicts a block of events or candidates. Scoring, training and evaluation all use this class.
 *
 * <p>The logit is the sum of the global bias, the rows' biases, the dense network's output, and the factorization
 * machine: the dot product of every pair of embeddings, where a pair within one side has a lower weight.
 *
 * <p>Request-side features are processed first, so the candidates of one request share that part of the work and still
 * get the same bits as separate events.
 */
public final class ForwardPass {
    /** The largest block, chosen so that its buffers stay in the L1 cache at the default model size. */
    public static final int BLOCK_SIZE = 64;

    /** A clip determines its author and category, so at full weight their pairs add noise; see journal/model.md. */
    private static final float SAME_SIDE_WEIGHT = 0.25f;

    private final ModelShape shape;
    private final int requestFeatureCount;
    private final float sameSideWeight;
    /** Each feature's position among the inputs. */
    private final int[] featurePositions;

    private final Matrix inputs;
    private final Matrix[] embeddings;
    private final float[][] biases;
    /** Each event's running sums; the next three matrices are its column ranges. */
    private final Matrix sums;

    private final Matrix activations;
    /** The weighted sum of the embeddings so far, by which the next embedding is multiplied. */
    private final Matrix partners;
    /** The logit's products, in {@link VectorMath#MAX_LANES} partial sums. */
    private final Matrix products;

    private final Matrix firstSums;
    private final Matrix zeros;
    private final int[] weightOffsets = new int[BLOCK_SIZE];
    private final float[] logits = new float[BLOCK_SIZE];

    public ForwardPass(Schema schema, ModelSettings settings) {
        shape = new ModelShape(schema, settings);
        int featureCount = shape.featureCount();
        requestFeatureCount = (int) schema.features().stream()
                .filter(feature -> feature.side() == Schema.Side.REQUEST)
                .count();
        sameSideWeight = requestFeatureCount == 0 ? 1 : SAME_SIDE_WEIGHT;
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
        biases = new float[featureCount][BLOCK_SIZE];
        sums = Matrix.allocate(BLOCK_SIZE, shape.hiddenUnitCount() + shape.getPaddedDimension() + MAX_LANES);
        activations = sums;
        partners = activations.skipColumns(shape.hiddenUnitCount());
        products = partners.skipColumns(shape.getPaddedDimension());
        firstSums = sums.repeatFirstRow();
        zeros = Matrix.allocate(1, sums.stride()).repeatFirstRow();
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

    /** Sets one feature of one event of the block from a row in real units, which starts at {@code offset}. */
    public void setRow(int event, int feature, float[] weights, int offset) {
        int position = featurePositions[feature];
        Matrix target = embeddings[position];
        System.arraycopy(weights, offset, target.values(), target.getRowOffset(event), shape.dimension());
        biases[position][event] = weights[offset + shape.dimension()];
    }

    /** Predicts events whose rows have all been set. */
    public void predictEvents(DenseNetwork network, int eventCount) {
        addRequestSide(network, eventCount);
        addCandidateSide(network, eventCount);
    }

    /** Predicts candidates that share the request-side rows of event 0. */
    void predictCandidates(DenseNetwork network, int candidateCount) {
        addRequestSide(network, 1);
        MatrixMath.copyRows(firstSums, sums, candidateCount, sums.stride());
        Arrays.fill(logits, 1, candidateCount, logits[0]);
        addCandidateSide(network, candidateCount);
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

    private void addRequestSide(DenseNetwork network, int count) {
        Arrays.fill(logits, 0, count, network.getGlobalBias());
        MatrixMath.copyRows(network.getHiddenBiases(), activations, count, shape.hiddenUnitCount());
        MatrixMath.copyRows(zeros, partners, count, shape.getPaddedDimension() + MAX_LANES);
        addFeatures(network, 0, requestFeatureCount, sameSideWeight, 1, count);
    }

    private void addCandidateSide(DenseNetwork network, int count) {
        addFeatures(network, requestFeatureCount, embeddings.length, 1, sameSideWeight, count);
        int unitCount = shape.hiddenUnitCount();
        MatrixMath.selectWherePositive(activations, activations, activations, count, unitCount);
        MatrixMath.addPartialDotProducts(1, activations, network.getOutputWeights(), products, count, unitCount);
        MatrixMath.addPartialSums(products, logits, count);
    }

    /**
     * Adds a range of positions. The weight of a pair is the {@code partnerWeight} of its earlier feature times the
     * {@code productWeight} of its later one.
     */
    private void addFeatures(
            DenseNetwork network, int from, int to, float productWeight, float partnerWeight, int count) {
        if (from == to) {
            return;
        }
        int padded = shape.getPaddedDimension();
        for (int position = from; position < to; position++) {
            VectorMath.addScaled(1, biases[position], 0, logits, 0, count);
            if (position > 0) {
                MatrixMath.addPartialDotProducts(
                        productWeight, embeddings[position], partners, products, count, padded);
            }
            if (position < embeddings.length - 1) {
                MatrixMath.addScaledRows(partners, partnerWeight, embeddings[position], partners, count, padded);
            }
        }
        MatrixMath.addProduct(
                embeddings[from],
                network.getHiddenWeights(),
                from * padded,
                activations,
                count,
                (to - from) * padded,
                shape.hiddenUnitCount());
    }

    boolean isRequestSide(int feature) {
        return featurePositions[feature] < requestFeatureCount;
    }

    int getRequestFeatureCount() {
        return requestFeatureCount;
    }

    float getSameSideWeight() {
        return sameSideWeight;
    }

    Matrix getEmbeddings(int feature) {
        return embeddings[featurePositions[feature]];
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
