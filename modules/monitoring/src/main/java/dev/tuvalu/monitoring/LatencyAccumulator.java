package dev.tuvalu.monitoring;

import dev.tuvalu.core.proto.Overview;
import dev.tuvalu.core.runtime.LatencyHistogram;
import dev.tuvalu.monitoring.proto.NodeSample.Histogram;
import java.util.Optional;

/** Sums the growth of several nodes' histograms, and estimates percentiles as Prometheus does. Not thread-safe. */
final class LatencyAccumulator {
    private static final double[] BOUNDS_MILLIS = LatencyHistogram.BOUNDS.stream()
            .mapToDouble(bound -> bound.toNanos() / 1e6)
            .toArray();
    private static final int TOTAL_INDEX = BOUNDS_MILLIS.length;

    private final long[] cumulativeCounts = new long[TOTAL_INDEX + 1];
    private double sumMillis;

    /** Ignores a histogram that a restart has reset, or that has the buckets of another release. */
    void addGrowth(Histogram previous, Histogram current) {
        if (previous.getCumulativeCountsCount() != cumulativeCounts.length
                || current.getCumulativeCountsCount() != cumulativeCounts.length
                || current.getCumulativeCounts(TOTAL_INDEX) < previous.getCumulativeCounts(TOTAL_INDEX)) {
            return;
        }
        for (int bucket = 0; bucket < cumulativeCounts.length; bucket++) {
            cumulativeCounts[bucket] += current.getCumulativeCounts(bucket) - previous.getCumulativeCounts(bucket);
        }
        sumMillis += current.getSumMs() - previous.getSumMs();
    }

    /** Returns empty when nothing was measured. */
    Optional<Overview.Latency> computeLatency() {
        long count = cumulativeCounts[TOTAL_INDEX];
        if (count == 0) {
            return Optional.empty();
        }
        return Optional.of(Overview.Latency.newBuilder()
                .setMeanMs(sumMillis / count)
                .setP50Ms(estimateMillis(0.5 * count))
                .setP99Ms(estimateMillis(0.99 * count))
                .build());
    }

    private double estimateMillis(double rank) {
        double lowerMillis = 0;
        long lowerCount = 0;
        for (int bucket = 0; bucket < BOUNDS_MILLIS.length; bucket++) {
            if (cumulativeCounts[bucket] >= rank) {
                double fraction = (rank - lowerCount) / (cumulativeCounts[bucket] - lowerCount);
                return lowerMillis + fraction * (BOUNDS_MILLIS[bucket] - lowerMillis);
            }
            lowerMillis = BOUNDS_MILLIS[bucket];
            lowerCount = cumulativeCounts[bucket];
        }
        return lowerMillis;
    }
}
