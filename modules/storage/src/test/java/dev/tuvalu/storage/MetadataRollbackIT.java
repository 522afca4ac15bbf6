package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.runtime.FatalErrors;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.storage.bookkeeper.StorageMembership;
import dev.tuvalu.storage.disk.MetadataRollbacks;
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

    @Test
    void acceptedNodeThatJoinedAfterTheBackupIsListedUntilItIsReplaced(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        try (var cluster = new TestCluster(directory, 1, 2)) {
            NodeProcess coordinator = cluster.startCoordinators().getFirst();
            cluster.getStorageNodes().get(0).start().waitUntilReady();
            coordinator.pause();
            coordinator.backUpDisk();
            coordinator.resume();
            NodeProcess addedNode = cluster.getStorageNodes().get(1);
            addedNode.start().waitUntilReady();
            cluster.killAll();
            coordinator.restoreBackup();
            coordinator.start();
            assertThat(addedNode.start().waitForExit()).isEqualTo(FatalErrors.EXIT_STATUS);
            MetadataStore metadata = cluster.connectClient().getStorage().metadata();
            var membership = new StorageMembership(metadata);

            waitUntil(() -> new MetadataRollbacks(metadata).acceptRollbacks());

            assertThat(membership.listAcceptedNames()).containsExactly("storage-1");
            addedNode.wipeDisk();
            addedNode.start().waitUntilReady();
            waitUntil(() -> assertThat(membership.listAcceptedNames()).isEmpty());
        }
    }

    private static void waitForWritableCount(StorageClient client, int expectedCount) {
        waitUntil(() -> assertThat(client.countWritableStorageNodes().get()).isEqualTo(expectedCount));
    }
}
