package dev.tuvalu.model.learning;

import dev.tuvalu.core.data.EventLabels;
import java.util.Arrays;

/**
 * Measures one objective's predictions against their labels in constant memory. Events count by their weight. Not thread-safe.
 *
 * <p>Predictions are counted in a histogram per label. A bin spans at most 1/512 of the distance from its predictions
 * to 0 or 1, whichever is nearer, and the AUC counts the pairs within one bin as ties.
 */
final class QualityHistogram {
    private static final float MIN_PROBABILITY = 0x1p-20f;
    private static final int DROPPED_MANTISSA_BITS = 14;
    private static final int HALF_BIN_COUNT = findHalfBin(0.5f);
    private static final int BIN_COUNT = 2 * HALF_BIN_COUNT + 1;
    /** Sixteen likelihoods of at least 2^-20 have a product within the range of a double, and share a logarithm. */
    private static final int EVENTS_PER_LOGARITHM = 16;

    private final long windowEvents;
    /** The weight of each bin's negative events, then of its positive events. */
    private final double[] counts = new double[2 * BIN_COUNT];

    private double lossSum;
    private double predictionSum;
    private long eventCount;
    private long eventsSinceDecay;

    /** The weight of earlier events halves after each {@code windowEvents}. */
    QualityHistogram(long windowEvents) {
        this.windowEvents = windowEvents;
    }

    /** Records the events that have a label for {@code objective}. */
    void recordPredictions(int objective, float[] probabilities, EventLabels labels) {
        if (eventsSinceDecay >= windowEvents) {
            Arrays.setAll(counts, index -> counts[index] / 2);
            lossSum /= 2;
            predictionSum /= 2;
            eventsSinceDecay = 0;
        }
        for (int first = 0; first < labels.getSize(); first += EVENTS_PER_LOGARITHM) {
            double jointLikelihood = 1;
            for (int event = first; event < Math.min(labels.getSize(), first + EVENTS_PER_LOGARITHM); event++) {
                if (!labels.hasLabel(event, objective)) {
                    continue;
                }
                int label = labels.getLabel(event, objective);
                double weight = labels.getWeight(event);
                float probability = Math.clamp(probabilities[event], MIN_PROBABILITY, 1 - MIN_PROBABILITY);
                int bin = probability <= 0.5f ? findHalfBin(probability) : BIN_COUNT - 1 - findHalfBin(1 - probability);
                counts[2 * bin + label] += weight;
                predictionSum += weight * probability;
                double likelihood = Math.abs(1.0 - label - probability);
                if (weight == 1) {
                    jointLikelihood *= likelihood;
                } else {
                    lossSum -= weight * StrictMath.log(likelihood);
                }
                eventCount++;
                eventsSinceDecay++;
            }
            lossSum -= StrictMath.log(jointLikelihood);
        }
    }

    /** Returns the weighted results, with the number of all events ever recorded. */
    Quality getQuality() {
        double negatives = 0;
        double positives = 0;
        double orderedPairs = 0;
        for (int bin = 0; bin < BIN_COUNT; bin++) {
            orderedPairs += counts[2 * bin + 1] * (negatives + counts[2 * bin] / 2);
            negatives += counts[2 * bin];
            positives += counts[2 * bin + 1];
        }
        double total = negatives + positives;
        return new Quality(
                eventCount,
                orderedPairs / (negatives * positives),
                lossSum / total,
                predictionSum / total,
                positives / total);
    }

    private static int findHalfBin(float probability) {
        return (Float.floatToRawIntBits(probability) - Float.floatToRawIntBits(MIN_PROBABILITY))
                >> DROPPED_MANTISSA_BITS;
    }
}
