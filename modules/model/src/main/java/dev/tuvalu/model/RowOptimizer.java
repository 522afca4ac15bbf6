package dev.tuvalu.model;

import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;

/**
 * Initializes rows and turns their summed gradients into updates.
 *
 * <p>A row's 32 bits of state hold the evidence (see {@link LearningRate}) of its bias in the upper half and of its
 * embedding in the lower half. Each is an unsigned float with 5 exponent bits and 11 mantissa bits, plus 2^-7.
 */
public final class RowOptimizer {
    private static final float EVIDENCE_OFFSET = 0x1p-7f;
    private static final int EVIDENCE_OFFSET_BITS = Float.floatToRawIntBits(EVIDENCE_OFFSET);
    private static final int DROPPED_MANTISSA_BITS = 12;
    private static final float DIRECTIONS = Tune.get("directions", 1);

    private final int dimension;
    private final short[] initialMagnitudes;
    private final LearningRate[] biasRates;
    private final LearningRate[] embeddingRates;

    public RowOptimizer(Schema schema, ModelSettings settings) {
        dimension = schema.dimension();
        int featureCount = schema.getFeatureCount();
        initialMagnitudes = new short[featureCount];
        biasRates = new LearningRate[featureCount];
        embeddingRates = new LearningRate[featureCount];
        for (int feature = 0; feature < featureCount; feature++) {
            ModelSettings.SideSettings side =
                    settings.getSide(schema.features().get(feature).side());
            String name = schema.features().get(feature).name();
            initialMagnitudes[feature] = (short) (Tune.get(name + ".norm", side.initialNorm())
                    / Math.sqrt(Math.max(1, dimension))
                    / RowBatch.WEIGHT_UNIT);
            biasRates[feature] = new LearningRate(
                    Tune.get(name + ".bias", side.biasVariance()),
                    Tune.get(name + ".biasmemory", side.memoryEvents()),
                    1,
                    featureCount);
            embeddingRates[feature] = new LearningRate(
                    Tune.get(name + ".variance", side.embeddingVariance()),
                    side.memoryEvents(),
                    dimension * DIRECTIONS,
                    featureCount);
        }
    }

    /** Writes a new row: a zero bias, and an embedding whose signs are derived from the key. */
    public void initializeRow(int feature, long id, short[] weights, int offset) {
        int magnitude = initialMagnitudes[feature];
        long signs = KeyBatch.hashKey(feature, id);
        for (int index = 0; index < dimension; index++) {
            if (index % Long.SIZE == 0) {
                signs = KeyBatch.hashKey(index, signs);
            }
            weights[offset + index] = (short) ((((int) (signs >>> index) & 1) * 2 - 1) * magnitude);
        }
        weights[offset + dimension] = 0;
    }

    /**
     * Computes the finite change of the row at index {@code row} of {@code gradients}.
     *
     * @param state the row's optimizer state; 0 for a new row
     * @param update receives the change of the embedding, then of the bias
     * @return the new optimizer state
     */
    public int computeUpdate(int feature, RowGradients gradients, int row, int state, float[] update) {
        float eventCount = gradients.getEventCount(row);
        float biasEvidence = decodeEvidence(state >>> Short.SIZE);
        float biasCurvature = gradients.getBiasCurvature(row);
        float embeddingEvidence = decodeEvidence(state & 0xFFFF);
        float embeddingCurvature = gradients.getEmbeddingCurvature(row);
        float biasRate = biasRates[feature].computeRate(biasEvidence, biasCurvature, eventCount);
        float embeddingRate = embeddingRates[feature].computeRate(embeddingEvidence, embeddingCurvature, eventCount);
        float[] values = gradients.getValues();
        int offset = gradients.getRowOffset(row);
        VectorMath.scaleAndClip(-embeddingRate, LearningRate.MAX_UPDATE, values, offset, update, 0, dimension);
        update[dimension] = VectorMath.clipValue(-biasRate * values[offset + dimension], LearningRate.MAX_UPDATE);
        return encodeEvidence(biasRates[feature].updateEvidence(biasEvidence, biasCurvature, eventCount)) << Short.SIZE
                | encodeEvidence(
                        embeddingRates[feature].updateEvidence(embeddingEvidence, embeddingCurvature, eventCount));
    }

    private static float decodeEvidence(int code) {
        return Float.intBitsToFloat(EVIDENCE_OFFSET_BITS + (code << DROPPED_MANTISSA_BITS)) - EVIDENCE_OFFSET;
    }

    private static int encodeEvidence(float evidence) {
        int bits = Float.floatToRawIntBits(evidence + EVIDENCE_OFFSET) - EVIDENCE_OFFSET_BITS;
        return (bits + (1 << (DROPPED_MANTISSA_BITS - 1))) >>> DROPPED_MANTISSA_BITS;
    }
}
