package dev.tuvalu.model.learning;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.tuvalu.api.LabelColumns;
import dev.tuvalu.core.data.EventLabels;
import java.util.Arrays;
import java.util.List;

/**
 * Measures one objective's predictions against their labels in constant memory. Events count by their weight. Not thread-safe.
 *
 * <p>Predictions are counted in a histogram per label. A bin spans at most 1/512 of the distance from its predictions
 * to 0 or 1, whichever is nearer, and the AUC counts the pairs within one bin as ties.
 *
 * <p>A late label is no further event, but turns the 0 of an earlier one into its value. That event's prediction is unknown, and the late event's
 * own is lower, because the model has learned the 0 meanwhile. So late labels are distributed over the bins as the immediate positive labels are.
 * If those are too few to represent them, the AUC, the log loss and the RMSE are NaN.
 */
final class QualityHistogram {
    private static final float MIN_PROBABILITY = 0x1p-20f;
    private static final int DROPPED_MANTISSA_BITS = 14;
    private static final int HALF_BIN_COUNT = findHalfBin(0.5f);
    private static final int BIN_COUNT = 2 * HALF_BIN_COUNT + 1;
    /** Sixteen likelihoods of at least 2^-20 have a product within the range of a double, and share a logarithm. */
    private static final int EVENTS_PER_LOGARITHM = 16;

    /** Fewer immediate positive labels do not represent the late ones. */
    private static final int MIN_IMMEDIATE_POSITIVES = 30;

    /** With more late labels per immediate one, those may all be from before a change of the traffic. */
    private static final int MAX_LATE_RATIO = 9;

    private final long windowEvents;
    /** The weight of each bin's negative events, then of its positive events. A fractional label counts in part for both. */
    private final double[] counts = new double[2 * BIN_COUNT];
    /** The same by the bin of the label, for the labels other than 0 and 1. Empty until one occurs. */
    private double[] fractionCounts = new double[0];

    /** The weighted sum of the late labels. */
    private double latePositives;

    private double lossSum;
    private double squaredErrorSum;
    private double predictionSum;
    /** The unweighted sum of the labels that were not late. */
    private double immediatePositives;

    private long eventCount;
    private long eventsSinceDecay;

    /** The weight of earlier events halves after each {@code windowEvents}. */
    QualityHistogram(long windowEvents) {
        this.windowEvents = windowEvents;
    }

    /** Records the events that have a label for {@code objective}. */
    void recordPredictions(int objective, float[] probabilities, EventLabels labels) {
        if (eventsSinceDecay >= windowEvents) {
            halveWeights();
        }
        for (int first = 0; first < labels.getSize(); first += EVENTS_PER_LOGARITHM) {
            double jointLikelihood = 1;
            for (int event = first; event < Math.min(labels.getSize(), first + EVENTS_PER_LOGARITHM); event++) {
                if (!labels.hasLabel(event, objective)) {
                    continue;
                }
                float probability = clampProbability(probabilities[event]);
                float label = labels.getLabel(event, objective);
                double weight = labels.getWeight(event, objective);
                if (!LabelColumns.isBinary(label)) {
                    fractionCounts = addToBin(fractionCounts, clampProbability(label), label, weight);
                }
                if (labels.isLate(event)) {
                    latePositives += weight * label;
                    squaredErrorSum += weight * label * label;
                } else {
                    jointLikelihood *= addEvent(probability, label, weight);
                }
            }
            lossSum -= StrictMath.log(jointLikelihood);
        }
    }

    private void halveWeights() {
        for (double[] values : List.of(counts, fractionCounts)) {
            Arrays.setAll(values, index -> values[index] / 2);
        }
        latePositives /= 2;
        lossSum /= 2;
        squaredErrorSum /= 2;
        predictionSum /= 2;
        immediatePositives /= 2;
        eventsSinceDecay = 0;
    }

    /** Returns a likelihood whose loss the caller must add, which is 1 if this method has added the loss. */
    private double addEvent(float probability, float label, double weight) {
        addToBin(counts, probability, label, weight);
        predictionSum += weight * probability;
        squaredErrorSum += weight * (label - probability) * (label - probability);
        immediatePositives += label;
        eventCount++;
        eventsSinceDecay++;
        if (weight == 1 && LabelColumns.isBinary(label)) {
            return Math.abs(1.0 - label - probability);
        }
        lossSum -= weight
                * ((label > 0 ? label * StrictMath.log(probability) : 0)
                        + (label < 1 ? (1.0 - label) * StrictMath.log(1.0 - probability) : 0));
        return 1;
    }

    /** Returns the weighted results, with the number of all events ever recorded. */
    Quality getQuality() {
        PairOrder immediate = sumBins(counts);
        // Late labels can outnumber the recorded zeros, such as after a restart.
        double total = immediate.getNegatives() >= latePositives
                ? immediate.getNegatives() + immediate.getPositives()
                : Double.NaN;
        double meanLabel = (immediate.getPositives() + latePositives) / total;
        double lateFactor = latePositives > 0 ? latePositives / immediate.getPositives() : 0;
        if (latePositives > 0
                && (immediatePositives < MIN_IMMEDIATE_POSITIVES
                        || lateFactor > MAX_LATE_RATIO
                        || Double.isNaN(total))) {
            return new Quality(eventCount, Double.NaN, Double.NaN, Double.NaN, predictionSum / total, meanLabel);
        }
        double loss = lossSum;
        double squaredError = squaredErrorSum;
        var byPrediction = new PairOrder();
        for (int bin = 0; bin < BIN_COUNT; bin++) {
            double late = lateFactor * counts[2 * bin + 1];
            byPrediction.addGroup(counts[2 * bin] - late, counts[2 * bin + 1] + late);
            if (late > 0) {
                double probability = computeBinCenter(bin);
                loss -= late * StrictMath.log(probability / (1 - probability));
                squaredError -= 2 * late * probability;
            }
        }
        PairOrder fractions = sumBins(fractionCounts);
        var byLabel = new PairOrder();
        byLabel.addGroup(byPrediction.getNegatives() - fractions.getNegatives(), 0);
        byLabel.addGroups(fractions);
        byLabel.addGroup(0, byPrediction.getPositives() - fractions.getPositives());
        return new Quality(
                eventCount,
                byPrediction.computeAuc(byLabel),
                loss / total,
                Math.sqrt(squaredError / total),
                predictionSum / total,
                meanLabel);
    }

    private static PairOrder sumBins(double[] binCounts) {
        var order = new PairOrder();
        for (int index = 0; index < binCounts.length; index += 2) {
            order.addGroup(binCounts[index], binCounts[index + 1]);
        }
        return order;
    }

    /** Returns {@code binCounts}, or a new array in place of an empty one. */
    @CanIgnoreReturnValue
    private static double[] addToBin(double[] binCounts, float probability, float label, double weight) {
        double[] target = binCounts.length == 0 ? new double[2 * BIN_COUNT] : binCounts;
        int bin = probability <= 0.5f ? findHalfBin(probability) : BIN_COUNT - 1 - findHalfBin(1 - probability);
        target[2 * bin] += weight * (1.0 - label);
        target[2 * bin + 1] += weight * label;
        return target;
    }

    private static float clampProbability(float probability) {
        return Math.clamp(probability, MIN_PROBABILITY, 1 - MIN_PROBABILITY);
    }

    private static int findHalfBin(float probability) {
        return (Float.floatToRawIntBits(probability) - Float.floatToRawIntBits(MIN_PROBABILITY))
                >> DROPPED_MANTISSA_BITS;
    }

    private static double computeBinCenter(int bin) {
        if (bin >= HALF_BIN_COUNT) {
            return bin == HALF_BIN_COUNT ? 0.5 : 1 - computeBinCenter(BIN_COUNT - 1 - bin);
        }
        return Float.intBitsToFloat(
                Float.floatToRawIntBits(MIN_PROBABILITY) + ((2 * bin + 1) << (DROPPED_MANTISSA_BITS - 1)));
    }
}
