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

    /**
     * Each event's running sums.
     *
     * @param partners the weighted sum of the embeddings so far, by which the next embedding is multiplied
     * @param products the logit's products, in {@link VectorMath#MAX_LANES} partial sums
     */
    private record Sums(Matrix activations, Matrix partners, Matrix products) {
        static Sums allocateRows(ModelShape shape, int rowCount) {
            return new Sums(
                    Matrix.allocate(rowCount, shape.hiddenUnitCount()),
                    Matrix.allocate(rowCount, shape.getPaddedDimension()),
                    Matrix.allocate(rowCount, MAX_LANES));
        }

        Sums repeatFirstRow() {
            return new Sums(activations.repeatFirstRow(), partners.repeatFirstRow(), products.repeatFirstRow());
        }
    }

    private final ModelShape shape;
    private final int requestFeatureCount;
    private final float sameSideWeight;
    /** Each feature's position among the inputs. */
    private final int[] featurePositions;

    private final Matrix inputs;
    private final Matrix[] embeddings;
    private final float[][] biases;
    private final Sums sums;
    /** The request side's sums, as one row that all candidates read. */
    private final Sums sharedSums;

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
        sums = Sums.allocateRows(shape, BLOCK_SIZE);
        sharedSums = Sums.allocateRows(shape, MatrixMath.TILE_ROWS);
        zeros = Matrix.allocate(1, shape.getPaddedDimension()).repeatFirstRow();
    }

    /** Sets one feature of the block's first events; event {@code i} has the row {@code rowIndexes[offset + i]}. */
    public void setRows(int feature, RowBatch rows, int[] rowIndexes, int offset, int eventCount) {
        for (int event = 0; event < eventCount; event++) {
            weightOffsets[event] = rowIndexes[offset + event] * rows.getRowLength();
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
        addCandidateSide(network, addRequestSide(network, sums, eventCount), eventCount);
    }

    /** Predicts candidates that share the request-side rows of event 0. */
    void predictCandidates(DenseNetwork network, int candidateCount) {
        Sums requestSums = addRequestSide(network, sharedSums, 1);
        Arrays.fill(logits, 1, candidateCount, logits[0]);
        addCandidateSide(network, requestSums.repeatFirstRow(), candidateCount);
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

    /** Returns the sums after the request-side features, which are in {@code target} unless there are none. */
    private Sums addRequestSide(DenseNetwork network, Sums target, int count) {
        Arrays.fill(logits, 0, count, network.getGlobalBias());
        var initial = new Sums(network.getHiddenBiases(), zeros, zeros);
        if (requestFeatureCount == 0) {
            return initial;
        }
        addFeatures(network, 0, requestFeatureCount, initial, target, count);
        return target;
    }

    private void addCandidateSide(DenseNetwork network, Sums requestSums, int count) {
        addFeatures(network, requestFeatureCount, embeddings.length, requestSums, sums, count);
        MatrixMath.addOutputLayer(
                sums.activations(), network.getOutputWeights(), sums.products(), count, shape.hiddenUnitCount());
        MatrixMath.addPartialSums(sums.products(), logits, count);
    }

    /**
     * Writes {@code base} plus the positions of one side to {@code target}. The weight of a pair is the
     * {@code partnerWeight} of its earlier feature times the {@code productWeight} of its later one.
     */
    private void addFeatures(DenseNetwork network, int from, int to, Sums base, Sums target, int count) {
        boolean isRequestSide = from < requestFeatureCount;
        float productWeight = isRequestSide ? sameSideWeight : 1;
        float partnerWeight = isRequestSide ? 1 : sameSideWeight;
        int padded = shape.getPaddedDimension();
        for (int position = from; position < to; position++) {
            Sums previous = position == from ? base : target;
            Matrix embedding = embeddings[position];
            VectorMath.addScaled(1, biases[position], 0, logits, 0, count);
            MatrixMath.addPartialDotProducts(
                    previous.products(),
                    productWeight,
                    embedding,
                    previous.partners(),
                    target.products(),
                    count,
                    padded);
            if (position < embeddings.length - 1) {
                MatrixMath.addScaledRows(
                        previous.partners(), partnerWeight, embedding, target.partners(), count, padded);
            }
        }
        MatrixMath.addProduct(
                base.activations(),
                embeddings[from],
                network.getHiddenWeights().skipRows(from * padded),
                target.activations(),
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
        return sums.activations();
    }
}
