package dev.tuvalu.cli.local;

import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** The outcome of stopping {@code nodeCount} running nodes, of which those in {@code killedNames} did not stop cleanly. */
public record StopResult(int nodeCount, List<String> killedNames) {
    /** The time from SIGTERM after which a node exits, and a command kills it. */
    public static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);

    public void checkNoneKilled() throws IOException {
        if (!killedNames.isEmpty()) {
            throw new IOException(
                    "Killed %s, still running %d s after SIGTERM. The next start counts as one after a crash"
                            .formatted(String.join(", ", killedNames), STOP_TIMEOUT.toSeconds()));
        }
    }
}
