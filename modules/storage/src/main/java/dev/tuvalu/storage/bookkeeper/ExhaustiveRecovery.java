package dev.tuvalu.storage.bookkeeper;

import static dev.tuvalu.storage.bookkeeper.LedgerProbe.EntryState.ABSENT;
import static dev.tuvalu.storage.bookkeeper.LedgerProbe.EntryState.RESTARTED;
import static dev.tuvalu.storage.bookkeeper.LedgerProbe.EntryState.UNPROVEN;
import static dev.tuvalu.storage.bookkeeper.LedgerProbe.EntryState.UNREACHABLE;
import static dev.tuvalu.storage.common.BlockingCalls.await;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.storage.bookkeeper.LedgerProbe.ProbeResult;
import dev.tuvalu.storage.disk.StoredEntries;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.apache.bookkeeper.client.LedgerMetadataBuilder;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.versioning.Versioned;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes a ledger that BookKeeper's recovery could not, because fewer than two bookies can prove that they never had
 * the entry after its end. It asks every bookie, so that no entry is cut off that a reachable one has.
 *
 * <pre>
 * the third bookie   two bookies must lack the entry on disks that are
 * responds           current or unproven
 * has been replaced  current
 * is unreachable     current, and cannot have lost the entry in a crash
 * </pre>
 *
 * <p>An unreachable bookie may have the only intact copy, however long it has been away, so no timeout applies.
 *
 * <p>The end is marked as unproven in the ledger's metadata if a single faulty disk could have shortened the ledger.
 */
final class ExhaustiveRecovery {
    private static final Logger LOGGER = LoggerFactory.getLogger(ExhaustiveRecovery.class);

    private ExhaustiveRecovery() {}

    /** Blocks, and fails with each bookie's response when the ledger's end cannot be determined. */
    static void closeLedger(BookKeeperConnection bookKeeper, StorageMembership membership, long ledgerId)
            throws Exception {
        LedgerManager ledgers = bookKeeper.client().getLedgerManager();
        Versioned<LedgerMetadata> stored = await(ledgers.readLedgerMetadata(ledgerId));
        LedgerMetadata metadata = stored.getValue();
        // Writers rely on IN_RECOVERY preceding the fence, and BookKeeper's next attempt sets it.
        if (metadata.getState() != LedgerMetadata.State.IN_RECOVERY) {
            return;
        }
        var probe = new LedgerProbe(bookKeeper, metadata);
        Optional<ByteBuffer> latest = probe.readLastEntries().copies().stream()
                .max(Comparator.comparingLong(entry -> entry.getLong(StoredEntries.LAST_CONFIRMED_OFFSET)));
        long lastConfirmed = latest.map(entry -> entry.getLong(StoredEntries.LAST_CONFIRMED_OFFSET))
                .orElse(-1L);
        long ledgerBytes = latest.map(entry -> entry.getLong(StoredEntries.LEDGER_BYTES_OFFSET))
                .orElse(0L);
        ProbeResult next = probe.readEntry(
                Math.max(lastConfirmed + 1, metadata.getAllEnsembles().lastKey()));
        var tail = new RecoveredTail(bookKeeper.placement(), probe, metadata);
        while (!next.copies().isEmpty()) {
            if (!tail.replicateEntry(next)) {
                throw createFailure(ledgerId, next);
            }
            ledgerBytes = next.copies().getFirst().getLong(StoredEntries.LEDGER_BYTES_OFFSET);
            next = probe.readEntry(next.entryId() + 1);
        }
        int requiredCount = metadata.getWriteQuorumSize() - metadata.getAckQuorumSize() + 1;
        LedgerMetadataBuilder closed = LedgerMetadataBuilder.from(metadata)
                .withClosedState()
                .withLastEntryId(next.entryId() - 1)
                .withLength(ledgerBytes);
        if (next.listBookies(ABSENT).size() < requiredCount) {
            ProbeResult end = probe.identifyRestarts(next);
            checkEnd(StorageTopology.readTopology(bookKeeper, membership), ledgerId, end, requiredCount);
            if (end.listBookies(ABSENT, RESTARTED).size() < end.states().size()) {
                LOGGER.warn("Closing ledger {} before entry {}: {}", ledgerId, end.entryId(), end.describeStates());
                closed.withCustomMetadata(LedgerLabels.markEndUnproven(metadata.getCustomMetadata()));
            }
        }
        tail.recordEnsembles(closed);
        await(ledgers.writeLedgerMetadata(ledgerId, closed.build(), stored.getVersion()));
    }

    private static void checkEnd(StorageTopology topology, long ledgerId, ProbeResult end, int requiredCount) {
        List<BookieId> unreachable = end.listBookies(UNREACHABLE);
        int unprovenCount = unreachable.isEmpty() ? end.listBookies(UNPROVEN).size() : 0;
        if (end.listBookies(ABSENT, RESTARTED).size() + unprovenCount < requiredCount) {
            throw createFailure(ledgerId, end);
        }
        if (!unreachable.stream().allMatch(topology::isReplaced)) {
            throw new TuvaluException(
                    ErrorCode.UNAVAILABLE,
                    "The recovery of ledger %d waits for a storage node that may have the only intact copy of entry %d: %s. %s. An empty directory, under the absent node's name or address, also ends the wait"
                            .formatted(ledgerId, end.entryId(), end.describeStates(), LedgerStore.RECOVERY_ADVICE));
        }
    }

    private static TuvaluException createFailure(long ledgerId, ProbeResult entry) {
        return new TuvaluException(
                ErrorCode.UNAVAILABLE,
                "Cannot recover ledger %d, because entry %d may have been acknowledged: %s. %s"
                        .formatted(ledgerId, entry.entryId(), entry.describeStates(), LedgerStore.RECOVERY_ADVICE));
    }
}
