package dev.tuvalu.cli.status;

import dev.tuvalu.api.v1.ClusterHealth;
import java.util.List;
import java.util.stream.Collectors;

/** The cluster's verdict and its reasons, as the commands print them. */
public record HealthSummary(String verdict, List<Reason> reasons) {
    record Reason(String cause, String severity, String message) {}

    public static HealthSummary fromHealth(ClusterHealth health) {
        return new HealthSummary(
                health.getVerdict(),
                health.getReasonsList().stream()
                        .map(reason -> new Reason(reason.getCause(), reason.getSeverity(), reason.getMessage()))
                        .toList());
    }

    public String formatText() {
        return "The cluster is " + verdict + (reasons.isEmpty() ? "." : ":")
                + reasons.stream()
                        .map(reason -> "\n  %-8s  %s".formatted(reason.severity(), reason.message()))
                        .collect(Collectors.joining());
    }
}
