package dev.tuvalu.model.dense;

import static dev.tuvalu.model.dense.InputBlock.BLOCK_SIZE;

import dev.tuvalu.core.data.EventLabels;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The weight sum and the event count of each label of each objective, from which {@link LossDerivatives} takes the mean
 * weights and {@link BiasWarmup} the base rates. A fractional label counts in part for both labels. A late one counts as positive, and
 * its earlier event remains among the negatives, so that no sum can fall below 0.
 *
 * <p>Format: for each objective and the labels 0 and 1, the float32 weight sum and the float32 event count. From version 5,
 * the float32 sums of {@code y * (1 - y)} in the same order, and {@link LateLabels}, follow.
 */
public final class LabelWeights {
    /** The number of a label's events over which its mean weight is estimated. */
    private static final double MEMORY_EVENTS = 1000;

    /** A higher weight would let one event move its label's mean weight, and with it the odds of all predictions, by over 3%. */
    private static final double MAX_RATIO_IN_MEANS = 32;

    /** The mean weight of fewer events caps no weight, unless the other label's mean is known and lower. */
    private static final double MIN_CAPPING_EVENTS = 8;

    private static final double MIN_DISPERSION = 1.0 / 32;

    // By 2 * objective + label.
    private final double[] weightSums;
    private final double[] eventCounts;
    /** The sum of {@code y * (1 - y)} over the labels {@code y}, which decays with either count. */
    private final double[] fractionSums;

    private final LateLabels lateLabels;

    public LabelWeights(int objectiveCount) {
        weightSums = new double[2 * objectiveCount];
        eventCounts = new double[2 * objectiveCount];
        fractionSums = new double[2 * objectiveCount];
        lateLabels = new LateLabels(objectiveCount);
    }

    static int getEncodedBytes(int objectiveCount, int version) {
        return 4 * objectiveCount * Float.BYTES
                + (version >= LateLabels.FIRST_VERSION
                        ? 2 * objectiveCount * Float.BYTES + LateLabels.getEncodedBytes(objectiveCount)
                        : 0);
    }

    static int getEncodedBytes(int objectiveCount) {
        return getEncodedBytes(objectiveCount, BinaryFormat.FORMAT_VERSION);
    }

    /** Like {@link EventLabels#readLabels}, with each weight capped at {@code maxRatio} times this object's mean weight of its label. */
    void readCappedLabels(
            EventLabels labels, int objective, int first, int count, float[] values, float[] weights, double maxRatio) {
        labels.readLabels(objective, first, count, values, weights);
        float negativeCap = computeWeightCap(objective, 0, maxRatio);
        float positiveCap = computeWeightCap(objective, 1, maxRatio);
        float lowerCap = Math.min(negativeCap, positiveCap);
        for (int event = 0; event < count; event++) {
            if (weights[event] > lowerCap) {
                weights[event] =
                        Math.min(weights[event], (1 - values[event]) * negativeCap + values[event] * positiveCap);
            }
        }
    }

    private float computeWeightCap(int objective, int label, double maxRatio) {
        double meanWeight = getMeanWeight(objective, label);
        if (getEventCount(objective, label) >= MIN_CAPPING_EVENTS) {
            return (float) (maxRatio * meanWeight);
        }
        return getEventCount(objective, 1 - label) < MIN_CAPPING_EVENTS
                ? Float.MAX_VALUE
                : (float) (maxRatio * Math.max(meanWeight, getMeanWeight(objective, 1 - label)));
    }

    /** Adds {@code labels}, whose weights the means of {@code past} cap. */
    void addEvents(EventLabels labels, LabelWeights past) {
        var values = new float[BLOCK_SIZE];
        var weights = new float[BLOCK_SIZE];
        for (int first = 0; first < labels.getSize(); first += BLOCK_SIZE) {
            int count = Math.min(BLOCK_SIZE, labels.getSize() - first);
            long lateMask = labels.getLateMask(first, count);
            for (int objective = 0; objective < weightSums.length / 2; objective++) {
                past.readCappedLabels(labels, objective, first, count, values, weights, MAX_RATIO_IN_MEANS);
                for (long mask = lateMask; mask != 0; mask &= mask - 1) {
                    int event = Long.numberOfTrailingZeros(mask);
                    addLabels(objective, values, weights, event, event + 1, /* isLate= */ true);
                    weights[event] = 0;
                }
                addLabels(objective, values, weights, 0, count, /* isLate= */ false);
            }
        }
    }

    /** Skips the events with the weight 0. */
    private void addLabels(int objective, float[] values, float[] weights, int fromIndex, int toIndex, boolean isLate) {
        double negativeCount = 0;
        double negativeWeight = 0;
        double positiveCount = 0;
        double positiveWeight = 0;
        double fractionSum = 0;
        for (int event = fromIndex; event < toIndex; event++) {
            if (weights[event] > 0) {
                double label = values[event];
                negativeCount += 1 - label;
                negativeWeight += (1 - label) * weights[event];
                positiveCount += label;
                positiveWeight += label * weights[event];
                fractionSum += label * (1 - label);
            }
        }
        addSums(2 * objective + 1, positiveCount, positiveWeight, fractionSum);
        if (!isLate) {
            addSums(2 * objective, negativeCount, negativeWeight, fractionSum);
        }
        lateLabels.addLabels(objective, positiveCount, positiveWeight, isLate);
    }

    private void addSums(int index, double count, double weightSum, double fractionSum) {
        eventCounts[index] += count;
        weightSums[index] += weightSum;
        fractionSums[index] += fractionSum;
    }

    /** Returns the sums after the events of {@code later}, with exponential decay. */
    LabelWeights mergeWith(LabelWeights later) {
        var merged = new LabelWeights(weightSums.length / 2);
        for (int index = 0; index < weightSums.length; index++) {
            double divisor = 1 + later.eventCounts[index] / MEMORY_EVENTS;
            // Rounded as in the encoding, so that a decoded network trains exactly as the original.
            merged.weightSums[index] = (float) ((weightSums[index] + later.weightSums[index]) / divisor);
            merged.eventCounts[index] = (float) ((eventCounts[index] + later.eventCounts[index]) / divisor);
            merged.fractionSums[index] = (float) ((fractionSums[index] + later.fractionSums[index]) / divisor);
        }
        merged.lateLabels.setMergedSums(lateLabels, later.lateLabels);
        return merged;
    }

    /** Returns a positive mean. A label without events has the mean of the other label, or else 1. */
    double getMeanWeight(int objective, int label) {
        int index = 2 * objective + (weightSums[2 * objective + label] > 0 ? label : 1 - label);
        return weightSums[index] > 0 && eventCounts[index] > 0 ? weightSums[index] / eventCounts[index] : 1;
    }

    double getWeightSum(int objective, int label) {
        return weightSums[2 * objective + label];
    }

    /** Returns the label's event count, which is nearly exact up to 100 and approaches {@link #MEMORY_EVENTS}. */
    double getEventCount(int objective, int label) {
        return eventCounts[2 * objective + label];
    }

    /**
     * Returns the variance of the objective's labels over that of binary labels with the same mean: 1 for those, and less for fractions. Few
     * events give a result near 1.
     */
    double getDispersion(int objective) {
        return Math.max(
                MIN_DISPERSION, 1 - computeFractionRatio(2 * objective) - computeFractionRatio(2 * objective + 1));
    }

    /** Returns {@code m * (1 - m)} for the mean label {@code m}. Requires a dispersion below 1. */
    double getVarianceAtMean(int objective) {
        double negativeRatio = computeFractionRatio(2 * objective);
        double mean = negativeRatio / (negativeRatio + computeFractionRatio(2 * objective + 1));
        return mean * (1 - mean);
    }

    /** For the positive label, this is the mean of {@code y * (1 - y)} over that of {@code y}; for the negative one, over that of {@code 1 - y}. */
    private double computeFractionRatio(int index) {
        return fractionSums[index] / (eventCounts[index] + 1);
    }

    LateLabels getLateLabels() {
        return lateLabels;
    }

    ByteBuffer encodeTo(ByteBuffer target) {
        for (int index = 0; index < weightSums.length; index++) {
            target.putFloat((float) weightSums[index]).putFloat((float) eventCounts[index]);
        }
        for (double sum : fractionSums) {
            target.putFloat((float) sum);
        }
        return lateLabels.encodeTo(target);
    }

    void addEncoded(ByteBuffer source, int version) {
        for (int index = 0; index < weightSums.length; index++) {
            weightSums[index] += readSum(source);
            eventCounts[index] += readSum(source);
        }
        if (version >= LateLabels.FIRST_VERSION) {
            Arrays.setAll(fractionSums, index -> fractionSums[index] + readSum(source));
            lateLabels.addEncoded(source);
        } else {
            for (int objective = 0; objective < weightSums.length / 2; objective++) {
                lateLabels.addLabels(
                        objective, getEventCount(objective, 1), weightSums[2 * objective + 1], /* isLate= */ false);
            }
        }
    }

    static float readSum(ByteBuffer source) {
        float sum = source.getFloat();
        if (!(sum >= 0 && Float.isFinite(sum))) {
            throw new IllegalArgumentException(
                    "A label's weight sum or event count is %s; expected a finite value of at least 0".formatted(sum));
        }
        return sum;
    }
}
