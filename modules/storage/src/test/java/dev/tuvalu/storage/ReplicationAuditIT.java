package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestCluster.waitUntil;
import static dev.tuvalu.storage.TestLedgers.appendEntries;
import static dev.tuvalu.storage.TestLedgers.assertHasEntries;
import static dev.tuvalu.storage.TestLedgers.createLedger;
import static dev.tuvalu.storage.TestLedgers.waitUntilNodeIsMissing;
import static dev.tuvalu.storage.TestLedgers.waitUntilReplicated;
import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.core.storage.LedgerStore.LedgerWriter;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** At the first healthy status after a node's return, every ledger has three complete copies on different machines. */
class ReplicationAuditIT extends StorageNodeFixture {
    ReplicationAuditIT() {
        super(/* repairDelay= */ "1h");
    }

    @BeforeEach
    void disableAutoRecovery() throws Exception {
        cluster.setAutoRecoveryEnabled(false);
    }

    @Test
    void replacedDiskIsRebuiltBeforeTheStatusIsHealthy() throws Exception {
        LedgerWriter writer = createLedger(ledgers, 100);
        writer.close().join();
        List<NodeProcess> ensemble = cluster.readEnsemble(writer.getLedgerId());

        stopNode(ensemble.getFirst());
        ensemble.getFirst().wipeDisk();
        ensemble.getFirst().start();
        waitUntilReplicated(ledgers);

        killAndReadEntries(ensemble.subList(1, 3), writer, 100);
    }

    @Test
    void replacedDiskIsRebuiltAfterItsFirstStartIsKilled() throws Exception {
        LedgerWriter writer = createLedger(ledgers, 100);
        writer.close().join();
        List<NodeProcess> ensemble = cluster.readEnsemble(writer.getLedgerId());
        NodeProcess replaced = ensemble.getFirst();

        // The first start waits for the expiry of the killed process's registration, before it becomes a member.
        replaced.kill();
        replaced.wipeDisk();
        replaced.start();
        waitUntil(() -> assertThat(replaced.getDataDirectory().resolve("bookie/disk-record"))
                .exists());
        replaced.kill();
        replaced.start().waitUntilReady();
        waitUntilReplicated(ledgers);

        killAndReadEntries(ensemble.subList(1, 3), writer, 100);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void missedEntriesOfAnOpenLedgerAreFetchedBeforeTheStatusIsHealthy(boolean isPaused) throws Exception {
        LedgerWriter writer = createLedger(ledgers, 100);
        List<NodeProcess> ensemble = cluster.readEnsemble(writer.getLedgerId());

        if (isPaused) {
            ensemble.getFirst().pause();
            waitUntilNodeIsMissing(ledgers);
        } else {
            stopNode(ensemble.getFirst());
        }
        appendEntries(writer, 100, 200);
        cluster.startAll();
        waitUntilReplicated(ledgers);

        killAndReadEntries(ensemble.subList(1, 3), writer, 200);
    }

    /** Auto-recovery keeps the mark of an open ledger for the whole {@code storage.repair_delay}. */
    @Test
    void statusIsHealthyOnceTheMissingNodeOfAMarkedLedgerHasReturned() throws Exception {
        LedgerWriter writer = createLedger(ledgers, 100);
        List<NodeProcess> ensemble = cluster.readEnsemble(writer.getLedgerId());
        for (NodeProcess node : cluster.getStorageNodes()) {
            node.stop();
        }
        cluster.setAutoRecoveryEnabled(true);
        // The new auditor marks the ledger at once.
        for (NodeProcess node : cluster.getStorageNodes()) {
            if (node != ensemble.getFirst()) {
                node.start();
            }
        }
        waitUntil(() -> {
            StorageStatus status = ledgers.getStatus();
            assertThat(status.getNodesList())
                    .extracting(StorageStatus.Node::getState)
                    .containsExactlyInAnyOrder("writable", "writable", "writable", "missing");
            assertThat(cluster.isLedgerLockedForRepair(writer.getLedgerId())).isTrue();
            assertThat(status.getUnderReplicatedLedgerCount()).isOne();
        });

        cluster.startAll();
        waitUntilReplicated(ledgers);

        killAndReadEntries(ensemble.subList(1, 3), writer, 100);
    }

    @Test
    void copiesOnOneMachineAreSeparatedBeforeTheStatusIsHealthy() throws Exception {
        LedgerWriter writer = createLedger(ledgers, 100);
        writer.close().join();
        List<NodeProcess> ensemble = cluster.readEnsemble(writer.getLedgerId());

        stopNode(ensemble.getFirst());
        ensemble.getFirst()
                .start("node.machine = " + ensemble.getLast().getDataDirectory().getFileName());
        waitUntilReplicated(ledgers);

        killAndReadEntries(ensemble, writer, 100);
    }

    private void stopNode(NodeProcess node) throws InterruptedException {
        node.stop();
        waitUntilNodeIsMissing(ledgers);
    }

    private void killAndReadEntries(List<NodeProcess> nodes, LedgerWriter writer, int expectedCount) throws Exception {
        for (NodeProcess node : nodes) {
            node.kill();
        }
        try {
            // An open ledger cannot be read from one node.
            writer.close().join();
            assertHasEntries(cluster.connect().ledgers(), writer.getLedgerId(), expectedCount);
        } finally {
            ledgers.delete(writer.getLedgerId()).join();
        }
    }
}
