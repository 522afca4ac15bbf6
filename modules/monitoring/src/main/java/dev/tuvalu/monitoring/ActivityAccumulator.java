package dev.tuvalu.monitoring;

import dev.tuvalu.core.proto.Overview;
import dev.tuvalu.monitoring.proto.NodeSample;
import java.util.Map;
import java.util.TreeMap;

/**
 * Sums what nodes did between two samples. Differences are taken per node, so a node that joins, leaves or restarts
 * causes no spike. Not thread-safe.
 */
final class ActivityAccumulator {
    /** Keeps the quality of the latest events visible in an interval without any. */
    private static final double IDLE_TRAINER_WEIGHT = 1e-9;

    private final Map<String, Double> rates = new TreeMap<>();
    private final Map<String, LatencyAccumulator> latencies = new TreeMap<>();
    private double predictedEventCount;
    private double weightedAucSum;
    private double weightedLogLossSum;

    void addInterval(NodeSample previous, NodeSample current, long elapsedNanos) {
        for (String key : current.getCountersMap().keySet()) {
            rates.merge(key, computeGrowth(previous, current, key) * 1e9 / elapsedNanos, Double::sum);
        }
        current.getHistogramsMap()
                .forEach((key, histogram) -> latencies
                        .computeIfAbsent(key, _ -> new LatencyAccumulator())
                        .addGrowth(previous.getHistogramsOrDefault(key, histogram), histogram));
        if (!Double.isNaN(current.getAuc())) {
            double eventCount = IDLE_TRAINER_WEIGHT + computeGrowth(previous, current, NodeSampler.TRAINED_EVENTS);
            predictedEventCount += eventCount;
            weightedAucSum += eventCount * current.getAuc();
            weightedLogLossSum += eventCount * current.getLogLoss();
        }
    }

    Overview.Activity buildActivity() {
        var activity = Overview.Activity.newBuilder().putAllRates(rates);
        latencies.forEach((key, sum) -> sum.computeLatency().ifPresent(latency -> activity.putLatencies(key, latency)));
        if (predictedEventCount > 0) {
            activity.setAuc(weightedAucSum / predictedEventCount).setLogLoss(weightedLogLossSum / predictedEventCount);
        }
        return activity.build();
    }

    private static double computeGrowth(NodeSample previous, NodeSample current, String key) {
        return Math.max(0, current.getCountersOrDefault(key, 0) - previous.getCountersOrDefault(key, 0));
    }
}
