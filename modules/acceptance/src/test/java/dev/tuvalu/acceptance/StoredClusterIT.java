package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens the cluster that {@code scripts/make-stored-cluster} stored for each release. */
@Timeout(600)
class StoredClusterIT {
    private static final JsonMapper JSON = new JsonMapper();
    private static final List<String> FEATURES = List.of("user", "clip", "author", "category");

    private record Row(
            String id,
            int shard,
            boolean present,
            List<Float> embedding,
            float bias,
            @JsonProperty("event_count") long eventCount) {}

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    static List<Path> listArchives() throws IOException {
        return MoreFiles.listFiles(Path.of("src/test/resources/stored-clusters"));
    }

    @ParameterizedTest
    @MethodSource("listArchives")
    void restoresRowsScoresAndFingerprintsAndContinuesTraining(Path archive) throws Exception {
        extractArchive(archive);
        if (!Files.exists(directory.resolve("snapshot"))) {
            // Release 0.1.0 could not write a snapshot, so release 0.2.0 wrote that of its cluster.
            extractArchive(Path.of("src/test/resources/stored-snapshots").resolve(archive.getFileName()));
        }
        CommandResult.runTuvalu("init", "--dir", directory.resolve("cluster")).assertSuccess();
        try (var cluster = TestCluster.startCluster(directory.resolve("cluster"))) {
            // Ingest must recognize both batches as retries, or the rows below would differ.
            postJson(cluster, "ingest-0", "events", readJson("events-checkpointed"));
            postJson(cluster, "ingest-1", "events", readJson("events-logged"));
            long eventCount = readEventCount(cluster);

            assertStoredRows(cluster);
            assertStoredScores(cluster);
            Path sourcesFile = directory.resolve("sources.txt");
            CommandResult sources = cluster.runCommand("sources");
            sources.assertSuccess();
            assertThat(sources.output()).isEqualTo(Files.exists(sourcesFile) ? Files.readString(sourcesFile) : "");

            postJson(cluster, "ingest-0", "events", readJson("events-logged").put("batch_id", "new"));
            assertThat(readEventCount(cluster))
                    .isEqualTo(
                            eventCount + readJson("events-logged").get("events").size());
            cluster.runCommand("verify").assertSuccess();

            cluster.runCommand("restore", directory.resolve("snapshot")).assertSuccess();
            assertStoredRows(cluster);
            assertStoredScores(cluster);
        }
    }

    private void extractArchive(Path archive) throws IOException {
        CommandResult.runProcess(new ProcessBuilder("tar", "-xf", archive.toString(), "-C", directory.toString()))
                .assertSuccess();
    }

    private void assertStoredRows(TestCluster cluster) throws Exception {
        for (String feature : FEATURES) {
            assertThat(parseRows(postJson(cluster, "trainer-0", "rows", readJson(feature + "-request"))))
                    .isEqualTo(parseRows(readJson(feature + "-response")));
        }
    }

    private void assertStoredScores(TestCluster cluster) throws Exception {
        JsonNode actual = postJson(cluster, "replica-0", "score", readJson("score-request"));
        JsonNode expected = readJson("score-response");
        assertThat(actual.get("dense_version").asLong())
                .isGreaterThan(expected.get("dense_version").asLong());
        for (int index = 0; index < expected.get("scores").size(); index++) {
            // Another release may add the same terms in another order.
            assertThat(actual.get("scores").get(index).asDouble())
                    .isCloseTo(expected.get("scores").get(index).asDouble(), within(1e-5));
        }
    }

    /** Returns the number of trained events, each of which has one of these categories. */
    private static long readEventCount(TestCluster cluster) throws IOException {
        return cluster.readRows("trainer-0", "category", List.of(0L, 1L, 2L, 3L, 4L)).getEventCountsList().stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    private static List<Row> parseRows(JsonNode response) throws IOException {
        return List.of(JSON.treeToValue(response.get("rows"), Row[].class));
    }

    private ObjectNode readJson(String name) throws IOException {
        return JSON.readValue(directory.resolve(name + ".json").toFile(), ObjectNode.class);
    }

    private static JsonNode postJson(TestCluster cluster, String node, String call, JsonNode body) throws Exception {
        HttpResponse<String> response = cluster.postJson(node, call, body.toString());
        assertThat(response.statusCode()).as(response.body()).isEqualTo(200);
        return JSON.readTree(response.body());
    }
}
