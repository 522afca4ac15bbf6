package dev.tuvalu.storage;

import static dev.tuvalu.storage.FailedWriteFixture.runWithEachFault;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class StorageFailedStartIT {
    @Test
    void keepsAcknowledgedEntriesAfterEachFailedWriteOfAStartOrStop(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        runWithEachFault(directory, (clusterDirectory, fault) -> {
            try (var storage = StorageFailedWriteFixture.create(clusterDirectory, fault)) {
                storage.startCluster();
                assertThat(storage.failWhileStarting())
                        .contains(
                                "bookie:disk-record.tmp",
                                "bookie:ledgers:current:N.log",
                                "bookie:ledgers:current:locations:MANIFEST-N");
                storage.failWhileStopping();
            }
        });
    }
}
