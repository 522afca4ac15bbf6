package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ObjectArrays;
import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.cli.local.ClusterEndpoint;
import dev.tuvalu.cli.local.LocalNode;
import dev.tuvalu.client.EventBatchBuilder;
import dev.tuvalu.client.TuvaluClient;
import dev.tuvalu.log.proto.CheckpointMetadata;
import dev.tuvalu.log.proto.LogLedger;
import dev.tuvalu.log.proto.LogMetadata;
import dev.tuvalu.storage.StorageClient;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One cluster whose disks the tests of a class damage, in order, and the count of its events. */
@Timeout(900)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
abstract class RecoveryFixture {
    static final List<Long> USER_IDS = LongStream.range(0, 200).boxed().toList();
    static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final long HISTORY_CLIP = 5000;

    Path directory;

    @AutoClose
    TestCluster cluster;

    /** Each batch has one event per user. */
    long expectedEventCount;

    private final String checkpointInterval;
    private final Object[] options;

    RecoveryFixture(String checkpointInterval, Object... options) {
        this.options = options;
        this.checkpointInterval = checkpointInterval;
    }

    @BeforeAll
    void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path parent) throws IOException {
        directory = parent.resolve("cluster");
        Path config = Files.writeString(parent.resolve("test.conf"), """
                cluster { shards = 4, partitions = 2 }, checkpoint.interval = %1$s, ingest.checkpoint_interval = %1$s
                model { features = [user, clip, author, category, history], objectives = [like, share] }
                features.history { side = request, table = clip, max_ids = 2 }
                """.formatted(checkpointInterval));
        cluster = TestCluster.startCluster(directory, ObjectArrays.concat("--config=" + config, options));
        prepareModel();
        sendBatchAndCheckCounts();
    }

    /** Runs before the first batch. */
    void prepareModel() throws IOException {}

    /** Returns the output of the repair, after a run without {@code --accept-loss} has changed nothing. */
    String recoverCluster() throws IOException {
        await().atMost(TIMEOUT)
                .untilAsserted(
                        () -> cluster.runCommand("recover").assertFailure("Nothing was changed", "--accept-loss"));
        return acceptLoss();
    }

    String acceptLoss() throws IOException {
        CommandResult result = cluster.runCommand("recover", "--accept-loss");
        result.assertSuccess();
        return result.output();
    }

    static SendEventsRequest.Builder createBatch(List<Long> userIds) {
        var batch = new EventBatchBuilder(List.of("user", "clip", "author", "category"));
        var history = Column.newBuilder().setFeature("history");
        for (long user : userIds) {
            batch.addEvent("like", user, user, 1, 2);
            history.addIds(user).addIds(HISTORY_CLIP).addIdCounts(2);
        }
        return batch.build("").toBuilder().addColumns(history);
    }

    Token sendBatch() {
        return sendBatch(createBatch(USER_IDS)
                .setBatchId("batch-" + expectedEventCount++)
                .build());
    }

    Token sendBatch(SendEventsRequest request) {
        return await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(
                        () -> {
                            try (TuvaluClient client = cluster.connectClient()) {
                                return Token.parse(
                                        client.sendEvents(request).join().getToken(), "token");
                            }
                        },
                        _ -> true);
    }

    void waitUntilRefused(SendEventsRequest batch, String reason) throws IOException {
        assertThat(sendUntilSavedOrRefused(batch, reason)).contains(reason);
    }

    /** Returns the error, or the empty string for a saved batch. */
    String sendUntilSavedOrRefused(SendEventsRequest batch, String reason) throws IOException {
        ClusterEndpoint endpoint = cluster.getLocalCluster().getEndpoint();
        var settings = endpoint.createSettingsBuilder()
                .setIngestTimeout(Duration.ofSeconds(1))
                .build();
        return await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(
                        () -> {
                            try (var client = TuvaluClient.connect(endpoint.seedUrls(), settings)) {
                                return client.sendEvents(batch)
                                        .handle((_, error) -> error == null ? "" : error.toString())
                                        .join();
                            }
                        },
                        error -> error.isEmpty() || error.contains(reason));
    }

    void sendBatchAndCheckCounts() throws IOException {
        sendBatch();
        assertThat(readEventCounts()).hasSameSizeAs(USER_IDS).containsOnly(expectedEventCount);
        assertThat(readRows("trainer-0", "history").getEventCountsList()).containsOnly(expectedEventCount);
        await().atMost(TIMEOUT).untilAsserted(() -> cluster.runCommand("verify").assertSuccess());
    }

    List<Long> readEventCounts() {
        return readRows("trainer-0").getEventCountsList();
    }

    RowsResponse readRows(String nodeName) {
        return readRows(nodeName, "user");
    }

    private RowsResponse readRows(String nodeName, String feature) {
        return await().atMost(TIMEOUT)
                .ignoreExceptionsInstanceOf(Throwable.class)
                .until(() -> cluster.readRows(nodeName, feature, USER_IDS), _ -> true);
    }

    void deleteUser(long id) throws IOException {
        try (TuvaluClient client = cluster.connectClient()) {
            client.deleteRows(DeleteRowsRequest.newBuilder()
                            .setBatchId("deletion")
                            .setFeature("user")
                            .addIds(id)
                            .build())
                    .join();
        }
    }

    List<Source> listSources() throws IOException {
        try (TuvaluClient client = cluster.connectClient()) {
            return client.listSources().join().getSourcesList();
        }
    }

    static List<LogLedger> listLedgers(StorageClient storage) throws IOException {
        var ledgers = new ArrayList<LogLedger>();
        for (String path : List.of("/logs/events-0", "/logs/events-1")) {
            ledgers.addAll(LogMetadata.parseFrom(storage.getStorage()
                            .metadata()
                            .readLinearizable(path)
                            .join()
                            .value())
                    .getLedgersList());
        }
        return ledgers;
    }

    String readLogs(String... names) throws IOException {
        var text = new StringBuilder();
        for (String name : names) {
            text.append(Files.readString(directory.resolve("logs/" + name + ".log")));
        }
        return text.toString();
    }

    void killAllNodes() throws IOException {
        List<LocalNode> nodes = cluster.getLocalCluster().listNodes();
        nodes.stream()
                .filter(LocalNode::isRunning)
                .forEach(node -> ProcessHandle.of(node.pid()).ifPresent(ProcessHandle::destroyForcibly));
        await().atMost(TIMEOUT).until(() -> nodes.stream().noneMatch(LocalNode::isRunning));
    }

    void killWriters() throws IOException {
        for (String name : List.of("ingest-0", "ingest-1", "trainer-0", "trainer-1")) {
            cluster.killNode(name);
        }
    }

    /** Deletes all copies of the last ledger that a log or a checkpoint lists. */
    void deleteLastLedger(String path) throws IOException {
        try (StorageClient client =
                StorageClient.connect(cluster.getLocalCluster().loadConfig())) {
            ByteString value =
                    client.getStorage().metadata().readLinearizable(path).join().value();
            long ledgerId = path.startsWith("/logs/")
                    ? LogMetadata.parseFrom(value).getLedgersList().getLast().getLedgerId()
                    : CheckpointMetadata.parseFrom(value)
                            .getLedgersList()
                            .getLast()
                            .getLedgerId();
            client.getStorage().ledgers().delete(ledgerId).join();
        }
    }

    void startAllNodes() throws IOException {
        for (LocalNode node : cluster.getLocalCluster().listNodes()) {
            cluster.getLocalCluster().startNode(node.name());
        }
    }

    /** Kills the nodes, and starts them on empty directories. */
    void replaceDisks(String... names) throws IOException {
        for (String name : names) {
            if (cluster.getNode(name).isRunning()) {
                cluster.killNode(name);
            }
            MoreFiles.deleteRecursively(getDisk(name));
        }
        for (String name : names) {
            cluster.getLocalCluster().startNode(name);
        }
    }

    void backUpDisk(String name) throws IOException {
        CommandResult.runProcess(new ProcessBuilder("cp", "-a", getDisk(name).toString(), getDisk(name) + ".backup"))
                .assertSuccess();
    }

    void restoreBackup(String name) throws IOException {
        MoreFiles.deleteRecursively(getDisk(name));
        Files.move(Path.of(getDisk(name) + ".backup"), getDisk(name));
    }

    Path getDisk(String name) throws IOException {
        return Path.of(cluster.getNode(name).dataDirectory());
    }
}
