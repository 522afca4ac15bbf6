package dev.tuvalu.loadgen.report;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.tuvalu.loadgen.report.LatencySummary.Percentiles;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Freshness and scoring load by healthy replica, over all generators.
 *
 * @param firstResponseMs the time until the first replica reflected a sampled batch
 * @param medianResponseMs the time until half of the replicas reflected it
 */
public record ReplicaSummary(
        @JsonProperty("first_answer_ms") Percentiles firstResponseMs,
        @JsonProperty("median_answer_ms") Percentiles medianResponseMs,
        List<Replica> nodes) {
    /**
     * One replica.
     *
     * @param slowestSampleShare of the samples at or above the run's freshness p99, the share to which it responded last
     * @param scoreShare the share of the successful scoring requests that it served
     */
    public record Replica(String name, Percentiles freshnessMs, double slowestSampleShare, double scoreShare) {}

    static ReplicaSummary summarizeReplicas(List<Measurements> generators) {
        List<FanOutRecorder.Series> series =
                generators.stream().map(Measurements::fanOut).toList();
        Histogram lastResponses =
                mergeHistograms(series.stream().flatMap(generator -> generator.lastResponses().values().stream()));
        long p99Micros = lastResponses.getValueAtPercentile(99);
        Map<String, Long> scoreCounts = Outcomes.addCounts(
                generators.stream().map(Measurements::scoreCountsByReplica).toList());
        long scoreCount =
                scoreCounts.values().stream().mapToLong(Long::longValue).sum();
        long slowestSampleCount = countValuesFrom(lastResponses, p99Micros);
        List<Replica> replicas = series.stream()
                .flatMap(generator -> generator.responses().keySet().stream())
                .distinct()
                .map(name -> new Replica(
                        name,
                        Percentiles.fromHistogram(mergeGenerators(
                                series, generator -> generator.responses().get(name))),
                        computeShare(
                                countValuesFrom(
                                        mergeGenerators(
                                                series,
                                                generator -> generator
                                                        .lastResponses()
                                                        .get(name)),
                                        p99Micros),
                                slowestSampleCount),
                        computeShare(scoreCounts.getOrDefault(name, 0L), scoreCount)))
                .toList();
        return new ReplicaSummary(
                Percentiles.fromHistogram(mergeGenerators(series, FanOutRecorder.Series::firstResponse)),
                Percentiles.fromHistogram(mergeGenerators(series, FanOutRecorder.Series::medianResponse)),
                replicas);
    }

    private static Histogram mergeGenerators(
            List<FanOutRecorder.Series> series, Function<FanOutRecorder.Series, @Nullable String> selector) {
        return mergeHistograms(series.stream().map(selector).filter(Objects::nonNull));
    }

    private static Histogram mergeHistograms(Stream<String> encodedHistograms) {
        return LatencySeries.addHistograms(
                encodedHistograms.map(LatencySeries::decodeHistogram).toList());
    }

    private static long countValuesFrom(Histogram histogram, long minMicros) {
        return minMicros > histogram.getMaxValue()
                ? 0
                : histogram.getCountBetweenValues(minMicros, histogram.getMaxValue());
    }

    private static double computeShare(long count, long totalCount) {
        return (double) count / Math.max(1, totalCount);
    }
}
