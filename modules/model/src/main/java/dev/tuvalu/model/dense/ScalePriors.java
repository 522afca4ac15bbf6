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
 *
 * <p>Every term adds noise until its scale has fallen. A model with more than {@value #FULL_SCALE_FEATURE_COUNT} features
 * therefore starts with smaller scales, and lets those of the useful terms rise. See journal/priors.md.
 */
final class ScalePriors {
    static final float MAX_SCALE = 8;

    /** Above 0, so that a bias keeps learning, and its drift shows {@code RowOptimizer} the updates in flight. */
    private static final float MIN_BIAS_SCALE = 0.01f;

    /** A clip's bias says little about the events of users who have that clip in their history. */
    private static final float SHARED_BIAS_SCALE = 0.05f;

    private static final int FULL_SCALE_FEATURE_COUNT = 4;

    /** At 0.5, the prior variance of the biases' sum would be constant. Further features are less likely to matter. */
    private static final double BIAS_SCALE_EXPONENT = 0.75;

    /** At 1, that of the pairs' sum would be constant. A higher value delays the discovery of interactions. */
    private static final double PAIR_SCALE_EXPONENT = 1.15;

    /** A clip determines its author and category, so at full scale their pairs add noise; see journal/model.md. */
    private static final float SAME_SIDE_SCALE = 0.25f;

    private static final Variance BIAS_SCALE_VARIANCE = new Variance(0.06f, 0.3f, 1);
    private static final Variance PAIR_SCALE_VARIANCE = new Variance(0.0006f, 2, 0.2f);
    private static final Variance DIMENSION_SCALE_VARIANCE = new Variance(0.03f, 0, 0.03f);

    /**
     * The prior variance of a scale, which grows with the scale's square. A small scale gets almost no evidence, so at a
     * constant variance the scales of hundreds of useless pairs would drift away from 0.
     */
    record Variance(float atZero, float perSquaredScale, float maximum) {
        float computeAt(float scale) {
            float variance = atZero + perSquaredScale * scale * scale;
            return variance < maximum ? variance : maximum;
        }
    }

    record Prior(float initialValue, Variance variance, float minimum) {}

    private ScalePriors() {}

    /** Returns the priors in the order of the parameters, from {@code getBiasScaleOffset(0)} on. */
    static Prior[] listPriors(Schema schema, ModelSettings settings) {
        double ratio = Math.min(1, (double) FULL_SCALE_FEATURE_COUNT / schema.getFeatureCount());
        return listPriors(schema, settings, (float) StrictMath.pow(ratio, BIAS_SCALE_EXPONENT), (float)
                StrictMath.pow(ratio, PAIR_SCALE_EXPONENT));
    }

    /** Returns priors whose initial values are the constant scales of a network of format version 1. */
    static Prior[] listFullScalePriors(Schema schema, ModelSettings settings) {
        return listPriors(schema, settings, 1, 1);
    }

    private static Prior[] listPriors(Schema schema, ModelSettings settings, float biasFactor, float pairFactor) {
        var shape = new ModelShape(schema, settings);
        var order = new InputOrder(schema);
        var priors = new Prior[shape.objectiveCount() * shape.getScaleCount()];
        int index = 0;
        for (int objective = 0; objective < shape.objectiveCount(); objective++) {
            for (int position = 0; position < shape.featureCount(); position++) {
                float initialValue = schema.usesOtherTable(order.getFeature(position)) ? SHARED_BIAS_SCALE : biasFactor;
                priors[index++] = new Prior(initialValue, BIAS_SCALE_VARIANCE, MIN_BIAS_SCALE);
            }
            for (int position = 0; position < shape.featureCount(); position++) {
                for (int earlier = 0; earlier < position; earlier++) {
                    priors[index++] = createPairPrior(schema, order, earlier, position, pairFactor);
                }
            }
            for (int column = 0; shape.hasDimensionScales() && column < shape.getPaddedDimension(); column++) {
                // Objectives start on disjoint dimensions, and take up the others where their interactions agree.
                int period = Math.min(shape.objectiveCount(), shape.dimension());
                float initialValue = column % period == objective % period ? 1 : 0;
                priors[index++] = new Prior(initialValue, DIMENSION_SCALE_VARIANCE, -MAX_SCALE);
            }
        }
        return priors;
    }

    private static Prior createPairPrior(Schema schema, InputOrder order, int earlier, int position, float factor) {
        int first = order.getFeature(earlier);
        int second = order.getFeature(position);
        boolean isSameSide = order.isSameSide(earlier, position);
        // Shared rows cannot change their sign for one feature alone.
        float minimum = schema.usesOtherTable(first) || schema.usesOtherTable(second) ? -MAX_SCALE : 0;
        float initialValue = isSameSide && order.getRequestFeatureCount() > 0 ? SAME_SIDE_SCALE : 1;
        return new Prior(factor * initialValue, PAIR_SCALE_VARIANCE, minimum);
    }
}
