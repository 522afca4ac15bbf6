package dev.tuvalu.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.tuvalu.storage.TestLedgers;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.bookie.storage.CompactionEntryLog;
import org.apache.bookkeeper.bookie.storage.EntryLogScanner;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.proto.LedgerMetadataFormat.DigestType;
import org.apache.bookkeeper.proto.checksum.DigestManager;
import org.apache.bookkeeper.util.ByteBufList;
import org.apache.bookkeeper.util.DiskChecker;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VerifyingEntryLoggerTest {
    static final long LEDGER_ID = 7;

    private final List<Long> locations = new ArrayList<>();
    private boolean isDamageReported;
    private Path logFile;
    private Path directory;

    @AutoClose
    private VerifyingEntryLogger logger;

    @BeforeEach
    void writeEntries(@TempDir Path directory) throws Exception {
        this.directory = directory;
        // The IDs from 0x1a have other names in decimal.
        Files.writeString(Files.createDirectory(directory.resolve("current")).resolve("lastId"), "19\n");
        openLogger();
        for (int entryId = 0; entryId < 4; entryId++) {
            locations.add(logger.addEntry(LEDGER_ID, createEntry(entryId)));
        }
        logger.flush();
        logFile = directory.resolve("current/%x.log".formatted(locations.getFirst() >> 32));
    }

    private void openLogger() throws IOException {
        var configuration = new ServerConfiguration().setLedgerDirNames(new String[] {directory.toString()});
        var directories =
                new LedgerDirsManager(configuration, new File[] {directory.toFile()}, new DiskChecker(0.999f, 0.999f));
        var owner = new VerifyingEntryLogger.Owner() {
            @Override
            public long getLocation(long ledgerId, long entryId) {
                return ledgerId == LEDGER_ID && entryId >= 0 && entryId < locations.size()
                        ? locations.get((int) entryId)
                        : 0;
            }

            @Override
            public void handleDamage() {
                isDamageReported = true;
            }
        };
        logger = new VerifyingEntryLogger(configuration, directories, UnpooledByteBufAllocator.DEFAULT, owner);
    }

    @Test
    void intactFileIsScannedWithoutAReport() throws Exception {
        assertThat(scanEntryIds()).containsExactly(0L, 1L, 2L, 3L);
        assertThat(isDamageReported).isFalse();
    }

    @Test
    void tornEntryIsNeitherReadNorCompacted() throws Exception {
        overwriteInt(locations.get(1) + 40, 0);

        assertThat(scanEntryIds()).containsExactly(0L, 2L, 3L);
        assertThat(logger.readEntry(LEDGER_ID, 0, locations.get(0))).isEqualTo(createEntry(0));
        assertThatThrownBy(() -> logger.readEntry(LEDGER_ID, 1, locations.get(1)))
                .hasMessage("Entry 1 of ledger 7 fails its checksum");
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 20, 110, Integer.MAX_VALUE})
    void corruptSizeCostsOnlyItsOwnEntryAndIsReported(int sizeBytes) throws Exception {
        overwriteInt(locations.get(1) - Integer.BYTES, sizeBytes);

        assertThat(scanEntryIds()).containsExactly(0L, 2L, 3L);
        assertThat(isDamageReported).isTrue();
        assertThatThrownBy(() -> logger.readEntry(LEDGER_ID, 1, locations.get(1)))
                .isInstanceOf(IOException.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void interruptedCompactionLeavesItsOutputUnderItsOwnNameOnly(boolean wasAvailable) throws Exception {
        CompactionEntryLog compaction = logger.newCompactionLog(locations.getFirst() >> 32);
        long location = writeOutput(compaction);
        if (wasAvailable) {
            compaction.makeAvailable();
        }

        restartAndRecover();

        assertThat(listFileNames())
                .contains("%x.log".formatted(compaction.getDstLogId()))
                .doesNotContain("%d.log".formatted(compaction.getDstLogId()))
                .noneMatch(name -> name.contains(".compact"));
        assertThat(logger.getFlushedLogIds()).contains(compaction.getSrcLogId(), compaction.getDstLogId());
        assertThat(logger.readEntry(LEDGER_ID, 3, location)).isEqualTo(createEntry(3));
        assertThat(logger.readEntry(LEDGER_ID, 3, locations.get(3))).isEqualTo(createEntry(3));
    }

    @Test
    void linkThatAnEarlierReleaseLeftUnderAFutureIdIsCollectedAndNeverReused() throws Exception {
        long strayId = 0x26;
        Files.createLink(logFile.resolveSibling("26.log"), logFile);

        restartAndRecover();

        assertThat(logger.getFlushedLogIds()).contains(strayId);
        assertThat(logger.newCompactionLog(strayId).getDstLogId()).isGreaterThan(strayId);
    }

    @Test
    void interruptedCompactionReplacesALinkThatAnEarlierReleaseLeftUnderItsName() throws Exception {
        CompactionEntryLog compaction = logger.newCompactionLog(locations.getFirst() >> 32);
        Files.createLink(logFile.resolveSibling("%x.log".formatted(compaction.getDstLogId())), logFile);
        long location = writeOutput(compaction);
        compaction.makeAvailable();

        restartAndRecover();

        assertThat(logger.readEntry(LEDGER_ID, 3, location)).isEqualTo(createEntry(3));
    }

    /** Returns the new location of entry 3. */
    private static long writeOutput(CompactionEntryLog compaction) throws Exception {
        long location = compaction.addEntry(LEDGER_ID, createEntry(3));
        compaction.flush();
        compaction.markCompacted();
        return location;
    }

    /** Performs the steps on files of {@code TransactionalEntryLogCompactor.cleanUpAndRecover}. */
    private void restartAndRecover() throws IOException {
        logger.close();
        openLogger();
        for (CompactionEntryLog compaction : logger.incompleteCompactionLogs()) {
            compaction.makeAvailable();
            compaction.finalizeAndCleanup();
        }
    }

    private List<String> listFileNames() throws IOException {
        try (Stream<Path> files = Files.list(directory.resolve("current"))) {
            return files.map(file -> file.getFileName().toString()).toList();
        }
    }

    private void overwriteInt(long location, int value) throws IOException {
        try (var file = new RandomAccessFile(logFile.toFile(), "rw")) {
            file.seek(location & 0xFFFF_FFFFL);
            file.writeInt(value);
        }
    }

    private List<Long> scanEntryIds() throws IOException {
        List<Long> entryIds = new ArrayList<>();
        logger.scanEntryLog(locations.getFirst() >> 32, new EntryLogScanner() {
            @Override
            public boolean accept(long ledgerId) {
                return ledgerId == LEDGER_ID;
            }

            @Override
            public void process(long ledgerId, long offset, ByteBuf entry) {
                entryIds.add(entry.getLong(StoredEntries.ENTRY_ID_OFFSET));
            }
        });
        return entryIds;
    }

    static ByteBuf createEntry(int entryId) throws Exception {
        return createEntry(LEDGER_ID, entryId);
    }

    static ByteBuf createEntry(long ledgerId, int entryId) throws Exception {
        ByteBuf payload =
                Unpooled.wrappedBuffer(TestLedgers.createEntry(entryId).toByteArray());
        return ByteBufList.coalesce((ByteBufList) DigestManager.instantiate(
                        ledgerId, new byte[0], DigestType.CRC32C, UnpooledByteBufAllocator.DEFAULT, false)
                .computeDigestAndPackageForSending(entryId, entryId - 1, 0, payload, new byte[0], 0));
    }
}
