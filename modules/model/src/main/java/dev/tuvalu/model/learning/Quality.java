package dev.tuvalu.model.learning;

/**
 * Predict-then-learn results, with labels and predictions from 0 to 1. The AUC is NaN until two labels differ; the means are NaN without events. A
 * calibrated model's {@code meanPrediction} is close to {@code positiveRate}, which is the mean label.
 *
 * @param auc the share of pairs in which the higher label has the higher prediction; a pair counts by the difference of its labels
 */
public record Quality(
        long eventCount, double auc, double logLoss, double rmse, double meanPrediction, double positiveRate) {}
