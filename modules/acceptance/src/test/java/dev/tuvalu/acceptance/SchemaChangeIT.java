package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.tuvalu.client.EventBatchBuilder;
import dev.tuvalu.client.ScoreRequestBuilder;
import dev.tuvalu.client.TuvaluClient;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Takes one cluster of the default schema through appended features and objectives, a disabled feature, restores and a restart. */
@Timeout(600)
class SchemaChangeIT {
    private static final JsonMapper JSON = new JsonMapper();
    private static final String FIRST_CHANGE = """
        model.features = [user, clip, author, category, tags, hour]
        model.objectives = [finish, like]
        features.tags { optional = true, id_type = string, max_ids = 3 }
        features.hour { optional = true, side = request, ttl = 7d }
        """;
    private static final String SECOND_CHANGE = FIRST_CHANGE + """
        model.features = [user, clip, author, category, tags, hour, history]
        features.history { optional = true, side = request, table = tags, max_ids = 4 }
        features.tags.enabled = false
        """;
    private static final String OLD_CANDIDATES = """
        "user": 1, "candidates": [{"clip": 0, "author": 1, "category": 1}, {"clip": 1, "author": 1, "category": 1}]""";
    private static final String TAGGED_CANDIDATES =
            OLD_CANDIDATES.replace("\"clip\"", "\"tags\": [\"tag-0\"], \"clip\"");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path directory;

    @AutoClose
    private TestCluster cluster;

    private String token = "";

    @Test
    void appendsAndDisablesWithoutChangingTheModel() throws Exception {
        cluster = TestCluster.startCluster(
                directory.resolve("cluster"), "--set", "cluster.shards=2", "--set", "table.segments=16");
        String oldBatch = formatBatch("old", "\"action\": \"%1$s\"");
        sendBatch("ingest-0", oldBatch);
        JsonNode oldScores = fetchScores("replica-0", OLD_CANDIDATES).path("scores");
        cluster.runCommand("snapshot", directory.resolve("before")).assertSuccess();
        cluster.killNode("replica-1");

        applySchema(FIRST_CHANGE).assertSuccess();

        sendBatch("ingest-1", oldBatch);
        assertThat(fetchScores("replica-0", TAGGED_CANDIDATES).path("scores")).isEqualTo(oldScores);
        assertThat(cluster.readRows("trainer-0", "user", List.of(1L)).getEventCountsList())
                .containsExactly(200L);
        checkRefusals();
        trainAdditions();
        disableFeatureUnderLoad();
        restoreAndRestart(oldScores);
    }

    private void checkRefusals() throws IOException {
        applySchema(FIRST_CHANGE).assertSuccess();
        applySchema("").assertFailure("model.features");
        applySchema(FIRST_CHANGE + "features.tags.max_ids = 4").assertFailure("features.tags.max_ids is 4");
        applySchema(FIRST_CHANGE + "checkpoint.interval = 7s").assertFailure("checkpoint.interval is 7s");
    }

    private void trainAdditions() throws Exception {
        for (int round = 0; round < 10; round++) {
            sendBatch(
                    "ingest-" + round % 2,
                    formatBatch(
                            "new-" + round,
                            "\"hour\": 19, \"tags\": [\"tag-%2$d\"], \"labels\": {\"finish\": %2$d, \"like\": %3$d}"));
            fetchScores("replica-0", OLD_CANDIDATES);
        }
        cluster.getLocalCluster().startNode("replica-1");
        cluster.getLocalCluster().awaitReady();

        assertThat(cluster.readRows("trainer-0", "hour", List.of(19L)).getEventCountsList())
                .containsExactly(2000L);
        JsonNode scores = fetchScores("replica-1", OLD_CANDIDATES).path("objective_scores");
        assertThat(scores).isEqualTo(fetchScores("replica-0", OLD_CANDIDATES).path("objective_scores"));
        assertThat(scores.at("/like/0").asDouble())
                .isGreaterThan(scores.at("/like/1").asDouble());
        assertThat(fetchScores("replica-1", TAGGED_CANDIDATES).path("objective_scores"))
                .isNotEqualTo(scores);
    }

    private void disableFeatureUnderLoad() throws Exception {
        var isDone = new AtomicBoolean();
        try (TuvaluClient client = cluster.connectClient()) {
            CompletableFuture<Long> load =
                    CompletableFuture.supplyAsync(() -> sendOldRequests(client, isDone), Thread::startVirtualThread);
            applySchema(SECOND_CHANGE).assertSuccess();
            isDone.set(true);
            long eventCount = load.join();
            assertThat(cluster.readRows("trainer-1", "user", List.of(2L)).getEventCountsList())
                    .containsExactly(eventCount);
        }
        sendBatch("ingest-0", formatBatch("disabled", "\"tags\": [\"unseen\"], \"action\": \"%1$s\""));

        assertThat(postJson(
                                "trainer-0",
                                "rows",
                                "{\"feature\": \"tags\", \"ids\": [\"unseen\"], \"min_token\": \"%s\", \"max_wait_ms\": 30000}"
                                        .formatted(token))
                        .at("/rows/0/present")
                        .toString())
                .isEqualTo("false");
        assertThat(fetchScores("replica-1", TAGGED_CANDIDATES).path("scores"))
                .isEqualTo(fetchScores("replica-1", OLD_CANDIDATES).path("scores"));
    }

    private void restoreAndRestart(JsonNode oldScores) throws Exception {
        JsonNode newScores = fetchScores("replica-0", OLD_CANDIDATES).path("objective_scores");
        cluster.runCommand("snapshot", directory.resolve("after")).assertSuccess();
        cluster.runCommand("restore", directory.resolve("before")).assertSuccess();
        assertThat(fetchScores("replica-0", TAGGED_CANDIDATES).path("scores")).isEqualTo(oldScores);
        cluster.runCommand("restore", directory.resolve("after")).assertSuccess();

        cluster.runCommand("down").assertSuccess();
        cluster.runCommand("up", "--config", Files.writeString(directory.resolve("first.conf"), FIRST_CHANGE))
                .assertSuccess();

        assertThat(fetchScores("replica-1", TAGGED_CANDIDATES).path("objective_scores"))
                .isEqualTo(newScores);
        cluster.runCommand("verify").assertSuccess();
    }

    /** Returns the number of events. Any failed call fails the test. */
    private static long sendOldRequests(TuvaluClient client, AtomicBoolean isDone) {
        long eventCount = 0;
        do {
            client.sendEvents(new EventBatchBuilder(List.of("user", "clip", "author", "category"))
                            .addEvent("view", 2, 5, 5, 5)
                            .build("load-" + eventCount++))
                    .join();
            client.scoreCandidates(new ScoreRequestBuilder(List.of("clip", "author", "category"))
                            .addRequestId("user", 2)
                            .addCandidate(5, 5, 5)
                            .build())
                    .join();
        } while (!isDone.get());
        return eventCount;
    }

    private CommandResult applySchema(String config) throws IOException {
        return cluster.runCommand("schema", "--apply", Files.writeString(directory.resolve("schema.conf"), config));
    }

    /** Alternates between two clips. {@code fields} is a format of the clip's action, the clip, and the other clip. */
    private static String formatBatch(String batchId, String fields) {
        return IntStream.range(0, 200)
                .mapToObj(event -> "{\"user\": 1, \"clip\": %d, \"author\": 1, \"category\": 1, %s}"
                        .formatted(
                                event % 2,
                                fields.formatted(event % 2 == 0 ? "skip" : "finish", event % 2, 1 - event % 2)))
                .collect(Collectors.joining(",", "{\"batch_id\": \"%s\", \"events\": [".formatted(batchId), "]}"));
    }

    private void sendBatch(String node, String batch) throws Exception {
        postJson(node, "events", batch);
        token = postJson(node, "barrier", "{}").path("token").asText();
    }

    private JsonNode fetchScores(String node, String fields) throws Exception {
        JsonNode response =
                postJson(node, "score", "{%s, \"min_token\": \"%s\", \"max_wait_ms\": 30000}".formatted(fields, token));
        assertThat(response.path("token_reflected").asBoolean()).isTrue();
        return response;
    }

    private JsonNode postJson(String node, String call, String body) throws Exception {
        HttpResponse<String> response = cluster.postJson(node, call, body);
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return JSON.readTree(response.body());
    }
}
