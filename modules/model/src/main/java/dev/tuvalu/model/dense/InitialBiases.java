package dev.tuvalu.model.dense;

import dev.tuvalu.core.data.EventLabels;
import java.util.stream.IntStream;

/**
 * Estimates the untrained global biases from one large batch.
 *
 * <p>Damped steps would need tens of steps to reach the positive rate, and the rows would absorb a part of that error
 * meanwhile. A worker therefore computes its gradients at the estimate. {@link DenseOptimizer} subtracts the difference
 * between the committed bias and the worker's from each gradient, which moves the committed bias to the estimate.
 */
public final class InitialBiases {
    /** A smaller batch gives a noisy estimate, and tens of its steps are few events. */
    private static final int MIN_BATCH_EVENTS = 512;

    private static final int MIN_EVENTS_PER_LABEL = 10;

    private InitialBiases() {}

    /** Returns whether {@link #estimateBiases} would change a bias. */
    public static boolean canEstimateBiases(DenseNetwork network, EventLabels labels, int objectiveCount) {
        return labels.getSize() >= MIN_BATCH_EVENTS
                && IntStream.range(0, objectiveCount)
                        .anyMatch(objective -> canEstimateBias(network, labels, objective));
    }

    /**
     * Returns a copy of {@code network} whose untrained global biases match the weighted odds of {@code labels}.
     *
     * @param probabilities the predictions of {@code network}, by objective and event
     */
    public static DenseNetwork estimateBiases(DenseNetwork network, EventLabels labels, float[][] probabilities) {
        var biases = new float[probabilities.length];
        for (int objective = 0; objective < biases.length; objective++) {
            biases[objective] = canEstimateBias(network, labels, objective)
                    ? computeLogOddsRatio(labels, objective, probabilities[objective])
                    : network.getGlobalBias(objective);
        }
        return network.withGlobalBiases(biases);
    }

    private static boolean canEstimateBias(DenseNetwork network, EventLabels labels, int objective) {
        if (network.getGlobalBias(objective) != 0) {
            return false;
        }
        var counts = new int[2];
        for (int event = 0; event < labels.getSize(); event++) {
            counts[labels.getLabel(event, objective)] += labels.hasLabel(event, objective) ? 1 : 0;
        }
        return Math.min(counts[0], counts[1]) >= MIN_EVENTS_PER_LABEL;
    }

    private static float computeLogOddsRatio(EventLabels labels, int objective, float[] probabilities) {
        var observed = new double[2];
        var predicted = new double[2];
        for (int event = 0; event < labels.getSize(); event++) {
            double weight = labels.hasLabel(event, objective) ? labels.getWeight(event) : 0;
            observed[labels.getLabel(event, objective)] += weight;
            predicted[0] += weight * (1 - probabilities[event]);
            predicted[1] += weight * probabilities[event];
        }
        double logRatio = StrictMath.log(observed[1] * predicted[0] / (observed[0] * predicted[1]));
        return Math.clamp((float) logRatio, -DenseOptimizer.MAX_WEIGHT, DenseOptimizer.MAX_WEIGHT);
    }
}
