package dev.tuvalu.storage;

import static dev.tuvalu.storage.FailedWriteFixture.runWithEachFault;

import dev.tuvalu.storage.FailedWriteFixture.Restart;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class StorageFailedWriteIT {
    @Test
    void keepsAcknowledgedEntriesAfterEachFailedWrite(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws Exception {
        runWithEachFault(directory, (clusterDirectory, fault) -> {
            try (var storage = StorageFailedWriteFixture.create(clusterDirectory, fault)) {
                storage.startCluster();
                storage.failWhileRunning("*:current:N.log", Restart.ALWAYS);
                storage.failWhileRunning("*:N.txn", Restart.ALWAYS);
                storage.failWhileRunning("*:locations:N.log", Restart.AT_LEAST_AFTER_IO_ERROR);
                storage.failWhileRunning("*:ledgers:N.log", Restart.AT_LEAST_AFTER_IO_ERROR);
                storage.failWhileRunning("*:lastMark*", Restart.ONLY_AFTER_IO_ERROR);
                storage.failWhileRunning("*:N.log.compacting", Restart.ONLY_AFTER_IO_ERROR);
                if (fault.operation.equals("sync")) {
                    storage.failWhileRunning("directory", Restart.ALWAYS);
                }
            }
        });
    }
}
