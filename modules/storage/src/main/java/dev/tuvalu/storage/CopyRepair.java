package dev.tuvalu.storage;

import static dev.tuvalu.storage.BlockingCalls.await;

import com.google.common.base.Ticker;
import com.google.common.util.concurrent.RateLimiter;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.apache.bookkeeper.bookie.LedgerStorage;
import org.apache.bookkeeper.bookie.datainteg.EntryCopier;
import org.apache.bookkeeper.bookie.datainteg.EntryCopierImpl;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.net.BookieId;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the entries that this bookie missed while it was down, paused or unreachable. Writers continue on two copies
 * and never resend, and BookKeeper's auto-recovery only replaces bookies that stay away. Each closed ledger is checked
 * once per process, against the local index, so an intact ledger costs no reads of entries. Not thread-safe.
 */
final class CopyRepair {
    private static final Logger LOGGER = LoggerFactory.getLogger(CopyRepair.class);

    private final BookKeeperConnection bookKeeper;
    private final LedgerStorage storage;
    private final BookieId bookieId;
    private final EntryCopier copier;
    private final RateLimiter byteRateLimiter;
    private final Set<Long> completeLedgerIds = new HashSet<>();

    CopyRepair(BookKeeperConnection bookKeeper, LedgerStorage storage, ServerConfiguration configuration) {
        this.bookKeeper = bookKeeper;
        this.storage = storage;
        bookieId = BookieId.parse(configuration.getBookieId());
        copier = new EntryCopierImpl(
                bookieId, bookKeeper.client().getClientCtx().getBookieClient(), storage, Ticker.systemTicker());
        byteRateLimiter = RateLimiter.create(configuration.getReplicationRateByBytes());
    }

    void repairClosedLedgers() throws Exception {
        Set<Long> ledgerIds = new HashSet<>(bookKeeper.listLedgerIds());
        completeLedgerIds.retainAll(ledgerIds);
        ledgerIds.removeAll(completeLedgerIds);
        for (long ledgerId : ledgerIds) {
            Optional<LedgerMetadata> metadata = bookKeeper.readMetadata(ledgerId);
            if (metadata.isPresent() && metadata.get().isClosed()) {
                try {
                    copyMissingEntries(ledgerId, metadata.get());
                    completeLedgerIds.add(ledgerId);
                } catch (BKException e) {
                    LOGGER.warn("Cannot yet fetch the missing entries of ledger {}: {}", ledgerId, e.getMessage());
                }
            }
        }
    }

    private void copyMissingEntries(long ledgerId, LedgerMetadata metadata) throws Exception {
        long copiedCount = 0;
        for (long entryId = 0; entryId <= metadata.getLastEntryId(); entryId++) {
            if (metadata.getEnsembleAt(entryId).contains(bookieId) && !storage.entryExists(ledgerId, entryId)) {
                long entryBytes = await(copier.newBatch(ledgerId, metadata).copyFromAvailable(entryId));
                byteRateLimiter.acquire(Math.toIntExact(entryBytes));
                copiedCount++;
            }
        }
        if (copiedCount > 0) {
            // These entries bypassed the journal.
            storage.flush();
            LOGGER.info("Fetched {} missing entries of ledger {}", copiedCount, ledgerId);
        }
    }
}
