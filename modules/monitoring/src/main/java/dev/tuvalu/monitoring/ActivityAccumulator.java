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

    /** Below this count since a trainer's start, the standard error of its AUC exceeds about 0.06. */
    private static final int MIN_QUALITY_EVENT_COUNT = 100;

    private final Map<String, Double> rates = new TreeMap<>();
    private final Map<String, LatencyAccumulator> latencies = new TreeMap<>();
    private final Map<String, QualitySum> qualityByObjective = new TreeMap<>();

    private static final class QualitySum {
        double eventCount;
        double weightedAuc;
        double weightedLogLoss;
    }

    void addInterval(NodeSample previous, NodeSample current, long elapsedNanos) {
        for (String key : current.getCountersMap().keySet()) {
            rates.merge(key, computeGrowth(previous, current, key) * 1e9 / elapsedNanos, Double::sum);
        }
        current.getHistogramsMap()
                .forEach((key, histogram) -> latencies
                        .computeIfAbsent(key, _ -> new LatencyAccumulator())
                        .addGrowth(previous.getHistogramsOrDefault(key, histogram), histogram));
        double eventCount = IDLE_TRAINER_WEIGHT + computeGrowth(previous, current, NodeSampler.TRAINED_EVENTS);
        current.getAucsMap().forEach((objective, auc) -> {
            QualitySum sum = qualityByObjective.computeIfAbsent(objective, _ -> new QualitySum());
            if (!auc.isNaN()
                    && current.getCountersOrDefault(NodeSampler.TRAINED_EVENTS, 0) >= MIN_QUALITY_EVENT_COUNT) {
                sum.eventCount += eventCount;
                sum.weightedAuc += eventCount * auc;
                sum.weightedLogLoss += eventCount * current.getLogLossesOrDefault(objective, Double.NaN);
            }
        });
    }

    Overview.Activity buildActivity() {
        var activity = Overview.Activity.newBuilder().putAllRates(rates);
        latencies.forEach((key, sum) -> sum.computeLatency().ifPresent(latency -> activity.putLatencies(key, latency)));
        qualityByObjective.forEach((name, sum) -> {
            var objective = Overview.Objective.newBuilder().setName(name);
            if (sum.eventCount > 0) {
                objective.setAuc(sum.weightedAuc / sum.eventCount).setLogLoss(sum.weightedLogLoss / sum.eventCount);
            }
            if (!name.isEmpty()) {
                activity.addObjectives(objective);
            } else if (objective.hasAuc()) {
                activity.setAuc(objective.getAuc()).setLogLoss(objective.getLogLoss());
            }
        });
        return activity.build();
    }

    private static double computeGrowth(NodeSample previous, NodeSample current, String key) {
        return Math.max(0, current.getCountersOrDefault(key, 0) - previous.getCountersOrDefault(key, 0));
    }
}
