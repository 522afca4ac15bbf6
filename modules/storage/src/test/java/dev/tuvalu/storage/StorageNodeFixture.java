package dev.tuvalu.storage;

import dev.tuvalu.core.storage.LedgerStore;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One coordinator and four storage nodes for a test class. Each test starts with all of them up, and a new client. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class StorageNodeFixture {
    @AutoClose
    TestCluster cluster;

    LedgerStore ledgers;

    private final String repairDelay;

    StorageNodeFixture(String repairDelay) {
        this.repairDelay = repairDelay;
    }

    @BeforeAll
    void createCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        cluster = new TestCluster(directory, 1, 4, "storage.repair_delay = " + repairDelay);
    }

    @BeforeEach
    void startNodes() throws Exception {
        ledgers = cluster.startAll().connect().ledgers();
    }

    @AfterEach
    void closeClients() throws Exception {
        cluster.closeClients();
    }
}
