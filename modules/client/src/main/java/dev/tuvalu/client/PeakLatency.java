package dev.tuvalu.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * A moving average of one node's latency that jumps to any higher sample (a peak EWMA). Thread-safe.
 *
 * <p>One slow response is enough to divert calls. The estimate decays towards zero without samples, so a node that gets
 * no calls is tried again, after a time that grows with the logarithm of its latency.
 */
final class PeakLatency {
    private static final double DECAY_NANOS = (double) MILLISECONDS.toNanos(500);

    /** Bounds the time for which a node is avoided after a long pause. */
    private static final double MAX_SAMPLE_NANOS = (double) MILLISECONDS.toNanos(2_000);

    private record Estimate(double latencyNanos, long timeNanos) {
        double computeWeight(long nowNanos) {
            return Math.exp(-Math.max(0, nowNanos - timeNanos) / DECAY_NANOS);
        }
    }

    private volatile Estimate estimate;

    PeakLatency(long nowNanos) {
        estimate = new Estimate(0, nowNanos);
    }

    synchronized void recordSample(double latencyNanos, long nowNanos) {
        double sampleNanos = Math.min(latencyNanos, MAX_SAMPLE_NANOS);
        double weight = estimate.computeWeight(nowNanos);
        double averageNanos = estimate.latencyNanos() * weight + sampleNanos * (1 - weight);
        estimate = new Estimate(Math.max(sampleNanos, averageNanos), nowNanos);
    }

    double estimateNanos(long nowNanos) {
        Estimate latest = estimate;
        return latest.latencyNanos() * latest.computeWeight(nowNanos);
    }
}
