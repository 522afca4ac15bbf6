package dev.tuvalu.model;

/**
 * The multiple of its label's mean weight with which an event counts at most in one objective's gradients. A low limit biases the predictions of
 * sampled events, and a high one lets one outlier move all predictions. But sampled events recur, so each heavy event raises the limit for the next
 * ones. This is a cache of one worker: a new one undercounts its first seven heavy events at most. Not thread-safe.
 */
public final class WeightLimit {
    private static final double MIN_RATIO = 8;
    private static final double MAX_RATIO = 1024;

    /** The limit rises to this multiple of the highest ratio that has counted. */
    private static final double GROWTH_FACTOR = 2;

    /** Halves the limit in 131,072 batches, which are 22 minutes of default ticks. */
    private static final double DECAY_PER_BATCH = StrictMath.pow(0.5, 0x1p-17);

    private double maxRatio = MIN_RATIO;

    public double getMaxRatio() {
        return maxRatio;
    }

    public void startBatch() {
        maxRatio = Math.max(MIN_RATIO, maxRatio * DECAY_PER_BATCH);
    }

    /** Takes the highest ratio with which one of a block's events has counted. */
    public void recordRatio(double ratio) {
        maxRatio = Math.max(maxRatio, Math.min(MAX_RATIO, GROWTH_FACTOR * ratio));
    }
}
