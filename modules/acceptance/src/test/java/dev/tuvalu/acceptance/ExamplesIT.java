package dev.tuvalu.acceptance;

import static dev.tuvalu.acceptance.ExternalTools.assumeInstalled;
import static dev.tuvalu.acceptance.ExternalTools.runScript;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The documented ways to call a cluster without the Java client. */
@Timeout(600)
class ExamplesIT {
    private static final int DEFAULT_BASE_PORT = 7400;

    private static Path directory;

    @AutoClose
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path parent) throws IOException {
        directory = parent.resolve("cluster");
        cluster = TestCluster.startCluster(directory, "--set", "cluster.shards=4");
    }

    @Test
    void theCurlCommandsOfTheReadmeScoreASkippedClipLower() throws IOException {
        assumeInstalled("command -v jq && curl --help all | grep -e --json");
        String example =
                listMatches("(?s)```sh\n(.*?)```", Files.readString(ExternalTools.REPOSITORY.resolve("README.md")))
                        .stream()
                        .filter(block -> block.contains("curl"))
                        .findFirst()
                        .orElseThrow();
        int portOffset = cluster.getNode("coordinator-0").port() - DEFAULT_BASE_PORT;
        String script = Pattern.compile("(?<=127\\.0\\.0\\.1:)\\d+")
                .matcher(example.replaceAll("(?m)^\\./tuvalu (up|down) --dir /tmp/feed$", ""))
                .replaceAll(port -> Integer.toString(Integer.parseInt(port.group()) + portOffset))
                .replace("/tmp/feed", directory.toString());

        CommandResult result = runScript(script);

        result.assertSuccess();
        JsonNode response = new JsonMapper().readTree(result.output());
        assertThat(response.path("token_reflected").asBoolean())
                .as("%s", result)
                .isTrue();
        assertThat(response.at("/scores/0").asDouble())
                .isLessThan(response.at("/scores/1").asDouble());
    }

    @Test
    void thePythonExampleLowersTheScoreOfTheSkippedClip() throws IOException {
        assumeInstalled("python3 -c 'import grpc_tools'");

        CommandResult result = runScript("""
                examples/python/generate-stubs
                python3 examples/python/send_and_score.py --ingest %s --replica %s --api-token-file %s/api-token
                """.formatted(getAddress("ingest-0"), getAddress("replica-0"), directory));

        result.assertSuccess();
        List<Double> scores = listMatches("cooking ([\\d.]+)", result.output()).stream()
                .map(Double::valueOf)
                .toList();
        assertThat(scores.getLast()).isLessThan(scores.getFirst());
        assertThat(result.output()).contains("token reflected: True");
    }

    @Test
    void grpcurlChecksHealthAndListsServicesOnEveryRole() throws IOException {
        assumeInstalled("command -v grpcurl");

        for (String node : List.of("ingest-0", "trainer-0", "replica-0")) {
            String grpcurl = "grpcurl -plaintext " + getAddress(node);
            assertThat(runScript(grpcurl + " grpc.health.v1.Health/Check").output())
                    .contains("\"SERVING\"");
            assertThat(runScript(grpcurl + " list").output()).contains("tuvalu.v1.Ingest", "tuvalu.v1.Scoring");
        }
    }

    @Test
    void grpcurlCallsAMethodByReflectionOnlyWithTheApiToken() throws IOException {
        assumeInstalled("command -v grpcurl");
        String call = "-plaintext -d '{\"feature\": \"clip\", \"ids\": [7]}' %s tuvalu.v1.Rows/GetRows"
                .formatted(getAddress("replica-0"));

        CommandResult authorized =
                runScript("grpcurl -H \"authorization: Bearer $(cat %s/api-token)\" %s".formatted(directory, call));

        authorized.assertSuccess();
        assertThat(new JsonMapper().readTree(authorized.output()).path("embeddings"))
                .hasSize(16);
        assertThat(runScript("grpcurl " + call).errorOutput()).contains("Unauthenticated");
    }

    private static String getAddress(String nodeName) throws IOException {
        return URI.create(cluster.getNode(nodeName).url()).getAuthority();
    }

    private static List<String> listMatches(String pattern, String text) {
        return Pattern.compile(pattern)
                .matcher(text)
                .results()
                .map(match -> match.group(1))
                .toList();
    }
}
