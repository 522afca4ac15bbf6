package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.tuvalu.api.v1.RowsResponse;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Lost and old coordinators' disks, lost ledgers, and {@code tuvalu recover}. Only its repairs write checkpoints. */
class MetadataRecoveryIT extends RecoveryFixture {
    MetadataRecoveryIT() {
        super(/* checkpointInterval= */ "1000d");
    }

    @Test
    @Order(1)
    void coordinatorsContinueFromTheirLastDisk() throws IOException {
        killAllNodes();
        replaceDisks("coordinator-0", "coordinator-2");
        startAllNodes();

        assertThat(recoverCluster()).contains("has an empty disk", "has its own disk");

        sendBatchAndCheckCounts();
    }

    @Test
    @Order(2)
    void shardWithoutItsLastStepsTrainsTheirEventsAgain() throws Exception {
        sendBatchAndCheckCounts();
        killWriters();
        deleteLastLedger("/logs/deltas-0");

        assertThat(recoverCluster())
                .containsPattern("Shard 0: .* It continues from version \\d+. The event logs retain what follows")
                .doesNotContain("Shard 1", "LOST");

        startAllNodes();
        sendBatchAndCheckCounts();
    }

    @Test
    @Order(3)
    void lostCheckpointsTakeOnlyTheirOwnShards() throws Exception {
        killWriters();
        deleteLastLedger("/checkpoints/shard-1");
        deleteLastLedger("/checkpoints/shard-4");

        assertThat(recoverCluster())
                .containsPattern("Shard 1: 1 of the 1 fragments .* LOST: its parameters")
                .containsPattern("Shard 4: 1 of the 1 fragments")
                .doesNotContain("Shard 0");

        startAllNodes();
        sendBatch();
        RowsResponse rows = readRows("trainer-0");
        for (int index = 0; index < USER_IDS.size(); index++) {
            assertThat(rows.getEventCounts(index))
                    .isBetween(rows.getShards(index) == 1 ? 1 : expectedEventCount, expectedEventCount);
        }
        await().atMost(TIMEOUT).untilAsserted(() -> cluster.runCommand("verify").assertSuccess());
    }

    @Test
    @Order(4)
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
        for (String name : coordinators) {
            restoreBackup(name);
        }
        cluster.runCommand("up").assertFailure("The coordinators' data is older", "tuvalu recover");

        assertThat(recoverCluster()).contains("after the coordinators' data ends");

        cluster.runCommand("up").assertSuccess();
        assertThat(readEventCounts()).isEqualTo(countsAtBackup);
        sendBatch();
        assertThat(readEventCounts())
                .isEqualTo(countsAtBackup.stream().map(count -> count + 1).toList());
        cluster.runCommand("verify").assertSuccess();
    }
}
