package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestLedgers.appendEntries;
import static dev.tuvalu.storage.TestLedgers.assertHasEntries;
import static dev.tuvalu.storage.TestLedgers.assertRecoversEntries;
import static dev.tuvalu.storage.TestLedgers.createEntry;
import static dev.tuvalu.storage.TestLedgers.createLedger;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import dev.tuvalu.core.storage.LedgerStore.LedgerWriter;
import dev.tuvalu.storage.disk.MessageFiles;
import dev.tuvalu.storage.proto.StorageStop;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One storage node has the files that release 0.2.0 left after a failed flush and a stop that it recorded as clean. */
class FailedFlushDamageIT extends StorageNodeFixture {
    private LedgerWriter writer;
    private long ledgerId;
    private NodeProcess damaged;
    private NodeProcess second;
    private NodeProcess third;

    FailedFlushDamageIT() {
        super(/* repairDelay= */ "1h");
    }

    @BeforeEach
    void createOpenLedger() throws Exception {
        writer = createLedger(ledgers, 100);
        ledgerId = writer.getLedgerId();
        List<NodeProcess> ensemble = cluster.readEnsemble(ledgerId);
        damaged = ensemble.get(0);
        second = ensemble.get(1);
        third = ensemble.get(2);
    }

    /** The third node never receives the last entries, so two denials would end the ledger before them. */
    @Test
    void shortenedLedgerUnderACleanStopIsRecoveredWhole() throws Exception {
        third.stop();
        damaged.stop();
        damaged.backUpDisk();
        TestCluster.waitUntil(() -> assertThat(ledgers.getStatus().getNodesList())
                .filteredOn(node -> node.getState().equals("missing"))
                .hasSize(2));
        damaged.start().waitUntilReady();
        TestCluster.waitUntil(() -> assertThat(ledgers.getStatus().getNodesList())
                .filteredOn(node -> node.getState().equals("writable"))
                .hasSize(3));
        appendEntries(writer, 100, 200);
        second.kill();
        damaged.stop();
        Path directory = damaged.getDataDirectory().resolve("bookie");
        for (String name : List.of("journal", "ledgers")) {
            NodeProcess.runCommand("rm", "-r", directory.resolve(name).toString());
            Files.move(Path.of(damaged.getDataDirectory() + ".backup", "bookie", name), directory.resolve(name));
        }
        MessageFiles.writeMessage(
                directory.resolve("clean-stop"),
                StorageStop.newBuilder()
                        .setCounter(damaged.readDiskRecord().counter())
                        .putAllLastEntryIds(Map.of(ledgerId, -1L))
                        .build());
        damaged.start();
        third.start().waitUntilReady();
        damaged.waitUntilReady();

        TestCluster.waitUntil(
                () -> assertThatThrownBy(() -> ledgers.recover(ledgerId).join())
                        .hasMessageContaining("waits for a storage node"));

        second.start().waitUntilReady();
        assertRecoversEntries(ledgers, ledgerId, 200);
    }

    @Test
    void entriesAtWrongOffsetsAreFetchedFromTheOtherCopies() throws Exception {
        third.stop();
        appendEntries(writer, 100, 200);
        assertRecoversEntries(ledgers, ledgerId, 200);
        damaged.stop();
        for (Path file : MoreFiles.listFiles(damaged.getDataDirectory().resolve("bookie/ledgers/current"))) {
            byte[] content = file.toString().endsWith(".log") ? Files.readAllBytes(file) : new byte[0];
            int offset = Bytes.indexOf(content, createEntry(150).toByteArray());
            if (offset >= 0) {
                // The remainder of a partial write moves every later entry.
                Files.write(
                        file,
                        Bytes.concat(
                                Arrays.copyOf(content, offset + 7),
                                Arrays.copyOfRange(content, offset, content.length)));
            }
        }

        damaged.start().waitForLog("missing entries of ledger " + ledgerId);

        second.kill();
        // The client may not yet have seen the restart.
        TestCluster.retryUntilSuccess(() -> ledgers.read(ledgerId, 199, 1, 1 << 20));
        assertHasEntries(ledgers, ledgerId, 200);
    }
}
