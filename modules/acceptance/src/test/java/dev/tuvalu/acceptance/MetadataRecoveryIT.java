package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import com.typesafe.config.Config;
import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.client.TuvaluClient;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.log.Log;
import dev.tuvalu.log.LogSettings;
import dev.tuvalu.log.proto.LogMetadata;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.storage.StorageClient;
import dev.tuvalu.transport.ThreadEventLoop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Lost and old coordinators' disks, lost ledgers, and {@code tuvalu recover}. Only its repairs write checkpoints. */
class MetadataRecoveryIT extends RecoveryFixture {
    private static final List<Long> EXTRA_IDS =
            LongStream.range(7000, 7040).boxed().toList();

    MetadataRecoveryIT() {
        super(
                /* checkpointInterval= */ "1000d",
                "--replicas=2",
                "--set=features.author.ttl=3s",
                "--set=features.user.ttl=1h",
                "--set=serving.scorers=replica-0",
                "--set=serving.active_rows=0");
    }

    @Test
    @Order(1)
    void coordinatorsContinueFromTheirLastDisk() throws IOException {
        killAllNodes();
        replaceDisks("coordinator-0", "coordinator-2");
        startAllNodes();

        String report = recoverCluster();

        assertThat(report).contains("has an empty disk", "has its own disk", "so the partition refuses new batches");
        removeLostFingerprintsMarker("no-retries-after-forced-quorum");
        sendBatchAndCheckCounts();
    }

    @Test
    @Order(2)
    void shardWithoutItsLastStepsRepeatsTheirEventsImportsAndExpiry() throws Exception {
        sendBatchAndCheckCounts();
        sendExtraIds("before-import");
        importExtraUsers();
        killWriters();
        deleteLastLedger("/logs/deltas-0");

        assertThat(recoverCluster())
                .containsPattern("Shard 0: .* It continues from version \\d+. The event logs retain what follows")
                .doesNotContain("Shard 1", "LOST");

        startAllNodes();
        sendBatchAndCheckCounts();
        waitUntilExtraAuthorsExpire();
        for (String name : List.of("trainer-0", "replica-1")) {
            RowsResponse imported = cluster.readRows(name, "user", EXTRA_IDS);
            assertThat(imported.getShardsList()).contains(0);
            assertThat(imported.getEmbeddingsList()).containsOnly(0.5f);
        }
    }

    @Test
    @Order(3)
    void lostEntriesThatWereTrainedAreReportedWithTheirFingerprints() throws Exception {
        sendBatchAndCheckCounts();
        // Sealing closes the ledgers that have the batch, so the logs' ends stay certain.
        killWriters();
        for (int partition = 0; partition < 2; partition++) {
            changeLog("events-" + partition, Log::seal);
            deleteLastLedger("/logs/events-" + partition);
        }

        assertThat(acceptLoss())
                .contains("LOST: the fingerprints and source offsets", "is given --skip-to", "Deleted rows may return");

        startAllNodes();
        removeLostFingerprintsMarker("no-retries");
        sendBatchAndCheckCounts();
    }

    @Test
    @Order(4)
    void lostCheckpointsTakeOnlyTheirOwnShards() throws Exception {
        Path snapshot = directory.resolveSibling("snapshot");
        cluster.runCommand("snapshot", snapshot).assertSuccess();
        // Each read adds eight dormant rows to the scorer's cache.
        for (int read = 0; read < USER_IDS.size() / 8; read++) {
            assertThat(readRows("replica-0").getPresentList()).containsOnly(true);
        }
        killWriters();
        deleteLastLedger("/checkpoints/shard-1");
        deleteLastLedger("/checkpoints/shard-4");

        assertThat(recoverCluster())
                .containsPattern("Shard 1: 1 of the 1 fragments .* LOST: its parameters")
                .containsPattern("Shard 4: 1 of the 1 fragments")
                .doesNotContain("Shard 0");

        startAllNodes();
        assertThat(readRows("replica-0").getBiasesList())
                .isEqualTo(readRows("trainer-0").getBiasesList());
        cluster.runCommand("restore", snapshot).assertFailure("--allow-unrecorded-deletions");
        importExtraUsers();
        sendExtraIds("after-import");
        waitUntilExtraAuthorsExpire();
        assertThat(cluster.readRows("trainer-0", "user", EXTRA_IDS).getEventCountsList())
                .containsOnly(1L);
        sendBatch();
        RowsResponse rows = readRows("trainer-0");
        for (int index = 0; index < USER_IDS.size(); index++) {
            assertThat(rows.getEventCounts(index))
                    .isBetween(rows.getShards(index) == 1 ? 1 : expectedEventCount, expectedEventCount);
        }
        await().atMost(TIMEOUT).untilAsserted(() -> cluster.runCommand("verify").assertSuccess());
    }

    @Test
    @Order(5)
    void shardInsideASplitEntryTrainsOnlyTheRestOfIt() throws Exception {
        List<Long> countsBefore = readEventCounts();
        cluster.killNode("trainer-0");
        cluster.killNode("trainer-1");
        Token token = sendBatch();
        int trainedCount = USER_IDS.size() / 2;
        appendStepInsideEntry(token, trainedCount);
        deleteLastLedger("/logs/deltas-0");

        assertThat(acceptLoss()).contains("Shard 0: Stored").doesNotContain("LOST");

        startAllNodes();
        RowsResponse rows = readRows("trainer-0");
        for (int index = 0; index < USER_IDS.size(); index++) {
            boolean isSkipped = rows.getShards(index) == 0 && index < trainedCount;
            assertThat(rows.getEventCounts(index)).isEqualTo(countsBefore.get(index) + (isSkipped ? 0 : 1));
        }
    }

    @Test
    @Order(6)
    void storageNodesAcceptABackupOfTheCoordinators() throws Exception {
        List<String> coordinators = List.of("coordinator-0", "coordinator-1", "coordinator-2");
        cluster.runCommand("down").assertSuccess();
        for (String name : coordinators) {
            backUpDisk(name);
        }
        cluster.runCommand("up").assertSuccess();
        List<Long> countsAtBackup = readEventCounts();
        sendBatch();
        killAllNodes();
        long lostEpoch = readCoordinatorEpoch();
        for (String name : coordinators) {
            restoreBackup(name);
        }
        cluster.runCommand("up").assertFailure("The coordinators' data is older", "tuvalu recover");

        assertThat(recoverCluster())
                .contains("after the coordinators' data ends", "so the partition refuses new batches");

        cluster.runCommand("up").assertSuccess();
        assertThat(readCoordinatorEpoch())
                .as("the epoch by which a returning disk is ranked")
                .isGreaterThan(lostEpoch);
        assertThat(readEventCounts()).isEqualTo(countsAtBackup);
        waitUntilRefused(
                createBatch(USER_IDS)
                        .setBatchId("batch-" + (expectedEventCount - 1))
                        .build(),
                "fingerprints are lost");
        removeLostFingerprintsMarker("no-retries-after-rollback");
        sendBatch();
        assertThat(readEventCounts())
                .isEqualTo(countsAtBackup.stream().map(count -> count + 1).toList());
        cluster.runCommand("verify").assertSuccess();
    }

    /** The logs' metadata loses its latest ledgers, but the disk counters do not, so no storage node detects the rollback. */
    @Test
    @Order(7)
    void retryOfARestoredBatchIsNotTrainedAfterAQuorumWithoutTheLastSecond() throws Exception {
        killWriters();
        Map<String, ByteString> earlierLogs = new HashMap<>();
        try (StorageClient client =
                StorageClient.connect(cluster.getLocalCluster().loadConfig())) {
            for (String log :
                    List.of("events-0", "events-1", "deltas-0", "deltas-1", "deltas-2", "deltas-3", "deltas-4")) {
                earlierLogs.put(
                        log,
                        client.getStorage()
                                .metadata()
                                .readLinearizable("/logs/" + log)
                                .join()
                                .value());
            }
        }
        startAllNodes();
        SendEventsRequest batch =
                createBatch(USER_IDS).setBatchId("last-second").build();
        sendBatch(batch);
        List<Long> expectedCounts = readEventCounts();
        Path snapshot = directory.resolveSibling("last-second");
        cluster.runCommand("snapshot", snapshot).assertSuccess();
        killWriters();
        try (StorageClient client =
                StorageClient.connect(cluster.getLocalCluster().loadConfig())) {
            MetadataStore metadata = client.getStorage().metadata();
            // A coordinator seals the logs meanwhile.
            earlierLogs.forEach((log, value) -> await().atMost(TIMEOUT)
                    .ignoreExceptions()
                    .untilAsserted(() -> metadata.readLinearizable("/logs/" + log)
                            .thenCompose(stored -> metadata.compareAndSet("/logs/" + log, stored.version(), value))
                            .join()));
        }
        cluster.runCommand("down").assertSuccess();
        replaceDisks("coordinator-0", "coordinator-2");
        startAllNodes();
        recoverCluster();
        cluster.runCommand("up").assertSuccess();
        cluster.runCommand("restore", snapshot, "--allow-unrecorded-deletions").assertSuccess();

        String outcome = sendUntilSavedOrRefused(batch, "fingerprints are lost");

        assertThat(readEventCounts()).isEqualTo(expectedCounts);
        // The snapshot has the fingerprint of this batch, but any other may be the retry of a later one.
        assertThat(outcome).isEmpty();
        waitUntilRefused(createBatch(USER_IDS).setBatchId("unknown").build(), "fingerprints are lost");
    }

    private void removeLostFingerprintsMarker(String batchId) {
        var removal = UpdateSourcesRequest.newBuilder()
                .setBatchId(batchId)
                .addRemovedNames(SourceNames.LOST_FINGERPRINTS_MARKER);
        await().atMost(TIMEOUT).ignoreExceptions().untilAsserted(() -> {
            try (TuvaluClient client = cluster.connectClient()) {
                client.updateSources(removal.build()).join();
            }
        });
    }

    private long readCoordinatorEpoch() throws IOException {
        return Long.parseLong(Files.readString(getDisk("coordinator-0").resolve("zookeeper/version-2/currentEpoch"))
                .strip());
    }

    private void sendExtraIds(String batchId) {
        var batch = createBatch(EXTRA_IDS).setBatchId(batchId);
        sendBatch(batch.setColumns(2, Column.newBuilder().setFeature("author").addAllIds(EXTRA_IDS))
                .build());
    }

    private void importExtraUsers() throws IOException {
        Path file = Files.write(
                directory.resolveSibling("users.jsonl"),
                EXTRA_IDS.stream()
                        .map(id -> "{\"id\": %d, \"embedding\": %s}".formatted(id, Collections.nCopies(16, 0.5)))
                        .toList());
        cluster.runCommand("import", file, "--feature=user").assertSuccess();
    }

    private void waitUntilExtraAuthorsExpire() {
        for (String name : List.of("trainer-0", "replica-1")) {
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(
                                    cluster.readRows(name, "author", EXTRA_IDS).getPresentList())
                            .containsOnly(false));
        }
    }

    /** Appends to shard 0 a step without rows that claims the first {@code eventCount} events of a batch, and then a ledger. */
    private void appendStepInsideEntry(Token token, int eventCount) throws Exception {
        // A coordinator seals the log once no trainer is alive, which would conflict with these writes.
        long head = await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(() -> changeLog("deltas-0", (log, _) -> log.readSealedHead()), _ -> true);
        ByteString lastEntry = changeLog("deltas-0", (log, _) -> log.readEntries(head - 1, head, 1))
                .getFirst();
        Step.Builder step = Step.parseFrom(lastEntry).toBuilder().clearRows().clearOptimizer();
        step.setVersion(step.getVersion() + 1);
        for (int partition = 0; partition < step.getWatermarksCount(); partition++) {
            boolean hasBatch = token.getOffset(partition) > 0;
            step.addEventIndexes(hasBatch ? eventCount : 0);
            if (hasBatch) {
                step.setWatermarks(partition, token.getOffset(partition) - 1);
            }
        }
        changeLog(
                "deltas-0",
                (log, epoch) -> log.takeOver(epoch)
                        .thenCompose(writer -> writer.append(step.build().toByteString())));
        changeLog("deltas-0", Log::takeOver);
    }

    /** {@code change} gets the log and its stored epoch. */
    private <T> T changeLog(String name, BiFunction<Log, Long, CompletableFuture<T>> change) throws Exception {
        Config config = cluster.getLocalCluster().loadConfig();
        try (StorageClient client = StorageClient.connect(config);
                var loop = new ThreadEventLoop("test")) {
            ByteString metadata = client.getStorage()
                    .metadata()
                    .readLinearizable("/logs/" + name)
                    .join()
                    .value();
            var log = new Log(name, client.getStorage(), loop, LogSettings.fromConfig(config));
            return CompletableFuture.completedFuture(
                            LogMetadata.parseFrom(metadata).getEpoch())
                    .thenComposeAsync(epoch -> change.apply(log, epoch), loop)
                    .join();
        }
    }
}
