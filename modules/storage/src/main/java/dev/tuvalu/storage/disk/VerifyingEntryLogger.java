package dev.tuvalu.storage.disk;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import dev.tuvalu.storage.common.PrivateFields;
import dev.tuvalu.storage.common.ServerSettings;
import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executors;
import org.apache.bookkeeper.bookie.AbstractLogCompactor;
import org.apache.bookkeeper.bookie.BookieImpl;
import org.apache.bookkeeper.bookie.DefaultEntryLogger;
import org.apache.bookkeeper.bookie.EntryLogMetadata;
import org.apache.bookkeeper.bookie.Journal;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.bookie.storage.CompactionEntryLog;
import org.apache.bookkeeper.bookie.storage.EntryLogScanner;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.stats.NullStatsLogger;
import org.apache.commons.lang3.reflect.MethodUtils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** BookKeeper's entry logs, from which no entry is read or compacted unless it matches its checksum. */
final class VerifyingEntryLogger extends DefaultEntryLogger {
    /** The ledger storage that owns the entry logs. */
    interface Owner {
        /** Returns the location that the index has for the entry, or 0. */
        long getLocation(long ledgerId, long entryId) throws IOException;

        /** Called when a scan has skipped bytes, which may have been an entry of any ledger. */
        void handleDamage() throws IOException;

        /** Called by the garbage collector's thread in each run, before it decides whether a compaction is due. */
        default void prepareCompaction() {}
    }

    private static final Logger LOGGER = LoggerFactory.getLogger(VerifyingEntryLogger.class);
    private static final int HEADER_BYTES = 1024;

    /** The IDs of the records that end a complete file and list its ledgers. They have no checksum. */
    private static final long TRAILER_LEDGER_ID = -1;

    private static final long TRAILER_ENTRY_ID = -2;

    /** Names the file that all ledgers share. */
    private static final long UNASSIGNED_LEDGER_ID = -1;

    private final Path directory;
    private final Owner owner;
    private final Duration maxGarbageAge;
    private final File journalDirectory;
    private final SpaceReclaimer reclaimer = new SpaceReclaimer(Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("space-reclaimer").daemon().factory()));

    VerifyingEntryLogger(
            ServerConfiguration configuration, LedgerDirsManager directories, ByteBufAllocator allocator, Owner owner)
            throws IOException {
        super(configuration, directories, null, NullStatsLogger.INSTANCE, new BoundedAllocator(allocator));
        this.directory = directories.getAllLedgerDirs().getFirst().toPath();
        this.journalDirectory = BookieImpl.getCurrentDirectory(configuration.getJournalDirs()[0]);
        this.owner = owner;
        this.maxGarbageAge =
                Duration.ofMillis(configuration.getLong(GuardedLedgerStorage.MAX_GARBAGE_AGE_PROPERTY, Long.MAX_VALUE));
    }

    /** Synchronized, because a concurrent call would return before the files that the first has taken are durable. */
    @Override
    public synchronized void flush() throws IOException {
        DurableWrites.runWrite(super::flush);
        reclaimJournalFiles();
    }

    /** A flush precedes each deletion of journal files, so this frees those of the previous one. */
    private void reclaimJournalFiles() {
        reclaimer.reclaimDeletedFiles();
        for (long fileId : Journal.listJournalIds(journalDirectory, null)) {
            reclaimer.retainFile(journalDirectory.toPath().resolve(Long.toHexString(fileId) + ".txn"));
        }
    }

    @Override
    public boolean removeEntryLog(long entryLogId) {
        reclaimer.retainFile(getLogFile(entryLogId));
        boolean isRemoved = super.removeEntryLog(entryLogId);
        reclaimer.reclaimDeletedFiles();
        return isRemoved;
    }

    /** Closes the open file, and starts another. */
    synchronized void rollEntryLog() throws IOException {
        try {
            MethodUtils.invokeMethod(
                    PrivateFields.readField(this, "entryLogManager", Object.class),
                    /* forceAccess= */ true,
                    "createNewLog",
                    UNASSIGNED_LEDGER_ID);
        } catch (ReflectiveOperationException e) {
            throw ProcessRestart.restartProcess(Throwables.getRootCause(e));
        }
        flush();
    }

    /** Only the garbage collector calls this. */
    @Override
    public Set<Long> getFlushedLogIds() {
        owner.prepareCompaction();
        return super.getFlushedLogIds();
    }

    @Override
    public CompactionEntryLog newCompactionLog(long sourceLogId) throws IOException {
        return new FailStopCompactionLog(
                DurableWrites.callTemporaryWrite(() -> super.newCompactionLog(sourceLogId)), directory);
    }

    @Override
    public EntryLogMetadata getEntryLogMetadata(long entryLogId, AbstractLogCompactor.Throttler throttler)
            throws IOException {
        Duration age = Duration.between(
                Files.getLastModifiedTime(getLogFile(entryLogId)).toInstant(), Instant.now());
        return new ExpiringLogMetadata(
                super.getEntryLogMetadata(entryLogId, throttler), maxGarbageAge.minus(age.abs()));
    }

    @Override
    public ByteBuf readEntry(long ledgerId, long entryId, long location) throws IOException {
        ByteBuf entry;
        try {
            entry = super.readEntry(ledgerId, entryId, location);
        } catch (IllegalArgumentException e) {
            throw new IOException("Entry %d of ledger %d has a corrupt size".formatted(entryId, ledgerId), e);
        }
        if (!StoredEntries.isIntact(entry.nioBuffer())) {
            entry.release();
            throw new IOException("Entry %d of ledger %d fails its checksum".formatted(entryId, ledgerId));
        }
        return entry;
    }

    /**
     * Compaction points the index to every entry that it scans, and then deletes the file. The scan must therefore omit
     * every torn or corrupt copy, which an intact one may have superseded, and no indexed entry that follows one.
     */
    @Override
    public void scanEntryLog(long entryLogId, EntryLogScanner scanner) throws IOException {
        try (MappedFile file = MappedFile.mapFile(getLogFile(entryLogId))) {
            for (int position = HEADER_BYTES; position < file.content().limit(); ) {
                ByteBuffer entry = sliceRecord(file, position);
                if (entry != null
                        && entry.getLong(0) == TRAILER_LEDGER_ID
                        && entry.getLong(StoredEntries.ENTRY_ID_OFFSET) == TRAILER_ENTRY_ID) {
                    return;
                }
                if (entry == null || !StoredEntries.isIntact(entry)) {
                    owner.handleDamage();
                    position = findIndexedRecord(entryLogId, file, position + 1);
                    continue;
                }
                if (scanner.accept(entry.getLong(0))) {
                    scanner.process(entry.getLong(0), position, Unpooled.wrappedBuffer(entry));
                }
                position += Integer.BYTES + entry.limit();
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

    private Path getLogFile(long entryLogId) {
        return directory.resolve(Long.toHexString(entryLogId) + ".log");
    }

    /** Returns the file's size if there is none. A checksum would not do, because a payload can imitate a record. */
    private int findIndexedRecord(long entryLogId, MappedFile file, int firstPosition) throws IOException {
        for (int position = firstPosition; position < file.content().limit(); position++) {
            ByteBuffer entry = sliceRecord(file, position);
            if (entry != null
                    && entry.getLong(0) >= 0
                    && owner.getLocation(entry.getLong(0), entry.getLong(StoredEntries.ENTRY_ID_OFFSET))
                            == (entryLogId << Integer.SIZE) + position + Integer.BYTES) {
                return position;
            }
        }
        return file.content().limit();
    }

    /** Returns null if the size at {@code position} is impossible. */
    private static @Nullable ByteBuffer sliceRecord(MappedFile file, int position) {
        int sizeBytes = file.hasBytes(position, Integer.BYTES) ? file.content().getInt(position) : 0;
        return sizeBytes >= 2 * Long.BYTES && file.hasBytes(position + Integer.BYTES, sizeBytes)
                ? file.content().slice(position + Integer.BYTES, sizeBytes)
                : null;
    }

    /** BookKeeper allocates whatever size a record states, so a corrupt one would exhaust the memory. */
    private static final class BoundedAllocator extends AbstractByteBufAllocator {
        private final ByteBufAllocator delegate;

        BoundedAllocator(ByteBufAllocator delegate) {
            super(/* preferDirect= */ true);
            this.delegate = delegate;
        }

        @Override
        public ByteBuf buffer(int initialCapacity, int maxCapacity) {
            checkArgument(
                    initialCapacity <= ServerSettings.MAX_FRAME_BYTES,
                    "sizeBytes=%s exceeds the largest entry",
                    initialCapacity);
            return delegate.buffer(initialCapacity, maxCapacity);
        }

        @Override
        public boolean isDirectBufferPooled() {
            return delegate.isDirectBufferPooled();
        }

        @Override
        protected ByteBuf newHeapBuffer(int initialCapacity, int maxCapacity) {
            return delegate.heapBuffer(initialCapacity, maxCapacity);
        }

        @Override
        protected ByteBuf newDirectBuffer(int initialCapacity, int maxCapacity) {
            return delegate.directBuffer(initialCapacity, maxCapacity);
        }
    }
}
