package dev.tuvalu.model.dense;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The part of {@link LabelWeights} that tells each objective's late positive labels from its <i>immediate</i> ones.
 *
 * <p>A scale measures how well rows predict events that they have not seen. A late event's rows have already learned its earlier 0, so its
 * gradient understates every scale. The scales therefore use late labels only for a rare objective, until enough immediate ones have occurred. See journal/labels.md.
 *
 * <p>Format: for each objective, the float32 count and weight sum of the late labels, and the float32 weight sum and count of the immediate ones.
 */
final class LateLabels {
    static final int FIRST_VERSION = 5;

    /** From this many immediate positive labels on, the scales learn from those alone. */
    private static final double SUFFICIENT_IMMEDIATE_COUNT = 1000;

    /** The logit of a rate of 3%. The 0 of a rarer objective hardly moves a row. */
    private static final float MAX_RARE_BIAS = -3.5f;

    /** The share of late labels is estimated over this many positive labels, and at least {@link #MIN_MEMORY_STEPS}. */
    private static final double MEMORY_LABELS = 1000;

    /** Keeps the share steady when steps of late and of ordinary events alternate. */
    private static final double MIN_MEMORY_STEPS = 32;

    // The indexes of an objective's sums. The count of immediate labels does not decay.
    private static final int LATE_COUNT = 0;
    private static final int LATE_WEIGHT = 1;
    private static final int IMMEDIATE_WEIGHT = 2;
    private static final int IMMEDIATE_COUNT = 3;
    private static final int SUM_COUNT = 4;

    private final double[][] sums;

    LateLabels(int objectiveCount) {
        sums = new double[objectiveCount][SUM_COUNT];
    }

    static int getEncodedBytes(int objectiveCount) {
        return SUM_COUNT * objectiveCount * Float.BYTES;
    }

    void addLabels(int objective, double count, double weightSum, boolean isLate) {
        sums[objective][isLate ? LATE_COUNT : IMMEDIATE_COUNT] += count;
        sums[objective][isLate ? LATE_WEIGHT : IMMEDIATE_WEIGHT] += weightSum;
    }

    /** Sets the sums after both, with exponential decay, and rounded as in the encoding. */
    void setMergedSums(LateLabels earlier, LateLabels later) {
        for (int objective = 0; objective < sums.length; objective++) {
            double[] added = later.sums[objective];
            double divisor =
                    1 + Math.min((added[LATE_COUNT] + added[IMMEDIATE_COUNT]) / MEMORY_LABELS, 1 / MIN_MEMORY_STEPS);
            for (int index = 0; index < SUM_COUNT; index++) {
                double sum = earlier.sums[objective][index] + added[index];
                sums[objective][index] =
                        (float) (index == IMMEDIATE_COUNT ? Math.min(sum, SUFFICIENT_IMMEDIATE_COUNT) : sum / divisor);
            }
        }
    }

    boolean hasLabels() {
        return Arrays.stream(sums).anyMatch(values -> values[LATE_COUNT] > 0);
    }

    double getCount(int objective) {
        return sums[objective][LATE_COUNT];
    }

    double getImmediateCount(int objective) {
        return sums[objective][IMMEDIATE_COUNT];
    }

    double getImmediateWeight(int objective) {
        return sums[objective][IMMEDIATE_WEIGHT];
    }

    /** Returns the part of the positive labels' weight that arrived late. */
    double getShare(int objective) {
        double lateWeight = sums[objective][LATE_WEIGHT];
        return lateWeight > 0 ? lateWeight / (lateWeight + sums[objective][IMMEDIATE_WEIGHT]) : 0;
    }

    /** Returns the factor, from 0 to 1, with which a late label enters the gradients of the objective's scales. */
    double getScaleFactor(int objective, float globalBias) {
        return globalBias > MAX_RARE_BIAS
                ? 0
                : Math.max(0, 1 - sums[objective][IMMEDIATE_COUNT] / SUFFICIENT_IMMEDIATE_COUNT);
    }

    ByteBuffer encodeTo(ByteBuffer target) {
        for (double[] values : sums) {
            for (double sum : values) {
                target.putFloat((float) sum);
            }
        }
        return target;
    }

    void addEncoded(ByteBuffer source) {
        for (double[] values : sums) {
            Arrays.setAll(values, index -> values[index] + LabelWeights.readSum(source));
        }
    }
}
