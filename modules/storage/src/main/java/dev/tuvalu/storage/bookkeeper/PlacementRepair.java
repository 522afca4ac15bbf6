package dev.tuvalu.storage.bookkeeper;

import static dev.tuvalu.storage.common.BlockingCalls.await;

import com.google.common.base.Stopwatch;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.storage.bookkeeper.StorageTopology.Relocation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.LedgerMetadataBuilder;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.versioning.Versioned;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes over the copies that {@link StorageTopology#planRelocation} assigns to this bookie.
 * The ledger's metadata changes only after the new copy is durable. Not thread-safe.
 */
final class PlacementRepair {
    private static final Logger LOGGER = LoggerFactory.getLogger(PlacementRepair.class);

    /** The time that a target has for a rebuild, before the next one begins it too. */
    private static final Duration REBUILD_TIMEOUT = Duration.ofSeconds(30);

    private final LedgerManager ledgerManager;
    private final LedgerStore ledgers;
    private final CopyRepair copies;
    private final BookieId bookieId;
    private final Duration openLedgerTimeout;
    private final BooleanSupplier canPlaceLedger;
    private final Map<Long, Stopwatch> openLedgerTimers = new HashMap<>();
    private final Map<Long, Stopwatch> rebuildTimers = new HashMap<>();

    /** A writer has {@code openLedgerTimeout} to leave a misplaced ledger before it is fenced. */
    PlacementRepair(
            LedgerManager ledgerManager,
            LedgerStore ledgers,
            CopyRepair copies,
            BookieId bookieId,
            Duration openLedgerTimeout,
            BooleanSupplier canPlaceLedger) {
        this.canPlaceLedger = canPlaceLedger;
        this.ledgerManager = ledgerManager;
        this.ledgers = ledgers;
        this.copies = copies;
        this.bookieId = bookieId;
        this.openLedgerTimeout = openLedgerTimeout;
    }

    /** Discards the timers of the ledgers that are no longer misplaced. */
    void retainLedgers(List<LedgerMetadata> misplaced) {
        Set<Long> ledgerIds =
                misplaced.stream().map(LedgerMetadata::getLedgerId).collect(Collectors.toSet());
        openLedgerTimers.keySet().retainAll(ledgerIds);
        rebuildTimers.keySet().retainAll(ledgerIds);
    }

    /** Returns how many timeouts have expired since the first of the consecutive calls that found a second target for a rebuild. */
    long countRetries(LedgerMetadata metadata, StorageTopology topology) {
        long ledgerId = metadata.getLedgerId();
        if (metadata.getAllEnsembles().values().stream()
                .allMatch(ensemble -> topology.planRelocation(
                                ledgerId, ensemble, metadata.getAckQuorumSize(), /* retryCount= */ 1)
                        .isEmpty())) {
            rebuildTimers.remove(ledgerId);
            return 0;
        }
        return rebuildTimers
                .computeIfAbsent(ledgerId, _ -> Stopwatch.createStarted())
                .elapsed()
                .dividedBy(REBUILD_TIMEOUT);
    }

    /** Returns whether this bookie is to take over a copy of the ledger. */
    boolean isTarget(LedgerMetadata metadata, StorageTopology topology, long retryCount) {
        return metadata.getAllEnsembles().keySet().stream()
                .anyMatch(firstEntryId -> findOwnRelocation(metadata, firstEntryId, topology, retryCount)
                        .isPresent());
    }

    void relocateCopies(LedgerMetadata metadata, StorageTopology topology, long retryCount) throws Exception {
        long ledgerId = metadata.getLedgerId();
        try {
            for (long firstEntryId : metadata.getAllEnsembles().keySet()) {
                if (findOwnRelocation(metadata, firstEntryId, topology, retryCount)
                                .isPresent()
                        && (metadata.isClosed() || closeAfterTimeout(metadata))) {
                    relocateCopy(ledgerId, firstEntryId, topology, retryCount);
                }
            }
        } catch (BKException.BKNoSuchLedgerExistsOnMetadataServerException _) {
            LOGGER.debug("Ledger {} was deleted after the audit", ledgerId);
        } catch (BKException | TuvaluException e) {
            LOGGER.warn("Cannot yet take over a copy of ledger {}: {}", ledgerId, e.getMessage());
        }
    }

    private Optional<Relocation> findOwnRelocation(
            LedgerMetadata metadata, long firstEntryId, StorageTopology topology, long retryCount) {
        return topology.planRelocation(
                        metadata.getLedgerId(),
                        metadata.getEnsembleAt(firstEntryId),
                        metadata.getAckQuorumSize(),
                        retryCount)
                .filter(relocation -> relocation.target().equals(bookieId));
    }

    /** The timeout runs only while the writer could create another ledger, because a fence would otherwise stop its log. */
    private boolean closeAfterTimeout(LedgerMetadata metadata) throws Exception {
        long ledgerId = metadata.getLedgerId();
        if (metadata.getState() == LedgerMetadata.State.OPEN && !canPlaceLedger.getAsBoolean()) {
            openLedgerTimers.remove(ledgerId);
            return false;
        }
        Stopwatch timer = openLedgerTimers.computeIfAbsent(ledgerId, _ -> Stopwatch.createStarted());
        if (timer.elapsed().compareTo(openLedgerTimeout) < 0) {
            return false;
        }
        await(ledgers.recover(ledgerId));
        return true;
    }

    /** The write is conditional, so it cannot combine with the change of a drain or of another bookie. */
    private void relocateCopy(long ledgerId, long firstEntryId, StorageTopology topology, long retryCount)
            throws Exception {
        Versioned<LedgerMetadata> stored = await(ledgerManager.readLedgerMetadata(ledgerId));
        LedgerMetadata metadata = stored.getValue();
        Optional<Relocation> relocation = findOwnRelocation(metadata, firstEntryId, topology, retryCount);
        if (metadata.isClosed() && relocation.isPresent() && copies.fetchFragment(metadata, firstEntryId)) {
            List<BookieId> ensemble = new ArrayList<>(metadata.getEnsembleAt(firstEntryId));
            BookieId previous = ensemble.set(relocation.get().index(), bookieId);
            await(ledgerManager.writeLedgerMetadata(
                    ledgerId,
                    LedgerMetadataBuilder.from(metadata)
                            .replaceEnsembleEntry(firstEntryId, ensemble)
                            .build(),
                    stored.getVersion()));
            LOGGER.info("Took over the copy of ledger {} from {}", ledgerId, previous);
        }
    }
}
