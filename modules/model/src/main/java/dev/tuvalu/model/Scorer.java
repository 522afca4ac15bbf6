package dev.tuvalu.model;

import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;

/**
 * Scores the candidates of one request without allocating. Each thread needs its own instance.
 *
 * <p>Vector code is several hundred times slower until the JIT has compiled it, which takes about 1,000 requests.
 */
public final class Scorer {
    private final ForwardPass forward;
    private final int featureCount;

    public Scorer(Schema schema, ModelSettings settings) {
        forward = new ForwardPass(schema, settings);
        featureCount = schema.getFeatureCount();
    }

    /**
     * Writes each candidate's probability of a positive action to {@code scores}.
     *
     * @param rowIndexes indexes into {@code rows}, in schema feature order: one for a request-side feature, and
     *     {@code candidateCount} for a candidate-side feature
     */
    public void scoreCandidates(
            DenseNetwork network, RowBatch rows, int[] rowIndexes, int candidateCount, float[] scores) {
        for (int first = 0; first < candidateCount; first += ForwardPass.BLOCK_SIZE) {
            int count = Math.min(ForwardPass.BLOCK_SIZE, candidateCount - first);
            int featureOffset = 0;
            for (int feature = 0; feature < featureCount; feature++) {
                if (forward.isRequestSide(feature)) {
                    forward.setRows(feature, rows, rowIndexes, featureOffset, 1);
                    featureOffset++;
                } else {
                    forward.setRows(feature, rows, rowIndexes, featureOffset + first, count);
                    featureOffset += candidateCount;
                }
            }
            forward.predictCandidates(network, count);
            for (int candidate = 0; candidate < count; candidate++) {
                scores[first + candidate] = forward.getProbability(candidate);
            }
        }
    }
}
