package dev.tuvalu.storage.bookkeeper;

import static dev.tuvalu.storage.common.BlockingCalls.await;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.RateLimiter;
import dev.tuvalu.storage.disk.GuardedLedgerStorage;
import java.io.IOException;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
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
 * Fetches the entries that this bookie lacks or has corrupt. Writers continue on two copies and never resend, and
 * BookKeeper's auto-recovery only replaces bookies that stay away.
 *
 * <p>Each closed ledger is checked once per process against the local index, which costs no reads of entries. Its
 * entries are read as well if a read of one has failed, and at a limited rate after a start or the discovery of
 * a damaged file. Not thread-safe.
 */
final class CopyRepair {
    private static final Logger LOGGER = LoggerFactory.getLogger(CopyRepair.class);
    /** A few entries that no bookie has must not keep the others from being fetched; each failure can take a timeout. */
    private static final int MAX_FAILURES_PER_LEDGER = 3;

    private final BookKeeperConnection bookKeeper;
    private final GuardedLedgerStorage storage;
    private final BookieId bookieId;
    private final EntryCopier copier;
    private final RateLimiter byteRateLimiter;
    private final long scrubBytesPerRound;
    private final Set<Long> completeLedgerIds = new HashSet<>();

    CopyRepair(BookKeeperConnection bookKeeper, GuardedLedgerStorage storage, ServerConfiguration configuration) {
        this.bookKeeper = bookKeeper;
        this.storage = storage;
        bookieId = BookieId.parse(configuration.getBookieId());
        copier = new EntryCopierImpl(
                bookieId, bookKeeper.client().getClientCtx().getBookieClient(), storage, Ticker.systemTicker());
        byteRateLimiter = RateLimiter.create(configuration.getReplicationRateByBytes());
        scrubBytesPerRound = configuration.getReplicationRateByBytes() * BookieMaintenance.INTERVAL.toSeconds();
    }

    void repairClosedLedgers() throws Exception {
        Set<Long> ledgerIds = new HashSet<>(bookKeeper.listLedgerIds());
        Set<Long> corruptLedgerIds = storage.getCorruptLedgerIds();
        Set<Long> unverifiedLedgerIds = storage.getUnverifiedLedgerIds();
        completeLedgerIds.retainAll(ledgerIds);
        unverifiedLedgerIds.retainAll(ledgerIds);
        corruptLedgerIds.retainAll(ledgerIds);
        long scrubbedBytes = 0;
        for (long ledgerId : ledgerIds) {
            boolean readsEntries = corruptLedgerIds.contains(ledgerId)
                    || (unverifiedLedgerIds.contains(ledgerId) && scrubbedBytes < scrubBytesPerRound);
            Optional<LedgerMetadata> metadata = readsEntries || !completeLedgerIds.contains(ledgerId)
                    ? bookKeeper.readMetadata(ledgerId).filter(LedgerMetadata::isClosed)
                    : Optional.empty();
            if (metadata.isPresent() && copyMissingEntries(metadata.get(), readsEntries)) {
                if (completeLedgerIds.add(ledgerId)) {
                    reportEntriesAfterEnd(metadata.get());
                }
                if (readsEntries) {
                    corruptLedgerIds.remove(ledgerId);
                    unverifiedLedgerIds.remove(ledgerId);
                    scrubbedBytes +=
                            storage.ledgerExists(ledgerId) ? metadata.get().getLength() : 0;
                }
            }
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

    /** Returns whether this bookie now has all of its entries of the ledger. */
    private boolean copyMissingEntries(LedgerMetadata metadata, boolean readsEntries) throws Exception {
        long ledgerId = metadata.getLedgerId();
        long copiedCount = 0;
        int failedCount = 0;
        for (long entryId = 0;
                entryId <= metadata.getLastEntryId() && failedCount < MAX_FAILURES_PER_LEDGER;
                entryId++) {
            if (metadata.getEnsembleAt(entryId).contains(bookieId) && !hasEntry(ledgerId, entryId, readsEntries)) {
                try {
                    long entryBytes = await(copier.newBatch(ledgerId, metadata).copyFromAvailable(entryId));
                    byteRateLimiter.acquire(Math.toIntExact(entryBytes));
                    copiedCount++;
                } catch (BKException e) {
                    LOGGER.warn("Cannot yet fetch entry {} of ledger {}: {}", entryId, ledgerId, e.getMessage());
                    failedCount++;
                }
            }
        }
        if (copiedCount > 0) {
            // EntryCopier bypasses the journal, so the entries are durable only after flush().
            storage.flush();
            LOGGER.info("Fetched {} missing entries of ledger {}", copiedCount, ledgerId);
        }
        return failedCount == 0;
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
