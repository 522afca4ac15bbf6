package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestCluster.waitUntil;
import static dev.tuvalu.storage.TestLedgers.LABEL;
import static dev.tuvalu.storage.TestLedgers.appendEntries;
import static dev.tuvalu.storage.TestLedgers.assertHasEntries;
import static dev.tuvalu.storage.TestLedgers.assertRecoversEntries;
import static dev.tuvalu.storage.TestLedgers.createLedger;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.tuvalu.core.storage.LedgerStore.LedgerWriter;
import dev.tuvalu.storage.bookkeeper.BookKeeperConfigurations;
import io.netty.buffer.PooledByteBufAllocator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Storage nodes that pause, die, restart, fill up or corrupt an entry, and keep their identity. */
class StorageNodeFailureIT extends StorageNodeFixture {
    private static final ByteString ONE_MIB = ByteString.copyFrom(new byte[1 << 20]);

    StorageNodeFailureIT() {
        super(/* repairDelay= */ "1h");
    }

    @Test
    void pausedNodeDegradesItsLedgersAndIsAvoided() throws Exception {
        LedgerWriter writer = createLedger(ledgers, 10);
        NodeProcess paused = cluster.readEnsemble(writer.getLedgerId()).getFirst();
        paused.pause();
        appendEntries(writer, 10, 20);
        waitUntil(() -> assertThat(writer.isDegraded()).isTrue());
        assertRecoversEntries(ledgers, writer.getLedgerId(), 20);
        for (int index = 0; index < 10; index++) {
            assertThat(cluster.readEnsemble(createLedger(ledgers, 1).getLedgerId()))
                    .doesNotContain(paused);
        }
    }

    @Test
    void readFromPausedNodesFailsWithoutTheAdviceToRecover() throws Exception {
        LedgerWriter writer = createLedger(ledgers, 10);
        assertHasEntries(ledgers, writer.getLedgerId(), 10);
        for (NodeProcess node : cluster.readEnsemble(writer.getLedgerId())) {
            node.pause();
        }

        assertThatThrownBy(() -> ledgers.read(writer.getLedgerId(), 0, 1, 1).join())
                .hasMessageContaining("Cannot read entry 0")
                .hasMessageNotContaining("tuvalu recover");
    }

    @Test
    void pausedNodeHoldsABoundedSendQueue() throws Exception {
        LedgerWriter writer = createLedger(ledgers, 1);
        cluster.readEnsemble(writer.getLedgerId()).getFirst().pause();
        long bytesBefore = PooledByteBufAllocator.DEFAULT.metric().usedDirectMemory();
        for (int index = 0; index < 300; index++) {
            writer.append(ONE_MIB).join();
        }
        assertThat(PooledByteBufAllocator.DEFAULT.metric().usedDirectMemory() - bytesBefore)
                .isLessThan(2L * BookKeeperConfigurations.MAX_SEND_QUEUE_BYTES);
        ledgers.delete(writer.getLedgerId()).join();
    }

    @Test
    void deletionFreesDiskSpaceThatALiveLedgerShares() throws Exception {
        LedgerWriter large = createLedger(ledgers, 0);
        LedgerWriter small = createLedger(ledgers, 0);
        for (int index = 0; index < 200; index++) {
            large.append(ONE_MIB).join();
            appendEntries(small, index, index + 1);
        }
        List<NodeProcess> ensemble = cluster.readEnsemble(large.getLedgerId());
        waitUntil(() -> assertThat(measureEntryLogBytes(ensemble.getFirst())).isGreaterThan(190 << 20));
        ledgers.delete(large.getLedgerId()).join();
        for (NodeProcess node : ensemble) {
            waitUntil(() -> assertThat(measureEntryLogBytes(node)).isLessThan(80 << 20));
        }
        assertRecoversEntries(ledgers, small.getLedgerId(), 200);
    }

    @Test
    void restartedNodeFetchesTheEntriesThatItMissed() throws Exception {
        LedgerWriter writer = createLedger(ledgers, 100);
        List<NodeProcess> ensemble = cluster.readEnsemble(writer.getLedgerId());
        NodeProcess restarted = ensemble.getFirst();
        killSpareNodes(ensemble);
        restarted.kill();
        appendEntries(writer, 100, 200);
        writer.close().join();
        restarted.start().waitForLog("missing entries of ledger " + writer.getLedgerId());

        ensemble.get(1).kill();
        ensemble.get(2).kill();
        assertHasEntries(ledgers, writer.getLedgerId(), 200);
    }

    @Test
    void restartTakesOverOneSecond() throws Exception {
        NodeProcess node = cluster.getStorageNodes().getFirst();
        node.kill();
        long killedAtNanos = System.nanoTime();
        node.start().waitUntilReady();
        assertThat(Duration.ofNanos(System.nanoTime() - killedAtNanos)).isGreaterThan(Duration.ofSeconds(1));
    }

    @Test
    void fullDisksRefuseNewLedgersAndKeepTheirData() throws Exception {
        LedgerWriter writer = createLedger(ledgers, 10);
        List<NodeProcess> fullNodes = cluster.readEnsemble(writer.getLedgerId()).subList(0, 2);
        for (NodeProcess node : fullNodes) {
            node.stop();
            node.start("storage.min_free_space = 1PiB");
        }
        fullNodes.forEach(NodeProcess::waitUntilReady);
        waitUntil(() -> assertThatThrownBy(() -> ledgers.create(LABEL).join())
                .hasMessageMatching(".*storage.min_free_space: \\[storage-.*, storage-.*"));
        assertRecoversEntries(ledgers, writer.getLedgerId(), 10);
        for (NodeProcess node : fullNodes) {
            node.kill();
        }
    }

    @Test
    void corruptCopyIsNeverReturned() throws Exception {
        ByteString entry = ByteString.copyFromUtf8("an entry that appears nowhere else");
        LedgerWriter writer = createLedger(ledgers, 0);
        writer.append(entry).join();
        writer.close().join();
        List<NodeProcess> ensemble = cluster.readEnsemble(writer.getLedgerId());
        killSpareNodes(ensemble);
        for (NodeProcess node : ensemble.subList(0, 2)) {
            node.stop();
            corruptStoredEntry(node, entry);
            node.start();
        }
        ensemble.forEach(NodeProcess::waitUntilReady);
        assertThat(ledgers.read(writer.getLedgerId(), 0, 1, 100).join()).containsExactly(entry);

        ensemble.getLast().kill();
        waitUntil(() -> assertThatThrownBy(
                        () -> ledgers.read(writer.getLedgerId(), 0, 1, 100).join())
                .hasMessageContaining("Cannot read entry 0 of ledger " + writer.getLedgerId()));
    }

    @Test
    void corruptCopyIsRewritten() throws Exception {
        ByteString entry = ByteString.copyFromUtf8("an entry that is corrupt on one node");
        LedgerWriter writer = createLedger(ledgers, 0);
        writer.append(entry).join();
        writer.close().join();
        List<NodeProcess> ensemble = cluster.readEnsemble(writer.getLedgerId());
        killSpareNodes(ensemble);
        ensemble.getFirst().stop();
        corruptStoredEntry(ensemble.getFirst(), entry);

        ensemble.getFirst().start().waitForLog("missing entries of ledger " + writer.getLedgerId());

        ensemble.get(1).kill();
        ensemble.get(2).kill();
        assertThat(ledgers.read(writer.getLedgerId(), 0, 1, 100).join()).containsExactly(entry);
    }

    @Test
    void changedMachineAppliesToOpenAndNewLedgers() throws Exception {
        LedgerWriter writer = createLedger(ledgers, 10);
        List<NodeProcess> ensemble = cluster.readEnsemble(writer.getLedgerId());
        killSpareNodes(ensemble);
        NodeProcess moved = ensemble.getFirst();
        moved.kill();
        moved.start("node.machine = " + ensemble.getLast().getDataDirectory().getFileName())
                .waitUntilReady();

        waitUntil(() -> assertThatThrownBy(
                        () -> writer.append(TestLedgers.createEntry(10)).join())
                .hasMessageContaining("the same node.machine"));
        waitUntil(() -> assertThatThrownBy(() -> ledgers.create(LABEL).join())
                .hasMessageContaining("different values of node.machine"));
        moved.kill();
    }

    /** Keeps the repair from moving a ledger's copies while its nodes restart. */
    private void killSpareNodes(List<NodeProcess> ensemble) throws InterruptedException {
        for (NodeProcess node : cluster.getStorageNodes()) {
            if (!ensemble.contains(node)) {
                node.kill();
            }
        }
    }

    private static void corruptStoredEntry(NodeProcess node, ByteString entry) throws IOException {
        for (Path file : listEntryLogs(node)) {
            byte[] content = Files.readAllBytes(file);
            int index = Bytes.indexOf(content, entry.toByteArray());
            if (index >= 0) {
                content[index] ^= 1;
                Files.write(file, content);
            }
        }
    }

    private static long measureEntryLogBytes(NodeProcess node) throws IOException {
        return listEntryLogs(node).stream()
                .mapToLong(file -> file.toFile().length())
                .sum();
    }

    private static List<Path> listEntryLogs(NodeProcess node) throws IOException {
        try (Stream<Path> files = Files.list(node.getDataDirectory().resolve("bookie/ledgers/current"))) {
            return files.filter(file -> file.toString().endsWith(".log")).toList();
        }
    }
}
