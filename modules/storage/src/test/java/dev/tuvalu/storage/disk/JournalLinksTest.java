package dev.tuvalu.storage.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import com.google.common.primitives.Bytes;
import dev.tuvalu.core.storage.LedgerStore;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.bookkeeper.bookie.CheckpointSource.Checkpoint;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Each test starts with acknowledged entries of two ledgers that are only in the journal, and the first ledger fenced. */
class JournalLinksTest {
    private static final long LIVE_LEDGER_ID = 1;
    private static final long DELETED_LEDGER_ID = 2;
    private static final int ENTRY_COUNT = 10;

    /** The last step of a journal file's life that has reached the disk. */
    enum CrashPoint {
        RECORDS_SYNCED,
        LINK_CREATED,
        INDEX_FLUSHED,
        MARK_EMPTIED,
        MARK_WRITTEN,
        JOURNAL_DELETED,
        TRAILER_TORN,
        TRAILER_WRITTEN,
        SEALED
    }

    private final Random random = new Random(1);
    private final List<byte[]> livePayloads = new ArrayList<>();
    private final byte[] deletedPayload = createPayload(100_000);

    @TempDir
    private Path directory;

    @AutoClose
    private LocalBookie bookie;

    @BeforeEach
    void addEntries() throws Exception {
        bookie = new LocalBookie(directory.resolve("original"));
        for (int entryId = 0; entryId < ENTRY_COUNT; entryId++) {
            livePayloads.add(createPayload(600 + random.nextInt(2_000)));
            bookie.addEntry(LIVE_LEDGER_ID, entryId, livePayloads.getLast());
            bookie.addEntry(DELETED_LEDGER_ID, entryId, deletedPayload);
        }
        bookie.fenceLedger(LIVE_LEDGER_ID);
    }

    @Test
    void entriesOfAGrowingFileAreWrittenOnceAndRead() throws Exception {
        for (int entryId = 0; entryId < 3; entryId++) {
            byte[] payload = createPayload(100);
            bookie.addEntry(3, entryId, payload);
            bookie.getStorage().flush();

            assertThat(bookie.readPayload(3, entryId)).isEqualTo(payload);
            assertThat(findEntryLogs(payload)).singleElement().matches(this::isFirstJournal);
        }
        assertHasLiveEntries();
    }

    @ParameterizedTest
    @EnumSource
    void crashKeepsTheEntriesAndTheFenceAndDeletedEntriesAreErased(CrashPoint point) throws Exception {
        Path crashed = directory.resolve("crashed");
        copyDiskAt(point, crashed);
        restartFrom(crashed);

        assertHasLiveEntries();
        assertThat(bookie.readPayload(DELETED_LEDGER_ID, ENTRY_COUNT - 1)).isEqualTo(deletedPayload);
        assertThat(bookie.getStorage().isFenced(LIVE_LEDGER_ID)).isTrue();

        eraseDeletedLedger();
        bookie.copyDisk(directory.resolve("compacted"));
        restartFrom(directory.resolve("compacted"));
        assertHasLiveEntries();
    }

    @Test
    void intactFileIsCompactedWithoutAReportOfDamage() throws Exception {
        eraseDeletedLedger();

        assertHasLiveEntries();
        assertThat(bookie.getStorage().getUnverifiedLedgerIds()).isEmpty();
    }

    @Test
    void collectorKeepsAnOpenFileWhoseLedgersAreDeleted() throws Exception {
        bookie.getStorage().flush();
        // BookKeeper then takes every lower ID for that of a closed file.
        for (int count = 0; count < 3; count++) {
            bookie.getStorage().rollEntryLog();
        }
        bookie.getStorage().deleteLedger(LIVE_LEDGER_ID);
        bookie.getStorage().deleteLedger(DELETED_LEDGER_ID);
        bookie.collectGarbage();

        bookie.addEntry(3, 0, deletedPayload);
        bookie.getStorage().flush();

        assertThat(bookie.readPayload(3, 0)).isEqualTo(deletedPayload);
    }

    @Test
    void repairOfAJournalKeepsTheIndexedEntriesAfterACorruptSize() throws Exception {
        Path crashed = directory.resolve("crashed");
        copyDiskAt(CrashPoint.MARK_EMPTIED, crashed);
        Path journal = LocalBookie.listFiles(crashed, ".txn").getFirst();
        int position = Bytes.indexOf(readFirstBytes(journal), deletedPayload);
        try (var file = new RandomAccessFile(journal.toFile(), "rw")) {
            file.seek(position - StoredEntries.PAYLOAD_OFFSET - Integer.BYTES);
            file.writeInt(-1);
        }

        restartFrom(crashed);

        assertThat(bookie.getDiskState()).isEqualTo(DiskState.UNPROVEN);
        assertThatIOException().isThrownBy(() -> bookie.readPayload(DELETED_LEDGER_ID, 0));
        eraseDeletedLedger();
        assertHasLiveEntries();
    }

    @Test
    void recordThatIsCorruptBeforeTheFlushIsCopiedFromMemory() throws Exception {
        Path journal = getFirstJournal();
        try (var file = new RandomAccessFile(journal.toFile(), "rw")) {
            file.seek(Bytes.indexOf(readFirstBytes(journal), livePayloads.get(5)));
            file.writeLong(0);
        }

        eraseDeletedLedger();

        assertHasLiveEntries();
    }

    @Test
    void largestEntrySurvivesACrashBeforeTheFlush() throws Exception {
        byte[] payload = createPayload(LedgerStore.MAX_ENTRY_BYTES);
        bookie.addEntry(3, 0, payload);
        bookie.copyDisk(directory.resolve("crashed"));

        restartFrom(directory.resolve("crashed"));

        assertThat(Arrays.mismatch(bookie.readPayload(3, 0), payload)).isNegative();
    }

    @Test
    void entriesOfAFailedFlushSurviveTheNextFlushAndACrash() throws Exception {
        bookie.getStorage().flush();
        Path link = findEntryLogs(deletedPayload).getFirst();
        bookie.addEntry(3, 0, deletedPayload);
        Path moved = Files.move(link, directory.resolve("moved"));
        assertThatIOException().isThrownBy(bookie.getStorage()::flush);
        Files.move(moved, link);

        bookie.getStorage().flush();
        bookie.copyDisk(directory.resolve("crashed"));
        restartFrom(directory.resolve("crashed"));

        assertThat(bookie.readPayload(3, 0)).isEqualTo(deletedPayload);
    }

    private void copyDiskAt(CrashPoint point, Path target) throws Exception {
        Path mark = LocalBookie.getLedgerDirectory(target).resolve("lastMark");
        switch (point) {
            case RECORDS_SYNCED -> bookie.copyDisk(target);
            case LINK_CREATED -> {
                bookie.copyDisk(target);
                Files.createLink(
                        mark.resolveSibling("9.log"),
                        LocalBookie.listFiles(target, ".txn").getFirst());
            }
            case INDEX_FLUSHED -> {
                bookie.getStorage().checkpoint(Checkpoint.MAX);
                bookie.copyDisk(target);
            }
            case MARK_EMPTIED, MARK_WRITTEN -> {
                bookie.getStorage().flush();
                bookie.copyDisk(target);
                if (point == CrashPoint.MARK_EMPTIED) {
                    Files.write(mark, new byte[0]);
                }
            }
            case JOURNAL_DELETED -> {
                bookie.rollFiles();
                bookie.copyDisk(target);
            }
            case TRAILER_TORN, TRAILER_WRITTEN, SEALED -> {
                bookie.rollFiles();
                bookie.collectGarbage();
                bookie.copyDisk(target);
                Path link = mark.resolveSibling(
                        findEntryLogs(deletedPayload).getFirst().getFileName());
                try (var file = new RandomAccessFile(link.toFile(), "rw")) {
                    file.seek(8);
                    long trailerPosition = file.readLong();
                    assertThat(trailerPosition).isPositive();
                    if (point != CrashPoint.SEALED) {
                        file.seek(8);
                        file.write(new byte[12]);
                    }
                    if (point == CrashPoint.TRAILER_TORN) {
                        file.setLength(trailerPosition + 30);
                    }
                }
            }
        }
    }

    private void restartFrom(Path dataDirectory) throws Exception {
        bookie.close();
        bookie = new LocalBookie(dataDirectory);
    }

    private void eraseDeletedLedger() throws Exception {
        bookie.getStorage().flush();
        bookie.getStorage().deleteLedger(DELETED_LEDGER_ID);
        await().atMost(Duration.ofMinutes(2)).pollInSameThread().untilAsserted(() -> {
            bookie.rollFiles();
            bookie.collectGarbage();
            assertThat(findFiles("", deletedPayload)).isEmpty();
        });
    }

    private void assertHasLiveEntries() throws Exception {
        for (int entryId = 0; entryId < ENTRY_COUNT; entryId++) {
            assertThat(bookie.readPayload(LIVE_LEDGER_ID, entryId)).isEqualTo(livePayloads.get(entryId));
        }
    }

    private Path getFirstJournal() throws IOException {
        return LocalBookie.listFiles(bookie.getDataDirectory(), ".txn").getFirst();
    }

    private boolean isFirstJournal(Path file) {
        try {
            return Files.isSameFile(file, getFirstJournal());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<Path> findEntryLogs(byte[] payload) throws IOException {
        return findFiles(".log", payload);
    }

    private List<Path> findFiles(String suffix, byte[] payload) throws IOException {
        List<Path> found = new ArrayList<>();
        for (Path file : LocalBookie.listFiles(bookie.getDataDirectory(), suffix)) {
            if (Bytes.indexOf(readFirstBytes(file), payload) >= 0) {
                found.add(file);
            }
        }
        return found;
    }

    /** Omits most of a journal's preallocated zeros. */
    private static byte[] readFirstBytes(Path file) throws IOException {
        try (var input = Files.newInputStream(file)) {
            return input.readNBytes(4 << 20);
        }
    }

    private byte[] createPayload(int sizeBytes) {
        byte[] payload = new byte[sizeBytes];
        random.nextBytes(payload);
        return payload;
    }
}
