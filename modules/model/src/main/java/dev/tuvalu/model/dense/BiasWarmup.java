package dev.tuvalu.model.dense;

import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelShape;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Moves a global bias to its objective's base rate, until each label has occurred {@value #WARMUP_EVENTS_PER_LABEL} times.
 *
 * <p>A rate of 0.001 is 7 logits from the initial bias. Damped Newton steps would need hundreds of steps for that, and
 * the rows would absorb the error meanwhile. Instead, the odds are multiplied by the ratio of the observed to the
 * predicted count of each label. For a model without rows, this gives the odds {@code (positives + 0.5) / (negatives +
 * 0.5)} at any step size and delay. See journal/priors.md.
 */
public final class BiasWarmup {
    /** Estimates a rate within 10%. From then on, an undamped step would only add to the rows' corrections. */
    private static final int WARMUP_EVENTS_PER_LABEL = 100;

    /** The Jeffreys prior of a rate. */
    private static final double PRIOR_EVENTS_PER_LABEL = 0.5;

    /** A step with more positive events and no negative one is not a sample of ordinary traffic. */
    private static final int MAX_POSITIVES_WITHOUT_NEGATIVE = 8;

    /** Until some objective has had both labels, fewer events may all be about one user or clip. */
    private static final int MIN_NEGATIVES_WITHOUT_POSITIVE = 16;

    /** A batch with fewer IDs in every table of one side is <i>narrow</i>: its labels are about those rows. */
    private static final int MIN_DISTINCT_IDS = 8;

    /** A smaller batch moves the rows too little to justify a second pass, and so does a smaller change of the bias. */
    private static final int MIN_BATCH_EVENTS = 32;

    private static final float MIN_BATCH_CHANGE = 0.5f;
    private static final double MIN_PREDICTED_RATE = 1e-9;

    private BiasWarmup() {}

    /** Records in a batch's {@code gradient} whether the batch, whose distinct keys are {@code keys}, is narrow. */
    public static void markNarrowBatch(Schema schema, KeyBatch keys, DenseNetwork network, DenseGradient gradient) {
        if (gradient.getEventCount() < MIN_BATCH_EVENTS
                || hasBothLabels(network.getLabelWeights(), gradient.getLabelWeights(), gradient.getShape())) {
            return;
        }
        var idCounts = new int[schema.getFeatureCount()];
        for (int index = 0; index < keys.getSize(); index++) {
            idCounts[keys.getFeature(index)]++;
        }
        Map<Schema.Side, Integer> maxIdCounts = new EnumMap<>(Schema.Side.class);
        for (int table = 0; table < idCounts.length; table++) {
            maxIdCounts.merge(schema.getFeature(table).side(), idCounts[table], Math::max);
        }
        if (Collections.min(maxIdCounts.values()) < MIN_DISTINCT_IDS) {
            gradient.markEventsAsNarrow();
        }
    }

    /**
     * Returns the network at which a worker should compute a batch's gradients again, so that the rows do not learn the
     * error that the global biases are about to remove; or null if {@code network} is close enough.
     *
     * @param gradient the batch's gradient at {@code network}
     */
    public static @Nullable DenseNetwork anticipateBiases(DenseNetwork network, DenseGradient gradient) {
        if (gradient.getEventCount() < MIN_BATCH_EVENTS) {
            return null;
        }
        var biases = new float[gradient.getShape().objectiveCount()];
        boolean hasChange = false;
        for (int objective = 0; objective < biases.length; objective++) {
            float change = isActive(network, gradient, objective, 0) ? computeChange(network, gradient, objective) : 0;
            biases[objective] = network.getGlobalBias(objective) + change;
            hasChange |= Math.abs(change) > MIN_BATCH_CHANGE;
        }
        return hasChange ? network.withGlobalBiases(biases) : null;
    }

    /**
     * Returns whether {@link #computeChange} replaces the Newton step of the objective's bias.
     *
     * @param network has the label counts from before {@code gradient}
     * @param evidence the bias's evidence, or 0 if it is unknown
     */
    static boolean isActive(DenseNetwork network, DenseGradient gradient, int objective, float evidence) {
        LabelWeights past = network.getLabelWeights();
        LabelWeights step = gradient.getLabelWeights();
        double negatives = past.getEventCount(objective, 0);
        double positives = past.getEventCount(objective, 1);
        // An event adds at most 0.25 of evidence. More shows a trained network from a format without label counts.
        return Math.min(negatives, positives) < WARMUP_EVENTS_PER_LABEL
                && evidence <= (negatives + positives) / 2
                && gradient.getTotalCurvature(gradient.getShape().getGlobalBiasGroup(objective)) > 0
                && (step.getEventCount(objective, 0) > 0
                        || step.getEventCount(objective, 1) <= MAX_POSITIVES_WITHOUT_NEGATIVE)
                && step.getLateLabels().getCount(objective) <= step.getEventCount(objective, 0)
                && (hasBothLabels(past, step, gradient.getShape())
                        || (negatives + step.getEventCount(objective, 0) >= MIN_NEGATIVES_WITHOUT_POSITIVE
                                && 2 * gradient.getNarrowEventCount() < gradient.getEventCount()));
    }

    /** Returns the change of the objective's bias, which is finite for any gradient values. */
    static float computeChange(DenseNetwork network, DenseGradient gradient, int objective) {
        ModelShape shape = gradient.getShape();
        double negatives = gradient.getLabelWeights().getEventCount(objective, 0)
                - gradient.getLabelWeights().getLateLabels().getCount(objective);
        double positives = gradient.getLabelWeights().getEventCount(objective, 1);
        double eventCount = negatives + positives;
        double error = gradient.getValues()[shape.getGlobalBiasOffset(objective)];
        double workerRate = Math.clamp((positives + error) / eventCount, MIN_PREDICTED_RATE, 1 - MIN_PREDICTED_RATE);
        double drift = gradient.computeGradientDrift(objective, network.getGlobalBias(objective))
                / gradient.getTotalCurvature(shape.getGlobalBiasGroup(objective));
        double odds = workerRate / (1 - workerRate) * StrictMath.exp(drift);
        double predictedNegatives = eventCount / (1 + odds);
        double pastNegatives = network.getLabelWeights().getEventCount(objective, 0) + PRIOR_EVENTS_PER_LABEL;
        double pastPositives = network.getLabelWeights().getEventCount(objective, 1) + PRIOR_EVENTS_PER_LABEL;
        double positiveRatio = (pastPositives + positives) / (pastPositives + odds * predictedNegatives);
        double negativeRatio = (pastNegatives + negatives) / (pastNegatives + predictedNegatives);
        var change = (float) StrictMath.log(positiveRatio / negativeRatio);
        return Float.isFinite(change) ? change : 0;
    }

    /** Returns the curvature of the counted events at their own base rate, from which the Newton steps continue. */
    static float computeEvidence(DenseNetwork network, DenseGradient gradient, int objective) {
        LabelWeights counts = network.getLabelWeights().mergeWith(gradient.getLabelWeights());
        double negatives = counts.getEventCount(objective, 0);
        double positives = counts.getEventCount(objective, 1);
        return (float) (negatives * positives / Math.max(1, negatives + positives));
    }

    private static boolean hasBothLabels(LabelWeights past, LabelWeights step, ModelShape shape) {
        for (int objective = 0; objective < shape.objectiveCount(); objective++) {
            if (past.getEventCount(objective, 0) + step.getEventCount(objective, 0) > 0
                    && past.getEventCount(objective, 1) + step.getEventCount(objective, 1) > 0) {
                return true;
            }
        }
        return false;
    }
}
