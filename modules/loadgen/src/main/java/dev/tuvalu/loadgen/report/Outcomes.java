package dev.tuvalu.loadgen.report;

import dev.tuvalu.api.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Counts the unusual outcomes of the operations that were due in the timed interval.
 *
 * @param hedges the attempts that started while an earlier one was pending
 * @param errorsByCode the failed operations, by the API's error code or {@link LatencyRecorder#NOT_SENT}
 * @param failedAttemptsByCode the failed attempts, those that were retried included
 */
public record Outcomes(
        long hedges, SortedMap<String, Long> errorsByCode, SortedMap<String, Long> failedAttemptsByCode) {
    static Outcomes mergeOutcomes(List<Outcomes> parts) {
        return new Outcomes(
                parts.stream().mapToLong(Outcomes::hedges).sum(),
                addCounts(parts.stream().map(Outcomes::errorsByCode).toList()),
                addCounts(parts.stream().map(Outcomes::failedAttemptsByCode).toList()));
    }

    static SortedMap<String, Long> addCounts(List<? extends Map<String, Long>> parts) {
        var sums = new TreeMap<String, Long>();
        parts.forEach(part -> part.forEach((key, count) -> sums.merge(key, count, Long::sum)));
        return sums;
    }

    long countRefusals() {
        return failedAttemptsByCode.getOrDefault(ErrorCode.OVERLOADED.name(), 0L);
    }
}
