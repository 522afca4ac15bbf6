package dev.tuvalu.model;

import static dev.tuvalu.model.SkipRecords.JACOBIAN_LENGTH;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntToDoubleFunction;

/**
 * Finds the change of a user's embedding that ranks one category below all others, and changes their logits least.
 *
 * <p>A request may hold any subset of the categories, so only the last rank is lower in every request. The change
 * {@code d} minimizes the mean of {@code (J d)^2} over the categories' Jacobians {@code J}, plus {@code RIDGE |d|^2},
 * under one linear constraint per category. Hildreth's method solves that, one dual variable at a time.
 */
final class LastRankSolver {
    /** Keeps the change out of the directions that no category uses, from which no gradient would remove it. */
    private static final float RIDGE = 0.1f;

    /** Bounds the effect of a constraint that cannot be met, such as that of an equal Jacobian. */
    private static final float MAX_DUAL_VALUE = 3;

    private static final float MIN_SLOPE = 1e-3f;
    private static final int PASS_COUNT = 16;

    /** Jacobians change slowly, and an old metric only makes the change slightly longer. */
    private static final int CALLS_PER_METRIC = 32;

    private final float[] inverseMetric = new float[JACOBIAN_LENGTH * JACOBIAN_LENGTH];
    private final float[] normal = new float[JACOBIAN_LENGTH];
    private final float[] direction = new float[JACOBIAN_LENGTH];
    private final float[] change = new float[JACOBIAN_LENGTH];
    private final float[] logits;
    private final float[] dualValues;
    private int metricCategoryCount;
    private int remainingCallCount;

    LastRankSolver(int maxCategoryCount) {
        logits = new float[maxCategoryCount];
        dualValues = new float[maxCategoryCount];
    }

    /**
     * Changes {@code embedding} in place, or returns false if a change within the range of a weight cannot take {@code skipped} at least
     * half of the way to the last rank.
     *
     * @param demoted {@code skipped} and the categories that may remain below it
     * @param margin the logit by which {@code skipped} is to lie below the others
     * @param computeLogit returns a category's logit at {@code embedding}
     */
    boolean moveToLastRank(
            float[] jacobians,
            int count,
            int skipped,
            BitSet demoted,
            float margin,
            IntToDoubleFunction computeLogit,
            float[] embedding) {
        for (int category = 0; category < count; category++) {
            logits[category] = (float) computeLogit.applyAsDouble(category);
        }
        if (count != metricCategoryCount || remainingCallCount-- == 0) {
            invertMetric(jacobians, count);
        }
        Arrays.fill(change, 0);
        Arrays.fill(dualValues, 0, count, 0);
        for (int pass = 0; pass < PASS_COUNT; pass++) {
            for (int other = 0; other < count; other++) {
                float excess = computeLead(jacobians, skipped, other) + margin;
                if (!demoted.get(other) && (excess > 0 || dualValues[other] > 0)) {
                    float slope = computeDirection(normal, 0);
                    float dualValue = Math.clamp(dualValues[other] + excess / (slope + MIN_SLOPE), 0, MAX_DUAL_VALUE);
                    VectorMath.addScaled(dualValues[other] - dualValue, direction, 0, change, 0, JACOBIAN_LENGTH);
                    dualValues[other] = dualValue;
                }
            }
        }
        float magnitude = SkipReaction.MAX_WEIGHT;
        for (float value : change) {
            magnitude = Math.max(magnitude, Math.abs(value));
        }
        VectorMath.scaleAndClip(
                SkipReaction.MAX_WEIGHT / magnitude, SkipReaction.MAX_WEIGHT, change, 0, change, 0, JACOBIAN_LENGTH);
        int lowerCount = 0;
        int remainingCount = 0;
        for (int other = 0; other < count; other++) {
            lowerCount += !demoted.get(other) && logits[other] < logits[skipped] ? 1 : 0;
            remainingCount += demoted.get(other) || computeLead(jacobians, skipped, other) < 0 ? 0 : 1;
        }
        if (2 * remainingCount > lowerCount) {
            return false;
        }
        VectorMath.addScaled(1, change, 0, embedding, 0, JACOBIAN_LENGTH);
        return true;
    }

    /** Returns how far {@code skipped} is above {@code other} after the change, and puts its derivative in {@code normal}. */
    private float computeLead(float[] jacobians, int skipped, int other) {
        System.arraycopy(jacobians, skipped * JACOBIAN_LENGTH, normal, 0, JACOBIAN_LENGTH);
        VectorMath.addScaled(-1, jacobians, other * JACOBIAN_LENGTH, normal, 0, JACOBIAN_LENGTH);
        return logits[skipped] - logits[other] + VectorMath.computeDotProduct(normal, 0, change, 0, JACOBIAN_LENGTH);
    }

    /** Sets {@code direction} to the inverse metric times a vector, and returns their dot product. */
    private float computeDirection(float[] vectors, int offset) {
        Arrays.fill(direction, 0);
        for (int row = 0; row < JACOBIAN_LENGTH; row++) {
            VectorMath.addScaled(
                    vectors[offset + row], inverseMetric, row * JACOBIAN_LENGTH, direction, 0, JACOBIAN_LENGTH);
        }
        return VectorMath.computeDotProduct(vectors, offset, direction, 0, JACOBIAN_LENGTH);
    }

    /** Adds each category to the inverse of the ridge by the Sherman-Morrison formula. */
    private void invertMetric(float[] jacobians, int count) {
        metricCategoryCount = count;
        remainingCallCount = CALLS_PER_METRIC;
        Arrays.fill(inverseMetric, 0);
        for (int row = 0; row < JACOBIAN_LENGTH; row++) {
            inverseMetric[row * JACOBIAN_LENGTH + row] = 1 / RIDGE;
        }
        for (int category = 0; category < count; category++) {
            float factor = -1 / (count + computeDirection(jacobians, category * JACOBIAN_LENGTH));
            for (int row = 0; row < JACOBIAN_LENGTH; row++) {
                VectorMath.addScaled(
                        factor * direction[row], direction, 0, inverseMetric, row * JACOBIAN_LENGTH, JACOBIAN_LENGTH);
            }
        }
    }
}
