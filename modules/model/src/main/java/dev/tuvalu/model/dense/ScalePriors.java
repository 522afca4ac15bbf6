package dev.tuvalu.model.dense;

import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.ModelShape;

/**
 * The initial value, prior variance and bounds of every scale of {@link ModelShape}.
 *
 * <p>A row has learned only from earlier events, so the gradient of a scale measures how well a feature or a pair
 * generalizes. Scaling a bias by {@code s} multiplies its prior variance by {@code s^2}, so the scales estimate the
 * priors from the stream: that of a feature without signal falls to its minimum. See journal/scales.md.
 */
final class ScalePriors {
    static final float MAX_SCALE = 8;

    /** Above 0, so that a bias keeps learning, and its drift shows {@code RowOptimizer} the updates in flight. */
    private static final float MIN_BIAS_SCALE = 0.05f;

    /** A clip determines its author and category, so at full scale their pairs add noise; see journal/model.md. */
    private static final float SAME_SIDE_SCALE = 0.25f;

    private static final float BIAS_SCALE_VARIANCE = 1;
    private static final float PAIR_SCALE_VARIANCE = 0.2f;
    private static final float DIMENSION_SCALE_VARIANCE = 0.03f;

    record Prior(float initialValue, float variance, float minimum) {}

    private ScalePriors() {}

    /** Returns the priors in the order of the parameters, from {@code getBiasScaleOffset(0)} on. */
    static Prior[] listPriors(Schema schema, ModelSettings settings) {
        var shape = new ModelShape(schema, settings);
        var order = new InputOrder(schema);
        var priors = new Prior[shape.objectiveCount() * shape.getScaleCount()];
        int index = 0;
        for (int objective = 0; objective < shape.objectiveCount(); objective++) {
            for (int position = 0; position < shape.featureCount(); position++) {
                // A clip's bias says little about the events of users who have that clip in their history.
                float initialValue = schema.usesOtherTable(order.getFeature(position)) ? MIN_BIAS_SCALE : 1;
                priors[index++] = new Prior(initialValue, BIAS_SCALE_VARIANCE, MIN_BIAS_SCALE);
            }
            for (int position = 0; position < shape.featureCount(); position++) {
                for (int earlier = 0; earlier < position; earlier++) {
                    priors[index++] = createPairPrior(schema, order, earlier, position);
                }
            }
            for (int column = 0; shape.hasDimensionScales() && column < shape.getPaddedDimension(); column++) {
                // Objectives start on disjoint dimensions, and take up the others where their interactions
                // agree.
                int period = Math.min(shape.objectiveCount(), shape.dimension());
                float initialValue = column % period == objective % period ? 1 : 0;
                priors[index++] = new Prior(initialValue, DIMENSION_SCALE_VARIANCE, -MAX_SCALE);
            }
        }
        return priors;
    }

    private static Prior createPairPrior(Schema schema, InputOrder order, int earlier, int position) {
        int first = order.getFeature(earlier);
        int second = order.getFeature(position);
        boolean isSameSide = order.isSameSide(earlier, position);
        // Shared rows cannot change their sign for one feature alone.
        float minimum = schema.usesOtherTable(first) || schema.usesOtherTable(second) ? -MAX_SCALE : 0;
        float initialValue = isSameSide && order.getRequestFeatureCount() > 0 ? SAME_SIDE_SCALE : 1;
        return new Prior(initialValue, PAIR_SCALE_VARIANCE, minimum);
    }
}
