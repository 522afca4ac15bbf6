package dev.tuvalu.model.dense;

import java.nio.ByteBuffer;

/**
 * The part of {@link LabelWeights} that tells each objective's late positive labels from its <i>immediate</i> ones.
 *
 * <p>A scale measures how well rows predict events that they have not seen. A late event's rows have already learned its earlier 0, so its
 * gradient understates every scale. The scales therefore use late labels only for a rare objective, until enough immediate ones have occurred. See journal/labels.md.
 *
 * <p>Format: for each objective, the float32 count and weight sum of the late labels, and the float32 count of the immediate ones.
 */
final class LateLabels {
    static final int FIRST_VERSION = 5;

    /** From this many immediate positive labels on, the scales learn from those alone. */
    private static final double SUFFICIENT_IMMEDIATE_COUNT = 1000;

    /** The logit of a rate of 3%. The 0 of a rarer objective hardly moves a row. */
    private static final float MAX_RARE_BIAS = -3.5f;

    private final double[] lateCounts;
    private final double[] lateWeightSums;
    /** These do not decay. */
    private final double[] immediateCounts;

    LateLabels(int objectiveCount) {
        lateCounts = new double[objectiveCount];
        lateWeightSums = new double[objectiveCount];
        immediateCounts = new double[objectiveCount];
    }

    static int getEncodedBytes(int objectiveCount) {
        return 3 * objectiveCount * Float.BYTES;
    }

    void addLabel(int objective, double label, double weight, boolean isLate) {
        if (isLate) {
            lateCounts[objective] += label;
            lateWeightSums[objective] += label * weight;
        } else {
            immediateCounts[objective] += label;
        }
    }

    /** Rounds as the encoding does. {@code divisor} is the decay of the objective's positive labels. */
    void setMergedSums(int objective, LateLabels earlier, LateLabels later, double divisor) {
        lateCounts[objective] = (float) ((earlier.lateCounts[objective] + later.lateCounts[objective]) / divisor);
        lateWeightSums[objective] =
                (float) ((earlier.lateWeightSums[objective] + later.lateWeightSums[objective]) / divisor);
        immediateCounts[objective] = (float) Math.min(
                SUFFICIENT_IMMEDIATE_COUNT, earlier.immediateCounts[objective] + later.immediateCounts[objective]);
    }

    double getCount(int objective) {
        return lateCounts[objective];
    }

    double getWeightSum(int objective) {
        return lateWeightSums[objective];
    }

    /** Returns the factor, from 0 to 1, with which a late label enters the gradients of the objective's scales. */
    double getScaleFactor(int objective, float globalBias) {
        return globalBias > MAX_RARE_BIAS
                ? 0
                : Math.max(0, 1 - immediateCounts[objective] / SUFFICIENT_IMMEDIATE_COUNT);
    }

    ByteBuffer encodeTo(ByteBuffer target) {
        for (int objective = 0; objective < lateCounts.length; objective++) {
            target.putFloat((float) lateCounts[objective])
                    .putFloat((float) lateWeightSums[objective])
                    .putFloat((float) immediateCounts[objective]);
        }
        return target;
    }

    void addEncoded(ByteBuffer source) {
        for (int objective = 0; objective < lateCounts.length; objective++) {
            lateCounts[objective] += LabelWeights.readSum(source);
            lateWeightSums[objective] += LabelWeights.readSum(source);
            immediateCounts[objective] += LabelWeights.readSum(source);
        }
    }
}
