package dev.tuvalu.storage.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.bookkeeper.bookie.Journal;
import org.apache.bookkeeper.bookie.LogMark;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes each journal file of this process an entry log too, by a hard link, so that an entry is written once. A flush of the write
 * cache asks for each entry's location here, and copies only the entries that have none: those of a replay or a repair, and all of
 * them if the journal is on another file system. See journal/single-write.md.
 *
 * <pre>
 * state    names                 the index may gain locations in it   the collector sees it
 * open     J.txn and X.log       yes                                  no
 * sealed   X.log                 no                                   yes
 * </pre>
 *
 * <p>A location is in the index only after its record and the link are durable. BookKeeper deletes {@code J.txn} once the index has
 * all of its entries, which seals the file. After a restart, an open file is an entry log without a trailer. Thread-safe.
 */
final class JournalLinks {
    private static final Logger LOGGER = LoggerFactory.getLogger(JournalLinks.class);

    /** A recovery adds an entry again with another header, so the IDs alone do not identify a record. */
    private record EntryKey(long ledgerId, long entryId, int checksum) {
        static EntryKey fromEntry(ByteBuffer entry) {
            return new EntryKey(
                    entry.getLong(0),
                    entry.getLong(StoredEntries.ENTRY_ID_OFFSET),
                    entry.getInt(StoredEntries.CHECKSUM_OFFSET));
        }
    }

    private static final class OpenLog {
        final long logId;
        final Path journalFile;
        final Map<Long, Long> bytesByLedgerId = new HashMap<>();
        int scannedPosition = JournalRecord.FILE_HEADER_BYTES;
        boolean needsSync;

        OpenLog(long logId, Path journalFile) {
            this.logId = logId;
            this.journalFile = journalFile;
        }
    }

    private final Path journalDirectory;
    private final EntryLogFiles files;
    private final LongSupplier logIdGenerator;
    private final List<OpenLog> openLogs = new ArrayList<>();
    private final Set<Long> sealedLogIds = new HashSet<>();
    /** The scanned records that no flush has asked for yet. All of them are in open files. */
    private final Map<EntryKey, Long> locations = new HashMap<>();

    private volatile @Nullable Supplier<LogMark> journalSync;
    private long lastJournalId;
    private boolean isScanCurrent;
    private boolean hasUnsyncedLink;

    /** Must precede the journal's start. The files of earlier processes are never linked. */
    JournalLinks(Path journalDirectory, EntryLogFiles files, LongSupplier logIdGenerator) {
        this.journalDirectory = journalDirectory;
        this.files = files;
        this.logIdGenerator = logIdGenerator;
        lastJournalId = listJournalIds().stream().reduce(0L, Math::max);
    }

    /** {@code journalSync} returns the end of the journal's fsynced records. No entry has a location before this call. */
    void setJournalSync(Supplier<LogMark> journalSync) {
        this.journalSync = journalSync;
    }

    /** Returns the location of the journal's copy of {@code entry}, which the index may have after {@link #syncFiles}, or null. */
    synchronized @Nullable Long takeLocation(ByteBuffer entry) throws IOException {
        Supplier<LogMark> sync = journalSync;
        if (sync != null && !isScanCurrent) {
            scanJournal(sync.get());
            isScanCurrent = true;
        }
        return entry.limit() < StoredEntries.PAYLOAD_OFFSET ? null : locations.remove(EntryKey.fromEntry(entry));
    }

    /** Ends a flush. BookKeeper can move its mark to a new file before it has fsynced the previous one, so this does not rely on it. */
    synchronized void syncFiles() throws IOException {
        isScanCurrent = false;
        for (OpenLog log : openLogs) {
            if (log.needsSync) {
                DurableFiles.syncPath(files.getFile(log.logId));
                log.needsSync = false;
            }
        }
        if (hasUnsyncedLink) {
            DurableFiles.syncPath(files.directory());
            hasUnsyncedLink = false;
        }
        sealCompleteLogs();
    }

    /** Returns the files that may be deleted or compacted, given those that BookKeeper has listed before this call. */
    synchronized Set<Long> selectClosedLogIds(Set<Long> listedLogIds) {
        sealCompleteLogs();
        Set<Long> logIds = new HashSet<>(listedLogIds);
        logIds.addAll(sealedLogIds);
        openLogs.forEach(log -> logIds.remove(log.logId));
        return logIds;
    }

    synchronized void forgetLog(long logId) {
        sealedLogIds.remove(logId);
    }

    private List<Long> listJournalIds() {
        return Journal.listJournalIds(journalDirectory.toFile(), null);
    }

    private void scanJournal(LogMark mark) throws IOException {
        for (long journalId : listJournalIds()) {
            if (journalId > lastJournalId && journalId <= mark.getLogFileId()) {
                lastJournalId = journalId;
                linkFile(JournalRecord.getFile(journalDirectory, journalId));
            }
        }
        Path markedFile = JournalRecord.getFile(journalDirectory, mark.getLogFileId());
        for (OpenLog log : openLogs) {
            scanRecords(log, log.journalFile.equals(markedFile) ? mark.getLogFileOffset() : Long.MAX_VALUE);
        }
    }

    private void linkFile(Path journalFile) {
        long logId = logIdGenerator.getAsLong();
        try {
            Files.createLink(files.getFile(logId), journalFile);
            openLogs.add(new OpenLog(logId, journalFile));
            hasUnsyncedLink = true;
        } catch (IOException e) {
            LOGGER.info("Cannot link {}, so its entries are written twice: {}", journalFile, e.toString());
        }
    }

    private void scanRecords(OpenLog log, long endPosition) throws IOException {
        try (MappedFile file = MappedFile.mapFile(files.getFile(log.logId))) {
            for (JournalRecord record;
                    log.scannedPosition < endPosition
                            && (record = JournalRecord.readRecord(file, log.scannedPosition)) != null; ) {
                if (record.isEntry()) {
                    long sizeBytes = Integer.BYTES + (long) record.body().limit();
                    log.bytesByLedgerId.merge(record.body().getLong(0), sizeBytes, Long::sum);
                    // A reader that knows only entry logs compacts this file without a loss, if it may skip their
                    // header's size.
                    if (log.scannedPosition >= EntryLogFiles.HEADER_BYTES && record.isIntact()) {
                        locations.put(
                                EntryKey.fromEntry(record.body()),
                                EntryLogFiles.createLocation(log.logId, record.bodyPosition()));
                    }
                }
                log.scannedPosition = record.getEndPosition();
                log.needsSync = true;
            }
        }
    }

    private void sealCompleteLogs() {
        for (OpenLog log : List.copyOf(openLogs)) {
            if (Files.notExists(log.journalFile)) {
                try {
                    // A journal file that returned after a power loss would end in an invalid record.
                    DurableFiles.syncPath(journalDirectory);
                    scanRecords(log, Long.MAX_VALUE);
                    files.writeTrailer(log.logId, log.scannedPosition, log.bytesByLedgerId);
                } catch (IOException e) {
                    LOGGER.warn(
                            "Cannot complete {}, so the collector reads it: {}",
                            files.getFile(log.logId),
                            e.toString());
                }
                locations.values().removeIf(location -> EntryLogFiles.getLogId(location) == log.logId);
                openLogs.remove(log);
                sealedLogIds.add(log.logId);
            }
        }
    }
}
