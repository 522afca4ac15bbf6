package dev.tuvalu.frontend.admission;

import static dev.tuvalu.frontend.ServerFixture.API_TOKEN;
import static dev.tuvalu.frontend.ServerFixture.TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.awaitility.Awaitility.await;

import com.typesafe.config.ConfigFactory;
import dev.tuvalu.core.security.SecretFiles;
import dev.tuvalu.core.security.SecuritySettings;
import dev.tuvalu.core.security.TokenScope;
import dev.tuvalu.frontend.ServerFixture;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokenRotationTest {
    private static final String NEW_TOKEN = "fedcba9876543210fedc";

    @Test
    void acceptsEveryLineAndRevokesTheLastToken(@TempDir Path directory) throws Exception {
        Path tokenFile = directory.resolve("api-token");
        try (var fixture = new ServerFixture(directory, Map.of())) {
            SecretFiles.writePrivateFile(tokenFile, NEW_TOKEN + " \r\n\n" + API_TOKEN + "\n");
            assertThat(getStatusCode(fixture, NEW_TOKEN)).isEqualTo(200);
            assertThat(getStatusCode(fixture, API_TOKEN)).isEqualTo(200);

            SecretFiles.writePrivateFile(tokenFile, NEW_TOKEN);
            await().atMost(TIMEOUT).until(() -> getStatusCode(fixture, API_TOKEN) == 401);
            assertThat(getStatusCode(fixture, NEW_TOKEN)).isEqualTo(200);

            SecretFiles.writePrivateFile(tokenFile, "");
            assertThat(getStatusCode(fixture, "")).isEqualTo(401);
            await().atMost(TIMEOUT).until(() -> getStatusCode(fixture, NEW_TOKEN) == 401);

            SecretFiles.writePrivateFile(tokenFile, NEW_TOKEN);
            await().atMost(TIMEOUT).until(() -> getStatusCode(fixture, NEW_TOKEN) == 200);
            assertThat(getStatusCode(fixture, API_TOKEN)).isEqualTo(401);

            Files.delete(tokenFile);
            await().atMost(TIMEOUT).until(() -> getStatusCode(fixture, NEW_TOKEN) == 401);
        }
    }

    @Test
    void keepsTheTokensOfAFileThatIsBlankAtNoTwoConsecutivePolls(@TempDir Path directory) {
        Path tokenFile = directory.resolve("api-token");
        SecretFiles.writePrivateFile(tokenFile, API_TOKEN);
        var access = new AccessControl(
                SecuritySettings.fromConfig(
                        ConfigFactory.parseMap(Map.of("security.api_token_file", tokenFile.toString()))
                                .withFallback(ConfigFactory.defaultReference())),
                true);
        ThrowingCallable call = () -> access.checkScope(TokenScope.ADMIN, "Bearer " + API_TOKEN);

        for (String content : List.of("", API_TOKEN, "")) {
            SecretFiles.writePrivateFile(tokenFile, content);
            access.pollFile();
            assertThatCode(call).doesNotThrowAnyException();
        }
        access.pollFile();

        assertThatCode(call).hasMessageContaining("not this cluster's API token");
    }

    @Test
    void ignoresCommentsAndAByteOrderMark(@TempDir Path directory) throws Exception {
        try (var fixture = new ServerFixture(directory, Map.of())) {
            SecretFiles.writePrivateFile(
                    directory.resolve("api-token"),
                    "\uFEFF" + NEW_TOKEN + " # scoring\r\n# production API tokens\r\n#" + API_TOKEN
                            + "\r\n0123456789#abcdef");

            assertThat(getStatusCode(fixture, NEW_TOKEN)).isEqualTo(200);
            assertThat(getStatusCode(fixture, "0123456789#abcdef")).isEqualTo(200);
            assertThat(getStatusCode(fixture, "# production API tokens")).isEqualTo(401);
            assertThat(getStatusCode(fixture, "#" + API_TOKEN)).isEqualTo(401);
            assertThat(getStatusCode(fixture, API_TOKEN)).isEqualTo(401);
        }
    }

    @Test
    void revokesButGrantsNothingWhenTheFileIsNotPrivate(@TempDir Path directory) throws Exception {
        Path tokenFile = directory.resolve("api-token");
        String exposedToken = "exposed-0123456789";
        try (var fixture = new ServerFixture(directory, Map.of())) {
            SecretFiles.writePrivateFile(tokenFile, NEW_TOKEN + "\n" + API_TOKEN);
            assertThat(getStatusCode(fixture, NEW_TOKEN)).isEqualTo(200);

            Path replacement = Files.writeString(directory.resolve("replacement"), NEW_TOKEN + "\n" + exposedToken);
            Files.setPosixFilePermissions(replacement, PosixFilePermissions.fromString("rw-r--r--"));
            Files.move(replacement, tokenFile, StandardCopyOption.ATOMIC_MOVE);

            await().atMost(TIMEOUT).until(() -> getStatusCode(fixture, API_TOKEN) == 401);
            assertThat(getStatusCode(fixture, NEW_TOKEN)).isEqualTo(200);
            assertThat(getStatusCode(fixture, exposedToken)).isEqualTo(401);
            await().atMost(TIMEOUT)
                    .until(() -> fixture.metrics
                                    .get("tuvalu.api.token.file.invalid")
                                    .gauge()
                                    .value()
                            == 1);
        }
    }

    private static int getStatusCode(ServerFixture fixture, String token) throws Exception {
        return fixture.sendRequest(fixture.createRequest("/v1/status").header("Authorization", "Bearer " + token))
                .statusCode();
    }
}
