package dev.tuvalu.cli;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import picocli.CommandLine.Option;

/** The time for which a command outlasts failures of the cluster. */
final class TimeoutOption {
    @Option(
            names = "--timeout",
            paramLabel = "SECONDS",
            description = "How long to wait for nodes that make no progress. Default: ${DEFAULT-VALUE}.")
    private int timeoutSeconds = 300;

    Duration getTimeout() {
        checkArgument(timeoutSeconds > 0, "--timeout is %s; expected a positive number", timeoutSeconds);
        return Duration.ofSeconds(timeoutSeconds);
    }
}
