package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestLedgers.assertHasEntries;
import static dev.tuvalu.storage.TestLedgers.assertRecoversEntries;
import static dev.tuvalu.storage.TestLedgers.createLedger;
import static dev.tuvalu.storage.TestLedgers.waitUntilReplicated;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.tuvalu.core.storage.LedgerStore.LedgerWriter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Storage nodes after a power loss that has left writes half done. Each test starts with its ledger's three nodes killed,
 * 10 entries stored, and two large entries that are only in the journals.
 */
class TornFilesIT extends StorageNodeFixture {
    private static final int BLOCK_BYTES = 4096;
    private static final int RECORD_HEADER_BYTES = 40;
    private static final Duration LONG_ABSENCE = Duration.ofSeconds(16);

    private final Random random = new Random(1);
    private long ledgerId;
    private List<NodeProcess> ensemble;
    private ByteString firstEntry;
    private ByteString secondEntry;

    TornFilesIT() {
        super(/* repairDelay= */ "1h");
    }

    @BeforeEach
    void writeJournalTail() throws Exception {
        LedgerWriter writer = createLedger(ledgers, 10);
        ledgerId = writer.getLedgerId();
        ensemble = cluster.readEnsemble(ledgerId);
        firstEntry = createRandomBytes(100_000);
        secondEntry = createRandomBytes(100_000);
        for (NodeProcess node : ensemble) {
            node.pause();
            node.backUpDisk();
        }
        // Neither entry says that the other was acknowledged.
        var _ = writer.append(firstEntry);
        var stored = writer.append(secondEntry);
        for (NodeProcess node : ensemble) {
            node.resume();
        }
        stored.join();
        for (NodeProcess node : ensemble) {
            TestCluster.waitUntil(() -> findJournal(node, secondEntry));
            node.kill();
            // The entry logs and the index return to their state before the two entries.
            Path directory = node.getDataDirectory().resolve("bookie/ledgers");
            NodeProcess.runCommand("rm", "-r", directory.toString());
            Files.move(Path.of(node.getDataDirectory() + ".backup", "bookie/ledgers"), directory);
            // A power loss empties the journal's mark while it is rewritten, and then the whole journal is replayed.
            Files.write(directory.resolve("current/lastMark"), new byte[0]);
        }
    }

    /** The first node has lost an entry that it acknowledged, and the second never received it. */
    @Test
    void recoveryWaitsWithoutATimeoutForTheNodeThatHasTheOnlyIntactCopy() throws Exception {
        for (NodeProcess node : ensemble.subList(0, 2)) {
            zeroJournal(node, secondEntry, BLOCK_BYTES, Integer.MAX_VALUE);
            tearOtherFiles(node);
            node.start();
        }
        ensemble.subList(0, 2).forEach(NodeProcess::waitUntilReady);
        Thread.sleep(LONG_ABSENCE);

        assertThatThrownBy(() -> ledgers.recover(ledgerId).join())
                .hasMessageContainingAll(
                        "waits for a storage node",
                        ensemble.getLast().readDiskRecord().node() + " is unreachable",
                        "tuvalu recover");

        cluster.startAll();
        assertRecoversBothEntries();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tornLastRecordIsDiscardedWithoutTheThirdNodeOnceItHasResponded(boolean isThirdNodePaused) throws Exception {
        for (NodeProcess node : ensemble) {
            zeroJournal(node, secondEntry, BLOCK_BYTES, Integer.MAX_VALUE);
            tearOtherFiles(node);
        }
        ledgers = cluster.startAll().connect().ledgers();
        // The ledgers of other tests may lack entries on every node.
        for (var ledger : ledgers.listLedgers().join()) {
            if (ledger.ledgerId() != ledgerId) {
                ledgers.delete(ledger.ledgerId()).join();
            }
        }
        waitUntilReplicated(ledgers);
        if (isThirdNodePaused) {
            ensemble.getLast().pause();
        } else {
            ensemble.getLast().kill();
        }

        assertThat(TestCluster.retryUntilSuccess(() -> ledgers.recover(ledgerId)))
                .isEqualTo(11);
        assertHasEntries(ledgers, ledgerId, 10);
        assertThat(ledgers.read(ledgerId, 10, 1, 1).join()).containsExactly(firstEntry);
    }

    @Test
    void ledgerThatWasClosedWithoutAReplacedDiskIsReportedWhenTheDiskReturns() throws Exception {
        // A spare node would take over the copy, and remove the replaced disk from the ledger.
        for (NodeProcess node : cluster.getStorageNodes()) {
            node.kill();
        }
        NodeProcess replaced = ensemble.getLast();
        replaced.backUpDisk();
        replaced.wipeDisk();
        replaced.start().waitUntilReady();
        replaced.stop();
        for (NodeProcess node : ensemble.subList(0, 2)) {
            zeroJournal(node, secondEntry, BLOCK_BYTES, Integer.MAX_VALUE);
            tearOtherFiles(node);
            node.start();
        }

        assertThat(TestCluster.retryUntilSuccess(() -> ledgers.recover(ledgerId)))
                .isEqualTo(11);
        assertHasEntries(ledgers, ledgerId, 10);
        assertThat(ledgers.read(ledgerId, 10, 1, 1).join()).containsExactly(firstEntry);

        replaced.restoreBackup();
        replaced.start().waitForLog("Ledger %d was closed without this node's entries".formatted(ledgerId));
    }

    @Test
    void zeroedJournalTailDoesNotOutvoteASlowIntactNode() throws Exception {
        zeroJournal(ensemble.get(0), firstEntry, -RECORD_HEADER_BYTES, Integer.MAX_VALUE);
        zeroJournal(ensemble.get(1), firstEntry, -RECORD_HEADER_BYTES, Integer.MAX_VALUE);
        ledgers = cluster.startAll().connect().ledgers();

        ensemble.getLast().pause();
        var _ = ledgers.recover(ledgerId);
        Thread.sleep(Duration.ofSeconds(2));
        ensemble.getLast().resume();

        assertRecoversBothEntries();
    }

    @Test
    void corruptLastRecordDoesNotOutvoteAnIntactNodeThatStartsLater() throws Exception {
        zeroJournal(ensemble.get(0), secondEntry, BLOCK_BYTES, BLOCK_BYTES);
        zeroJournal(ensemble.get(1), firstEntry, -RECORD_HEADER_BYTES, Integer.MAX_VALUE);
        ensemble.get(0).start();
        ensemble.get(1).start();
        ensemble.subList(0, 2).forEach(NodeProcess::waitUntilReady);

        assertThatThrownBy(() -> ledgers.recover(ledgerId).join()).hasMessageContaining("waits for a storage node");

        cluster.startAll();
        assertRecoversBothEntries();
    }

    @Test
    void reorderedWritesAreDiscardedOnceEveryNodeHasResponded() throws Exception {
        zeroJournal(ensemble.get(0), firstEntry, BLOCK_BYTES, BLOCK_BYTES);
        zeroJournal(ensemble.get(1), firstEntry, -RECORD_HEADER_BYTES, BLOCK_BYTES);
        zeroJournal(ensemble.get(2), firstEntry, BLOCK_BYTES, BLOCK_BYTES);
        cluster.startAll();

        assertRecoversEntries(ledgers, ledgerId, 10);
    }

    /** Both entries were acknowledged by the first two nodes, and one of those has lost the first entry since. */
    @Test
    void corruptRecordBeforeIntactOnesDoesNotShortenTheLedger() throws Exception {
        NodeProcess damaged = ensemble.get(0);
        NodeProcess lagging = ensemble.get(2);
        zeroJournal(damaged, firstEntry, BLOCK_BYTES, BLOCK_BYTES);
        zeroJournal(lagging, firstEntry, -RECORD_HEADER_BYTES, Integer.MAX_VALUE);
        lagging.start();
        // The second start no longer finds the damage, and must remember it.
        damaged.start().waitUntilReady();
        damaged.kill();
        damaged.start().waitUntilReady();
        lagging.waitUntilReady();
        assertThatThrownBy(() -> ledgers.recover(ledgerId).join())
                .hasMessageContainingAll("Cannot recover ledger", "is unreachable", "tuvalu recover");
        assertThat(ledgers.read(ledgerId, 11, 1, 1).join()).containsExactly(secondEntry);

        cluster.startAll();

        assertRecoversBothEntries();
    }

    private void assertRecoversBothEntries() {
        assertThat(TestCluster.retryUntilSuccess(() -> ledgers.recover(ledgerId)))
                .isEqualTo(12);
        assertThat(ledgers.read(ledgerId, 10, 1, 1).join()).containsExactly(firstEntry);
        assertThat(ledgers.read(ledgerId, 11, 1, 1).join()).containsExactly(secondEntry);
    }

    private ByteString createRandomBytes(int sizeBytes) {
        byte[] bytes = new byte[sizeBytes];
        random.nextBytes(bytes);
        return ByteString.copyFrom(bytes);
    }

    /** Entry logs and the index's write-ahead logs end in a hole and unsynced data. */
    private void tearOtherFiles(NodeProcess node) throws IOException {
        Path directory = node.getDataDirectory().resolve("bookie/ledgers/current");
        try (Stream<Path> files = Files.walk(directory)) {
            for (Path file :
                    files.filter(path -> path.toString().endsWith(".log")).toList()) {
                Files.write(file, new byte[BLOCK_BYTES], StandardOpenOption.APPEND);
                Files.write(file, createRandomBytes(BLOCK_BYTES).toByteArray(), StandardOpenOption.APPEND);
            }
        }
    }

    /** {@code offset} is relative to the first byte of {@code entry}. */
    private static void zeroJournal(NodeProcess node, ByteString entry, int offset, int sizeBytes) throws IOException {
        Path file = findJournal(node, entry);
        byte[] content = Files.readAllBytes(file);
        int start = Bytes.indexOf(content, entry.toByteArray()) + offset;
        Arrays.fill(content, start, start + Math.min(sizeBytes, content.length - start), (byte) 0);
        Files.write(file, content);
    }

    private static Path findJournal(NodeProcess node, ByteString entry) throws IOException {
        try (Stream<Path> files = Files.list(node.getDataDirectory().resolve("bookie/journal/current"))) {
            for (Path file : files.toList()) {
                if (Bytes.indexOf(Files.readAllBytes(file), entry.toByteArray()) >= 0) {
                    return file;
                }
            }
        }
        throw new AssertionError("No journal of " + node.getDataDirectory() + " has the entry");
    }
}
