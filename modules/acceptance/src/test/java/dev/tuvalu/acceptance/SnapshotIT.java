package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ShardStatus;
import dev.tuvalu.client.EventBatchBuilder;
import dev.tuvalu.client.NodeClient;
import dev.tuvalu.client.TuvaluClient;
import dev.tuvalu.loadgen.audit.Visibility;
import dev.tuvalu.loadgen.connection.GrpcConnection;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.apache.commons.io.function.Uncheck;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Follows the runbook's procedures for a backup, undoing events, resharding and deleting a user, with a full table. */
@Timeout(900)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SnapshotIT {
    private static final List<String> FEATURES = List.of("user", "clip", "author", "category");
    private static final int TRAINED_ID_COUNT = 500;
    private static final int MAX_ROWS = 4000;
    private static final List<Long> IDS =
            LongStream.range(0, 2 * TRAINED_ID_COUNT).boxed().toList();

    private record Model(List<RowsResponse> rows, List<Float> scores) {}

    private static Path directory;
    private static Path snapshot;
    private static Model savedModel;

    @AutoClose
    private static TestCluster cluster;

    @BeforeAll
    static void trainAndTakeSnapshot(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path parent) throws IOException {
        directory = parent;
        snapshot = directory.resolve("snapshot");
        cluster = startCluster(
                "cluster",
                "--set",
                "cluster.shards=2",
                "--set",
                "model.dimension=2",
                "--set",
                "actions.view=null",
                "--set",
                "table.max_rows=" + MAX_ROWS);
        fillTable(10_000);
        sendEvents(cluster, "like", TRAINED_ID_COUNT);
        cluster.runCommand("snapshot", snapshot).assertSuccess();
        savedModel = readModel(cluster);
    }

    @Test
    void restoreUndoesLaterEventsWhileATrainerAndAnIngestNodeFailOver() throws IOException {
        fillTable(20_000);
        sendEvents(cluster, "skip", IDS.size());
        assertThat(readModel(cluster).scores()).isNotEqualTo(savedModel.scores());
        cluster.killNode("trainer-1");
        cluster.killNode("ingest-1");

        cluster.runCommand("restore", snapshot).assertSuccess();

        assertThat(scoreWithoutToken(cluster)).isEqualTo(savedModel.scores());
        assertThat(readModel(cluster)).isEqualTo(savedModel);
        try (NodeClient replica = cluster.connectNode("replica-0")) {
            assertThat(replica.getStatus().join().getShardsList())
                    .extracting(ShardStatus::getRowCount)
                    .containsExactly(MAX_ROWS / 2L, MAX_ROWS / 2L);
        }
        cluster.runCommand("verify").assertFailure("trainer-1");
        cluster.runCommand("up").assertSuccess();
        cluster.runCommand("verify").assertSuccess();
    }

    @Test
    @Order(Order.DEFAULT + 2)
    void restoreIntoANewClusterChangesTheShardCountAndCarriesTheDeletions() throws IOException {
        try (var target =
                startCluster("resharded", "--config", snapshot.resolve("model.conf"), "--set", "cluster.shards=3")) {
            target.runCommand("restore", snapshot).assertSuccess();

            assertThat(readModel(target)).isEqualTo(savedModel);
            sendEvents(target, "like", 1);
            RowsResponse rows = target.readRows("trainer-0", "clip", IDS);
            assertThat(rows.getShardsList()).containsOnly(0, 1, 2);
            assertThat(rows.getEventCountsList()).startsWith(2L, 1L);
            try (TuvaluClient client = target.connectClient()) {
                assertThat(client.getTopology().getActionLabelsMap()).doesNotContainKey("view");
            }

            Path deletions = directory.resolve("deletions");
            cluster.runCommand("snapshot", deletions, "--deletions-only").assertSuccess();
            target.runCommand("restore", snapshot, "--deletions-from", deletions)
                    .assertSuccess();
            assertThat(target.readRows("replica-0", "user", List.of(3L, 4L)).getPresentList())
                    .containsExactly(false, true);
        }
    }

    @Test
    void refusesADamagedSnapshotBeforeAnythingChangesAndNeverOverwritesOne() throws IOException {
        Path damaged = directory.resolve("damaged");
        cluster.runCommand("snapshot", damaged).assertSuccess();
        cluster.runCommand("snapshot", damaged).assertFailure("is not empty");
        Files.write(damaged.resolve("shard-1.bin"), new byte[1], StandardOpenOption.APPEND);
        sendEvents(cluster, "skip", IDS.size());
        Model expected = readModel(cluster);

        cluster.runCommand("restore", damaged).assertFailure("damaged", "shard-1.bin");

        assertThat(readModel(cluster)).isEqualTo(expected);
    }

    @ParameterizedTest
    @CsvSource({"users.csv, author", "users.jsonl, category"})
    void importSetsTheRowsOfAnExport(String fileName, String feature) throws IOException {
        fillTable(40_000);
        sendEvents(cluster, "like", TRAINED_ID_COUNT);
        RowsResponse expected = cluster.readRows("replica-0", "user", IDS);
        Path file = directory.resolve(fileName);
        cluster.runCommand("export", file, "--feature", "user").assertSuccess();

        cluster.runCommand("import", file, "--feature", feature, "--allow-eviction")
                .assertSuccess();

        RowsResponse imported = cluster.readRows("trainer-0", feature, IDS);
        assertThat(imported.getPresentList())
                .isEqualTo(IDS.stream().map(id -> id < TRAINED_ID_COUNT).toList());
        assertThat(imported.getEmbeddingsList()).isEqualTo(expected.getEmbeddingsList());
        assertThat(imported.getBiasesList()).isEqualTo(expected.getBiasesList());
        assertThat(imported.getEventCountsList()).containsOnly(0L);
    }

    @Test
    void importRefusesAFileWithAnInvalidLastLineBeforeAnythingChanges() throws IOException {
        Path file = Files.writeString(
                directory.resolve("invalid.csv"),
                "id,bias,embedding_0,embedding_1\n" + "1,1,1,1\n".repeat(100_000) + "2,1,1,9\n");
        Model expected = readModel(cluster);

        cluster.runCommand("import", file, "--feature", "clip").assertFailure("line 100002", "embedding_1");

        assertThat(readModel(cluster)).isEqualTo(expected);
    }

    @Test
    void importIntoAFullTableRefusesNewRowsBeforeAnythingChanges() throws IOException {
        fillTable(30_000);
        sendEvents(cluster, "like", TRAINED_ID_COUNT);
        Model expected = readModel(cluster);
        String lines = LongStream.range(0, 2 * MAX_ROWS)
                .mapToObj(id -> id + ",1,1,1\n")
                .collect(Collectors.joining());
        Path file = Files.writeString(directory.resolve("large.csv"), "id,bias,embedding_0,embedding_1\n" + lines);

        cluster.runCommand("import", file, "--feature", "clip").assertFailure("nothing was imported");

        assertThat(readModel(cluster)).isEqualTo(expected);
    }

    @Test
    void replayReportsTheEventsOfAnEarlierRunAsDuplicates() throws IOException {
        Path file = Files.writeString(
                directory.resolve("events.csv"), "user,clip,author,category,action\n1,1,1,1,like\n2,2,2,2,skip\n");
        assertThat(cluster.runCommand("replay", file).output()).contains("2 events are");

        assertThat(cluster.runCommand("replay", file).output())
                .contains("0 events are saved", "2 events are duplicates");
    }

    /** Runs after the tests that expect every row of the snapshot. */
    @Test
    @Order(Order.DEFAULT + 1)
    void deletedUserStaysDeleted() throws Exception {
        String deletion = "{\"batch_id\": \"erase\", \"feature\": \"user\", \"ids\": [3]}";
        assertThat(cluster.postJson("ingest-0", "rows/delete", deletion).statusCode())
                .isEqualTo(200);

        CommandResult result = cluster.runCommand("restore", snapshot);

        assertThat(cluster.readRows("replica-0", "user", List.of(3L, 4L)).getPresentList())
                .containsExactly(false, true);
        assertThat(result.output()).contains("3999 rows and the dense network are restored", "1 rows were left out");
    }

    @Test
    @Order(Order.DEFAULT + 2)
    void killedRestoreIsReportedAndPreventsSnapshotsUntilAnotherFinishes() throws Exception {
        // The restore verifies the file, counts its rows, begins, and then blocks at its third read.
        Path blockingCopy = directory.resolve("blocking-copy");
        FileUtils.copyDirectory(snapshot.toFile(), blockingCopy.toFile());
        limitReads(blockingCopy.resolve("shard-0.bin"), /* readCount= */ 2);
        Process restore = CommandResult.prepareTuvalu("restore", blockingCopy, "--dir", directory.resolve("cluster"))
                .start();
        try (NodeClient trainer = cluster.connectNode("trainer-0")) {
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> trainer.getStatus().join().getDense().getRestoreIncomplete());
        } finally {
            restore.destroyForcibly().waitFor();
        }

        cluster.runCommand("snapshot", directory.resolve("partial")).assertFailure("restore_incomplete");
        await().atMost(Duration.ofMinutes(2))
                .until(() -> cluster.runCommand("status", "--json").output().contains("restore_incomplete"));
        cluster.runCommand("restore", snapshot).assertSuccess();
        assertThat(cluster.runCommand("status", "--json").output()).doesNotContain("restore_incomplete");
    }

    @Test
    @Order(Order.DEFAULT + 3)
    void restoreChangesNothingWithoutAReplicaOrAnIngestNode() throws IOException {
        List<Long> ids = IDS.subList(TRAINED_ID_COUNT, IDS.size());
        sendEvents(cluster, "skip", ids);
        cluster.killNode("replica-0");

        CommandResult result = cluster.runCommand("restore", snapshot, "--timeout", 1);

        assertThat(cluster.readRows("trainer-0", "user", ids).getPresentList()).containsOnly(true);
        result.assertFailure("The model is unchanged");
        cluster.runCommand("up").assertSuccess();
        cluster.killNode("ingest-0");
        cluster.killNode("ingest-1");
        cluster.runCommand("restore", snapshot, "--timeout", 1).assertFailure("The model is unchanged");
    }

    /** Each read gets its own named pipe, so that it sees the end of the content before the next one is written. */
    private static void limitReads(Path file, int readCount) throws IOException {
        byte[] content = Files.readAllBytes(file);
        replaceWithPipe(file);
        Thread.ofPlatform()
                .daemon()
                .start(() -> Uncheck.run(() -> {
                    for (int index = 0; index < readCount; index++) {
                        try (OutputStream pipe = Files.newOutputStream(file)) {
                            replaceWithPipe(file);
                            pipe.write(content);
                        }
                    }
                }));
    }

    private static void replaceWithPipe(Path file) throws IOException {
        Files.delete(file);
        CommandResult.runProcess(new ProcessBuilder("mkfifo", file.toString())).assertSuccess();
    }

    /** Replaces every row with one of a new ID. */
    private static void fillTable(long firstId) throws IOException {
        sendEvents(
                cluster,
                "like",
                LongStream.range(firstId, firstId + MAX_ROWS).boxed().toList());
        readModel(cluster);
    }

    private static TestCluster startCluster(String name, Object... options) throws IOException {
        return TestCluster.startCluster(
                directory.resolve(name),
                Stream.concat(Stream.of(options), Stream.of("--replicas", 1, "--set", "node.max_warm_up=0s"))
                        .toArray());
    }

    private static void sendEvents(TestCluster target, String action, int idCount) throws IOException {
        sendEvents(target, action, IDS.subList(0, idCount));
    }

    private static void sendEvents(TestCluster target, String action, List<Long> ids) throws IOException {
        var batch = new EventBatchBuilder(FEATURES);
        ids.forEach(id -> batch.addEvent(action, id, id, id, id));
        try (TuvaluClient client = target.connectClient()) {
            client.sendEvents(batch.build(UUID.randomUUID().toString())).join();
        }
    }

    private static Model readModel(TestCluster source) throws IOException {
        try (GrpcConnection connection = source.getLocalCluster().getEndpoint().openConnection()) {
            new Visibility(connection).waitForAcknowledgedEvents(Duration.ofMinutes(2));
        }
        var rows = new ArrayList<RowsResponse>();
        for (String feature : FEATURES) {
            rows.add(source.readRows("trainer-0", feature, IDS).toBuilder()
                    .clearVersions()
                    .clearShards()
                    .clearStale()
                    .build());
        }
        return new Model(rows, scoreWithoutToken(source));
    }

    private static List<Float> scoreWithoutToken(TestCluster source) throws IOException {
        var request = ScoreRequest.newBuilder();
        FEATURES.forEach(feature -> request.addColumns(
                Column.newBuilder().setFeature(feature).addAllIds(feature.equals("user") ? List.of(7L) : IDS)));
        try (NodeClient replica = source.connectNode("replica-0")) {
            return replica.scoreCandidates(request.build()).join().getScoresList();
        }
    }
}
