package dev.tuvalu.storage.bookkeeper;

import static dev.tuvalu.storage.common.BlockingCalls.await;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.storage.bookkeeper.LedgerProbe.EntryState;
import dev.tuvalu.storage.bookkeeper.LedgerProbe.ProbeResult;
import dev.tuvalu.storage.disk.StoredEntries;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.Optional;
import org.apache.bookkeeper.client.LedgerMetadataBuilder;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.meta.LedgerManager;
import org.apache.bookkeeper.versioning.Versioned;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes a ledger that BookKeeper's recovery could not, because fewer than two bookies can prove that they never had
 * the entry after its end. An unproven disk's response counts here, but only once every bookie has responded, so that no
 * entry is cut off that any of them has. Such an end is marked as unproven in the ledger's metadata.
 */
final class ExhaustiveRecovery {
    private static final Logger LOGGER = LoggerFactory.getLogger(ExhaustiveRecovery.class);

    private ExhaustiveRecovery() {}

    /** Blocks, and fails with each bookie's response when the ledger's end cannot be determined. */
    static void closeLedger(BookKeeperConnection bookKeeper, long ledgerId) throws Exception {
        LedgerManager ledgers = bookKeeper.client().getLedgerManager();
        Versioned<LedgerMetadata> stored = await(ledgers.readLedgerMetadata(ledgerId));
        LedgerMetadata metadata = stored.getValue();
        // Writers rely on IN_RECOVERY preceding the fence, and BookKeeper's next attempt sets it.
        if (metadata.getState() != LedgerMetadata.State.IN_RECOVERY) {
            return;
        }
        var probe = new LedgerProbe(bookKeeper, metadata);
        Optional<ByteBuffer> latest = probe.readLastEntries().stream()
                .max(Comparator.comparingLong(entry -> entry.getLong(StoredEntries.LAST_CONFIRMED_OFFSET)));
        long lastConfirmed = latest.map(entry -> entry.getLong(StoredEntries.LAST_CONFIRMED_OFFSET))
                .orElse(-1L);
        long ledgerBytes = latest.map(entry -> entry.getLong(StoredEntries.LEDGER_BYTES_OFFSET))
                .orElse(0L);
        ProbeResult next = probe.readEntry(
                Math.max(lastConfirmed + 1, metadata.getAllEnsembles().lastKey()));
        while (!next.copies().isEmpty()) {
            if (next.listBookies(EntryState.UNREACHABLE).size() >= metadata.getAckQuorumSize()) {
                throw createFailure(ledgerId, next);
            }
            probe.replicateEntry(next);
            ledgerBytes = next.copies().getFirst().getLong(StoredEntries.LEDGER_BYTES_OFFSET);
            next = probe.readEntry(next.entryId() + 1);
        }
        int requiredCount = metadata.getWriteQuorumSize() - metadata.getAckQuorumSize() + 1;
        int absentCount = next.listBookies(EntryState.ABSENT).size();
        LedgerMetadataBuilder closed = LedgerMetadataBuilder.from(metadata)
                .withClosedState()
                .withLastEntryId(next.entryId() - 1)
                .withLength(ledgerBytes);
        if (absentCount < requiredCount) {
            if (!next.listBookies(EntryState.UNREACHABLE).isEmpty()
                    || absentCount + next.listBookies(EntryState.UNPROVEN).size() < requiredCount) {
                throw createFailure(ledgerId, next);
            }
            LOGGER.info("Closing ledger {} before entry {}: {}", ledgerId, next.entryId(), next.describeStates());
            closed.withCustomMetadata(LedgerLabels.markEndUnproven(metadata.getCustomMetadata()));
        }
        await(ledgers.writeLedgerMetadata(ledgerId, closed.build(), stored.getVersion()));
    }

    private static TuvaluException createFailure(long ledgerId, ProbeResult entry) {
        return new TuvaluException(
                ErrorCode.UNAVAILABLE,
                "Cannot recover ledger %d, because entry %d may have been acknowledged: %s. %s"
                        .formatted(ledgerId, entry.entryId(), entry.describeStates(), LedgerStore.RECOVERY_ADVICE));
    }
}
