package dev.tuvalu.model.row;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.Damping;
import dev.tuvalu.model.LearningRate;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.RecentRates;
import dev.tuvalu.model.math.VectorMath;

/**
 * Initializes rows and turns their summed gradients into updates.
 *
 * <p>A row's 32 bits of state hold the evidence (see {@link LearningRate}) of its biases in the upper half and of its
 * embedding in the lower half. Each is an unsigned float with 5 exponent bits and 11 mantissa bits that encodes the
 * evidence plus 2^-7, so that a state of 0 means no evidence.
 *
 * <p>An instance is not thread-safe.
 */
public final class RowOptimizer {
    private static final float EVIDENCE_OFFSET = 0x1p-7f;
    private static final int EVIDENCE_OFFSET_BITS = Float.floatToRawIntBits(EVIDENCE_OFFSET);
    private static final int DROPPED_MANTISSA_BITS = 12;
    /** A drift below this fraction of a fixed-point unit is a rounding error. */
    private static final float MIN_BIAS_DRIFT = RowBatch.WEIGHT_UNIT / 8;

    /** 2^32 over the golden ratio, whose multiples are evenly distributed. */
    private static final int DITHER_MULTIPLIER = 0x9E3779B9;

    /** A summed error up to this may come from rare positives, which must not shorten their own step. */
    private static final float MAX_CHANCE_ERROR = 2;

    private static final float MEMORY_PER_PAST_EVENT = 0.25f;

    private static final int RECENT_RATE_SLOTS = 2048;

    private final int dimension;
    private final int objectiveCount;
    private final short[] initialMagnitudes;
    private final float[] embeddingDecays;
    private final float[] minMemoryEvents;
    private final float[] maxMemoryEvents;
    private final short[] initialRow;
    private final LearningRate[] biasRates;
    private final LearningRate[] embeddingRates;
    private final Damping currentDamping;
    private final Damping delayedDamping;
    /** Has slots from the first late event on. */
    private RecentRates recentRates = new RecentRates(0, 0);

    private boolean hasSeenLateEvent;
    private ByteString embeddingSeeds;

    public RowOptimizer(Schema schema, ModelSettings settings) {
        dimension = schema.dimension();
        objectiveCount = schema.getObjectiveCount();
        int featureCount = schema.getFeatureCount();
        embeddingSeeds = EmbeddingSeeds.createInitial(featureCount);
        initialMagnitudes = new short[featureCount];
        embeddingDecays = new float[featureCount];
        minMemoryEvents = new float[featureCount];
        maxMemoryEvents = new float[featureCount];
        initialRow = new short[dimension + objectiveCount];
        biasRates = new LearningRate[featureCount];
        embeddingRates = new LearningRate[featureCount];
        currentDamping = Damping.createForCurrentGradients(featureCount);
        delayedDamping = Damping.createForDelayedGradients(featureCount, objectiveCount);
        for (int feature = 0; feature < featureCount; feature++) {
            ModelSettings.FeatureSettings row = settings.features().get(feature);
            initialMagnitudes[feature] = (short) (row.initialNorm() / Math.sqrt(dimension) / RowBatch.WEIGHT_UNIT);
            // The evidence of all objectives drives the decay, which would otherwise outweigh a rare one.
            embeddingDecays[feature] = settings.getEmbeddingDecay(feature) / objectiveCount;
            minMemoryEvents[feature] = row.memoryEvents();
            maxMemoryEvents[feature] = row.maxMemoryEvents();
            biasRates[feature] = new LearningRate(row.biasVariance(), row.memoryEvents(), objectiveCount);
            embeddingRates[feature] = new LearningRate(row.embeddingVariance(), row.memoryEvents(), dimension);
        }
    }

    /** Takes a result of {@code DenseNetwork.getEmbeddingSeeds}. */
    public void setEmbeddingSeeds(ByteString embeddingSeeds) {
        this.embeddingSeeds = embeddingSeeds;
    }

    /** Writes a new row: zero biases, and an embedding whose signs are derived from the feature's seed and the ID. */
    public void initializeRow(int feature, long id, short[] weights, int offset) {
        int magnitude = initialMagnitudes[feature];
        long signs = KeyBatch.hashKey(Byte.toUnsignedInt(embeddingSeeds.byteAt(feature)), id);
        for (int index = 0; index < dimension; index++) {
            if (index % Long.SIZE == 0) {
                signs = KeyBatch.hashKey(index, signs);
            }
            weights[offset + index] = (short) ((((int) (signs >>> index) & 1) * 2 - 1) * magnitude);
        }
        for (int objective = 0; objective != objectiveCount; objective++) {
            weights[offset + dimension + objective] = 0;
        }
    }

    /** Precedes {@link #computeUpdate} for the row whose key has the hash {@code keyHash}. */
    public void startRow(long keyHash, RowGradients gradients, int row) {
        float weightSum = gradients.getWeightSum(row);
        if (weightSum == 0 && !hasSeenLateEvent) {
            hasSeenLateEvent = true;
            recentRates = new RecentRates(RECENT_RATE_SLOTS, objectiveCount + 1);
        }
        // A single ordinary event, which most rows have, is not damped.
        if (hasSeenLateEvent && (weightSum == 0 || gradients.getEventCount(row) > 1)) {
            recentRates.startStep(keyHash, (float) gradients.getEventCount(row), weightSum == 0);
        } else {
            recentRates.skipStep();
        }
    }

    /**
     * Computes the finite change of the row at index {@code row} of {@code gradients}.
     *
     * @param biasDrifts the change of each of the row's biases since the gradients were computed
     * @param previousEventCount the row's committed event count
     * @param state the row's optimizer state; 0 for a new row
     * @param update receives the change of the embedding, then of the biases
     * @return the new optimizer state
     */
    public int computeUpdate(
            int feature,
            RowGradients gradients,
            int row,
            float[] biasDrifts,
            long previousEventCount,
            int state,
            float[] update) {
        float pastEvents = (float) previousEventCount;
        float memory = computeMemoryEvents(feature, pastEvents);
        float curvatureSum = Float.MIN_NORMAL;
        for (int objective = 0; objective != objectiveCount; objective++) {
            curvatureSum += gradients.getBiasCurvature(row, objective);
        }
        float biasEvidence = decodeEvidence(state >>> Short.SIZE);
        float biasDamping = currentDamping.computeFactor(gradients.getEventCount(row));
        for (int objective = 0; objective != objectiveCount; objective++) {
            float error = gradients.getBiasGradient(row, objective);
            float curvature = gradients.getBiasCurvature(row, objective);
            float evidence = objectiveCount == 1
                    ? biasEvidence
                    : estimateObjectiveEvidence(biasEvidence, curvature / curvatureSum, pastEvents / memory);
            // Confident, wrong predictions have almost no curvature, and their Newton step would be unbounded.
            float minCurvature = (Math.abs(error) - MAX_CHANCE_ERROR) / 4;
            curvature = curvature > minCurvature ? curvature : minCurvature;
            // Subtracts the error that the steps in flight have removed, if the other groups moved as this one did.
            float gradient = error + biasDamping * curvature * biasDrifts[objective];
            float rate =
                    recentRates.limitRate(objective, biasRates[feature].computeRate(evidence, curvature, biasDamping));
            update[dimension + objective] = VectorMath.clipValue(-rate * gradient, LearningRate.MAX_UPDATE);
        }

        float embeddingEvidence = decodeEmbeddingEvidence(state);
        float embeddingRate = computeEmbeddingRate(feature, gradients, row, biasDrifts, embeddingEvidence);
        VectorMath.scaleAndClip(
                -embeddingRate,
                LearningRate.MAX_UPDATE,
                gradients.getValues(),
                gradients.getRowOffset(row),
                update,
                0,
                dimension);

        float weightSum = gradients.getWeightSum(row);
        float agingFactor = minMemoryEvents[feature] / memory;
        float biasAging = agingFactor * LearningRate.countInformativeEvents(weightSum, curvatureSum);
        biasEvidence = biasRates[feature].updateEvidence(biasEvidence, gradients.getTotalBiasCurvature(row), biasAging);
        embeddingEvidence = embeddingRates[feature].updateEvidence(
                embeddingEvidence, gradients.getEmbeddingCurvature(row), agingFactor * weightSum);
        // Rounding to the nearest code would drop the increments below 1/4096 of the evidence.
        int dither = ((int) previousEventCount * DITHER_MULTIPLIER) >>> (Integer.SIZE - DROPPED_MANTISSA_BITS);
        return encodeEvidence(biasEvidence, dither) << Short.SIZE | encodeEvidence(embeddingEvidence, dither);
    }

    /**
     * Each of a row's values adds about {@code 1 / (4 * memory)} of noise to the log loss. The rows of a feature with few
     * IDs get many events and change slowly per event, so the memory grows with the event count.
     */
    private float computeMemoryEvents(int feature, float pastEvents) {
        float memory = MEMORY_PER_PAST_EVENT * pastEvents;
        float minimum = minMemoryEvents[feature];
        float maximum = maxMemoryEvents[feature];
        return memory > minimum ? (memory < maximum ? memory : maximum) : minimum;
    }

    /**
     * The state has room only for the mean evidence of all objectives. An objective gets its share of the sum. Once the
     * sum has stopped growing, that of a rare objective continues to grow with the event count, up to the sum.
     *
     * @param share the objective's fraction of the step's curvature
     * @param age the row's event count over its memory
     */
    private float estimateObjectiveEvidence(float meanEvidence, float share, float age) {
        float fraction = age > 1 ? share * age : share;
        return objectiveCount * meanEvidence * (fraction < 1 ? fraction : 1);
    }

    public boolean hasEmbeddingDecay(int feature) {
        return embeddingDecays[feature] > 0;
    }

    /**
     * Adds weight decay toward the row's initial embedding to a result of {@link #computeUpdate}, given the same
     * arguments. The update stays finite and bounded.
     *
     * <p>Without decay, categories with similar audiences converge to nearly parallel embeddings. The decay is
     * proportional to the evidence, so it does not slow a new row, and to the learning rate, so its strength relative to
     * the gradient does not depend on the step's event count.
     *
     * @param weights holds the row's current embedding at {@code offset}
     */
    public void addEmbeddingDecay(
            int feature,
            long id,
            RowGradients gradients,
            int row,
            float[] biasDrifts,
            int state,
            float[] weights,
            int offset,
            float[] update) {
        float evidence = decodeEmbeddingEvidence(state);
        float rate = computeEmbeddingRate(feature, gradients, row, biasDrifts, evidence);
        float strength = embeddingDecays[feature] * gradients.getWeightSum(row) * evidence * rate;
        // An implicit step, which cannot overshoot the initial embedding at any strength.
        float fraction = strength > 0 ? 1 - 1 / (1 + strength) : 0;
        initializeRow(feature, id, initialRow, 0);
        for (int index = 0; index < dimension; index++) {
            float difference = initialRow[index] * RowBatch.WEIGHT_UNIT - weights[offset + index] - update[index];
            update[index] = VectorMath.clipValue(update[index] + fraction * difference, LearningRate.MAX_UPDATE);
        }
    }

    /** A push does not carry the pulled embedding, but unchanged biases show that no update was in flight. */
    private static boolean isDelayed(float[] biasDrifts) {
        float drift = 0;
        for (int objective = 0; objective != biasDrifts.length; objective++) {
            drift += Math.abs(biasDrifts[objective]);
        }
        return !(drift < MIN_BIAS_DRIFT);
    }

    private float computeEmbeddingRate(
            int feature, RowGradients gradients, int row, float[] biasDrifts, float evidence) {
        Damping damping = isDelayed(biasDrifts) ? delayedDamping : currentDamping;
        float factor = damping.computeFactor(gradients.getEventCount(row));
        return recentRates.limitRate(
                objectiveCount,
                embeddingRates[feature].computeRate(evidence, gradients.getDirectionalCurvature(row), factor));
    }

    private static float decodeEmbeddingEvidence(int state) {
        return decodeEvidence(state & 0xFFFF);
    }

    private static float decodeEvidence(int code) {
        return Float.intBitsToFloat(EVIDENCE_OFFSET_BITS + (code << DROPPED_MANTISSA_BITS)) - EVIDENCE_OFFSET;
    }

    private static int encodeEvidence(float evidence, int dither) {
        int bits = Float.floatToRawIntBits(evidence + EVIDENCE_OFFSET) - EVIDENCE_OFFSET_BITS;
        return (bits + dither) >>> DROPPED_MANTISSA_BITS;
    }
}
