package dev.tuvalu.acceptance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.primitives.Longs;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.client.EventBatchBuilder;
import dev.tuvalu.client.TuvaluClient;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Follows the runbook's procedure for deleting a user, and searches every file of the cluster for the ID. */
@Timeout(900)
class DeletionIT {
    private static final List<String> FEATURES = List.of("user", "clip", "author", "category");
    private static final Duration TIMEOUT = Duration.ofMinutes(5);
    private static final Duration ERASURE_TIMEOUT = Duration.ofSeconds(138);

    /** Covers two checkpoints of each log and the age of a ledger. */
    private static final Duration TRUNCATION_TIME = Duration.ofSeconds(6);

    private static Path directory;

    @AutoClose
    private static TestCluster cluster;

    @AutoClose
    private static TuvaluClient client;

    @BeforeAll
    static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path parent) throws IOException {
        directory = parent.resolve("cluster");
        Path config = Files.writeString(parent.resolve("short-intervals.conf"), """
                cluster.shards = 2
                checkpoint.interval = 2s
                ingest.checkpoint_interval = 1s
                log { ledger_max_age = 1s, orphan_delay = 6s }
                node.max_warm_up = 0s
                """);
        cluster = TestCluster.startCluster(directory, "--replicas", 1, "--config", config);
        client = cluster.connectClient();
    }

    @Test
    void deletedIdLeavesEveryFileOfAnIdleCluster() throws Exception {
        long user = 0x5EC2_E7A1_1CE5_B0B1L;
        trainUser(user);

        HttpResponse<String> response = cluster.postJson("ingest-0", "rows/delete", """
                {"batch_id": "erase", "feature": "user", "ids": ["%d"]}""".formatted(user));

        assertThat(response.statusCode()).isEqualTo(200);
        assertAbsent(
                user, new JsonMapper().readTree(response.body()).get("token").asText());
        waitUntilErased(user);
    }

    @Test
    void deletedIdLeavesEveryFileAlthoughTheStorageNodesReplayTheirJournals() throws Exception {
        long user = 0x1D1E_C1B5_7E25_ED17L;
        trainUser(user);

        var request = DeleteRowsRequest.newBuilder()
                .setBatchId("erase")
                .setFeature("user")
                .addIds(user)
                .build();
        assertAbsent(user, client.deleteRows(request).join().getToken());

        for (int index = 0; index < 4; index++) {
            cluster.killNode("storage-" + index);
        }
        cluster.runCommand("up").assertSuccess();

        waitUntilErased(user);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            ingest-0  | {"feature": "user", "ids": [1]}                   | batch_id
            ingest-0  | {"batch_id": "a", "feature": "usr", "ids": [1]}   | feature
            ingest-0  | {"batch_id": "a", "feature": "user", "ids": []}   | ids
            replica-0 | {"batch_id": "a", "feature": "user", "ids": [1]}  | an ingest node
            """)
    void refusesAnInvalidDeletion(String node, String body, String expectedText) throws Exception {
        HttpResponse<String> response = cluster.postJson(node, "rows/delete", body);

        assertThat(response.statusCode()).isEqualTo(400);
        assertThat(response.body()).contains(expectedText);
    }

    /** Returns once checkpoints have replaced the log entries that first held the ID. */
    private static void trainUser(long user) {
        client.sendEvents(new EventBatchBuilder(FEATURES)
                        .addEvent("like", user, 1, 1, 1)
                        .build("event"))
                .join();
        await().pollDelay(TRUNCATION_TIME)
                .atMost(TIMEOUT)
                .until(() -> listFilesWithId(user).size() >= 3);
    }

    private static void assertAbsent(long user, String token) {
        RowsResponse rows = client.getRows(RowsRequest.newBuilder()
                        .setFeature("user")
                        .addIds(user)
                        .setMinToken(token)
                        .setMaxWaitMs(30_000)
                        .build())
                .join();
        assertThat(rows.getTokenReflected()).isTrue();
        assertThat(rows.getPresentList()).containsExactly(false);
    }

    private static void waitUntilErased(long user) {
        await().pollInterval(Duration.ofSeconds(2))
                .atMost(ERASURE_TIMEOUT)
                .untilAsserted(() -> assertThat(listFilesWithId(user)).isEmpty());
    }

    private static List<Path> listFilesWithId(long id) throws IOException {
        List<String> encodings = List.of(
                new String(Longs.toByteArray(Long.reverseBytes(id)), ISO_8859_1),
                new String(Longs.toByteArray(id), ISO_8859_1),
                Long.toString(id));
        var matches = new ArrayList<Path>();
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path file : paths.filter(Files::isRegularFile).toList()) {
                if (encodings.stream().anyMatch(Files.readString(file, ISO_8859_1)::contains)) {
                    matches.add(file);
                }
            }
        } catch (NoSuchFileException | UncheckedIOException _) {
            // A file was deleted during the search, and compaction may have moved its entries.
            return listFilesWithId(id);
        }
        return matches;
    }
}
