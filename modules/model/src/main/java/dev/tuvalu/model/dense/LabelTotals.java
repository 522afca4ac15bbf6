package dev.tuvalu.model.dense;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.ByteBuffer;

/**
 * Sums without decay over the events that have trained a network. From them a new worker knows the rate that preceded an outage of the late
 * labels. Immutable.
 *
 * <p>Format: for each objective, the float64 count and weight sum of its swipes, and the float64 weight sum of its positive labels.
 */
public final class LabelTotals {
    /** The first cluster version whose networks have totals. */
    public static final int MIN_CLUSTER_VERSION = 2;

    /** The first format version of {@link DenseNetwork} that has totals. */
    static final int FIRST_VERSION = 6;

    private static final int SWIPE_COUNT = 0;
    private static final int SWIPE_WEIGHT = 1;
    private static final int POSITIVE_WEIGHT = 2;
    private static final int SUM_COUNT = 3;

    private final double[] sums;

    LabelTotals(int objectiveCount) {
        this(new double[SUM_COUNT * objectiveCount]);
    }

    private LabelTotals(double[] sums) {
        this.sums = sums;
    }

    static int getEncodedBytes(int objectiveCount) {
        return SUM_COUNT * objectiveCount * Double.BYTES;
    }

    static LabelTotals decode(ByteBuffer source, int objectiveCount) {
        var sums = new double[SUM_COUNT * objectiveCount];
        for (int index = 0; index < sums.length; index++) {
            sums[index] = source.getDouble();
            checkArgument(
                    sums[index] >= 0 && Double.isFinite(sums[index]),
                    "A total of the labels is %s; expected a finite value of at least 0",
                    sums[index]);
        }
        return new LabelTotals(sums);
    }

    void encodeTo(ByteBuffer target) {
        for (double sum : sums) {
            target.putDouble(sum);
        }
    }

    /** Returns the totals after a step whose gradients have {@code labels}. */
    LabelTotals addLabels(LabelWeights labels) {
        double[] next = sums.clone();
        LateLabels lateLabels = labels.getLateLabels();
        for (int objective = 0, offset = 0; offset < next.length; objective++, offset += SUM_COUNT) {
            next[offset + SWIPE_COUNT] += labels.getEventCount(objective, 0) + lateLabels.getImmediateCount(objective);
            next[offset + SWIPE_WEIGHT] += labels.getWeightSum(objective, 0) + lateLabels.getImmediateWeight(objective);
            next[offset + POSITIVE_WEIGHT] += labels.getWeightSum(objective, 1);
        }
        return new LabelTotals(next);
    }

    double getSwipeCount(int objective) {
        return sums[SUM_COUNT * objective + SWIPE_COUNT];
    }

    /** Returns the weighted mean label, which is 0 without swipes. */
    double computeRate(int objective) {
        double swipeWeight = sums[SUM_COUNT * objective + SWIPE_WEIGHT];
        return swipeWeight > 0 ? Math.min(1, sums[SUM_COUNT * objective + POSITIVE_WEIGHT] / swipeWeight) : 0;
    }
}
