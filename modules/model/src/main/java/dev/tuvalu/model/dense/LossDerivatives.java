package dev.tuvalu.model.dense;

import static dev.tuvalu.model.dense.InputBlock.BLOCK_SIZE;

import dev.tuvalu.core.data.EventLabels;
import dev.tuvalu.model.math.VectorMath;

/**
 * The derivatives of a block's weighted log loss by one objective's logits. They are 0 where the label is omitted.
 *
 * <p>An event of weight 10 is one observation, not ten. So each weight is divided by the mean weight of its label, and
 * the predicted odds are divided by the ratio of the two means. For any means, that loss has the same minimum as the
 * weighted one. If weights depend only on the label, it is the unweighted loss with an offset on the logit. See
 * journal/event-weights.md.
 */
final class LossDerivatives {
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

    /** Returns whether a mean differs from 1. */
    boolean setMeanWeights(double negativeMean, double positiveMean) {
        weightFactors[0] = 1 / negativeMean;
        weightFactors[1] = 1 / positiveMean;
        return negativeMean != 1 || positiveMean != 1;
    }

    /** Reads the {@code count} events from index {@code first} of {@code probabilities} and {@code labels}. */
    void computeDerivatives(int objective, float[] probabilities, EventLabels labels, int first, int count) {
        for (int event = 0; event < count; event++) {
            int label = labels.getLabel(first + event, objective);
            float weight = labels.hasLabel(first + event, objective)
                    ? (float) (labels.getWeight(first + event) * weightFactors[label])
                    : 0;
            float probability = removeLabelWeights(probabilities[first + event]);
            float error = probability - label;
            weights[event] = weight;
            errors[event] = weight * error;
            exactCurvatures[event] = weight * probability * (1 - probability);
            // A confident, wrong prediction has almost no curvature, and its Newton step would be unbounded.
            curvatures[event] = weight * Math.max(probability * (1 - probability), Math.abs(error) / 4);
        }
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
