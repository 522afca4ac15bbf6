package dev.tuvalu.storage;

import static dev.tuvalu.storage.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import dev.tuvalu.storage.FaultyDisk.Fault;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.apache.bookkeeper.client.BookKeeper;
import org.apache.bookkeeper.client.BookKeeper.DigestType;
import org.apache.bookkeeper.client.DefaultEnsemblePlacementPolicy;
import org.apache.bookkeeper.client.LedgerHandle;

/** One storage node, with ledgers that have no other copy. Its entry logs roll over and have garbage, so it also compacts them. */
final class StorageFailedWriteFixture extends FailedWriteFixture {
    private static final int ENTRY_COUNT = 3;
    private static final int ENTRY_BYTES = 5_000;
    private static final byte[] PASSWORD = new byte[0];

    private final Map<Long, Long> lastAcknowledgedIds = new HashMap<>();
    private BookKeeper client;

    private StorageFailedWriteFixture(TestCluster cluster, Fault fault) throws Exception {
        super(cluster, cluster.getStorageNodes().getFirst(), fault);
    }

    static StorageFailedWriteFixture create(Path directory, Fault fault) throws Exception {
        return new StorageFailedWriteFixture(
                new TestCluster(directory, 1, 1, "storage.repair_delay = 1h", NodeMain.ROLLOVER_KEY + " = 1s"), fault);
    }

    void startCluster() throws Exception {
        cluster.startAll().connect();
        client = cluster.connectBookKeeper(DefaultEnsemblePlacementPolicy.class);
    }

    @Override
    void writeData() throws Exception {
        LedgerHandle garbage = createLedger();
        garbage.addEntry(createEntry(garbage.getId(), 0));
        client.deleteLedger(garbage.getId());
        LedgerHandle ledger = createLedger();
        for (long entryId = 0; entryId < ENTRY_COUNT; entryId++) {
            lastAcknowledgedIds.put(ledger.getId(), ledger.addEntry(createEntry(ledger.getId(), entryId)));
        }
    }

    @Override
    void assertHasAcknowledgedData() {
        var unverified = new ArrayDeque<>(lastAcknowledgedIds.keySet());
        waitUntil(() -> {
            for (; !unverified.isEmpty(); unverified.removeFirst()) {
                assertHasEntries(unverified.getFirst(), lastAcknowledgedIds.get(unverified.getFirst()));
            }
        });
    }

    /** A directory in place of the temporary journal mark keeps a flush from advancing the mark, so the next start has entries to replay. */
    @Override
    void writeAndKill() throws Exception {
        Path temporaryMark = node.getDataDirectory().resolve("bookie/ledgers/current/lastMark.tmp");
        waitUntil(() -> Files.createDirectories(temporaryMark.resolve("child")));
        super.writeAndKill();
        MoreFiles.deleteRecursively(temporaryMark);
    }

    private void assertHasEntries(long ledgerId, long lastEntryId) throws Exception {
        try (LedgerHandle ledger = client.openLedgerNoRecovery(ledgerId, DigestType.CRC32C, PASSWORD)) {
            var entries = ledger.readUnconfirmedEntries(0, lastEntryId);
            for (long entryId = 0; entryId <= lastEntryId; entryId++) {
                assertThat(entries.nextElement().getEntry()).isEqualTo(createEntry(ledgerId, entryId));
            }
        }
    }

    private LedgerHandle createLedger() throws Exception {
        return client.createLedger(1, 1, 1, DigestType.CRC32C, PASSWORD);
    }

    private static byte[] createEntry(long ledgerId, long entryId) {
        byte[] entry = new byte[ENTRY_BYTES];
        new Random(ledgerId * ENTRY_COUNT + entryId).nextBytes(entry);
        return entry;
    }
}
