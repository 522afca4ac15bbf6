package dev.tuvalu.storage.disk;

import com.google.common.collect.Streams;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.bookkeeper.bookie.Bookie;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.bookie.LedgerDirsManager;
import org.apache.bookkeeper.bookie.storage.EntryLogger;
import org.apache.bookkeeper.bookie.storage.ldb.DbLedgerStorage;
import org.apache.bookkeeper.bookie.storage.ldb.SingleDirectoryDbLedgerStorage;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.stats.StatsLogger;

/**
 * A bookie's ledgers, which distinguish an entry that was never stored from one that may be lost.
 * Recovery ends a ledger at the first entry that two bookies report as absent, so a bookie reports that only if it
 * cannot have lost the entry:
 *
 * <pre>
 * the entry is               its ledger was on a disk that was   the response is
 * absent                     current at every start              "no such entry"
 * absent                     unproven at some start              "unauthorized"
 * absent                     outdated at some start              an I/O error
 * corrupt or unreadable      any                                 an I/O error
 * </pre>
 *
 * <p>BookKeeper has the code "unknown ledger state" for the second case, but its client closes the connection on receiving
 * it in version 2 of the protocol. Every ledger has the same key, so "unauthorized" has no other meaning.
 *
 * <p>Public only because BookKeeper instantiates it by reflection.
 */
public final class GuardedLedgerStorage extends DbLedgerStorage {
    public interface ReplayListener {
        void handleReplay(long highestLedgerId) throws Exception;
    }

    private final Set<Long> corruptLedgerIds = ConcurrentHashMap.newKeySet();
    private volatile DiskHistory history = DiskHistory.CURRENT;
    private volatile ReplayListener onReplayed = _ -> {};
    private volatile Runnable beforeShutdown = () -> {};
    private volatile long highestLedgerIdAtStart;

    /** Must precede the bookie's start. {@code onReplayed} runs after the journal's replay, before the registration. */
    public void prepareStart(DiskHistory history, ReplayListener onReplayed) {
        this.history = history;
        this.onReplayed = onReplayed;
    }

    public long getHighestLedgerIdAtStart() {
        return highestLedgerIdAtStart;
    }

    /** Returns the mutable set of the ledgers of which an entry could not be read. */
    public Set<Long> getCorruptLedgerIds() {
        return corruptLedgerIds;
    }

    @Override
    public void start() {
        try {
            highestLedgerIdAtStart =
                    Streams.stream(getActiveLedgersInRange(0, Long.MAX_VALUE)).reduce(-1L, Math::max);
            onReplayed.handleReplay(highestLedgerIdAtStart);
        } catch (Exception e) {
            throw new IllegalStateException("Cannot start the ledger storage: " + e.getMessage(), e);
        }
        super.start();
    }

    @Override
    public ByteBuf getEntry(long ledgerId, long entryId) throws IOException, BookieException {
        try {
            return super.getEntry(ledgerId, entryId);
        } catch (Bookie.NoEntryException | Bookie.NoLedgerException absent) {
            // A request for the last entry has a negative entryId, and its response is only a lower bound anyway.
            DiskState state = entryId < 0 ? DiskState.CURRENT : history.getState(ledgerId);
            if (state == DiskState.OUTDATED) {
                throw new IOException("An old disk lacks entry %d of ledger %d".formatted(entryId, ledgerId), absent);
            }
            if (state == DiskState.UNPROVEN) {
                throw new BookieException.BookieUnauthorizedAccessException(
                        "Not an access error: a copied or torn disk lacks entry %d of ledger %d"
                                .formatted(entryId, ledgerId));
            }
            throw absent;
        } catch (IOException e) {
            corruptLedgerIds.add(ledgerId);
            throw e;
        }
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
        return super.newSingleDirectoryDbLedgerStorage(
                configuration,
                ledgerManager,
                ledgerDirectories,
                indexDirectories,
                new VerifyingEntryLogger(configuration, ledgerDirectories, allocator),
                stats,
                writeCacheBytes,
                readCacheBytes,
                readAheadCount,
                readAheadBytes);
    }

    /** A bookie that stops after a failed write closes RocksDB under its own readers, which crashes the JVM. */
    public void setShutdownListener(Runnable beforeShutdown) {
        this.beforeShutdown = beforeShutdown;
    }

    @Override
    public void shutdown() throws InterruptedException {
        beforeShutdown.run();
        super.shutdown();
    }
}
