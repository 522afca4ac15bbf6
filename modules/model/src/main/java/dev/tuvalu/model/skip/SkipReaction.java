package dev.tuvalu.model.skip;

import com.google.common.primitives.Longs;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.model.row.RowIndexes;
import java.util.function.IntUnaryOperator;

/**
 * One user's reaction to her skips: a pure function from a candidate's prediction to its score.
 *
 * <p>A candidate's <i>depth</i> is 0 unless one of its categories is demoted, and rises with the recency of that category's latest
 * skip. Each depth has a range of positive floats, below that of the previous depth. Depth 0 has all predictions, which are above 2^-44.
 *
 * @param user the index of the user's key in {@code keys}
 * @param demotions the tags of her demoted categories, the most recently skipped one first
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
public record SkipReaction(SkipFeatures features, KeyBatch keys, RowIndexes rowIndexes, int user, long[] demotions) {
    private static final int BITS_PER_OCTAVE = 1 << 23;
    private static final int MIN_PREDICTION_BITS = Float.floatToRawIntBits(0x1p-44f);

    /** Predictions below this come from logits that are 11 or more floats of the result apart, so the compression keeps them distinct. */
    private static final int TAIL_END_BITS = Float.floatToRawIntBits(0x1p-16f);

    private static final int TAIL_COMPRESSION = 7;
    private static final int TAIL_SIZE = (TAIL_END_BITS - MIN_PREDICTION_BITS) / TAIL_COMPRESSION;

    /** The floats of one depth: the compressed tail, and one for each prediction from its end to 1. */
    private static final int RANGE_SIZE = TAIL_SIZE + 16 * BITS_PER_OCTAVE + 1;

    /** The number of ranges that the normal floats hold. More demotions divide them, so close predictions can get equal scores. */
    private static final int FULL_RANGE_COUNT = 4;

    /** Returns whether any candidate can be demoted. A user without a row is scored as a new one, even before her records are removed. */
    public boolean isActive(RowBatch rows) {
        return demotions.length > 0 && rows.getPresence()[user];
    }

    /** Requires {@link #isActive}. */
    public int computeDepth(int candidate) {
        return findMaxDepth(candidate, this::computeCategoryDepth);
    }

    /** Writes the {@link #computeDepth} of each candidate. Candidates share few categories, whose keys are consecutive. */
    public void computeDepths(int candidateCount, int[] depths) {
        int[] keyIndexes = rowIndexes.getIndexes();
        int minKeyIndex = keys.getSize();
        int maxKeyIndex = -1;
        int end = features.getCategoryStart(rowIndexes, candidateCount);
        for (int offset = features.getCategoryStart(rowIndexes, 0); offset < end; offset++) {
            minKeyIndex = Math.min(minKeyIndex, keyIndexes[offset]);
            maxKeyIndex = Math.max(maxKeyIndex, keyIndexes[offset]);
        }
        int firstKeyIndex = minKeyIndex;
        var categoryDepths = new int[Math.max(0, maxKeyIndex + 1 - firstKeyIndex)];
        for (int index = 0; index < categoryDepths.length; index++) {
            categoryDepths[index] = computeCategoryDepth(firstKeyIndex + index);
        }
        IntUnaryOperator getCategoryDepth = keyIndex -> categoryDepths[keyIndex - firstKeyIndex];
        for (int candidate = 0; candidate < candidateCount; candidate++) {
            depths[candidate] = findMaxDepth(candidate, getCategoryDepth);
        }
    }

    /** Replaces one candidate of {@code predictions}, which are by objective and candidate, with its scores. Requires a user who has a row. */
    public void demoteCandidate(float[][] predictions, int candidate) {
        int depth = computeDepth(candidate);
        for (float[] values : predictions) {
            values[candidate] = demoteProbability(values[candidate], depth, demotions.length);
        }
    }

    /** {@code maxDepth} is the length of {@link #demotions}. */
    public static float demoteProbability(float probability, int depth, int maxDepth) {
        if (depth == 0) {
            return probability;
        }
        int bits = Math.max(MIN_PREDICTION_BITS, Float.floatToRawIntBits(probability));
        long offset = bits < TAIL_END_BITS
                ? (bits - MIN_PREDICTION_BITS) / TAIL_COMPRESSION
                : (long) TAIL_SIZE + bits - TAIL_END_BITS;
        long rangeSize = (long) RANGE_SIZE * FULL_RANGE_COUNT / Math.max(FULL_RANGE_COUNT, maxDepth);
        return Float.intBitsToFloat((int) (MIN_PREDICTION_BITS - depth * rangeSize + offset * rangeSize / RANGE_SIZE));
    }

    private int findMaxDepth(int candidate, IntUnaryOperator getCategoryDepth) {
        int depth = 0;
        int end = features.getCategoryStart(rowIndexes, candidate + 1);
        for (int offset = features.getCategoryStart(rowIndexes, candidate); offset < end; offset++) {
            depth = Math.max(depth, getCategoryDepth.applyAsInt(rowIndexes.getIndexes()[offset]));
        }
        return depth;
    }

    private int computeCategoryDepth(int keyIndex) {
        int index = Longs.indexOf(demotions, features.computeTag(keys, user, keyIndex));
        return index < 0 ? 0 : demotions.length - index;
    }
}
