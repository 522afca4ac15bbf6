package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestLedgers.appendEntries;
import static dev.tuvalu.storage.TestLedgers.assertRecoversEntries;
import static dev.tuvalu.storage.TestLedgers.createLedger;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.core.storage.LedgerStore.LedgerWriter;
import dev.tuvalu.storage.disk.DiskRecord;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Storage nodes that restart while another node of an open ledger is down. Each test starts with 100 entries in that ledger. */
class StorageCleanStopIT extends StorageNodeFixture {
    private LedgerWriter writer;
    private NodeProcess first;
    private NodeProcess second;
    private NodeProcess absent;

    StorageCleanStopIT() {
        super(/* repairDelay= */ "1h");
    }

    @BeforeEach
    void createOpenLedger() throws Exception {
        writer = createLedger(ledgers, 100);
        List<NodeProcess> ensemble = cluster.readEnsemble(writer.getLedgerId());
        first = ensemble.get(0);
        second = ensemble.get(1);
        absent = ensemble.get(2);
    }

    @Test
    void cleanlyStoppedNodesProveTheEndWithoutTheThird() throws Exception {
        absent.kill();
        appendEntries(writer, 100, 200);
        for (NodeProcess node : List.of(first, second, first)) {
            node.stop();
            node.start().waitUntilReady();
        }

        assertRecoversEntries(ledgers, writer.getLedgerId(), 200);
    }

    @Test
    void stopWithoutAQuorumOfCoordinatorsIsClean() throws Exception {
        absent.kill();
        NodeProcess coordinator = cluster.getCoordinators().getFirst();
        coordinator.stop();
        first.stop();
        second.stop();
        assertThat(List.of(first.readDiskRecord(), second.readDiskRecord())).allMatch(DiskRecord::stopped);
        coordinator.start();
        first.start();
        second.start().waitUntilReady();
        first.waitUntilReady();

        assertRecoversEntries(ledgers, writer.getLedgerId(), 100);
    }

    @Test
    void cleanStopKeepsTheUncertaintyOfAnEarlierCrash() throws Exception {
        absent.kill();
        first.kill();
        first.start().waitUntilReady();
        first.stop();
        first.start().waitUntilReady();

        assertRecoveryWaits("waits for a storage node");
    }

    /** Entries 100 to 199 are on two nodes. One is down, and the other returns to a clean stop before them. */
    @Test
    void snapshotOfACleanStopCannotShortenALedger() throws Exception {
        appendAfterBackup();
        first.restoreBackupAsSnapshot();
        first.start();
        second.start().waitUntilReady();
        first.waitUntilReady();

        assertRecoveryWaits("on an old or corrupt disk");

        cluster.startAll();
        assertRecoversEntries(ledgers, writer.getLedgerId(), 200);
    }

    /** The disk has the latest record and clean stop, but the journal and the ledgers from before entry 100. */
    @Test
    void entriesThatAreLostAfterACleanStopCannotShortenALedger() throws Exception {
        appendAfterBackup();
        Path directory = first.getDataDirectory().resolve("bookie");
        for (String name : List.of("journal", "ledgers")) {
            NodeProcess.runCommand("rm", "-r", directory.resolve(name).toString());
            Files.move(Path.of(first.getDataDirectory() + ".backup", "bookie", name), directory.resolve(name));
        }
        first.start();
        second.start().waitUntilReady();
        first.waitUntilReady();

        assertRecoveryWaits("waits for a storage node");

        cluster.startAll();
        assertRecoversEntries(ledgers, writer.getLedgerId(), 200);
    }

    /** Backs up a clean stop of the first node, and leaves entries 100 to 199 only on it and the absent one. All three are then down. */
    private void appendAfterBackup() throws Exception {
        first.stop();
        first.backUpDisk();
        waitForClientStatus(first, status -> status.getState().equals("missing"));
        first.start().waitUntilReady();
        // The writer must have seen the registration, or it would replace the node.
        waitForClientStatus(first, status -> status.getState().equals("writable") && !status.getSlow());
        first.waitForCounterIncrement();
        first.waitForCounterIncrement();
        second.stop();
        appendEntries(writer, 100, 200);
        absent.kill();
        first.stop();
    }

    private void waitForClientStatus(NodeProcess node, Predicate<StorageStatus.Node> condition) {
        TestCluster.waitUntil(() -> assertThat(ledgers.getStatus().getNodesList())
                .filteredOn(status -> status.getAddress().equals(TestCluster.HOST + ":" + node.getPort()))
                .singleElement()
                .matches(condition));
    }

    private void assertRecoveryWaits(String expectedText) {
        TestCluster.waitUntil(() -> assertThatThrownBy(
                        () -> ledgers.recover(writer.getLedgerId()).join())
                .hasMessageContaining(expectedText));
    }
}
