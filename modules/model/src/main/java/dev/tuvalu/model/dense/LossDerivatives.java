package dev.tuvalu.model.dense;

import static dev.tuvalu.model.dense.InputBlock.BLOCK_SIZE;

import dev.tuvalu.core.data.EventLabels;
import dev.tuvalu.model.WeightLimit;
import dev.tuvalu.model.late.LabelBlock;
import dev.tuvalu.model.late.ObjectiveLimiter;
import dev.tuvalu.model.math.VectorMath;
import org.jspecify.annotations.Nullable;

/**
 * The derivatives of a block's weighted log loss by one objective's logits. They are 0 where the label is omitted.
 *
 * <p>An event of weight 10 is one observation, not ten. So each weight is divided by the mean weight of its label, and
 * the predicted odds are divided by the ratio of the two means. For any means, that loss has the same minimum as the
 * weighted one. If weights depend only on the label, it is the unweighted loss with an offset on the logit. See
 * journal/event-weights.md.
 *
 * <p>A label {@code y} is a positive event with the share {@code y} and a negative one with the share {@code 1 - y}. A late label moves the
 * share {@code y} of its earlier event from the negative to the positive label. See journal/labels.md.
 *
 * <p>Fractions vary less than binary labels, so each tells more about its rows. The loss is therefore divided by their dispersion, which also keeps
 * the choice of a {@code max_value} from changing the rate of learning.
 */
final class LossDerivatives {
    /**
     * A late event adds no evidence. But a row's optimizer divides its evidence among the objectives by their shares of the step's
     * curvature, so each objective gets this negligible fraction of an ordinary event's.
     */
    private static final float LATE_CURVATURE_FRACTION = 0x1p-10f;

    private static final float MAX_VARIANCE_RATIO = 8;

    /** The limit of a late label's reversed error, in multiples of its ordinary one. A higher one would also hold back a real rise of the rate. */
    private static final float MAX_REVERSED_ERROR = 1;

    /** The predictions of a model with fewer negative labels say nothing about the rate. */
    private static final int MIN_LIMITER_NEGATIVES = 100;

    /** The first derivative of each event. */
    final float[] errors = new float[BLOCK_SIZE];

    /** An upper bound of the second derivative of each event. */
    final float[] curvatures = new float[BLOCK_SIZE];

    /**
     * The second derivative of each event, which does not depend on its label. With the upper bound, a step that holds a
     * rare positive would be damped more than the others, and the biases and scales would drift.
     */
    final float[] exactCurvatures = new float[BLOCK_SIZE];

    /** Each event's weight, divided by the mean weight of its label. */
    final float[] weights = new float[BLOCK_SIZE];

    private final float[] squares = new float[BLOCK_SIZE];

    /** By label, 1 over its mean weight. */
    private final double[] weightFactors = {1, 1};

    // By event: its label, its weight before normalization, and its prediction without the label weights.
    private final float[] labelValues = new float[BLOCK_SIZE];
    private final float[] eventWeights = new float[BLOCK_SIZE];
    private final float[] predictions = new float[BLOCK_SIZE];

    /** A bit for each late event of the block. */
    private long lateMask;

    /** A bit for each late event that {@link #limiter} has limited. */
    private long limitedMask;

    private @Nullable ObjectiveLimiter limiter;
    private WeightLimit weightLimit = new WeightLimit();

    /** The part of the past positive labels that arrived late. */
    private double lateShare;
    /** See {@link LateLabels#getScaleFactor}. */
    private float lateFactor = 1;
    /** The part of the positive labels that the scales count. */
    private float countedShare = 1;

    private float dispersion = 1;
    /** {@link LabelWeights#getVarianceAtMean}; unused at a dispersion of 1. */
    private float meanVariance;
    /** The factor of each event's loss; unused at a dispersion of 1. */
    private final float[] precisions = new float[BLOCK_SIZE];

    /** The result of the latest selection that differed from this object. */
    private @Nullable LossDerivatives selection;

    /** Returns whether a mean differs from 1. */
    boolean setMeanWeights(double negativeMean, double positiveMean) {
        weightFactors[0] = 1 / negativeMean;
        weightFactors[1] = 1 / positiveMean;
        return negativeMean != 1 || positiveMean != 1;
    }

    /** Takes the labels of past events, for the dispersion and {@link #selectForScales}. */
    void setPastLabels(DenseNetwork network, int objective, ObjectiveLimiter objectiveLimiter) {
        LabelWeights past = network.getLabelWeights();
        limiter = past.getEventCount(objective, 0) > MIN_LIMITER_NEGATIVES ? objectiveLimiter : null;
        LabelTotals totals = network.getLabelTotals();
        if (totals != null) {
            objectiveLimiter.setEarlierSwipes(totals.getSwipeCount(objective), totals.computeRate(objective));
        }
        weightLimit = objectiveLimiter.getWeightLimit();
        dispersion = (float) past.getDispersion(objective);
        meanVariance = (float) past.getVarianceAtMean(objective);
        lateFactor = (float) past.getLateLabels().getScaleFactor(objective, network.getGlobalBias(objective));
        lateShare = past.getLateLabels().getShare(objective);
        countedShare = (float) (1 - (1 - lateFactor) * lateShare);
    }

    /** Reads the {@code count} events from index {@code first} of {@code probabilities} and {@code labels}. */
    void computeDerivatives(
            LabelWeights past, int objective, float[] probabilities, EventLabels labels, int first, int count) {
        past.readCappedLabels(labels, objective, first, count, labelValues, eventWeights, weightLimit.getMaxRatio());
        for (int event = 0; event < count; event++) {
            float probability = removeLabelWeights(probabilities[first + event]);
            var positiveWeight = (float) (eventWeights[event] * labelValues[event] * weightFactors[1]);
            var negativeWeight = (float) (eventWeights[event] * (1 - labelValues[event]) * weightFactors[0]);
            predictions[event] = probability;
            setDerivatives(
                    event,
                    positiveWeight * (probability - 1) + negativeWeight * probability,
                    positiveWeight + negativeWeight);
        }
        weightLimit.recordRatio(findMaxWeight(count));
        lateMask = labels.getLateMask(first, count);
        for (long mask = lateMask; mask != 0; mask &= mask - 1) {
            int event = Long.numberOfTrailingZeros(mask);
            float probability = predictions[event];
            double errorChange = weightFactors[1] * (probability - 1) - weightFactors[0] * probability;
            setDerivatives(event, (float) (eventWeights[event] * labelValues[event] * errorChange), 0);
            exactCurvatures[event] = LATE_CURVATURE_FRACTION * probability * (1 - probability);
        }
        limitedMask = 0;
        if (limiter != null) {
            limitLateLabels(
                    limiter,
                    new LabelBlock(
                            first,
                            count,
                            probabilities,
                            labelValues,
                            eventWeights,
                            weightFactors[0],
                            lateMask,
                            dispersion));
        }
        for (int event = 0; dispersion != 1 && event < count; event++) {
            precisions[event] = computePrecision(predictions[event] * (1 - predictions[event]));
            errors[event] *= precisions[event];
            curvatures[event] *= precisions[event];
            exactCurvatures[event] *= precisions[event];
        }
    }

    /** Adds to each limited label the gradient of the zeros that it lacks, so that its error is 0 at the counted rate. */
    private void limitLateLabels(ObjectiveLimiter objectiveLimiter, LabelBlock block) {
        objectiveLimiter.addSwipes(block);
        if (lateShare > 0) {
            // The past share trails a change by many steps, in which the scales would learn the missing labels as
            // zeros.
            countedShare = (float) (lateFactor + (1 - lateFactor) * objectiveLimiter.getImmediateShare(1 - lateShare));
        }
        for (long mask = lateMask; mask != 0; mask &= mask - 1) {
            int event = Long.numberOfTrailingZeros(mask);
            float ratio = objectiveLimiter.limitLateLabel(block, event);
            if (ratio != ObjectiveLimiter.UNLIMITED) {
                limitedMask |= 1L << event;
                curvatures[event] *= Math.clamp(4 * ratio, 1, 8);
                errors[event] *= Math.max(-MAX_REVERSED_ERROR, 1 - ratio * ratio);
            }
        }
    }

    private float findMaxWeight(int count) {
        float maxWeight = 0;
        for (int event = 0; event < count; event++) {
            maxWeight = weights[event] > maxWeight ? weights[event] : maxWeight;
        }
        return maxWeight;
    }

    private void setDerivatives(int event, float error, float weight) {
        weights[event] = weight;
        errors[event] = error;
        exactCurvatures[event] = weight * predictions[event] * (1 - predictions[event]);
        // A confident, wrong prediction has almost no curvature, and its Newton step would be unbounded.
        curvatures[event] = Math.max(exactCurvatures[event], Math.abs(error) / 4);
    }

    /**
     * Returns the derivatives from which the scales learn. They count late labels only in part, and lower every prediction by the part of the
     * positive labels that is missing for that reason. Only the errors and the exact curvatures are set.
     */
    LossDerivatives selectForScales(int count) {
        if (countedShare == 1 && lateMask == 0) {
            return this;
        }
        LossDerivatives selected = getSelection();
        for (int event = 0; event < count; event++) {
            float zeroLabelError = (float) (eventWeights[event] * weightFactors[0])
                    * predictions[event]
                    * (dispersion == 1 ? 1 : precisions[event]);
            selected.errors[event] = (lateMask >>> event & 1) == 1
                    ? lateFactor * errors[event] * (~limitedMask >>> event & 1)
                    : errors[event] - (1 - countedShare) * zeroLabelError;
            selected.exactCurvatures[event] = countedShare * exactCurvatures[event];
        }
        return selected;
    }

    /** Returns the errors and the curvatures without the dispersion, in which {@link BiasWarmup} can count events. */
    LossDerivatives selectForGlobalBias(int count) {
        if (dispersion == 1) {
            return this;
        }
        LossDerivatives selected = getSelection();
        for (int event = 0; event < count; event++) {
            selected.errors[event] = errors[event] / precisions[event];
            selected.curvatures[event] = curvatures[event] / precisions[event];
        }
        return selected;
    }

    /**
     * The log loss assumes a variance in proportion to a small prediction. That of an amount grows faster, so this assumes the power 1.5, as a
     * Tweedie loss does. The factor does not depend on the label, so it keeps the predictions unbiased.
     */
    private float computePrecision(float variance) {
        float ratio = Math.clamp(
                meanVariance / Math.max(variance, Float.MIN_NORMAL), 1 / MAX_VARIANCE_RATIO, MAX_VARIANCE_RATIO);
        return (1 + (1 - dispersion) * ((float) Math.sqrt(ratio) - 1)) / dispersion;
    }

    private LossDerivatives getSelection() {
        if (selection == null) {
            selection = new LossDerivatives();
        }
        return selection;
    }

    private float removeLabelWeights(float probability) {
        if (weightFactors[0] == weightFactors[1]) {
            return probability;
        }
        double positive = probability * weightFactors[1];
        return (float) (positive / (positive + (1 - probability) * weightFactors[0]));
    }

    /** Returns the curvature of the loss along a direction in which the logits change by {@code logitChanges}. */
    float sumCurvatures(float[] logitChanges, int count) {
        return sumWeightedSquares(curvatures, logitChanges, count);
    }

    /** Like {@link #sumCurvatures}, with {@link #exactCurvatures}. */
    float sumExactCurvatures(float[] logitChanges, int count) {
        return sumWeightedSquares(exactCurvatures, logitChanges, count);
    }

    private float sumWeightedSquares(float[] factors, float[] logitChanges, int count) {
        for (int event = 0; event < count; event++) {
            squares[event] = logitChanges[event] * logitChanges[event];
        }
        return VectorMath.computeDotProduct(factors, 0, squares, 0, count);
    }
}
