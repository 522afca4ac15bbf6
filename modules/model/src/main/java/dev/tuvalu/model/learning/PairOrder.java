package dev.tuvalu.model.learning;

/** Sums, over all pairs of an ordered sequence of weighted events, the later label minus the earlier one. The events of a group are tied. */
final class PairOrder {
    /** A smaller sum, relative to the number of pairs with different labels at most, is a rounding error. */
    private static final double MIN_RELATIVE_SUM = 1e-9;

    private double negatives;
    private double positives;
    private double differenceSum;

    /** Appends events with these sums of {@code weight * (1 - label)} and {@code weight * label}. */
    void addGroup(double groupNegatives, double groupPositives) {
        differenceSum += groupPositives * negatives - groupNegatives * positives;
        negatives += groupNegatives;
        positives += groupPositives;
    }

    void addGroups(PairOrder later) {
        addGroup(later.negatives, later.positives);
        differenceSum += later.differenceSum;
    }

    double getNegatives() {
        return negatives;
    }

    double getPositives() {
        return positives;
    }

    /** Returns the {@link Quality#auc} of this order, given the same events in the order of their labels; or NaN if those are equal. */
    double computeAuc(PairOrder byLabel) {
        return byLabel.differenceSum > MIN_RELATIVE_SUM * Math.abs(negatives * positives)
                ? Math.clamp((byLabel.differenceSum + differenceSum) / (2 * byLabel.differenceSum), 0, 1)
                : Double.NaN;
    }
}
