package dev.tuvalu.storage.disk;

import static java.util.Objects.requireNonNull;

import dev.tuvalu.storage.proto.StorageStop;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.apache.bookkeeper.bookie.Bookie;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.bookie.storage.EntryLogger;
import org.apache.bookkeeper.bookie.storage.ldb.DbLedgerStorage;
import org.apache.bookkeeper.bookie.storage.ldb.SingleDirectoryDbLedgerStorage;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.proto.BookieProtocol;
import org.apache.bookkeeper.stats.StatsLogger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A bookie's ledgers, which distinguish an entry that was never stored from one that may be lost.
 * Recovery ends a ledger at the first entry that two bookies report as absent, so a bookie reports that only if it
 * cannot have lost the entry:
 *
 * <pre>
 * the entry is               its ledger was on a disk that was   the response is
 * absent                     used by this process only           "no such entry"
 * absent                     stopped cleanly before each start   "no such entry"
 * absent                     current, and synchronized since     "no such entry"
 * absent                     current at every start              "unauthorized"
 * absent                     unproven at some start              "unauthorized"
 * absent                     outdated at some start              an I/O error
 * corrupt or unreadable      any                                 an I/O error
 * </pre>
 *
 * <p>A disk that has lost its last writes looks like one that never received them, so only a clean stop leaves a
 * proof; see {@link UncertainLedgers}. A ledger is synchronized once this process has every entry that its other bookies have.
 *
 * <p>BookKeeper has the code "unknown ledger state" for such doubt, but its client closes the connection on receiving
 * it in version 2 of the protocol. Every ledger has the same key, so "unauthorized" has no other meaning.
 *
 * <p>BookKeeper can forget a fence in a restart. A ledger leaves the state OPEN before it is fenced, so every ledger that
 * is older than this process and was not open at its start counts as fenced.
 *
 * <p>Public only because BookKeeper instantiates it by reflection.
 */
public final class GuardedLedgerStorage extends DbLedgerStorage implements VerifyingEntryLogger.Owner {
    /** No ledger has this entry. The response is "no such entry" if the disk was current at every start. */
    public static final long CURRENT_DISK_ENTRY_ID = Long.MAX_VALUE - 1;

    /** The age in milliseconds from which an entry log is compacted as soon as it has an entry of a deleted ledger. */
    public static final String MAX_GARBAGE_AGE_PROPERTY = "tuvaluMaxGarbageAgeMillis";

    private static final Logger LOGGER = LoggerFactory.getLogger(GuardedLedgerStorage.class);

    public interface StopListener {
        /** Runs once every acknowledged entry is flushed, and the files are closed. */
        void handleStop(StorageStop stop) throws IOException;
    }

    public interface ReplayListener {
        /** Returns an ID above those of all existing ledgers, and not above that of any future one. */
        long handleReplay(long highestLedgerId) throws Exception;
    }

    private final Set<Long> corruptLedgerIds = ConcurrentHashMap.newKeySet();
    private final Set<Long> unverifiedLedgerIds = ConcurrentHashMap.newKeySet();
    private final Set<Long> synchronizedLedgerIds = ConcurrentHashMap.newKeySet();
    /** The highest entry ID that this process has added to each ledger, which the index has only after a flush. */
    private final Map<Long, Long> highestAddedEntryIds = new ConcurrentHashMap<>();

    /** The audit's thread outlives the bookie, and a read of the closed RocksDB would crash the JVM. */
    private final ReadWriteLock indexLock = new ReentrantReadWriteLock();

    private volatile boolean isClosed;

    private volatile DiskHistory history = DiskHistory.CURRENT;
    private volatile Optional<StorageStop> previousStop = Optional.empty();
    private volatile UncertainLedgers uncertainLedgers = new UncertainLedgers(Long.MAX_VALUE);
    private volatile StopListener onStopped = _ -> {};
    private volatile ReplayListener onReplayed = highestLedgerId -> highestLedgerId + 1;
    private volatile Runnable beforeShutdown = () -> {};
    private volatile @Nullable VerifyingEntryLogger entryLogger;
    private volatile @Nullable FailStopDirectoryStorage directoryStorage;
    private volatile long firstNewLedgerId;
    private volatile Callable<Set<Long>> readOpenLedgerIds = Set::of;
    private volatile Set<Long> openLedgerIdsAtStart = Set.of();

    /** Must precede the bookie's start. The callbacks run in this order after the journal's replay, before the registration. */
    public void prepareStart(
            DiskHistory history,
            Optional<StorageStop> previousStop,
            ReplayListener onReplayed,
            Callable<Set<Long>> readOpenLedgerIds) {
        this.readOpenLedgerIds = readOpenLedgerIds;
        this.history = history;
        this.previousStop = previousStop;
        this.onReplayed = onReplayed;
    }

    /** Returns the mutable set of the ledgers whose entries have not been read since the start, or since a damaged file was found. */
    public Set<Long> getUnverifiedLedgerIds() {
        return unverifiedLedgerIds;
    }

    @Override
    public void handleDamage() throws IOException {
        getActiveLedgersInRange(0, Long.MAX_VALUE).forEach(unverifiedLedgerIds::add);
    }

    @Override
    public void prepareCompaction() {
        requireNonNull(directoryStorage).resetFutureCompactionTimes();
    }

    /** Returns the mutable set of the ledgers of which an entry could not be read. */
    public Set<Long> getCorruptLedgerIds() {
        return corruptLedgerIds;
    }

    @Override
    public void start() {
        try {
            getActiveLedgersInRange(0, Long.MAX_VALUE).forEach(unverifiedLedgerIds::add);
            firstNewLedgerId =
                    onReplayed.handleReplay(unverifiedLedgerIds.stream().reduce(-1L, Math::max));
            uncertainLedgers = previousStop.isPresent()
                    ? UncertainLedgers.resumeAfter(previousStop.get(), readLastEntryIds(), firstNewLedgerId)
                    : new UncertainLedgers(firstNewLedgerId);
            openLedgerIdsAtStart = readOpenLedgerIds.call();
        } catch (Exception e) {
            throw new IllegalStateException("Cannot start the ledger storage: " + e.getMessage(), e);
        }
        registerLedgerDeletionListener(highestAddedEntryIds::remove);
        super.start();
    }

    @Override
    public boolean isFenced(long ledgerId) throws IOException, BookieException {
        return (ledgerId < firstNewLedgerId && !openLedgerIdsAtStart.contains(ledgerId)) || super.isFenced(ledgerId);
    }

    @Override
    public long addEntry(ByteBuf entry) throws IOException, BookieException {
        long ledgerId = entry.getLong(entry.readerIndex());
        lockOpenIndex();
        try {
            long entryId = super.addEntry(entry);
            highestAddedEntryIds.merge(ledgerId, entryId, Math::max);
            return entryId;
        } finally {
            indexLock.readLock().unlock();
        }
    }

    /**
     * Returns -1 for a ledger without entries. BookKeeper returns the last entry of its write cache, which is an early one while a
     * recovery or a repair adds entries again. A node that compared itself with that would wrongly count as synchronized.
     */
    private long findLastEntryId(long ledgerId) throws IOException {
        long highestAddedId = highestAddedEntryIds.getOrDefault(ledgerId, -1L);
        try {
            return Math.max(highestAddedId, getLastEntryInLedger(ledgerId));
        } catch (Bookie.NoEntryException _) {
            return highestAddedId;
        }
    }

    @Override
    public boolean entryExists(long ledgerId, long entryId) throws IOException, BookieException {
        lockOpenIndex();
        try {
            return super.entryExists(ledgerId, entryId);
        } finally {
            indexLock.readLock().unlock();
        }
    }

    @Override
    public ByteBuf getEntry(long ledgerId, long entryId) throws IOException, BookieException {
        lockOpenIndex();
        try {
            return readEntry(ledgerId, entryId);
        } finally {
            indexLock.readLock().unlock();
        }
    }

    @Override
    public void flush() throws IOException {
        lockOpenIndex();
        try {
            super.flush();
        } finally {
            indexLock.readLock().unlock();
        }
    }

    /** The exception is unchecked, because the audit takes an {@link IOException} for a damaged entry. */
    private void lockOpenIndex() {
        indexLock.readLock().lock();
        if (isClosed) {
            indexLock.readLock().unlock();
            throw new IllegalStateException("The ledger storage has stopped");
        }
    }

    private ByteBuf readEntry(long ledgerId, long entryId) throws IOException, BookieException {
        try {
            return super.getEntry(
                    ledgerId, entryId == BookieProtocol.LAST_ADD_CONFIRMED ? findLastEntryId(ledgerId) : entryId);
        } catch (Bookie.NoEntryException | Bookie.NoLedgerException absent) {
            // A request for the last entry has a negative entryId, and its response is only a lower bound anyway.
            if (entryId < 0) {
                throw absent;
            }
            DiskState state = history.getState(ledgerId);
            if (state == DiskState.OUTDATED) {
                throw new IOException("An old disk lacks entry %d of ledger %d".formatted(entryId, ledgerId), absent);
            }
            if (state == DiskState.UNPROVEN
                    || (uncertainLedgers.containsLedger(ledgerId) && entryId != CURRENT_DISK_ENTRY_ID)) {
                throw new BookieException.BookieUnauthorizedAccessException(
                        "Not an access error: a restarted node lacks entry %d of ledger %d"
                                .formatted(entryId, ledgerId));
            }
            throw absent;
        } catch (IOException e) {
            corruptLedgerIds.add(ledgerId);
            throw e;
        }
    }

    /** Returns whether this node may have lost or missed entries of the ledger before this process started. */
    public boolean mayLackEntries(long ledgerId) {
        return ledgerId < firstNewLedgerId && !synchronizedLedgerIds.contains(ledgerId);
    }

    /** The caller has found here every entry that any bookie of the open ledger had, and all of them have responded. */
    public void markSynchronized(long ledgerId) {
        synchronizedLedgerIds.add(ledgerId);
        uncertainLedgers.markSynchronized(ledgerId);
    }

    @Override
    protected SingleDirectoryDbLedgerStorage newSingleDirectoryDbLedgerStorage(
            ServerConfiguration configuration,
            LedgerManager ledgerManager,
            LedgerDirsManager ledgerDirectories,
            LedgerDirsManager indexDirectories,
            EntryLogger unverifiedLogger,
            StatsLogger stats,
            long writeCacheBytes,
            long readCacheBytes,
            int readAheadCount,
            long readAheadBytes)
            throws IOException {
        unverifiedLogger.close();
        entryLogger = new VerifyingEntryLogger(configuration, ledgerDirectories, allocator, this);
        directoryStorage = new FailStopDirectoryStorage(
                configuration,
                ledgerManager,
                ledgerDirectories,
                indexDirectories,
                entryLogger,
                stats,
                allocator,
                writeCacheBytes,
                readCacheBytes,
                readAheadCount,
                readAheadBytes);
        return directoryStorage;
    }

    /** Closes the open entry log, which makes it eligible for deletion and compaction. */
    public void rollEntryLog() throws Exception {
        requireNonNull(entryLogger).rollEntryLog();
    }

    /** A bookie that stops after a failed write closes RocksDB under its own readers, which crashes the JVM. */
    public void setShutdownListener(Runnable beforeShutdown) {
        this.beforeShutdown = beforeShutdown;
    }

    public void setStopListener(StopListener onStopped) {
        this.onStopped = onStopped;
    }

    /** The bookie has closed its connections and its journal. */
    @Override
    public void shutdown() throws InterruptedException {
        if (isClosed) {
            return;
        }
        beforeShutdown.run();
        indexLock.writeLock().lock();
        try {
            isClosed = true;
        } finally {
            indexLock.writeLock().unlock();
        }
        super.shutdown();
        try {
            Map<Long, Long> lastEntryIds = requireNonNull(directoryStorage).readClosedIndex();
            // If the index lacks an entry that this process has added, the next start finds that ledger shortened.
            lastEntryIds.replaceAll(
                    (ledgerId, entryId) -> Math.max(entryId, highestAddedEntryIds.getOrDefault(ledgerId, -1L)));
            onStopped.handleStop(uncertainLedgers.describeStop(lastEntryIds));
        } catch (IOException e) {
            LOGGER.warn("Cannot record a clean stop", e);
        }
    }

    /** Flushes first, so that the index has every entry. */
    private Map<Long, Long> readLastEntryIds() throws IOException {
        flush();
        Map<Long, Long> lastEntryIds = new HashMap<>();
        for (long ledgerId : getActiveLedgersInRange(0, Long.MAX_VALUE)) {
            lastEntryIds.put(ledgerId, findLastEntryId(ledgerId));
        }
        return lastEntryIds;
    }
}
