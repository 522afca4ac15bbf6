package dev.tuvalu.controller.detector;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Decides which nodes of one role count as slow, and for how long.
 *
 * <ul>
 *   <li>A node is slow until it has had no symptom for a probation period. A node without work may show no symptom, so
 *       the period doubles each time. An unresponsive node may have had a single stall, so its first period is short.
 *   <li>A role can spare a third of its nodes, or one of two. Beyond that only a blocked node becomes slow, and a
 *       probation ends after a fifth of its period.
 *   <li>The nodes are never all slow.
 * </ul>
 */
final class SlowNodeTracker {
    private static final long MIN_PROBATION_NANOS = TimeUnit.SECONDS.toNanos(15);
    private static final long MIN_UNRESPONSIVE_PROBATION_NANOS = MIN_PROBATION_NANOS / 8;
    private static final long MAX_PROBATION_NANOS = 32 * MIN_PROBATION_NANOS;
    private static final double MIN_ELAPSED_PERIODS = 0.2;

    /** A node that stays healthy for this many of its probation periods starts at the shortest one again. */
    private static final int PERIODS_UNTIL_RESET = 10;

    private static final class Probation {
        long startNanos;
        long durationNanos;
        boolean active;

        double countElapsedPeriods(long nowNanos) {
            return (double) (nowNanos - startNanos) / (double) durationNanos;
        }
    }

    private final Map<String, Probation> probations = new LinkedHashMap<>();

    /** Returns the slow ones of the live {@code names}. {@code spareCount} is how many of them the role can spare. */
    Set<String> updateSlowNames(
            Set<String> names, Map<String, FailureReason> failureReasons, long spareCount, long nowNanos) {
        probations.values().removeIf(probation -> probation.countElapsedPeriods(nowNanos) > PERIODS_UNTIL_RESET);
        probations.values().forEach(probation -> probation.active &= probation.countElapsedPeriods(nowNanos) < 1);
        Map<String, Probation> slow =
                Maps.filterEntries(probations, entry -> entry.getValue().active && names.contains(entry.getKey()));
        failureReasons.forEach((name, reason) -> {
            if (slow.containsKey(name) || reason.isBlocking()) {
                startProbation(name, reason, nowNanos);
            }
        });
        double minPeriods = slow.size() < names.size() ? MIN_ELAPSED_PERIODS : 0;
        List<Probation> recovered = slow.values().stream()
                .filter(probation -> probation.countElapsedPeriods(nowNanos) > minPeriods)
                .sorted(Comparator.comparingDouble(probation -> -probation.countElapsedPeriods(nowNanos)))
                .toList();
        failureReasons.forEach((name, reason) -> {
            if (slow.size() < spareCount + recovered.size()) {
                startProbation(name, reason, nowNanos);
            }
        });
        recovered.stream().limit(Math.max(0, slow.size() - spareCount)).forEach(probation -> probation.active = false);
        Set<String> avoided = slow.size() < names.size()
                ? slow.keySet()
                : Maps.filterValues(failureReasons, FailureReason::isBlocking).keySet();
        return avoided.size() < names.size() ? ImmutableSet.copyOf(avoided) : ImmutableSet.of();
    }

    /** Ends the node's probation, and makes its next one the shortest. */
    void resetNode(String name) {
        probations.remove(name);
    }

    private void startProbation(String name, FailureReason reason, long nowNanos) {
        Probation probation = probations.computeIfAbsent(name, _ -> new Probation());
        probation.durationNanos = Math.clamp(
                (probation.active ? 1 : 2) * probation.durationNanos,
                reason == FailureReason.UNRESPONSIVE ? MIN_UNRESPONSIVE_PROBATION_NANOS : MIN_PROBATION_NANOS,
                MAX_PROBATION_NANOS);
        probation.startNanos = nowNanos;
        probation.active = true;
    }
}
