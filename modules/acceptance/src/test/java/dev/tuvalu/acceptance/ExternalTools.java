package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Path;

/** Runs programs that a developer's machine may lack. */
final class ExternalTools {
    static final Path REPOSITORY = Path.of("../..").toAbsolutePath().normalize();

    /** Continuous integration sets this variable, which turns a skipped test into a failed one. */
    private static final String REQUIRE_TOOLS_VARIABLE = "TUVALU_REQUIRE_TOOLS";

    private ExternalTools() {}

    /** Skips the calling test unless {@code probeScript} succeeds. */
    static void assumeInstalled(String probeScript) throws IOException {
        boolean isInstalled = runScript(probeScript).exitStatus() == 0;
        if (System.getenv(REQUIRE_TOOLS_VARIABLE) != null) {
            assertThat(isInstalled).as(probeScript).isTrue();
        }
        assumeTrue(isInstalled, "A tool is not installed: " + probeScript);
    }

    /** Runs a Bash script in the repository's root, up to its first failing command. */
    static CommandResult runScript(String script) throws IOException {
        return CommandResult.runProcess(
                new ProcessBuilder("bash", "-euo", "pipefail", "-c", script).directory(REPOSITORY.toFile()));
    }
}
