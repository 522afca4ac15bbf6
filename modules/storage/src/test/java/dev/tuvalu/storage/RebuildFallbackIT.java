package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestCluster.waitUntil;
import static dev.tuvalu.storage.TestLedgers.assertHasEntries;
import static dev.tuvalu.storage.TestLedgers.createLedger;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.core.storage.LedgerStore.LedgerWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class RebuildFallbackIT {
    /** The hash assigns about half of the ledgers to each spare node. */
    private static final int LEDGER_COUNT = 20;

    /** A node with a long repair delay is writable and copies nothing, like one that cannot reach the sources. */
    @Test
    void anotherNodeRebuildsTheCopiesThatThePlannedTargetDoesNot(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        try (var cluster = new TestCluster(directory, 1, 5, "storage.repair_delay = 1s")) {
            List<NodeProcess> ensemble = cluster.getStorageNodes().subList(0, 3);
            NodeProcess inactiveSpare = cluster.getStorageNodes().get(3);
            NodeProcess activeSpare = cluster.getStorageNodes().get(4);
            cluster.startCoordinators();
            for (NodeProcess node : ensemble) {
                node.start();
            }
            ensemble.forEach(NodeProcess::waitUntilReady);
            LedgerStore ledgers = cluster.connect().ledgers();
            List<Long> ledgerIds = new ArrayList<>();
            for (int index = 0; index < LEDGER_COUNT; index++) {
                LedgerWriter writer = createLedger(ledgers, 10);
                writer.close().join();
                ledgerIds.add(writer.getLedgerId());
            }
            inactiveSpare.start("storage.repair_delay = 1h");
            activeSpare.start().waitUntilReady();
            inactiveSpare.waitUntilReady();

            ensemble.getFirst().stop();
            waitUntil(() -> {
                for (long ledgerId : ledgerIds) {
                    assertThat(cluster.readEnsemble(ledgerId)).contains(activeSpare);
                }
            });

            ensemble.get(1).kill();
            ensemble.get(2).kill();
            LedgerStore reader = cluster.connect().ledgers();
            ledgerIds.forEach(ledgerId -> assertHasEntries(reader, ledgerId, 10));
        }
    }
}
