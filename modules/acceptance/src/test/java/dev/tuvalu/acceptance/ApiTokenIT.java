package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tuvalu.core.security.SecretFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

@Timeout(600)
class ApiTokenIT {
    private static final String NEW_TOKEN = "a-new-token-of-enough-characters";

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void commandsFollowARotationAndReportAWrongTokenAsOne() throws IOException {
        Path tokenFile = directory.resolve("cluster/api-token");
        Path oldTokenFile = directory.resolve("old-token");
        try (var cluster = TestCluster.startCluster(
                directory.resolve("cluster"),
                "--replicas",
                1,
                "--trainers",
                1,
                "--set",
                "cluster.shards=1",
                "--set",
                "node.max_warm_up=0s")) {
            String oldToken = SecretFiles.readSecret(tokenFile);
            SecretFiles.writePrivateFile(oldTokenFile, oldToken);
            Object[] statusWithOldToken = {
                "status", "--url", cluster.getNode("replica-0").url(), "--api-token-file", oldTokenFile
            };

            SecretFiles.writePrivateFile(tokenFile, NEW_TOKEN + "\n" + oldToken + "\n");
            cluster.runCommand("verify").assertSuccess();
            CommandResult.runTuvalu(statusWithOldToken).assertSuccess();
            assertThat(directory.resolve("cluster/cluster.json"))
                    .content()
                    .contains(NEW_TOKEN)
                    .doesNotContain(oldToken);

            SecretFiles.writePrivateFile(tokenFile, NEW_TOKEN);
            await().atMost(Duration.ofMinutes(1))
                    .untilAsserted(
                            () -> CommandResult.runTuvalu(statusWithOldToken).assertFailure("refused the API token"));
        }
    }
}
