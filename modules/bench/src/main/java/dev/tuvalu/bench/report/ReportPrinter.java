package dev.tuvalu.bench.report;

import dev.tuvalu.bench.report.BenchReport.Figures;
import dev.tuvalu.bench.report.LatencySummary.Percentiles;
import java.io.PrintWriter;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Prints a report's main figures for a terminal. */
public final class ReportPrinter {
    private static final String LATENCY_ROW = "%-18s %11s %8s %8s %8s %8s %14s %8s %9s%n";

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
        printLatencies("freshness", figures.freshnessMs(), output);
        printLatencies("acknowledgement", figures.ackMs(), output);
        printLatencies("scoring", figures.scoreMs(), output);
        printLatencies("generator lateness", figures.generatorLatenessMs(), output);
        output.printf(
                "%nPredict-then-learn AUC %s on %,d events; hidden model %s.%n",
                formatNumber(figures.quality().auc(), 4),
                figures.quality().events(),
                formatNumber(figures.quality().hiddenModelAuc(), 4));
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
