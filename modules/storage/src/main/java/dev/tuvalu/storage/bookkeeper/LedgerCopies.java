package dev.tuvalu.storage.bookkeeper;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import dev.tuvalu.storage.proto.StorageMember;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.net.BookieId;

/**
 * Determines which running bookies have all of their entries of a ledger, from the topology and the members' latest audits.
 * A storage node's readiness, its report for the verdict and {@code check-stop}, and its repairs all derive from this.
 */
final class LedgerCopies {
    /** With this many complete copies, the loss of one more disk loses no entry. */
    private static final int MIN_SAFE_COPY_COUNT = 2;

    private final StorageTopology topology;
    private final Set<BookieId> expiredReadOnly;
    private final SetMultimap<Long, BookieId> incompleteByLedger = HashMultimap.create();

    /** The last ID of each report that has reached its size limit. Any later ledger may be incomplete too. */
    private final Map<BookieId, Long> truncatedReportEnds = new HashMap<>();

    private final boolean hasReportedFindings;

    /** {@code expiredReadOnly} are the bookies that have been unable to fetch entries for {@code storage.repair_delay}. */
    LedgerCopies(StorageTopology topology, List<StorageMember> members, Set<BookieId> expiredReadOnly) {
        this.topology = topology;
        this.expiredReadOnly = Set.copyOf(expiredReadOnly);
        boolean hasFindings = false;
        for (StorageMember member : members) {
            BookieId bookie = BookieId.parse(member.getBookieId());
            if (topology.machines().containsKey(bookie)) {
                List<Long> ledgerIds = member.getIncompleteLedgerIdsList();
                ledgerIds.forEach(ledgerId -> incompleteByLedger.put(ledgerId, bookie));
                if (ledgerIds.size() >= StorageMembership.MAX_REPORTED_IDS) {
                    truncatedReportEnds.put(bookie, ledgerIds.getLast());
                }
                hasFindings |= member.getUnderReplicatedLedgerCount() > 0;
            }
        }
        hasReportedFindings = hasFindings;
    }

    StorageTopology getTopology() {
        return topology;
    }

    /** Returns whether a running member has reported a ledger that needs a repair. */
    boolean hasReportedFindings() {
        return hasReportedFindings;
    }

    /** Returns the topology by which the ledger is relocated. A copy that its bookie cannot complete counts as a replaced disk. */
    StorageTopology getRepairTopology(long ledgerId) {
        return topology.discardCopies(Sets.intersection(listIncomplete(ledgerId), expiredReadOnly));
    }

    /** Like {@link StorageTopology#findExposedZones}, but counts only complete copies. */
    Set<String> findExposedZones(LedgerMetadata metadata) {
        return topology.discardCopies(listIncomplete(metadata.getLedgerId())).findExposedZones(metadata);
    }

    /**
     * Returns whether some entries have no complete, running copy. A bookie reports an open ledger as incomplete whenever
     * a peer is absent, so every running bookie of such a ledger counts.
     */
    boolean isUnavailable(LedgerMetadata metadata) {
        return listEnsembles(metadata).stream()
                .anyMatch(ensemble -> metadata.isClosed()
                        ? countCompleteCopies(metadata, ensemble) == 0
                        : ensemble.stream().noneMatch(topology.machines()::containsKey));
    }

    /**
     * Returns whether the next disk's replacement must wait for this ledger: a copy was on a removed disk, and either
     * a relocation can rebuild it or the next replacement could erase the last copy. Entries whose disks have all been
     * replaced do not count, because no wait returns them.
     */
    boolean needsRebuild(LedgerMetadata metadata) {
        return listEnsembles(metadata).stream()
                .filter(ensemble -> ensemble.stream().anyMatch(topology::isRemoved)
                        && ensemble.stream().anyMatch(topology.members()::contains))
                .anyMatch(ensemble -> countCompleteCopies(metadata, ensemble) < MIN_SAFE_COPY_COUNT
                        || topology.planRelocation(metadata.getLedgerId(), ensemble, metadata.getAckQuorumSize())
                                .isPresent());
    }

    /** The registration of a killed node outlasts it by the session timeout, and hides the ledgers that need a rebuild. */
    boolean hasRegisteredReplacedBookie() {
        return Sets.difference(topology.replaced(), topology.members()).stream()
                .anyMatch(topology.machines()::containsKey);
    }

    /**
     * Returns the bookies that may have been killed and displaced by another disk, and whose registration has yet to expire.
     * A read-only bookie counts only if an empty disk has replaced it, because a drained one is no member either.
     */
    Set<BookieId> listDisplacedBookies() {
        return Sets.difference(
                Sets.intersection(
                        Sets.union(topology.writable(), topology.replaced()),
                        topology.machines().keySet()),
                topology.members());
    }

    private long countCompleteCopies(LedgerMetadata metadata, List<BookieId> ensemble) {
        Set<BookieId> incomplete = listIncomplete(metadata.getLedgerId());
        return ensemble.stream()
                .filter(bookie -> topology.machines().containsKey(bookie) && !incomplete.contains(bookie))
                .distinct()
                .count();
    }

    private Set<BookieId> listIncomplete(long ledgerId) {
        return Sets.union(
                incompleteByLedger.get(ledgerId),
                Maps.filterValues(truncatedReportEnds, lastId -> lastId < ledgerId)
                        .keySet());
    }

    /** Omits the ensembles of a closed ledger that have no entry. */
    private static Collection<? extends List<BookieId>> listEnsembles(LedgerMetadata metadata) {
        return metadata.getAllEnsembles()
                .headMap(metadata.isClosed() ? metadata.getLastEntryId() : Long.MAX_VALUE, /* inclusive= */ true)
                .values();
    }
}
