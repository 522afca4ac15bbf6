package dev.tuvalu.cli;

import java.time.Duration;
import picocli.CommandLine.Option;

/** The time for which a command outlasts failures of the cluster. */
final class TimeoutOption {
    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "How long to wait for trainers or replicas that make no progress. Default: ${DEFAULT-VALUE}.")
    private int timeoutSeconds = 300;

    Duration getTimeout() {
        return Duration.ofSeconds(timeoutSeconds);
    }
}
