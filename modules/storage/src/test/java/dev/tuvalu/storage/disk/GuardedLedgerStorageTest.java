package dev.tuvalu.storage.disk;

import static dev.tuvalu.storage.disk.VerifyingEntryLoggerTest.LEDGER_ID;
import static dev.tuvalu.storage.disk.VerifyingEntryLoggerTest.createEntry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.tuvalu.storage.common.PrivateFields;
import dev.tuvalu.storage.proto.StorageStop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.bookie.storage.ldb.DbLedgerStorage;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.bookkeeper.util.DiskChecker;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class GuardedLedgerStorageTest {
    private GuardedLedgerStorage storage;

    @TempDir
    private Path directory;

    @BeforeEach
    void openStorage() throws Exception {
        storage = new GuardedLedgerStorage();
        Files.createDirectories(directory.resolve("current"));
        var configuration = new ServerConfiguration().setLedgerDirNames(new String[] {directory.toString()});
        configuration.setBookieId("test");
        configuration.setProperty(DbLedgerStorage.WRITE_CACHE_MAX_SIZE_MB, 4);
        configuration.setProperty(DbLedgerStorage.READ_AHEAD_CACHE_MAX_SIZE_MB, 4);
        configuration.setProperty(GuardedLedgerStorage.MAX_GARBAGE_AGE_PROPERTY, 0);
        configuration.setUseTransactionalCompaction(true);
        var directories =
                new LedgerDirsManager(configuration, new File[] {directory.toFile()}, new DiskChecker(0.999f, 0.999f));
        storage.initialize(
                configuration,
                null,
                directories,
                directories,
                NullStatsLogger.INSTANCE,
                UnpooledByteBufAllocator.DEFAULT);
        storage.setMasterKey(LEDGER_ID, StoredEntries.createLedgerKey());
    }

    @AfterEach
    void closeStorage() throws InterruptedException {
        storage.shutdown();
    }

    @Test
    void lastEntryIsTheHighestOneAfterARecoveryHasAddedAnEarlierOneAgain() throws Exception {
        for (int entryId = 0; entryId < 4; entryId++) {
            storage.addEntry(createEntry(entryId));
        }
        assertThat(readLastEntryId()).isEqualTo(3);
        storage.flush();

        storage.addEntry(createEntry(1));

        assertThat(readLastEntryId()).isEqualTo(3);
    }

    @Test
    void readsAfterTheStopFailWithoutUsingTheClosedIndex() throws Exception {
        storage.addEntry(createEntry(0));

        storage.shutdown();

        assertThatIllegalStateException().isThrownBy(() -> storage.entryExists(LEDGER_ID, 0));
        assertThatIllegalStateException().isThrownBy(() -> storage.getEntry(LEDGER_ID, 0));
        assertThatIllegalStateException().isThrownBy(storage::flush);
        assertThatIllegalStateException().isThrownBy(() -> storage.addEntry(createEntry(1)));
    }

    @Test
    void cleanStopMatchesTheFilesAlthoughTheCollectorDeletesALedgerMeanwhile() throws Exception {
        storage.addEntry(createEntry(0));
        List<StorageStop> stops = new ArrayList<>();
        storage.setStopListener(stop -> {
            stops.add(stop);
            storage.deleteLedger(LEDGER_ID);
        });

        storage.shutdown();
        openStorage();

        assertThat(stops.getFirst().getLastEntryIdsMap()).containsEntry(LEDGER_ID, 0L);
        assertThat(storage.entryExists(LEDGER_ID, 0)).isTrue();
    }

    @Test
    void compactionRemovesTheFileOfADeletedLedger() throws Exception {
        assertThat(deleteLedgerAndCollectGarbage(Duration.ZERO)).doesNotExist();
    }

    @Test
    void compactionRemovesTheFileOfADeletedLedgerAfterABackwardClockStep() throws Exception {
        assertThat(deleteLedgerAndCollectGarbage(Duration.ofDays(-1))).doesNotExist();
    }

    /**
     * Returns the entry log that the deleted ledger shared with another one. The collector runs two hours after its last
     * compactions, during which the wall clock has stepped by {@code clockStep}.
     */
    private Path deleteLedgerAndCollectGarbage(Duration clockStep) throws Exception {
        storage.setMasterKey(LEDGER_ID + 1, StoredEntries.createLedgerKey());
        storage.addEntry(createEntry(LEDGER_ID, 0));
        storage.addEntry(createEntry(LEDGER_ID + 1, 0));
        storage.flush();
        Path entryLog = directory.resolve("current/%x.log".formatted(storage.getLocation(LEDGER_ID, 0) >> 32));
        storage.rollEntryLog();
        storage.deleteLedger(LEDGER_ID);
        storage.flush();

        var collector = PrivateFields.readField(
                PrivateFields.readField(storage, "directoryStorage", Object.class), "gcThread", Runnable.class);
        long lastCompactionMillis =
                System.currentTimeMillis() - clockStep.plusHours(2).toMillis();
        PrivateFields.writeField(collector, "lastMinorCompactionTime", lastCompactionMillis);
        PrivateFields.writeField(collector, "lastMajorCompactionTime", lastCompactionMillis);
        collector.run();
        return entryLog;
    }

    private long readLastEntryId() throws Exception {
        ByteBuf entry = storage.getEntry(LEDGER_ID, BookieProtocol.LAST_ADD_CONFIRMED);
        try {
            return entry.getLong(StoredEntries.ENTRY_ID_OFFSET);
        } finally {
            entry.release();
        }
    }
}
