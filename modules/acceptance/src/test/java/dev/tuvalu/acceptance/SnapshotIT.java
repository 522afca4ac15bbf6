package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.client.EventBatchBuilder;
import dev.tuvalu.client.NodeClient;
import dev.tuvalu.client.TuvaluClient;
import dev.tuvalu.loadgen.audit.Visibility;
import dev.tuvalu.loadgen.connection.GrpcConnection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Follows the runbook's procedures for a backup, undoing events and resharding, and imports rows. */
@Timeout(900)
class SnapshotIT {
    private static final List<String> FEATURES = List.of("user", "clip", "author", "category");
    private static final int TRAINED_ID_COUNT = 500;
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
                "cluster", "--set", "cluster.shards=2", "--set", "model.dimension=2", "--set", "actions.view=null");
        sendEvents(cluster, "like", TRAINED_ID_COUNT);
        cluster.runCommand("snapshot", snapshot).assertSuccess();
        savedModel = readModel(cluster);
    }

    @Test
    void restoreUndoesLaterEventsWhileATrainerAndAnIngestNodeFailOver() throws IOException {
        sendEvents(cluster, "skip", IDS.size());
        assertThat(readModel(cluster).scores()).isNotEqualTo(savedModel.scores());
        cluster.killNode("trainer-1");
        cluster.killNode("ingest-1");

        cluster.runCommand("restore", snapshot).assertSuccess();

        assertThat(scoreWithoutToken(cluster)).isEqualTo(savedModel.scores());
        assertThat(readModel(cluster)).isEqualTo(savedModel);
        cluster.runCommand("up").assertSuccess();
        cluster.runCommand("verify").assertSuccess();
    }

    @Test
    void restoreIntoANewClusterChangesTheShardCount() throws IOException {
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
        Path file = directory.resolve(fileName);
        cluster.runCommand("export", file, "--feature", "user").assertSuccess();

        cluster.runCommand("import", file, "--feature", feature).assertSuccess();

        RowsResponse expected = cluster.readRows("trainer-0", "user", IDS);
        RowsResponse imported = cluster.readRows("trainer-0", feature, IDS);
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

    private static TestCluster startCluster(String name, Object... options) throws IOException {
        return TestCluster.startCluster(
                directory.resolve(name),
                Stream.concat(Stream.of(options), Stream.of("--replicas", 1, "--set", "node.max_warm_up=0s"))
                        .toArray());
    }

    private static void sendEvents(TestCluster target, String action, int idCount) throws IOException {
        var batch = new EventBatchBuilder(FEATURES);
        IDS.subList(0, idCount).forEach(id -> batch.addEvent(action, id, id, id, id));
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
