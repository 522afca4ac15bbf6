package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestCluster.waitUntil;
import static dev.tuvalu.storage.TestLedgers.appendEntries;
import static dev.tuvalu.storage.TestLedgers.createLedger;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.core.storage.LedgerStore.LedgerWriter;
import dev.tuvalu.storage.bookkeeper.BookieMaintenance;
import dev.tuvalu.storage.bookkeeper.MachineAwarePlacement;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.LedgerMetadataBuilder;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.versioning.Versioned;
import org.junit.jupiter.api.Test;

/** A blocked audit occupies a storage node's maintenance thread, as the copy of a large ledger does. */
class LongRepairIT extends StorageNodeFixture {
    LongRepairIT() {
        super(/* repairDelay= */ "1s");
    }

    @Test
    void openLedgerContinuesOnTwoNodesThatAreInALongRepair() throws Exception {
        LedgerWriter writer = createLedger(ledgers, 10);
        List<NodeProcess> ensemble = cluster.readEnsemble(writer.getLedgerId());
        List<NodeProcess> remaining = ensemble.subList(0, 2);
        LedgerWriter damaged = createLedger(ledgers, 1);
        damaged.close().join();
        // The first full round of maintenance follows a node's start by this interval.
        Thread.sleep(BookieMaintenance.INTERVAL);
        for (NodeProcess node : remaining) {
            Files.createFile(node.getDataDirectory().resolve(NodeMain.BLOCK_AUDIT_FILE));
        }
        moveToUnknownBookies(damaged.getLedgerId());
        for (NodeProcess node : cluster.getStorageNodes()) {
            if (!ensemble.contains(node)) {
                node.kill();
            }
        }
        remaining.forEach(node -> node.waitForLog(NodeMain.AUDIT_BLOCKED_LINE));

        ensemble.getLast().kill();
        waitUntil(() -> assertThat(ledgers.getStatus().getNodesList())
                .extracting(StorageStatus.Node::getState)
                .containsExactlyInAnyOrder("writable", "writable", "missing", "missing"));
        Thread.sleep(Duration.ofSeconds(5));
        appendEntries(writer, 10, 20);

        for (NodeProcess node : remaining) {
            Files.delete(node.getDataDirectory().resolve(NodeMain.BLOCK_AUDIT_FILE));
        }
        Thread.sleep(BookieMaintenance.INTERVAL.plusSeconds(2));
        appendEntries(writer, 20, 30);
    }

    /** Gives every audit a finding that no repair removes. */
    private void moveToUnknownBookies(long ledgerId) throws Exception {
        LedgerManager manager =
                cluster.connectBookKeeper(MachineAwarePlacement.class).getLedgerManager();
        Versioned<LedgerMetadata> stored = manager.readLedgerMetadata(ledgerId).join();
        LedgerMetadata moved = LedgerMetadataBuilder.from(stored.getValue())
                .replaceEnsembleEntry(
                        0, Stream.of("a", "b", "c").map(BookieId::parse).toList())
                .build();
        manager.writeLedgerMetadata(ledgerId, moved, stored.getVersion()).join();
    }
}
