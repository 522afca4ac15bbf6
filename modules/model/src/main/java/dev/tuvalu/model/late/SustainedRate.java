package dev.tuvalu.model.late;

import com.google.common.primitives.Doubles;

/**
 * The lowest rate of labels per swipe among the latest intervals of a row's swipes. A rise of the rate raises it, but a burst of labels falls into too
 * few intervals. The intervals grow with the row's swipes, so a backlog of labels that does last through all of them is small in relation to them.
 * {@link LabelStatistics} defines <i>mass</i> and <i>unit</i>.
 */
final class SustainedRate {
    private static final int INTERVAL_COUNT = 4;

    /** An interval has at least this fraction of the row's swipes. */
    private static final double MIN_SWIPE_FRACTION = 1.0 / 32;

    /** An interval has at least so many units of labels or of predictions. */
    private static final double MIN_UNITS = 8;

    private final double[] rates = new double[INTERVAL_COUNT];
    private int nextIndex;

    // The sums of the open interval.
    private double swipeWeight;
    private double predictedMass;
    private double labelMass;

    void addLateLabel(double mass) {
        labelMass += mass;
    }

    /** {@code totalSwipeWeight} is this worker's part of all swipes that the row has had. */
    void addSwipes(double weight, double predicted, double observed, double unit, double totalSwipeWeight) {
        swipeWeight += weight;
        predictedMass += predicted;
        labelMass += observed;
        if (swipeWeight >= MIN_SWIPE_FRACTION * totalSwipeWeight
                && Math.max(predictedMass, labelMass) >= MIN_UNITS * unit) {
            rates[nextIndex] = labelMass / swipeWeight;
            nextIndex = (nextIndex + 1) % INTERVAL_COUNT;
            swipeWeight = 0;
            predictedMass = 0;
            labelMass = 0;
        }
    }

    /** Returns 0 until {@link #INTERVAL_COUNT} intervals have ended. */
    double computeRate() {
        return Doubles.min(rates);
    }
}
