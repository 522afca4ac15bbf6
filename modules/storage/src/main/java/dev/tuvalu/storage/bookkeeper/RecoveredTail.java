package dev.tuvalu.storage.bookkeeper;

import dev.tuvalu.storage.bookkeeper.LedgerProbe.EntryState;
import dev.tuvalu.storage.bookkeeper.LedgerProbe.ProbeResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.bookkeeper.client.BKException.BKNotEnoughBookiesException;
import org.apache.bookkeeper.client.LedgerMetadataBuilder;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.net.BookieId;

/**
 * Stores the entries that {@link ExhaustiveRecovery} finds on an acknowledgement quorum, and thus in two zones, before
 * the ledger's close commits them. A quorum of all bookies needs a substitute for each unreachable one. Not thread-safe.
 */
final class RecoveredTail {
    private final MachineAwarePlacement placement;
    private final LedgerProbe probe;
    private final LedgerMetadata metadata;
    private final List<BookieId> ensemble;
    private final Map<Long, List<BookieId>> changedEnsembles = new TreeMap<>();

    RecoveredTail(MachineAwarePlacement placement, LedgerProbe probe, LedgerMetadata metadata) {
        this.placement = placement;
        this.probe = probe;
        this.metadata = metadata;
        this.ensemble = new ArrayList<>(metadata.getAllEnsembles().lastEntry().getValue());
    }

    /** Blocks, and returns false if no quorum is reachable. Entries must be passed in order. */
    boolean replicateEntry(ProbeResult entry) throws Exception {
        List<BookieId> unreachable = entry.listBookies(EntryState.UNREACHABLE);
        if (ensemble.size() - unreachable.size() < metadata.getAckQuorumSize()
                && !(metadata.getAckQuorumSize() == ensemble.size() && replaceBookies(unreachable, entry.entryId()))) {
            return false;
        }
        probe.replicateEntry(entry);
        for (BookieId bookie : ensemble) {
            if (!entry.states().containsKey(bookie)) {
                probe.writeEntry(bookie, entry.entryId(), entry.copies().getFirst());
            }
        }
        return true;
    }

    /** Adds the ensembles with substitutes to the metadata that closes the ledger. */
    void recordEnsembles(LedgerMetadataBuilder closed) {
        changedEnsembles.forEach((firstEntryId, changed) -> {
            if (metadata.getAllEnsembles().containsKey(firstEntryId)) {
                closed.replaceEnsembleEntry(firstEntryId, changed);
            } else {
                closed.newEnsembleEntry(firstEntryId, changed);
            }
        });
    }

    private boolean replaceBookies(List<BookieId> unreachable, long entryId) {
        try {
            for (int index = 0; index < ensemble.size(); index++) {
                BookieId bookie = ensemble.get(index);
                if (unreachable.contains(bookie)) {
                    ensemble.set(
                            index,
                            placement.chooseReplacement(
                                    ensemble, bookie, Set.copyOf(unreachable), metadata.getAckQuorumSize()));
                    changedEnsembles.put(entryId, List.copyOf(ensemble));
                }
            }
            return true;
        } catch (BKNotEnoughBookiesException _) {
            return false;
        }
    }
}
