package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestCluster.waitUntil;
import static dev.tuvalu.storage.TestLedgers.appendEntries;
import static dev.tuvalu.storage.TestLedgers.assertHasEntries;
import static dev.tuvalu.storage.TestLedgers.createLedger;
import static dev.tuvalu.storage.TestLedgers.waitUntilNodeIsMissing;
import static dev.tuvalu.storage.TestLedgers.waitUntilReplicated;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.core.storage.LedgerStore.LedgerWriter;
import dev.tuvalu.storage.bookkeeper.StorageMembership;
import dev.tuvalu.storage.disk.VersionFile;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** At the first healthy status after a node's return, every ledger has three complete copies on different machines. */
class ReplicationAuditIT extends StorageNodeFixture {
    ReplicationAuditIT() {
        super(/* repairDelay= */ "1h");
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

    /** The open ledger holds the rebuild back, because it is fenced only after {@code storage.repair_delay}. */
    @Test
    void nodeOnAnEmptyDiskIsReadyOnlyOnceItsPredecessorsCopiesAreRebuilt() throws Exception {
        LedgerWriter writer = createLedger(ledgers, 100);
        List<NodeProcess> ensemble = cluster.readEnsemble(writer.getLedgerId());
        NodeProcess replaced = ensemble.getFirst();

        stopNode(replaced);
        replaced.wipeDisk();
        replaced.start();
        waitUntil(() -> assertThat(replaced.readLog()).containsAnyOf(NodeMain.PROBE_SUCCESS_LINE, "yet to be rebuilt"));
        String logBeforeRebuild = replaced.readLog();
        writer.close().join();
        replaced.waitForLog(NodeMain.PROBE_SUCCESS_LINE);

        killAndReadEntries(ensemble.subList(1, 3), writer, 100);
        assertThat(logBeforeRebuild).doesNotContain(NodeMain.PROBE_SUCCESS_LINE);
    }

    @Test
    void nodeOnItsPreviousDiskIsReadyOnlyOnceTheInterimDisksCopiesAreRebuilt() throws Exception {
        NodeProcess node = cluster.getStorageNodes().getFirst();
        stopNode(node);
        node.backUpDisk();
        node.wipeDisk();
        node.start().waitForLog(NodeMain.PROBE_SUCCESS_LINE);
        waitUntilReplicated(ledgers);
        LedgerWriter writer = createLedger(ledgers, 100);
        while (!cluster.readEnsemble(writer.getLedgerId()).contains(node)) {
            ledgers.delete(writer.getLedgerId()).join();
            writer = createLedger(ledgers, 100);
        }
        List<NodeProcess> others = cluster.readEnsemble(writer.getLedgerId()).stream()
                .filter(other -> other != node)
                .toList();

        stopNode(node);
        node.restoreBackup();
        node.start();
        waitUntil(() -> assertThat(node.readLog()).containsAnyOf(NodeMain.PROBE_SUCCESS_LINE, "yet to be rebuilt"));
        String logBeforeRebuild = node.readLog();
        writer.close().join();
        node.waitForLog(NodeMain.PROBE_SUCCESS_LINE);

        assertThat(logBeforeRebuild).doesNotContain(NodeMain.PROBE_SUCCESS_LINE);
        killAndReadEntries(others, writer, 100);
    }

    /** To the other nodes, a running node without its membership is a killed one whose replacement has another address. */
    @Test
    void statusIsNotHealthyWhileADisplacedNodeIsStillRegistered() throws Exception {
        waitUntilReplicated(ledgers);
        NodeProcess displaced = cluster.getStorageNodes().getFirst();

        new StorageMembership(cluster.connect().metadata())
                .removeMember(HostAndPort.fromParts(TestCluster.HOST, displaced.getPort()));
        try {
            waitUntil(() -> assertThat(ledgers.getStatus().getUnderReplicatedLedgerCount())
                    .isPositive());
        } finally {
            displaced.stop();
        }
    }

    @Test
    void incompleteCopyOfAReadOnlyNodeIsRebuiltElsewhere() throws Exception {
        LedgerWriter writer = createLedger(ledgers, 100);
        List<NodeProcess> ensemble = cluster.readEnsemble(writer.getLedgerId());
        NodeProcess spare = findSpareNode(ensemble);
        stopNode(ensemble.getFirst());
        appendEntries(writer, 100, 200);
        writer.close().join();
        spare.stop();

        try {
            spare.start("storage.repair_delay = 1s");
            ensemble.getFirst().start("storage.min_free_space = 1000TiB").waitUntilReady();
            waitUntil(
                    () -> assertThat(cluster.readEnsemble(writer.getLedgerId())).contains(spare));

            killAndReadEntries(ensemble, writer, 200);
        } finally {
            spare.kill();
            ensemble.getFirst().kill();
        }
    }

    @Test
    void statusCountsALedgerWithoutARunningCopyUntilOneReturns() throws Exception {
        LedgerWriter writer = createLedger(ledgers, 100);
        writer.close().join();
        List<NodeProcess> ensemble = cluster.readEnsemble(writer.getLedgerId());
        NodeProcess spare = findSpareNode(ensemble);
        for (NodeProcess node : cluster.getStorageNodes()) {
            node.stop();
        }
        VersionFile.open(spare.getDataDirectory().resolve("bookie")).recordFinalizedVersion(2);

        spare.start();
        waitUntil(() ->
                assertThat(ledgers.getStatus().getUnavailableLedgerCount()).isOne());
        ensemble.getFirst().start();
        waitUntil(() ->
                assertThat(ledgers.getStatus().getUnavailableLedgerCount()).isZero());

        ledgers.delete(writer.getLedgerId()).join();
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

    @Test
    void statusIsHealthyOnceTheMissingNodesOfAnOpenLedgerHaveReturned() throws Exception {
        LedgerWriter writer = createLedger(ledgers, 100);
        List<NodeProcess> ensemble = cluster.readEnsemble(writer.getLedgerId());
        ensemble.get(0).stop();
        ensemble.get(1).stop();
        waitUntil(() -> {
            StorageStatus status = ledgers.getStatus();
            assertThat(status.getNodesList())
                    .extracting(StorageStatus.Node::getState)
                    .containsExactlyInAnyOrder("writable", "writable", "missing", "missing");
            assertThat(status.getUnderReplicatedLedgerCount()).isOne();
        });

        cluster.startAll();
        waitUntilReplicated(ledgers);

        killAndReadEntries(ensemble.subList(1, 3), writer, 100);
    }

    @Test
    void lastRunningCopyIsDuplicatedBeforeTheRepairDelay() throws Exception {
        LedgerWriter writer = createLedger(ledgers, 100);
        writer.close().join();
        List<NodeProcess> ensemble = cluster.readEnsemble(writer.getLedgerId());
        NodeProcess spare = findSpareNode(ensemble);
        // An append needs only two acknowledgements. The audit after a restart completes the copy that stays.
        stopNode(ensemble.getLast());
        ensemble.getLast().start();
        waitUntilReplicated(ledgers);
        spare.stop();

        try {
            // The delay exceeds the timeout of the wait below.
            spare.start("storage.repair_delay = 125s");
            ensemble.get(0).stop();
            ensemble.get(1).stop();
            waitUntil(
                    () -> assertThat(cluster.readEnsemble(writer.getLedgerId())).contains(spare));

            killAndReadEntries(ensemble, writer, 100);
        } finally {
            spare.kill();
        }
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

    private NodeProcess findSpareNode(List<NodeProcess> ensemble) {
        return cluster.getStorageNodes().stream()
                .filter(node -> !ensemble.contains(node))
                .findAny()
                .orElseThrow();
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
