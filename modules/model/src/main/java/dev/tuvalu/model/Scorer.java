package dev.tuvalu.model;

import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.dense.DenseNetwork;
import dev.tuvalu.model.dense.ForwardPass;
import dev.tuvalu.model.dense.InputBlock;
import dev.tuvalu.model.dense.InputOrder;
import dev.tuvalu.model.row.RowIndexes;

/**
 * Scores the candidates of one request without allocating. Each thread needs its own instance.
 *
 * <p>Vector code is several hundred times slower until the JIT has compiled it, which takes about 1,000 requests.
 */
public final class Scorer {
    private final InputBlock block;
    private final InputOrder order;
    private final ForwardPass forward;
    private final float[][] scores;

    public Scorer(Schema schema, ModelSettings settings) {
        block = new InputBlock(schema, settings);
        order = block.getOrder();
        forward = new ForwardPass(block);
        scores = new float[schema.getObjectiveCount()][0];
    }

    /**
     * Returns the probabilities of a positive label by objective and candidate. The arrays may be longer than {@code
     * candidateCount}, and the next call overwrites them.
     */
    public float[][] scoreCandidates(
            DenseNetwork network, KeyBatch keys, RowBatch rows, RowIndexes rowIndexes, int candidateCount) {
        for (int objective = 0; objective < scores.length; objective++) {
            if (scores[objective].length < candidateCount) {
                scores[objective] = new float[candidateCount];
            }
        }
        int requestFeatureCount = order.getRequestFeatureCount();
        for (int position = 0; position < requestFeatureCount; position++) {
            block.setRows(order.getFeature(position), rows, rowIndexes, 0, 1);
        }
        forward.prepareRequest(network);
        for (int first = 0; first < candidateCount; first += InputBlock.BLOCK_SIZE) {
            int count = Math.min(InputBlock.BLOCK_SIZE, candidateCount - first);
            for (int position = requestFeatureCount; position < block.getShape().featureCount(); position++) {
                block.setRows(order.getFeature(position), rows, rowIndexes, first, count);
            }
            forward.predictCandidates(network, count, scores, first);
        }
        return scores;
    }
}
