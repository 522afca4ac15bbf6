package dev.tuvalu.model;

import static dev.tuvalu.model.SkipRecords.HASH_COUNT;
import static dev.tuvalu.model.SkipRecords.JACOBIAN_LENGTH;

import java.util.Arrays;
import java.util.BitSet;

/**
 * Changes a user's embedding so that one category ranks lower, with little change of similar categories.
 *
 * <p>Other shards own the categories' rows, so this class caches the latest record of up to 512 categories. The cache is
 * not stored; after a restart, events fill it again.
 */
final class CategoryDemoter {
    /** Covers the error of the logits, which are rounded and lack the dense network and the other features. */
    private static final float LOGIT_MARGIN = 0.4f;

    /** A larger decrease of a logit adds more noise to the other categories. */
    private static final float MAX_REMOVED_ADVANTAGE = 1.5f;

    /** Bounds the change of the embedding when Jacobians are short or nearly equal. */
    private static final float MIN_SLOPE = 0.5f;

    /** Below 1, so that a category with a parallel Jacobian leaves a direction. */
    private static final float PROJECTED_FRACTION = 0.5f;

    private static final int MAX_CATEGORY_COUNT = 512;
    private static final int PROJECTION_COUNT = 6;
    private static final int PAIRWISE_PASS_COUNT = 3;
    private static final int JOINT_PASS_COUNT = 4;

    private final SkipRecords categories = new SkipRecords();
    private final LastRankSolver solver = new LastRankSolver(MAX_CATEGORY_COUNT);

    /** By category hash, an index into {@code categories} or -1. */
    private final short[] categoryIndexes = new short[HASH_COUNT];

    private final float[] direction = new float[JACOBIAN_LENGTH];

    /** Each category's logit before the change. */
    private final float[] logits = new float[MAX_CATEGORY_COUNT];

    /** The decrease of each category's logit per unit of {@code direction} that is subtracted from the embedding. */
    private final float[] slopes = new float[MAX_CATEGORY_COUNT];

    private float[] jacobians = new float[0];
    private int nextIndex;

    CategoryDemoter() {
        Arrays.fill(categoryIndexes, (short) -1);
    }

    void cacheCategory(SkipRecords records, int record) {
        int hash = records.getCategoryHash(record);
        if (categoryIndexes[hash] < 0) {
            if (nextIndex < categories.getSize()) {
                categoryIndexes[categories.getCategoryHash(nextIndex)] = -1;
            }
            categoryIndexes[hash] = (short) nextIndex;
            nextIndex = (nextIndex + 1) % MAX_CATEGORY_COUNT;
        }
        categories.setRecord(categoryIndexes[hash], records, record);
    }

    /**
     * Moves a record's category toward the mean of all categories, and if requested below the next lower one.
     *
     * @param embedding the user's leading {@code JACOBIAN_LENGTH} values, which are changed in place
     */
    void lowerCategory(SkipRecords records, int record, boolean belowNeighbors, float[] embedding) {
        int skipped = computeLogits(records, record, embedding);
        removeAdvantage(skipped, embedding);
        if (belowNeighbors) {
            moveBelowNeighbors(skipped, embedding);
        }
    }

    /**
     * Like {@link #lowerCategory} for each record, and then moves its category below all categories without a record or, if that
     * is impossible, below the next lower one.
     *
     * @param margins by record
     */
    void moveToLastRanks(SkipRecords records, float[] margins, float[] embedding) {
        // A later record's change can undo an earlier record's.
        int passCount = records.getSize() > 1 ? JOINT_PASS_COUNT : 1;
        for (int pass = 0; pass < passCount; pass++) {
            for (int record = 0; record < records.getSize(); record++) {
                int skipped = computeLogits(records, record, embedding);
                if (pass == 0) {
                    removeAdvantage(skipped, embedding);
                }
                boolean isSolved = solver.moveToLastRank(
                        jacobians,
                        categories.getSize(),
                        skipped,
                        findCategories(records),
                        margins[record],
                        category -> computeLogit(category, embedding),
                        embedding);
                if (!isSolved && pass == 0) {
                    moveBelowNeighbors(skipped, embedding);
                }
            }
        }
    }

    /** Returns the indexes of the records' categories that are cached. */
    private BitSet findCategories(SkipRecords records) {
        var indexes = new BitSet();
        for (int record = 0; record < records.getSize(); record++) {
            int index = categoryIndexes[records.getCategoryHash(record)];
            if (index >= 0) {
                indexes.set(index);
            }
        }
        return indexes;
    }

    /** Fills {@code jacobians} and {@code logits}, and returns the index of the record's category. */
    private int computeLogits(SkipRecords records, int record, float[] embedding) {
        cacheCategory(records, record);
        int skipped = categoryIndexes[records.getCategoryHash(record)];
        int count = categories.getSize();
        if (count * JACOBIAN_LENGTH > jacobians.length) {
            jacobians = new float[count * JACOBIAN_LENGTH];
        }
        for (int category = 0; category < count; category++) {
            categories.readJacobian(category, jacobians, category * JACOBIAN_LENGTH);
            logits[category] = computeLogit(category, embedding);
        }
        return skipped;
    }

    /** Lowers the skipped category toward the mean logit of all categories, less the margin. */
    private void removeAdvantage(int skipped, float[] embedding) {
        float drop = LOGIT_MARGIN;
        for (int category = 0; category < categories.getSize(); category++) {
            drop += (logits[skipped] - logits[category]) / categories.getSize();
        }
        if (drop > 0 && categories.getSize() > 1) {
            findDirection(skipped);
            subtractDirection(Math.min(drop, MAX_REMOVED_ADVANTAGE), slopes[skipped], embedding);
        }
    }

    /** Puts the skipped category below the first one that was clearly lower, and below all above that one. */
    private void moveBelowNeighbors(int skipped, float[] embedding) {
        float nextLogit = Float.NEGATIVE_INFINITY;
        for (int category = 0; category < categories.getSize(); category++) {
            if (logits[category] < logits[skipped] - LOGIT_MARGIN / 2) {
                nextLogit = Math.max(nextLogit, logits[category]);
            }
        }
        // A later pair's change can undo an earlier pair's.
        for (int pass = 0; pass < PAIRWISE_PASS_COUNT; pass++) {
            for (int category = 0; category < categories.getSize(); category++) {
                if (category != skipped && logits[category] >= nextLogit) {
                    moveBelowCategory(skipped, category, embedding);
                }
            }
        }
    }

    /** A passive-aggressive update: the shortest change that puts {@code skipped} the margin below {@code other}. */
    private void moveBelowCategory(int skipped, int other, float[] embedding) {
        float excess = computeLogit(skipped, embedding) - computeLogit(other, embedding) + LOGIT_MARGIN;
        if (excess > 0) {
            System.arraycopy(jacobians, skipped * JACOBIAN_LENGTH, direction, 0, JACOBIAN_LENGTH);
            VectorMath.addScaled(-1, jacobians, other * JACOBIAN_LENGTH, direction, 0, JACOBIAN_LENGTH);
            float slope = VectorMath.computeDotProduct(direction, 0, direction, 0, JACOBIAN_LENGTH);
            subtractDirection(excess, slope, embedding);
        }
    }

    private void subtractDirection(float drop, float slope, float[] embedding) {
        VectorMath.addScaled(-drop / Math.max(slope, MIN_SLOPE), direction, 0, embedding, 0, JACOBIAN_LENGTH);
    }

    private float computeLogit(int category, float[] embedding) {
        return categories.getBias(category) + multiplyJacobian(category, embedding, 0);
    }

    /** Starts from the gradient, and repeatedly removes a part of what it shares with the category that falls most. */
    private void findDirection(int skipped) {
        System.arraycopy(jacobians, skipped * JACOBIAN_LENGTH, direction, 0, JACOBIAN_LENGTH);
        int similar = computeSlopes(skipped);
        for (int projection = 0; projection < PROJECTION_COUNT && similar >= 0; projection++) {
            int offset = similar * JACOBIAN_LENGTH;
            float factor = PROJECTED_FRACTION * slopes[similar] / multiplyJacobian(similar, jacobians, offset);
            VectorMath.addScaled(-factor, jacobians, offset, direction, 0, JACOBIAN_LENGTH);
            similar = computeSlopes(skipped);
        }
    }

    /** Returns the other category with the largest positive slope, or -1. */
    private int computeSlopes(int skipped) {
        int steepest = -1;
        float maxSlope = 0;
        for (int category = 0; category < categories.getSize(); category++) {
            slopes[category] = multiplyJacobian(category, direction, 0);
            if (category != skipped && slopes[category] > maxSlope) {
                steepest = category;
                maxSlope = slopes[category];
            }
        }
        return steepest;
    }

    private float multiplyJacobian(int category, float[] vector, int offset) {
        return VectorMath.computeDotProduct(jacobians, category * JACOBIAN_LENGTH, vector, offset, JACOBIAN_LENGTH);
    }
}
