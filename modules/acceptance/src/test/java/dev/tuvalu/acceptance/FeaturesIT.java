package dev.tuvalu.acceptance;

import static dev.tuvalu.acceptance.ExternalTools.assumeInstalled;
import static dev.tuvalu.acceptance.ExternalTools.runScript;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.io.Resources;
import dev.tuvalu.api.StringIds;
import dev.tuvalu.client.FeatureValues;
import dev.tuvalu.client.NodeClient;
import dev.tuvalu.client.ScoreRequestBuilder;
import dev.tuvalu.client.TuvaluClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Trains string IDs, lists, a number and two objectives with shell commands, and reads the model through the other interfaces. */
@Timeout(600)
class FeaturesIT {
    private static final JsonMapper JSON = new JsonMapper();
    private static Path directory;
    private static JsonNode evaluation;
    private static JsonNode scores;

    @AutoClose
    private static TestCluster cluster;

    @BeforeAll
    static void runExample(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path temporaryDirectory) throws IOException {
        assumeInstalled("command -v jq && command -v curl");
        directory = temporaryDirectory;
        evaluation = runExampleScript(Resources.toString(Resources.getResource("features/evaluate.txt"), UTF_8));
        String scoreScript = Resources.toString(Resources.getResource("features/score.txt"), UTF_8);
        cluster = TestCluster.startCluster(
                directory.resolve("cluster"), "--config", directory.resolve("feed.conf"), "--set", "cluster.shards=4");
        scores = runExampleScript(scoreScript);
        // The repetition must not train again.
        assertThat(runExampleScript(scoreScript).path("objective_scores")).isEqualTo(scores.path("objective_scores"));
    }

    @Test
    void theExampleEvaluatesAndScoresEachObjective() {
        assertThat(evaluation.at("/objectives/finish/events").asInt()).isEqualTo(3);
        assertThat(evaluation.at("/objectives/like/events").asInt()).isEqualTo(2);
        assertThat(scores.path("scores")).isEqualTo(scores.at("/objective_scores/finish"));
        assertThat(scores.path("objective_scores"))
                .hasSize(2)
                .allMatch(pair -> pair.get(0).asDouble() < pair.get(1).asDouble());
    }

    @Test
    void theClientGetsTheSameScoresFromEveryReplica() throws IOException {
        ScoreRequestBuilder request = new ScoreRequestBuilder(List.of("clip", "author", "category", "tags", "duration"))
                .addRequestValues(new FeatureValues()
                        .setStringIds("user", "tuva")
                        .setIds("hour", 19)
                        .setIds("history", 903, 902, 901, 900))
                .addCandidate(new FeatureValues()
                        .setIds("clip", 904)
                        .setIds("author", 31)
                        .setIds("category", 6)
                        .setStringIds("tags", "pasta")
                        .setNumber("duration", 12.5))
                .addCandidate(new FeatureValues().setIds("clip", 905).setIds("category", 2));
        try (TuvaluClient client = cluster.connectClient()) {
            request.setMinToken(client.createBarrier().join().getToken(), Duration.ofSeconds(30));
        }

        for (String name : List.of("replica-0", "replica-1")) {
            try (NodeClient replica = cluster.connectNode(name)) {
                assertThat(replica.scoreCandidates(request.build())
                                .join()
                                .getObjectiveScores(1)
                                .getScoresList())
                        .containsExactly(
                                scores.at("/objective_scores/like/0").floatValue(),
                                scores.at("/objective_scores/like/1").floatValue());
            }
        }
    }

    @Test
    void aHistoryCountsInTheRowsOfItsTable() throws IOException {
        assertThat(cluster.readRows("trainer-0", "history", List.of(900L, 902L, 903L, 904L))
                        .getEventCountsList())
                .containsExactly(4L, 2L, 1L, 0L);
        assertThat(cluster.readRows("trainer-0", "author", List.of(31L, 0L)).getEventCountsList())
                .containsExactly(2L, 0L);
        cluster.runCommand("verify").assertSuccess();
    }

    @Test
    void aNumberCountsInTheTwoRowsAroundIt() throws IOException {
        // 9 and 14.5 lie between 7 and 15, and 40 between 31 and 63.
        assertThat(cluster.readRows("trainer-0", "duration", List.of(2L, 3L, 4L, 5L, 6L, 7L))
                        .getEventCountsList())
                .containsExactly(0L, 2L, 2L, 1L, 1L, 0L);
    }

    @Test
    void exportHasTheHashAndEveryBiasOfAStringsRow() throws IOException {
        Path file = directory.resolve("users.jsonl");
        cluster.runCommand("export", file, "--feature", "user").assertSuccess();
        JsonNode exported = JSON.readTree(file.toFile());
        JsonNode row = postJson("replica-0", "rows", "{\"feature\": \"user\", \"ids\": [\"tuva\"]}")
                .at("/rows/0");

        assertThat(row.path("id").asText()).isEqualTo("tuva");
        assertThat(exported.path("id_hash").asText()).isEqualTo(Long.toUnsignedString(StringIds.hashId("tuva")));
        for (String field : List.of("bias", "bias_like", "embedding")) {
            assertThat(exported.required(field)).isEqualTo(row.required(field));
        }
    }

    @Test
    void anImportedRowOfAStringIsReadAndDeletedByThatString() throws IOException {
        Path file = directory.resolve("tags.csv");
        cluster.runCommand("export", file, "--feature", "tags").assertSuccess();
        List<String> lines = Files.readAllLines(file);
        Files.write(
                file,
                List.of(
                        lines.getFirst(),
                        Long.toUnsignedString(StringIds.hashId("soup")) + ",,,0.25,-0.5" + ",0".repeat(16)));
        String rowFields = "\"feature\": \"tags\", \"ids\": [\"soup\"]";

        cluster.runCommand("import", file, "--feature", "tags").assertSuccess();
        assertThat(postJson("replica-0", "rows", "{" + rowFields + "}")
                        .at("/rows/0/bias_like")
                        .asDouble())
                .isEqualTo(-0.5);

        JsonNode token = postJson("ingest-0", "rows/delete", "{\"batch_id\": \"d\", " + rowFields + "}")
                .required("token");
        JsonNode rows = postJson(
                "replica-0", "rows", "{\"min_token\": %s, \"max_wait_ms\": 30000, %s}".formatted(token, rowFields));
        assertThat(rows.requiredAt("/rows/0/present").asBoolean()).isFalse();
    }

    @Test
    void theStatusPagePlotsEachObjective() throws IOException {
        try (var browser = new Browser()) {
            browser.openPage(cluster.getNode("replica-0").url() + "/#token="
                    + Files.readString(directory.resolve("cluster/api-token")).strip());

            browser.awaitTexts(
                    "#auc .legend li",
                    texts -> texts.hasSize(2)
                            .anyMatch(text -> text.startsWith("finish"))
                            .anyMatch(text -> text.startsWith("like")));
            assertThat(browser.takeErrors()).isEmpty();
        }
    }

    private static JsonNode postJson(String nodeName, String path, String body) throws IOException {
        return runExampleScript(
                "curl -s -H \"Authorization: Bearer $(cat /tmp/ranker/cluster/api-token)\" %s/v1/%s -d '%s'"
                        .formatted(cluster.getNode(nodeName).url(), path, body));
    }

    /** Returns the last line of the output. */
    private static JsonNode runExampleScript(String script) throws IOException {
        CommandResult result = runScript(script.replace("./tuvalu", CommandResult.LAUNCHER.toString())
                .replace("/tmp/ranker", directory.toString()));
        result.assertSuccess();
        return JSON.readTree(result.output().lines().toList().getLast());
    }
}
