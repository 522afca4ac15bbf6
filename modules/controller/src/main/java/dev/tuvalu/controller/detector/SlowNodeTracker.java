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
 *   <li>While the role is busy, a probation lasts several periods if its symptom has persisted or recurred, because only
 *       the return of the node's work would show that symptom again.
 *   <li>Beyond the {@link SpareCapacity} only a blocked node becomes slow, and a probation ends after a fifth of its period.
 *   <li>{@code SLOW_WORK} is the mildest symptom, so it needs measured capacity, or replaces a node whose period has passed.
 *   <li>The nodes are never all slow.
 * </ul>
 */
final class SlowNodeTracker {
    private static final long MIN_PROBATION_NANOS = TimeUnit.SECONDS.toNanos(15);
    private static final long MIN_UNRESPONSIVE_PROBATION_NANOS = MIN_PROBATION_NANOS / 8;
    private static final long MAX_PROBATION_NANOS = 32 * MIN_PROBATION_NANOS;
    private static final double MIN_ELAPSED_PERIODS = 0.2;
    private static final int EXTENDED_PERIODS = 8;

    /** A node that stays healthy for this many of its probation periods starts at the shortest one again. */
    private static final int PERIODS_UNTIL_RESET = 10;

    private static final class Probation {
        long startNanos;
        long durationNanos;
        boolean active;
        boolean isExtended;

        boolean hasEnded(boolean isBusy, long nowNanos) {
            long periodCount = isBusy && isExtended ? EXTENDED_PERIODS : 1;
            return nowNanos - startNanos >= Math.min(periodCount * durationNanos, MAX_PROBATION_NANOS);
        }

        double countElapsedPeriods(long nowNanos) {
            return (double) (nowNanos - startNanos) / (double) durationNanos;
        }
    }

    private final Map<String, Probation> probations = new LinkedHashMap<>();

    /** Returns the slow ones of the live {@code names}. */
    Set<String> updateSlowNames(
            Set<String> names, Map<String, FailureReason> failureReasons, SpareCapacity capacity, long nowNanos) {
        long spareCount = capacity.maxCount();
        probations.values().removeIf(probation -> probation.countElapsedPeriods(nowNanos) > PERIODS_UNTIL_RESET);
        probations.values().forEach(probation -> probation.active &= !probation.hasEnded(capacity.isBusy(), nowNanos));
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
            if (reason != FailureReason.SLOW_WORK && slow.size() < spareCount + recovered.size()) {
                startProbation(name, reason, nowNanos);
            }
        });
        recovered.stream().limit(Math.max(0, slow.size() - spareCount)).forEach(probation -> probation.active = false);
        failureReasons.forEach((name, reason) -> {
            if (reason == FailureReason.SLOW_WORK && !slow.containsKey(name)) {
                if (slow.size() == capacity.measuredCount()) {
                    recovered.stream()
                            .filter(probation -> probation.active && probation.countElapsedPeriods(nowNanos) >= 1)
                            .findFirst()
                            .ifPresent(probation -> probation.active = false);
                }
                if (slow.size() < capacity.measuredCount()) {
                    startProbation(name, reason, nowNanos);
                }
            }
        });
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
        boolean isRecurrence = !probation.active && probation.durationNanos >= MIN_PROBATION_NANOS;
        probation.isExtended = (probation.active && probation.isExtended)
                || (isRecurrence && reason != FailureReason.UNRESPONSIVE)
                || reason == FailureReason.SLOW_WORK
                || reason == FailureReason.SLOW_APPENDS;
        probation.durationNanos = Math.clamp(
                (probation.active ? 1 : 2) * probation.durationNanos,
                reason == FailureReason.UNRESPONSIVE ? MIN_UNRESPONSIVE_PROBATION_NANOS : MIN_PROBATION_NANOS,
                MAX_PROBATION_NANOS);
        probation.startNanos = nowNanos;
        probation.active = true;
    }
}
