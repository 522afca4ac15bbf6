package dev.tuvalu.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.util.List;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Copied and lost storage disks, and {@code tuvalu recover}. */
class RecoveryIT extends RecoveryFixture {
    RecoveryIT() {
        super(/* checkpointInterval= */ "1s");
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
        long versionBefore = readRows("replica-0").getVersions().getVersions(0);
        replaceDisks("storage-0", "storage-1", "storage-2", "storage-3");

        String report = recoverCluster();

        assertThat(report)
                .contains("in the memory of trainer-", "but every shard has trained them", "LOST: the fingerprints");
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
    }
}
