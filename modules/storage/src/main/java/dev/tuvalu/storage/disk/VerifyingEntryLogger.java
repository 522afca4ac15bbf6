package dev.tuvalu.storage.disk;

import com.google.common.base.Stopwatch;
import dev.tuvalu.storage.common.PrivateFields;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import org.apache.bookkeeper.bookie.AbstractLogCompactor;
import org.apache.bookkeeper.bookie.BookieImpl;
import org.apache.bookkeeper.bookie.DefaultEntryLogger;
import org.apache.bookkeeper.bookie.EntryLogMetadata;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.bookie.LogMark;
import org.apache.bookkeeper.bookie.storage.CompactionEntryLog;
import org.apache.bookkeeper.bookie.storage.EntryLogScanner;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** BookKeeper's entry logs and the {@link JournalLinks}, from which no entry is read or compacted unless it matches its checksum. */
final class VerifyingEntryLogger extends DefaultEntryLogger {
    /** The ledger storage that owns the entry logs. */
    interface Owner {
        /** Returns the location that the index has for the entry, or 0. */
        long getLocation(long ledgerId, long entryId) throws IOException;

        /** Called when a scan has skipped bytes, which may have been an entry of any ledger. */
        void handleDamage() throws IOException;
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(VerifyingEntryLogger.class);

    /** Names the file that all ledgers share. */
    private static final long UNASSIGNED_LEDGER_ID = -1;

    private static final String LAST_LOG_ID_FIELD = "preallocatedLogId";

    private final EntryLogFiles files;
    private final JournalLinks journalLinks;
    private final ByteBufAllocator allocator;
    private final Owner owner;
    private final LedgerDirsManager directories;
    private final Duration rolloverInterval;
    private final SpaceReclaimer reclaimer = new SpaceReclaimer(Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("space-reclaimer").daemon().factory()));

    VerifyingEntryLogger(
            ServerConfiguration configuration, LedgerDirsManager directories, ByteBufAllocator allocator, Owner owner)
            throws IOException {
        super(configuration, directories, null, NullStatsLogger.INSTANCE, allocator);
        this.files = new EntryLogFiles(directories.getAllLedgerDirs().getFirst().toPath());
        this.journalLinks = new JournalLinks(
                BookieImpl.getCurrentDirectory(configuration.getJournalDirs()[0])
                        .toPath(),
                files,
                this::generateLogId);
        this.allocator = allocator;
        this.owner = owner;
        this.directories = directories;
        this.rolloverInterval = Duration.ofMillis(
                configuration.getLong(GuardedLedgerStorage.ROLLOVER_INTERVAL_PROPERTY, Long.MAX_VALUE));
    }

    /** See {@link JournalLinks#setJournalSync}. */
    void setJournalSync(Supplier<LogMark> journalSync) {
        journalLinks.setJournalSync(journalSync);
    }

    /** Takes an ID from the sequence of BookKeeper's own files. */
    private long generateLogId() {
        Object logAllocator = PrivateFields.readField(this, "entryLoggerAllocator", Object.class);
        synchronized (logAllocator) {
            long logId = (PrivateFields.readField(logAllocator, LAST_LOG_ID_FIELD, Long.class) + 1) & Integer.MAX_VALUE;
            PrivateFields.writeField(logAllocator, LAST_LOG_ID_FIELD, logId);
            return logId;
        }
    }

    @Override
    public long addEntry(long ledgerId, ByteBuf entry) throws IOException {
        Long location = journalLinks.takeLocation(entry.nioBuffer());
        return location != null ? location : super.addEntry(ledgerId, entry);
    }

    /** Synchronized, because a concurrent call would return before the files that the first has taken are durable. */
    @Override
    public synchronized void flush() throws IOException {
        super.flush();
        journalLinks.syncFiles();
    }

    @Override
    public Set<Long> getFlushedLogIds() {
        return journalLinks.selectClosedLogIds(super.getFlushedLogIds());
    }

    @Override
    public boolean removeEntryLog(long entryLogId) {
        reclaimer.retainFile(files.getFile(entryLogId));
        boolean isRemoved = super.removeEntryLog(entryLogId);
        if (isRemoved) {
            journalLinks.forgetLog(entryLogId);
        }
        reclaimer.reclaimDeletedFiles();
        return isRemoved;
    }

    /** Closes the open file, and starts another. */
    synchronized void rollEntryLog() throws IOException {
        // Fails on a full disk, before the open file has received its trailer.
        directories.getWritableLedgerDirsForNewLog();
        PrivateFields.invokeMethod(
                PrivateFields.readField(this, "entryLogManager", Object.class), "createNewLog", UNASSIGNED_LEDGER_ID);
        flush();
    }

    @Override
    public EntryLogMetadata getEntryLogMetadata(long entryLogId, AbstractLogCompactor.Throttler throttler)
            throws IOException {
        Duration age = Duration.between(
                Files.getLastModifiedTime(files.getFile(entryLogId)).toInstant(), Instant.now());
        return new ExpiringLogMetadata(
                super.getEntryLogMetadata(entryLogId, throttler),
                age.abs(),
                rolloverInterval,
                Stopwatch.createStarted());
    }

    @Override
    public ByteBuf readEntry(long ledgerId, long entryId, long location) throws IOException {
        return files.readEntry(ledgerId, entryId, location, allocator);
    }

    /**
     * Compaction points the index to every entry that it scans, and then deletes the file. The scan must therefore omit
     * every torn or corrupt copy, which an intact one may have superseded, and no indexed entry that follows one.
     */
    @Override
    public void scanEntryLog(long entryLogId, EntryLogScanner scanner) throws IOException {
        try (MappedFile file = MappedFile.mapFile(files.getFile(entryLogId))) {
            boolean isJournal = JournalRecord.isJournalFile(files.getFile(entryLogId));
            int position = isJournal ? JournalRecord.FILE_HEADER_BYTES : EntryLogFiles.HEADER_BYTES;
            while (position < file.content().limit()) {
                JournalRecord record = JournalRecord.readRecord(file, position);
                if (record != null && EntryLogFiles.isTrailer(record)) {
                    return;
                }
                if (record == null || !record.isIntact()) {
                    owner.handleDamage();
                    position = findIndexedRecord(entryLogId, file, position + 1);
                    continue;
                }
                if (record.isEntry() && scanner.accept(record.body().getLong(0))) {
                    scanner.process(record.body().getLong(0), position, Unpooled.wrappedBuffer(record.body()));
                }
                position = record.getEndPosition();
            }
        }
    }

    /**
     * Makes the output {@code X.log.Y.compacted} of each interrupted compaction the ordinary file {@code X.log}. The index
     * may refer to that or to the source {@code Y.log}, which remains and is compacted again.
     *
     * <p>BookKeeper's own recovery would link the output under X in decimal, which is the name of a future file. Such a link
     * of an earlier release is harmless after a start, because new IDs exceed those of all files. If it has taken the
     * name {@code X.log}, the index refers to the output, so the output replaces it.
     */
    @Override
    public Collection<CompactionEntryLog> incompleteCompactionLogs() {
        Path directory = files.directory();
        try (DirectoryStream<Path> outputs = Files.newDirectoryStream(directory, "*.log.*.compacted")) {
            for (Path output : outputs) {
                String name = output.getFileName().toString();
                DurableFiles.renamePath(output, directory.resolve(name.substring(0, name.indexOf('.')) + ".log"));
                // A rename does nothing if both names are links to one file.
                Files.deleteIfExists(output);
            }
        } catch (IOException e) {
            LOGGER.warn("Cannot yet complete an interrupted compaction in {}: {}", directory, e.toString());
        }
        // This deletes the outputs that were never complete.
        super.incompleteCompactionLogs();
        return List.of();
    }

    /** Returns the file's size if there is none. A checksum would not do, because a payload can imitate a record. */
    private int findIndexedRecord(long entryLogId, MappedFile file, int firstPosition) throws IOException {
        for (int position = firstPosition; position < file.content().limit(); position++) {
            JournalRecord record = JournalRecord.readRecord(file, position);
            if (record != null
                    && record.isEntry()
                    && record.body().getLong(0) >= 0
                    && owner.getLocation(record.body().getLong(0), record.body().getLong(StoredEntries.ENTRY_ID_OFFSET))
                            == EntryLogFiles.createLocation(entryLogId, record.bodyPosition())) {
                return position;
            }
        }
        return file.content().limit();
    }
}
