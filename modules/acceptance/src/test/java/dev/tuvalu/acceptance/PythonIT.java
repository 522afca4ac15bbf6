package dev.tuvalu.acceptance;

import static dev.tuvalu.acceptance.ExternalTools.assumeInstalled;
import static dev.tuvalu.acceptance.ExternalTools.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs the tests of python/tests on the installed wheel, against a cluster with TLS. */
@Timeout(600)
class PythonIT {
    @Test
    void theWheelPassesItsTests(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        assumeInstalled("python3 -c 'import pandas, polars, pyarrow, pytest'");
        String python = PythonPackage.installWheel(directory);
        String config =
                "include file(\"%s\")\n".formatted(ExternalTools.REPOSITORY.resolve("python/tests/cluster.conf"));
        Path configFile = TlsIT.createTlsConfig(directory, config);

        try (var _ = TestCluster.startCluster(
                directory.resolve("cluster"), "--config", configFile, "--set=node.max_warm_up=0s")) {
            CommandResult result =
                    runScript("TUVALU_TEST_DIRECTORY=%s %s -P -m pytest --quiet".formatted(directory, python));

            result.assertSuccess();
            assertThat(result.output()).contains(" passed").doesNotContain("skipped");
        }
    }
}
