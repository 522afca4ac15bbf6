package dev.tuvalu.storage.bookkeeper;

import static dev.tuvalu.storage.common.BlockingCalls.await;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.util.concurrent.RateLimiter;
import dev.tuvalu.storage.bookkeeper.LedgerProbe.EntryState;
import dev.tuvalu.storage.bookkeeper.LedgerProbe.ProbeResult;
import dev.tuvalu.storage.disk.GuardedLedgerStorage;
import dev.tuvalu.storage.disk.StoredEntries;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import org.apache.bookkeeper.bookie.BookieException;
import org.apache.bookkeeper.bookie.datainteg.EntryCopier;
import org.apache.bookkeeper.bookie.datainteg.EntryCopierImpl;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.net.BookieId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the entries that this bookie lacks or has corrupt. Writers continue on two copies and never resend.
 *
 * <p>Each closed ledger is checked once per process against the local index, which costs no reads of entries. Its
 * entries are read as well if a read of one has failed, and at a limited rate after a start or the discovery of
 * a damaged file.
 *
 * <p>An open ledger that is older than this process is compared with the last entries of its other bookies. Once this
 * bookie has everything that any of them has, it has again every entry that it acknowledged, and can prove the ledger's
 * end without one of them. Not thread-safe.
 */
final class CopyRepair {
    private static final Logger LOGGER = LoggerFactory.getLogger(CopyRepair.class);
    /** A few entries that no bookie has must not keep the others from being fetched; each failure can take a timeout. */
    private static final int MAX_FAILURES_PER_LEDGER = 3;

    /** With {@code isCertain} false, a bookie that has not responded may have later entries. */
    private record LastEntry(long entryId, boolean isCertain) {}

    private final BookKeeperConnection bookKeeper;
    private final GuardedLedgerStorage storage;
    private final BookieId bookieId;
    private final EntryCopier copier;
    private final RateLimiter byteRateLimiter;
    private final long scrubBytesPerRound;
    private final Set<Long> completeLedgerIds = new HashSet<>();
    private final Set<Long> uncomparedLedgerIds = new HashSet<>();

    CopyRepair(BookKeeperConnection bookKeeper, GuardedLedgerStorage storage, ServerConfiguration configuration) {
        this.bookKeeper = bookKeeper;
        this.storage = storage;
        bookieId = BookieId.parse(configuration.getBookieId());
        copier = new EntryCopierImpl(
                bookieId, bookKeeper.client().getClientCtx().getBookieClient(), storage, Ticker.systemTicker());
        byteRateLimiter = RateLimiter.create(configuration.getReplicationRateByBytes());
        scrubBytesPerRound = configuration.getReplicationRateByBytes() * BookieMaintenance.INTERVAL.toSeconds();
    }

    /** Discards the state of the ledgers that have been deleted. */
    void retainLedgers(Set<Long> ledgerIds) {
        completeLedgerIds.retainAll(ledgerIds);
        uncomparedLedgerIds.retainAll(ledgerIds);
        storage.getUnverifiedLedgerIds().retainAll(ledgerIds);
        storage.getCorruptLedgerIds().retainAll(ledgerIds);
    }

    /** Has the open ones of these ledgers compared with their other bookies, because this one may have missed entries. */
    void requestComparison(Set<Long> ledgerIds) {
        uncomparedLedgerIds.addAll(ledgerIds);
    }

    Set<Long> getCorruptLedgerIds() {
        return storage.getCorruptLedgerIds();
    }

    /** Returns whether this bookie has its entries of the ledger, except for those that a writer sends to this process. */
    boolean isComplete(LedgerMetadata metadata, StorageTopology topology) throws Exception {
        long ledgerId = metadata.getLedgerId();
        if (metadata.getAllEnsembles().values().stream().noneMatch(ensemble -> ensemble.contains(bookieId))) {
            return true;
        }
        if (metadata.isClosed() && getCorruptLedgerIds().contains(ledgerId)) {
            return false;
        }
        boolean needsComparison = storage.mayLackEntries(ledgerId) || uncomparedLedgerIds.contains(ledgerId);
        if (metadata.isClosed() ? completeLedgerIds.contains(ledgerId) : !needsComparison) {
            return true;
        }
        LastEntry last = findLastEntry(metadata, topology);
        for (long entryId = 0; entryId <= last.entryId(); entryId++) {
            if (isAssigned(metadata, entryId) && !hasEntry(ledgerId, entryId, /* readsEntry= */ false)) {
                return false;
            }
        }
        recordCompletion(metadata, last);
        return last.isCertain();
    }

    void fetchMissingEntries(LedgerMetadata metadata, StorageTopology topology) throws Exception {
        LastEntry last = findLastEntry(metadata, topology);
        if (copyEntries(
                metadata, last.entryId(), entryId -> isAssigned(metadata, entryId), /* readsEntries= */ false)) {
            recordCompletion(metadata, last);
        }
    }

    /** Fetches the entries of a closed ledger's ensemble that lacks this bookie, and returns whether it has them all. */
    boolean fetchFragment(LedgerMetadata metadata, long firstEntryId) throws Exception {
        return copyEntries(
                metadata,
                metadata.getLastEntryId(),
                entryId -> Objects.equals(metadata.getAllEnsembles().floorKey(entryId), firstEntryId),
                /* readsEntries= */ true);
    }

    /** Reads the closed ledgers that are corrupt, and a limited amount of the unverified ones, and repairs them. */
    void verifyEntries() throws Exception {
        Set<Long> corruptLedgerIds = storage.getCorruptLedgerIds();
        Set<Long> unverifiedLedgerIds = storage.getUnverifiedLedgerIds();
        long scrubbedBytes = 0;
        for (long ledgerId : Sets.union(corruptLedgerIds, unverifiedLedgerIds).immutableCopy()) {
            if (scrubbedBytes >= scrubBytesPerRound && !corruptLedgerIds.contains(ledgerId)) {
                continue;
            }
            LedgerMetadata metadata = bookKeeper
                    .readMetadata(ledgerId)
                    .filter(LedgerMetadata::isClosed)
                    .orElse(null);
            if (metadata != null
                    && copyEntries(
                            metadata,
                            metadata.getLastEntryId(),
                            entryId -> isAssigned(metadata, entryId),
                            /* readsEntries= */ true)) {
                corruptLedgerIds.remove(ledgerId);
                unverifiedLedgerIds.remove(ledgerId);
                scrubbedBytes += storage.ledgerExists(ledgerId) ? metadata.getLength() : 0;
            }
        }
    }

    private boolean isAssigned(LedgerMetadata metadata, long entryId) {
        return metadata.getEnsembleAt(entryId).contains(bookieId);
    }

    private LastEntry findLastEntry(LedgerMetadata metadata, StorageTopology topology) throws Exception {
        if (metadata.isClosed()) {
            return new LastEntry(metadata.getLastEntryId(), true);
        }
        ProbeResult last = new LedgerProbe(
                        bookKeeper, metadata, topology.machines().keySet(), /* fences= */ false)
                .readLastEntries();
        return new LastEntry(
                last.copies().stream()
                        .map(entry -> entry.getLong(StoredEntries.ENTRY_ID_OFFSET))
                        .reduce(metadata.getAllEnsembles().lastKey() - 1, Math::max),
                last.listBookies(EntryState.LOST, EntryState.UNREACHABLE).isEmpty());
    }

    private void recordCompletion(LedgerMetadata metadata, LastEntry last) throws BookieException {
        if (metadata.isClosed()) {
            if (completeLedgerIds.add(metadata.getLedgerId())) {
                reportEntriesAfterEnd(metadata);
            }
        } else if (last.isCertain()) {
            uncomparedLedgerIds.remove(metadata.getLedgerId());
            storage.markSynchronized(metadata.getLedgerId());
        }
    }

    private void reportEntriesAfterEnd(LedgerMetadata metadata) throws BookieException {
        long endEntryId = metadata.getLastEntryId() + 1;
        if (LedgerLabels.isEndUnproven(metadata.getCustomMetadata())
                && hasEntry(metadata.getLedgerId(), endEntryId, /* readsEntry= */ false)) {
            LOGGER.error(
                    "Ledger {} was closed without this node's entries from entryId={}. They were acknowledged only if another node's disk has lost fsynced writes",
                    metadata.getLedgerId(),
                    endEntryId);
        }
    }

    /** Returns whether this bookie now has every selected entry up to {@code lastEntryId}. */
    private boolean copyEntries(
            LedgerMetadata metadata, long lastEntryId, LongPredicate isSelected, boolean readsEntries)
            throws Exception {
        long ledgerId = metadata.getLedgerId();
        long copiedCount = 0;
        int failedCount = 0;
        var window = new CopyWindow();
        for (long entryId = 0; entryId <= lastEntryId && failedCount < MAX_FAILURES_PER_LEDGER; ) {
            List<Long> missingIds = new ArrayList<>();
            for (; entryId <= lastEntryId && missingIds.size() < window.getEntryCount(); entryId++) {
                if (isSelected.test(entryId) && !hasEntry(ledgerId, entryId, readsEntries)) {
                    missingIds.add(entryId);
                }
            }
            int roundCount = missingIds.isEmpty() ? 0 : copyRound(metadata, missingIds, window);
            copiedCount += roundCount;
            failedCount += missingIds.size() - roundCount;
        }
        if (copiedCount > 0) {
            // EntryCopier bypasses the journal, so the entries are durable only after flush().
            storage.flush();
            LOGGER.info("Fetched {} missing entries of ledger {}", copiedCount, ledgerId);
        }
        return failedCount == 0;
    }

    /** Fetches the entries concurrently, and returns how many have arrived. */
    private int copyRound(LedgerMetadata metadata, List<Long> entryIds, CopyWindow window) throws Exception {
        Stopwatch timer = Stopwatch.createStarted();
        EntryCopier.Batch batch = copier.newBatch(metadata.getLedgerId(), metadata);
        var entryBytes = new LongSummaryStatistics();
        for (var copy : Maps.toMap(entryIds, batch::copyFromAvailable).entrySet()) {
            try {
                entryBytes.accept(await(copy.getValue()));
            } catch (BKException e) {
                LOGGER.warn(
                        "Cannot yet fetch entry {} of ledger {}: {}",
                        copy.getKey(),
                        metadata.getLedgerId(),
                        e.getMessage());
            }
        }
        window.recordRound(entryBytes.getMax(), timer.elapsed());
        if (entryBytes.getSum() > 0) {
            byteRateLimiter.acquire(Math.toIntExact(entryBytes.getSum()));
        }
        return Math.toIntExact(entryBytes.getCount());
    }

    private boolean hasEntry(long ledgerId, long entryId, boolean readsEntry) throws BookieException {
        try {
            if (!storage.entryExists(ledgerId, entryId)) {
                return false;
            }
            if (readsEntry) {
                storage.getEntry(ledgerId, entryId).release();
            }
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
