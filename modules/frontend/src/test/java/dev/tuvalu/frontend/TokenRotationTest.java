package dev.tuvalu.frontend;

import static dev.tuvalu.frontend.ServerFixture.API_TOKEN;
import static dev.tuvalu.frontend.ServerFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tuvalu.core.security.SecretFiles;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokenRotationTest {
    private static final String NEW_TOKEN = "fedcba9876543210fedc";

    @Test
    void acceptsEveryLineAndKeepsTheTokensWhileTheFileIsInvalid(@TempDir Path directory) throws Exception {
        Path tokenFile = directory.resolve("api-token");
        try (var fixture = new ServerFixture(directory, Map.of())) {
            SecretFiles.writePrivateFile(tokenFile, NEW_TOKEN + " \r\n\n" + API_TOKEN + "\n");
            assertThat(getStatusCode(fixture, NEW_TOKEN)).isEqualTo(200);
            assertThat(getStatusCode(fixture, API_TOKEN)).isEqualTo(200);

            SecretFiles.writePrivateFile(tokenFile, "");
            assertThat(getStatusCode(fixture, "")).isEqualTo(401);
            await().during(Duration.ofMillis(1500))
                    .atMost(TIMEOUT)
                    .until(() -> getStatusCode(fixture, API_TOKEN) == 200);

            SecretFiles.writePrivateFile(tokenFile, NEW_TOKEN);
            await().atMost(TIMEOUT).until(() -> getStatusCode(fixture, API_TOKEN) == 401);
            assertThat(getStatusCode(fixture, NEW_TOKEN)).isEqualTo(200);
        }
    }

    private static int getStatusCode(ServerFixture fixture, String token) throws Exception {
        return fixture.sendRequest(fixture.createRequest("/v1/status").header("Authorization", "Bearer " + token))
                .statusCode();
    }
}
