package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.controller.Controller;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.log.proto.CheckpointLedger;
import dev.tuvalu.log.proto.CheckpointMetadata;
import dev.tuvalu.node.recovery.InterruptedRepair;
import dev.tuvalu.storage.StorageClient;
import java.io.IOException;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** {@code tuvalu recover} for a shard whose rows are mostly dormant. Only the command writes checkpoints. */
class DormantRecoveryIT extends RecoveryFixture {
    private static final List<List<Long>> BULK_USER_IDS =
            Lists.partition(LongStream.range(10_000, 30_000).boxed().toList(), 1000);

    DormantRecoveryIT() {
        super(/* checkpointInterval= */ "1000d", "--replicas=1", "--set=table.segments=4", "--set=table.max_memory=1M");
    }

    @Override
    void prepareModel() {
        BULK_USER_IDS.forEach(ids ->
                sendBatch(createBatch(ids).setBatchId("bulk-" + ids.getFirst()).build()));
        sendBatch(createBatch(List.of(9000L))
                .setSource(SourceRange.newBuilder().setName("bulk").setEndOffset(7))
                .build());
    }

    @Test
    @Order(1)
    void trainerSuppliesTheRowsOfALostLogAndOfALostAttachment() throws IOException {
        deleteLastLedger("/logs/deltas-0");
        deleteLastLedger("/logs/events-0");
        deleteLastLedger("/logs/events-1");
        assertThat(acceptLoss()).contains("in the memory of trainer-", "has the fingerprints of the batches");
        sendBatch(createBatch(USER_IDS).setBatchId("batch-0").build());
        assertThat(readEventCounts()).containsOnly(expectedEventCount);
        assertThat(cluster.runCommand("sources").output()).containsPattern("bulk\\W+7");
        deleteAttachment();

        assertThat(acceptLoss()).contains("in the memory of trainer-");

        killWriters();
        replaceDisks("trainer-0", "trainer-1");
        startAllNodes();
        sendBatchAndCheckCounts();
        assertThat(readBulkEventCounts()).containsOnly(1L);
    }

    @Test
    @Order(2)
    void checkpointSuppliesTheRowsWithoutATrainer() throws Exception {
        killWriters();
        deleteLastLedger("/logs/deltas-0");
        InterruptedRepair.runRepair(cluster.getLocalCluster().loadConfig(), /* commitsCheckpoint= */ true);
        InterruptedRepair.runRepair(cluster.getLocalCluster().loadConfig(), /* commitsCheckpoint= */ false);

        assertThat(acceptLoss())
                .contains("was interrupted", "Shard 0: Stored")
                .doesNotContainPattern("Shard 0: .*LOST");

        startAllNodes();
        sendBatchAndCheckCounts();
        assertThat(readBulkEventCounts()).containsOnly(1L);
    }

    @Test
    @Order(3)
    void lostAttachmentIsReportedAndLeavesTheRowsInMemory() throws IOException {
        killWriters();
        deleteAttachment();

        assertThat(acceptLoss()).containsPattern("Shard 0: .*LOST");

        startAllNodes();
        assertThat(readEventCounts()).doesNotContain(0L);
        assertThat(readBulkEventCounts()).containsOnly(0L, 1L);
    }

    /** A snapshot may have their effect. */
    @Test
    @Order(4)
    void retriesAreRefusedAfterTheLossOfEveryShardAndFingerprint() throws IOException {
        long generation = readPlacementGeneration();
        killWriters();
        replaceDisks("storage-0", "storage-1", "storage-2", "storage-3");

        assertThat(recoverCluster()).contains("so the partition refuses new batches");
        assertThat(readPlacementGeneration())
                .as("the generation, whose increase ends the shared settings of an undetected rollback")
                .isGreaterThan(generation);
        startAllNodes();

        waitUntilRefused(createBatch(USER_IDS).setBatchId("batch-0").build(), "fingerprints are lost");
    }

    private long readPlacementGeneration() throws IOException {
        try (StorageClient client =
                StorageClient.connect(cluster.getLocalCluster().loadConfig())) {
            return Controller.readStoredVersion(client.getStorage().metadata()).join()
                    / ClusterView.VERSIONS_PER_GENERATION;
        }
    }

    private List<Long> readBulkEventCounts() throws IOException {
        return cluster.readRows("trainer-0", "user", BULK_USER_IDS.getFirst()).getEventCountsList();
    }

    private void deleteAttachment() throws IOException {
        try (StorageClient client =
                StorageClient.connect(cluster.getLocalCluster().loadConfig())) {
            ByteString value = client.getStorage()
                    .metadata()
                    .readLinearizable("/checkpoints/shard-0")
                    .join()
                    .value();
            CheckpointLedger ledger = CheckpointMetadata.parseFrom(value).getLedgers(0);
            assertThat(ledger.getAttachmentKey()).isNotZero();
            client.getStorage().ledgers().delete(ledger.getLedgerId()).join();
        }
    }
}
