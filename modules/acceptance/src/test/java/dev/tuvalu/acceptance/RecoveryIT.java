package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.SendOperationRequest;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.cli.local.ClusterEndpoint;
import dev.tuvalu.cli.local.NodeProbe;
import dev.tuvalu.client.TuvaluClient;
import dev.tuvalu.monitoring.HealthCause;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Copied and lost storage disks, and {@code tuvalu recover}, with a full table. */
class RecoveryIT extends RecoveryFixture {
    private static final int MAX_ROWS = 1000;
    private static final List<Long> BULK_USER_IDS =
            LongStream.range(10_000, 10_000 + MAX_ROWS).boxed().toList();

    RecoveryIT() {
        super(
                /* checkpointInterval= */ "1s",
                "--replicas=1",
                "--set=table.max_rows=" + MAX_ROWS,
                "--set=log.orphan_delay=1h");
    }

    @Override
    void prepareModel() {
        sendBatch(createBatch(BULK_USER_IDS)
                .setSource(SourceRange.newBuilder().setName("bulk").setEndOffset(MAX_ROWS))
                .build());
        var _ = readEventCounts();
    }

    @Test
    @Order(1)
    void copiesOfTwoStorageDisksAndTwoCoordinatorsNeedNoCommand() throws IOException {
        killAllNodes();
        for (String name : List.of("storage-0", "storage-1", "coordinator-0", "coordinator-1")) {
            backUpDisk(name);
            restoreBackup(name);
        }

        // From here on, no owner replaces a lost checkpoint by itself.
        cluster.runCommand("up", "--set", "checkpoint.interval=1000d", "--set", "ingest.checkpoint_interval=1000d")
                .assertSuccess();

        sendBatchAndCheckCounts();
    }

    @Test
    @Order(2)
    void healthyClusterHasNothingToRecover() throws IOException {
        CommandResult result = cluster.runCommand("recover", "--accept-loss");

        result.assertSuccess();
        assertThat(result.output()).startsWith("Nothing is lost");
        sendBatchAndCheckCounts();
    }

    @Test
    @Order(3)
    void trainersKeepTheModelWhenEveryStorageDiskIsLost() throws IOException {
        Path snapshot = directory.resolveSibling("snapshot");
        assertThat(cluster.runCommand("snapshot", snapshot).output()).startsWith(MAX_ROWS + " rows");
        long deletedUser = findBulkUser();
        deleteUser(deletedUser);
        beginRestore();
        long versionBefore = readRows("replica-0").getVersions().getVersions(0);
        cluster.killNode("ingest-0");
        cluster.killNode("ingest-1");
        replaceDisks("storage-0", "storage-1", "storage-2", "storage-3");
        cluster.getLocalCluster().startNode("ingest-0");
        cluster.getLocalCluster().startNode("ingest-1");

        String report = recoverCluster();

        assertThat(report)
                .contains("in the memory of trainer-", "but every shard has trained them", "LOST: the fingerprints");
        waitUntilRefused(createBatch(USER_IDS).setBatchId("batch-0").build(), "fingerprints are lost");
        assertThat(readEventCounts()).containsOnly(expectedEventCount);
        assertThat(cluster.runCommand("sources").output()).doesNotContain("bulk");
        cluster.runCommand("snapshot", directory.resolveSibling("incomplete")).assertFailure("restore_incomplete");
        assertThat(cluster.runCommand("restore", snapshot).output())
                .contains((MAX_ROWS - 1) + " rows and", "1 rows were left out");
        assertThat(cluster.readRows("trainer-0", "user", List.of(deletedUser)).getPresent(0))
                .isFalse();
        cluster.runCommand("sources", "--remove", "#fingerprints-lost").assertSuccess();
        sendBatchAndCheckCounts();
        assertThat(readRows("replica-0").getVersions().getVersions(0)).isGreaterThan(versionBefore);
    }

    @Test
    @Order(4)
    void untrainedEventsSurviveThePowerLossThatTakesTwoStorageDisks() throws IOException {
        cluster.killNode("trainer-0");
        cluster.killNode("trainer-1");
        sendBatch();
        // With three storage nodes, the open ledgers are on all of them.
        cluster.runCommand("drain", "storage-3").assertSuccess();
        killAllNodes();
        for (String name : List.of("ingest-0", "ingest-1")) {
            Files.delete(directory.resolve("logs/" + name + ".log"));
        }
        replaceDisks("storage-0", "storage-1");
        startAllNodes();
        await().atMost(TIMEOUT)
                .ignoreException(NoSuchFileException.class)
                .untilAsserted(() -> assertThat(readLogs("ingest-0", "ingest-1"))
                        .containsPattern("Cannot recover ledger.*is unreachable.*run \"tuvalu recover\""));

        String report = recoverCluster();

        assertThat(report).contains("POSSIBLY LOST", "are not running").doesNotContain(". LOST", ": LOST");
        sendBatchAndCheckCounts();
        assertThat(cluster.runCommand("sources").output()).containsPattern("bulk\\W+" + MAX_ROWS);
    }

    @Test
    @Order(5)
    void runningIngestNodesKeepFingerprintsAndOffsetsWhenEveryStorageDiskIsLost() throws IOException {
        String incarnation = readIncarnation();
        replaceDisks("storage-0", "storage-1", "storage-2", "storage-3");

        assertThat(recoverCluster())
                .contains(
                        "in the memory of trainer-",
                        "but every shard has trained them",
                        "has the fingerprints of the batches");

        sendBatch(createBatch(USER_IDS)
                .setBatchId("batch-" + (expectedEventCount - 1))
                .build());
        assertThat(readEventCounts()).containsOnly(expectedEventCount);
        assertThat(cluster.runCommand("sources").output()).containsPattern("bulk\\W+" + MAX_ROWS);
        await().atMost(TIMEOUT).until(() -> !readIncarnation().equals(incarnation));
    }

    @Test
    @Order(6)
    void replacedLedgersDoNotDegradeTheVerdict() throws IOException {
        ClusterEndpoint endpoint = cluster.getLocalCluster().getEndpoint();

        await().atMost(TIMEOUT)
                .ignoreExceptions()
                .untilAsserted(
                        () -> assertThat(NodeProbe.fetchHealth(endpoint.seedUrls(), endpoint.createCommandSettings())
                                        .getReasonsList())
                                .noneMatch(HealthCause.LEDGERS_UNDER_REPLICATED::matches));
    }

    private String readIncarnation() throws IOException {
        try (TuvaluClient client = cluster.connectClient()) {
            return client.getTopology().getIncarnation();
        }
    }

    private long findBulkUser() throws IOException {
        return BULK_USER_IDS.get(cluster.readRows("trainer-0", "user", BULK_USER_IDS)
                .getPresentList()
                .indexOf(true));
    }

    private void beginRestore() throws IOException {
        var request = SendOperationRequest.newBuilder().setBatchId("beginning");
        request.getOperationBuilder().setRestoreId(1).setRestorePhase(RowOperation.RestorePhase.RESTORE_PHASE_BEGIN);
        try (TuvaluClient client = cluster.connectClient()) {
            client.sendOperation(request.build()).join();
        }
    }
}
