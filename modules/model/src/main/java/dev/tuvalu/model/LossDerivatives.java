package dev.tuvalu.model;

import static dev.tuvalu.model.InputBlock.BLOCK_SIZE;

import dev.tuvalu.core.data.EventLabels;

/** The derivatives of a block's weighted log loss by one objective's logits. They are 0 where the label is omitted. */
final class LossDerivatives {
    /** The first derivative of each event. */
    final float[] errors = new float[BLOCK_SIZE];

    /** An upper bound of the second derivative of each event. */
    final float[] curvatures = new float[BLOCK_SIZE];

    private final float[] squares = new float[BLOCK_SIZE];

    /** Reads the {@code count} events from index {@code first} of {@code probabilities} and {@code labels}. */
    void computeDerivatives(int objective, float[] probabilities, EventLabels labels, int first, int count) {
        for (int event = 0; event < count; event++) {
            float weight = labels.hasLabel(first + event, objective) ? labels.getWeight(first + event) : 0;
            float probability = probabilities[first + event];
            float error = probability - labels.getLabel(first + event, objective);
            errors[event] = weight * error;
            // A confident, wrong prediction has almost no curvature, and its Newton step would be unbounded.
            curvatures[event] = weight * Math.max(probability * (1 - probability), Math.abs(error) / 4);
        }
    }

    /** Returns the curvature of the loss along a direction in which the logits change by {@code logitChanges}. */
    float sumCurvatures(float[] logitChanges, int count) {
        for (int event = 0; event < count; event++) {
            squares[event] = logitChanges[event] * logitChanges[event];
        }
        return VectorMath.computeDotProduct(curvatures, 0, squares, 0, count);
    }
}
