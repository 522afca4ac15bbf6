package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class MetadataRollbackIT {
    /** The registration after the rollback is the third change of the set, and the client has seen the fourth. */
    @Test
    void runningClientSeesRegistrationsInRestoredMetadata(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        try (var cluster = new TestCluster(directory, 1, 2)) {
            NodeProcess coordinator = cluster.startCoordinators().getFirst();
            NodeProcess lostNode = cluster.getStorageNodes().get(0);
            lostNode.start().waitUntilReady();
            lostNode.stop();
            coordinator.pause();
            coordinator.backUpDisk();
            coordinator.resume();
            StorageClient client = cluster.connectClient();
            lostNode.start();
            waitForWritableCount(client, 1);
            lostNode.stop();
            waitForWritableCount(client, 0);

            coordinator.kill();
            coordinator.restoreBackup();
            coordinator.start();
            cluster.getStorageNodes().get(1).start();

            waitForWritableCount(client, 1);
        }
    }

    private static void waitForWritableCount(StorageClient client, int expectedCount) {
        waitUntil(() -> assertThat(client.countWritableStorageNodes().get()).isEqualTo(expectedCount));
    }
}
