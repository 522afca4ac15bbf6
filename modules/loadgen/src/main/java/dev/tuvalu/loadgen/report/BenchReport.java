package dev.tuvalu.loadgen.report;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.tuvalu.loadgen.BenchSettings;
import dev.tuvalu.loadgen.audit.AuditSample;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The result of a run over all of its generators.
 *
 * @param figures null when the audit failed
 */
public record BenchReport(
        boolean auditPassed,
        List<String> auditFailures,
        BenchSettings settings,
        @JsonUnwrapped @Nullable Figures figures) {
    private static final int MAX_MISMATCH_COUNT = 20;

    /** Rates count the operations that succeeded within the timed interval. */
    public record Figures(
            double eventsPerSecond,
            double scoresPerSecond,
            int healthyReplicas,
            double residentCandidateShare,
            PredictionLog.Summary quality,
            LatencySummary freshnessMs,
            LatencySummary nextSwipeMs,
            LatencySummary ackMs,
            LatencySummary scoreMs,
            LatencySummary generatorLatenessMs,
            List<Double> generatorBusyCores,
            ReplicaSummary replicas,
            UsageSummary servers) {}

    /** Merges one partial report of each generator of a run, and completes the audit. */
    public static BenchReport mergeReports(List<PartialReport> unorderedReports) {
        List<PartialReport> reports = unorderedReports.stream()
                .sorted(Comparator.comparingInt(PartialReport::generatorIndex))
                .toList();
        BenchSettings settings = reports.getFirst().settings();
        for (PartialReport report : reports) {
            checkArgument(
                    report.settings().equals(settings),
                    "Generator %s ran with %s; expected %s",
                    report.generatorIndex(),
                    report.settings(),
                    settings);
        }
        List<Integer> indexes =
                reports.stream().map(PartialReport::generatorIndex).toList();
        checkArgument(
                indexes.equals(
                        IntStream.range(0, settings.generatorCount()).boxed().toList()),
                "The partial reports are of the generators %s; expected each of 0 to %s once",
                indexes,
                settings.generatorCount() - 1);
        List<String> failures = listAuditFailures(settings, reports);
        return new BenchReport(
                failures.isEmpty(), failures, settings, failures.isEmpty() ? computeFigures(settings, reports) : null);
    }

    private static List<String> listAuditFailures(BenchSettings settings, List<PartialReport> reports) {
        var failures = new ArrayList<String>();
        reports.forEach(report -> failures.addAll(report.auditFailures()));
        AuditSample sample = settings.createAuditSample();
        List<Long> actualGrowth = reports.getFirst().actualGrowth();
        if (actualGrowth.size() != sample.getCounterCount()) {
            failures.add("Generator 0 read %d event counts; expected %d"
                    .formatted(actualGrowth.size(), sample.getCounterCount()));
            return failures;
        }
        long[] expected = IntStream.range(0, sample.getCounterCount())
                .mapToLong(counter -> reports.stream()
                        .mapToLong(report -> report.expectedGrowth().get(counter))
                        .sum())
                .toArray();
        long[] actual = actualGrowth.stream().mapToLong(Long::longValue).toArray();
        sample.listMismatches(expected, actual, settings.expiringFeatures()).stream()
                .limit(MAX_MISMATCH_COUNT)
                .forEach(failures::add);
        return failures;
    }

    private static Figures computeFigures(BenchSettings settings, List<PartialReport> reports) {
        List<Measurements> generators =
                reports.stream().map(PartialReport::measurements).toList();
        double eventRate =
                computeRate(generators, Measurements::acknowledgements, settings.seconds()) * settings.batchSize();
        double scoreRate = computeRate(generators, Measurements::scores, settings.seconds());
        // A backlog from the warm-up that drains within the interval must not raise a rate above the offered one.
        return new Figures(
                Math.min(eventRate, (double) settings.eventRate()),
                Math.min(scoreRate, (double) settings.scoreRate()),
                generators.stream()
                        .mapToInt(Measurements::healthyReplicaCount)
                        .min()
                        .orElseThrow(),
                generators.stream()
                        .mapToDouble(Measurements::residentCandidateShare)
                        .average()
                        .orElseThrow(),
                PredictionLog.summarizePredictions(
                        generators.stream().map(Measurements::predictions).toList(),
                        reports.getFirst().initialEventCount()
                                + generators.stream()
                                        .mapToLong(Measurements::warmupEventCount)
                                        .sum()),
                mergeLatencies(generators, Measurements::freshness),
                mergeLatencies(generators, Measurements::nextSwipe),
                mergeLatencies(generators, Measurements::acknowledgements),
                mergeLatencies(generators, Measurements::scores),
                mergeLatencies(generators, Measurements::lateness),
                generators.stream().map(Measurements::busyCores).toList(),
                ReplicaSummary.summarizeReplicas(generators),
                UsageSummary.summarizeNodes(reports.getFirst().nodes(), settings.seconds()));
    }

    private static double computeRate(
            List<Measurements> generators, Function<Measurements, LatencySeries> selector, int seconds) {
        return generators.stream()
                        .map(selector)
                        .mapToDouble(LatencySeries::successCount)
                        .sum()
                / seconds;
    }

    private static LatencySummary mergeLatencies(
            List<Measurements> generators, Function<Measurements, LatencySeries> selector) {
        return LatencySummary.mergeSeries(generators.stream().map(selector).toList());
    }
}
