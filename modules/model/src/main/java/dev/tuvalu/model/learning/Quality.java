package dev.tuvalu.model.learning;

/**
 * Predict-then-learn results. The AUC is NaN until both labels have occurred; the means are NaN without events. A
 * calibrated model's {@code meanPrediction} is close to {@code positiveRate}.
 */
public record Quality(long eventCount, double auc, double logLoss, double meanPrediction, double positiveRate) {}
