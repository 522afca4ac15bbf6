package dev.tuvalu.model;

import static dev.tuvalu.model.SkipRecords.JACOBIAN_LENGTH;

import dev.tuvalu.model.math.VectorMath;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntToDoubleFunction;

/**
 * Finds the change of a user's embedding that ranks some categories below all others, and changes their logits least.
 *
 * <p>A request may hold any subset of the categories, so only the last rank is lower in every request. The change
 * {@code d} minimizes the mean of {@code (J d)^2} over the Jacobians {@code J} of all events, plus {@code RIDGE |d|^2},
 * under one linear constraint per target and other category. Hildreth's method solves that, one dual variable at a time.
 */
final class LastRankSolver {
    /** Requires {@code category} to lie a logit of {@code margin} below every category outside {@code exempt}, which includes it. */
    record Target(int category, float margin, BitSet exempt) {}

    /** Keeps the change out of the directions that no category uses, from which no gradient would remove it. */
    private static final float RIDGE = 0.1f;

    /**
     * Bounds the effect of a constraint that cannot be met, such as that of an equal Jacobian. The targets share it, or
     * the last one of each pass would undo the others.
     */
    private static final float MAX_DUAL_VALUE = 3;

    private static final float MIN_SLOPE = 1e-3f;
    private static final int MAX_PASS_COUNT = 32;

    /** The passes in between visit only the constraints with a positive dual value, which are few of many categories. */
    private static final int FULL_PASS_INTERVAL = 4;

    /** The solver stops after a full pass in which no update changes its constraint's logit difference by more than this. */
    private static final float LOGIT_TOLERANCE = 0.01f;

    /** Jacobians change slowly, and an old metric only makes the change slightly longer. */
    private static final int CALLS_PER_METRIC = 32;

    private final float[] inverseMetric = new float[JACOBIAN_LENGTH * JACOBIAN_LENGTH];
    private final float[] normal = new float[JACOBIAN_LENGTH];
    private final float[] direction = new float[JACOBIAN_LENGTH];
    private final float[] change = new float[JACOBIAN_LENGTH];
    private final long[] eventCounts;
    private final float[] logits;
    private final float[][] dualValuesByTarget;
    private int metricCategoryCount;
    private int remainingCallCount;

    /** @param eventCounts the positive weight of each category in the mean, which the caller keeps current */
    LastRankSolver(long[] eventCounts) {
        this.eventCounts = eventCounts;
        logits = new float[eventCounts.length];
        dualValuesByTarget = new float[SkipReaction.MAX_ACTIVE_RUNS][eventCounts.length];
    }

    /**
     * Changes {@code embedding} in place, or returns false if a change within the range of a weight cannot take the targets at least
     * half of the way to the last ranks.
     *
     * @param computeLogit returns a category's logit at {@code embedding}
     */
    boolean moveToLastRanks(
            float[] jacobians, int count, List<Target> targets, IntToDoubleFunction computeLogit, float[] embedding) {
        for (int category = 0; category < count; category++) {
            logits[category] = (float) computeLogit.applyAsDouble(category);
        }
        if (count != metricCategoryCount || remainingCallCount-- == 0) {
            invertMetric(jacobians, count);
        }
        computeChange(jacobians, count, targets);
        float magnitude = SkipReaction.MAX_WEIGHT;
        for (float value : change) {
            magnitude = Math.max(magnitude, Math.abs(value));
        }
        VectorMath.scaleAndClip(
                SkipReaction.MAX_WEIGHT / magnitude, SkipReaction.MAX_WEIGHT, change, 0, change, 0, JACOBIAN_LENGTH);
        int lowerCount = 0;
        int remainingCount = 0;
        for (Target target : targets) {
            for (int other = 0; other < count; other++) {
                if (!target.exempt().get(other)) {
                    lowerCount += logits[other] < logits[target.category()] ? 1 : 0;
                    remainingCount += computeLead(jacobians, target.category(), other) < 0 ? 0 : 1;
                }
            }
        }
        if (2 * remainingCount > lowerCount) {
            return false;
        }
        VectorMath.addScaled(1, change, 0, embedding, 0, JACOBIAN_LENGTH);
        return true;
    }

    private void computeChange(float[] jacobians, int count, List<Target> targets) {
        Arrays.fill(change, 0);
        for (int index = 0; index < targets.size(); index++) {
            Arrays.fill(dualValuesByTarget[index], 0, count, 0);
        }
        for (int pass = 0; pass < MAX_PASS_COUNT; pass++) {
            boolean isFullPass = pass % FULL_PASS_INTERVAL == 0;
            float maxLogitChange = 0;
            for (int index = 0; index < targets.size(); index++) {
                Target target = targets.get(index);
                float[] dualValues = dualValuesByTarget[index];
                for (int other = 0; other < count; other++) {
                    if (dualValues[other] > 0 || (isFullPass && !target.exempt().get(other))) {
                        float logitChange =
                                updateDualValue(jacobians, target, other, dualValues, MAX_DUAL_VALUE / targets.size());
                        maxLogitChange = Math.max(maxLogitChange, logitChange);
                    }
                }
            }
            if (isFullPass && maxLogitChange <= LOGIT_TOLERANCE) {
                return;
            }
        }
    }

    /** Updates {@code change} for the constraint of {@code target} and {@code other}, and returns how far their lead has changed. */
    private float updateDualValue(float[] jacobians, Target target, int other, float[] dualValues, float maxDualValue) {
        float excess = computeLead(jacobians, target.category(), other) + target.margin();
        if (excess <= 0 && dualValues[other] == 0) {
            return 0;
        }
        float slope = computeDirection(normal, 0);
        float dualValue = Math.clamp(dualValues[other] + excess / (slope + MIN_SLOPE), 0, maxDualValue);
        float decrease = dualValues[other] - dualValue;
        VectorMath.addScaled(decrease, direction, 0, change, 0, JACOBIAN_LENGTH);
        dualValues[other] = dualValue;
        return Math.abs(decrease) * slope;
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
        float totalEventCount = Arrays.stream(eventCounts, 0, count).sum();
        for (int category = 0; category < count; category++) {
            float factor = -1
                    / (totalEventCount / eventCounts[category]
                            + computeDirection(jacobians, category * JACOBIAN_LENGTH));
            for (int row = 0; row < JACOBIAN_LENGTH; row++) {
                VectorMath.addScaled(
                        factor * direction[row], direction, 0, inverseMetric, row * JACOBIAN_LENGTH, JACOBIAN_LENGTH);
            }
        }
    }
}
