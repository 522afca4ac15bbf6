package dev.tuvalu.loadgen.report;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.ImmutableMap;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.loadgen.report.BenchReport.Figures;
import dev.tuvalu.loadgen.report.LatencySummary.Percentiles;
import dev.tuvalu.loadgen.report.ReplicaSummary.Replica;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Prints a report's main figures for a terminal. */
public final class ReportPrinter {
    private static final String LATENCY_ROW = "%-18s %11s %8s %8s %8s %8s %14s %8s %9s%n";
    private static final int LISTED_REPLICA_COUNT = 4;

    private ReportPrinter() {}

    public static void printReport(BenchReport report, PrintWriter output) {
        Figures figures = report.figures();
        if (figures == null) {
            output.println("The audit FAILED, so the run has no figures:");
            report.auditFailures().forEach(failure -> output.println("  " + failure));
            return;
        }
        output.printf(
                "The audit passed. %,.0f events/s and %,.0f scoring requests/s on %d replicas; %.1f%% of candidates resident.%n%n",
                figures.eventsPerSecond(),
                figures.scoresPerSecond(),
                figures.healthyReplicas(),
                100 * figures.residentCandidateShare());
        output.printf(LATENCY_ROW, "ms", "count", "p50", "p99", "p99.9", "max", "worst 10 s p99", "errors", "refusals");
        var latencies = ImmutableMap.of(
                "freshness",
                figures.freshnessMs(),
                "next swipe",
                figures.nextSwipeMs(),
                "acknowledgement",
                figures.ackMs(),
                "scoring",
                figures.scoreMs(),
                "generator lateness",
                figures.generatorLatenessMs());
        latencies.forEach((name, summary) -> printLatencies(name, summary, output));
        output.println();
        latencies.forEach((name, summary) -> printFailures(name, summary.outcomes(), output));
        printAdmittedScores(figures.scoreMs(), output);
        printRouting(figures, output);
        printFanOut(figures.replicas(), output);
        output.printf(
                "Predict-then-learn AUC %s on %,d sampled events, after %,d earlier events; hidden model %s.%n",
                formatNumber(figures.quality().auc(), 4),
                figures.quality().events(),
                figures.quality().earlierEvents(),
                formatNumber(figures.quality().hiddenModelAuc(), 4));
        DoubleSummaryStatistics cores = figures.generatorBusyCores().stream()
                .mapToDouble(Double::doubleValue)
                .summaryStatistics();
        output.printf(
                "%d generators: %.1f busy cores, at most %.1f each.%n",
                cores.getCount(), cores.getSum(), cores.getMax());
        printUsage(figures.servers(), output);
    }

    private static void printLatencies(String name, LatencySummary summary, PrintWriter output) {
        Percentiles overall = summary.overall();
        output.printf(
                LATENCY_ROW,
                name,
                overall.count(),
                formatNumber(overall.p50(), 1),
                formatNumber(overall.p99(), 1),
                formatNumber(overall.p999(), 1),
                formatNumber(overall.max(), 1),
                formatNumber(summary.worstWindow().percentiles().p99(), 1),
                overall.errors(),
                summary.refusals());
    }

    private static void printFailures(String name, Outcomes outcomes, PrintWriter output) {
        if (!outcomes.errorsByCode().isEmpty()
                || !outcomes.failedAttemptsByCode().isEmpty()) {
            output.printf(
                    "Errors of %s: %s; failed attempts: %s.%n",
                    name, outcomes.errorsByCode(), outcomes.failedAttemptsByCode());
        }
    }

    private static void printAdmittedScores(LatencySummary scores, PrintWriter output) {
        Percentiles overall = scores.overall();
        if (overall.errors() > 0) {
            output.printf(
                    "Scoring: %,d served, with a p99 of %s ms, and %s in the worst 10 s; %,d refused; %,d other errors.%n",
                    overall.count() - overall.errors(),
                    formatNumber(overall.successP99(), 1),
                    formatNumber(scores.worstSuccessWindow().percentiles().successP99(), 1),
                    countRefusedRequests(scores),
                    overall.errors() - countRefusedRequests(scores));
        }
    }

    private static long countRefusedRequests(LatencySummary scores) {
        return scores.outcomes().errorsByCode().getOrDefault(ErrorCode.OVERLOADED.name(), 0L);
    }

    private static void printRouting(Figures figures, PrintWriter output) {
        long requestCount = figures.scoreMs().overall().count();
        if (requestCount == 0) {
            return;
        }
        List<Replica> replicas = sortReplicas(figures.replicas(), Replica::scoreShare);
        output.printf(
                "Scoring: %.1f hedges per 100 requests. A replica served from %.2f%% (%s) to %.2f%% (%s); even is %.2f%%.%n",
                100.0 * figures.scoreMs().outcomes().hedges() / requestCount,
                100 * replicas.getFirst().scoreShare(),
                replicas.getFirst().name(),
                100 * replicas.getLast().scoreShare(),
                replicas.getLast().name(),
                100.0 / replicas.size());
    }

    private static void printFanOut(ReplicaSummary summary, PrintWriter output) {
        if (summary.firstResponseMs().count() == 0) {
            return;
        }
        output.printf(
                "Freshness p50/p99 until the first replica %s, and until half of the replicas %s.%n",
                formatPercentiles(summary.firstResponseMs()), formatPercentiles(summary.medianResponseMs()));
        List<Replica> replicas = sortReplicas(
                summary, replica -> requireNonNullElse(replica.freshnessMs().p99(), 0.0));
        output.printf(
                "Freshness p50/p99 of the best replica %s, the median one %s, and the worst: %s.%n",
                formatPercentiles(replicas.getFirst().freshnessMs()),
                formatPercentiles(replicas.get(replicas.size() / 2).freshnessMs()),
                listHighest(replicas, replica -> formatPercentiles(replica.freshnessMs())));
        output.printf(
                "Last to respond in the slowest 1%% of the samples: %s.%n",
                listHighest(
                        sortReplicas(summary, Replica::slowestSampleShare),
                        replica -> formatNumber(100 * replica.slowestSampleShare(), 0) + "%"));
    }

    private static List<Replica> sortReplicas(ReplicaSummary summary, ToDoubleFunction<Replica> key) {
        return summary.nodes().stream().sorted(Comparator.comparingDouble(key)).toList();
    }

    private static String listHighest(List<Replica> ascendingReplicas, Function<Replica, String> formatter) {
        return ascendingReplicas.reversed().stream()
                .limit(LISTED_REPLICA_COUNT)
                .map(replica -> replica.name() + " " + formatter.apply(replica))
                .collect(Collectors.joining(", "));
    }

    private static String formatPercentiles(Percentiles percentiles) {
        return formatNumber(percentiles.p50(), 1) + "/" + formatNumber(percentiles.p99(), 1);
    }

    private static void printUsage(UsageSummary usage, PrintWriter output) {
        usage.roles()
                .forEach((name, role) -> output.printf(
                        "%d %s nodes: %.1f busy cores; internal traffic %.0f MB/s out and %.0f MB/s in.%n",
                        role.nodeCount(), name, role.busyCores(), role.sentMbPerSecond(), role.receivedMbPerSecond()));
        usage.stageMeanMs().forEach((stage, millis) -> output.printf("Stage %s: mean %.1f ms.%n", stage, millis));
    }

    private static String formatNumber(@Nullable Double value, int decimalCount) {
        return value == null ? "-" : String.format(Locale.ROOT, "%." + decimalCount + "f", value);
    }
}
