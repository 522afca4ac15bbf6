package dev.tuvalu.storage.bookkeeper;

import static dev.tuvalu.storage.common.BlockingCalls.await;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.tuvalu.core.storage.LedgerStore.LabeledLedger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.net.BookieId;
import org.jspecify.annotations.Nullable;

/**
 * Finds the ledgers that are misplaced, depend on one zone, have no running copy, or are incomplete on this bookie, reports their number for the cluster's verdict, and
 * then repairs them. The number omits orphans, which include the ledgers that {@code tuvalu recover} has replaced and that
 * nothing can repair. Only {@link #invalidateReport} and {@link #getUnreadyReason} may be called by a second thread.
 */
final class ReplicationAudit {
    /** A writer closes its ledger after two acknowledgements, so the third copy of the last entries may be in flight. */
    private static final Duration IN_FLIGHT_DELAY = Duration.ofSeconds(1);

    /** Three session timeouts. */
    private static final Duration MAX_STALE_REGISTRATION_AGE = Duration.ofSeconds(15);

    /** By default, the shortened delay ends at the next audit. */
    private static final int LAST_COPY_DELAY_DIVISOR = 10;

    private static final String INCOMPLETE_REASON =
            "This storage node has yet to check its copies, or to fetch the entries that it lacks";
    private static final String REBUILD_REASON = "The copies of a replaced disk have yet to be rebuilt";

    private record Findings(
            long generation,
            LedgerCopies ledgerCopies,
            List<LedgerMetadata> misplaced,
            List<LedgerMetadata> incomplete,
            List<LedgerMetadata> unavailable) {}

    private final BookKeeperConnection bookKeeper;
    private final StorageMembership membership;
    private final CopyRepair copies;
    private final PlacementRepair placement;
    private final BookieId bookieId;
    private final String cluster;
    private final OrphanSelector orphanSelector;
    private final Duration repairDelay;
    private final Map<BookieId, Stopwatch> absenceTimers = new HashMap<>();
    private final Map<BookieId, Stopwatch> readOnlyTimers = new HashMap<>();
    private final Map<BookieId, Stopwatch> nonMemberTimers = new HashMap<>();
    private final Stopwatch sinceInspection = Stopwatch.createUnstarted();

    /** Closed, complete and well placed, so their metadata is read again only after a change of the topology or a member's finding. */
    private final Set<Long> stableLedgerIds = new HashSet<>();

    private @Nullable StorageTopology previousTopology;
    private final AtomicLong generation = new AtomicLong();
    private long inspectedGeneration;
    private volatile boolean isFullyReplicated;
    private volatile String unreadyReason = INCOMPLETE_REASON;

    ReplicationAudit(
            BookKeeperConnection bookKeeper,
            StorageMembership membership,
            CopyRepair copies,
            PlacementRepair placement,
            BookieId bookieId,
            String cluster,
            OrphanSelector orphanSelector,
            Duration repairDelay) {
        this.bookKeeper = bookKeeper;
        this.membership = membership;
        this.copies = copies;
        this.placement = placement;
        this.bookieId = bookieId;
        this.cluster = cluster;
        this.orphanSelector = orphanSelector;
        this.repairDelay = repairDelay;
    }

    /** Returns whether the latest report has no ledger. */
    boolean isFullyReplicated() {
        return isFullyReplicated;
    }

    /** Returns why the latest report does not permit the next storage node's replacement, or the empty string. Thread-safe. */
    String getUnreadyReason() {
        return unreadyReason;
    }

    /** Withdraws the report of a bookie that may have missed entries, until an audit that begins later has ended. */
    synchronized void invalidateReport() throws Exception {
        generation.incrementAndGet();
        isFullyReplicated = false;
        unreadyReason = INCOMPLETE_REASON;
        membership.clearReport(bookieId.getId());
    }

    /** With {@code isWritable} false nothing is repaired. With {@code verifiesEntries}, some entries are read too. */
    void auditLedgers(boolean isWritable, boolean verifiesEntries) throws Exception {
        Findings findings = inspectLedgers();
        if (isFullyReplicated && !findings.incomplete().isEmpty()) {
            Thread.sleep(IN_FLIGHT_DELAY);
            findings = inspectLedgers();
        }
        reportFindings(findings);
        placement.retainLedgers(findings.misplaced());
        if (!isWritable) {
            return;
        }
        if (!findings.incomplete().isEmpty() || !findings.misplaced().isEmpty()) {
            repairLedgers(findings);
            reportFindings(inspectLedgers());
        }
        if (verifiesEntries) {
            copies.verifyEntries();
        }
    }

    /** Ends when the topology changes, because its remaining relocations could then undo those of the other bookies. */
    private void repairLedgers(Findings findings) throws Exception {
        LedgerCopies ledgerCopies = findings.ledgerCopies();
        StorageTopology topology = ledgerCopies.getTopology();
        for (LedgerMetadata metadata : findings.incomplete()) {
            copies.fetchMissingEntries(metadata, topology);
            refreshReport();
        }
        for (LedgerMetadata metadata : findings.misplaced()) {
            if (!relocateOwnCopies(ledgerCopies, metadata, /* retryCount= */ 0)) {
                return;
            }
        }
        // In reverse order, this bookie rarely copies a ledger at the same time as a planned target that is only slow.
        for (LedgerMetadata metadata : findings.misplaced().reversed()) {
            long retryCount = placement.countRetries(metadata, getRepairTopology(ledgerCopies, metadata));
            if (retryCount > 0 && !relocateOwnCopies(ledgerCopies, metadata, retryCount)) {
                return;
            }
        }
    }

    /** Returns false, and copies nothing, if this bookie is a target in a topology that has changed. */
    private boolean relocateOwnCopies(LedgerCopies ledgerCopies, LedgerMetadata metadata, long retryCount)
            throws Exception {
        StorageTopology repairTopology = getRepairTopology(ledgerCopies, metadata);
        if (placement.isTarget(metadata, repairTopology, retryCount)) {
            if (!readTopology().equals(ledgerCopies.getTopology())) {
                return false;
            }
            placement.relocateCopies(metadata, repairTopology, retryCount);
            refreshReport();
        }
        return true;
    }

    /** Keeps the report current during a long repair. */
    private void refreshReport() throws Exception {
        if (sinceInspection.elapsed().compareTo(BookieMaintenance.INTERVAL) >= 0) {
            reportFindings(inspectLedgers());
        }
    }

    private Findings inspectLedgers() throws Exception {
        long startGeneration = generation.get();
        StorageTopology topology = readTopology();
        var ledgerCopies = new LedgerCopies(
                topology,
                membership.listMembers(),
                selectExpired(
                        readOnlyTimers,
                        Sets.difference(topology.machines().keySet(), topology.writable()),
                        repairDelay));
        // Another bookie may have moved a copy, or found its own incomplete, in the same topology.
        if (!topology.equals(previousTopology) || ledgerCopies.hasReportedFindings()) {
            stableLedgerIds.clear();
            previousTopology = topology;
        }
        Set<Long> ledgerIds = new HashSet<>(bookKeeper.listLedgerIds());
        copies.retainLedgers(ledgerIds);
        if (startGeneration != inspectedGeneration) {
            copies.requestComparison(ledgerIds);
            inspectedGeneration = startGeneration;
        }
        stableLedgerIds.retainAll(ledgerIds);
        stableLedgerIds.removeAll(copies.getCorruptLedgerIds());
        // Without a spare bookie, no relocation follows the repair delay, so an absent copy counts at once.
        boolean lacksBookies = !bookKeeper.placement().canPlaceLedger();
        var findings =
                new Findings(startGeneration, ledgerCopies, new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (LedgerMetadata metadata :
                bookKeeper.readExistingMetadata(List.copyOf(Sets.difference(ledgerIds, stableLedgerIds)))) {
            var ensembles = metadata.getAllEnsembles().values();
            int ackQuorum = metadata.getAckQuorumSize();
            StorageTopology repairTopology = getRepairTopology(ledgerCopies, metadata);
            boolean isMisplaced = !ledgerCopies.findExposedZones(metadata).isEmpty()
                    || ensembles.stream()
                            .anyMatch(ensemble -> repairTopology.isMisplaced(ensemble, ackQuorum)
                                    || repairTopology.hasLostCopy(ensemble)
                                    || (lacksBookies
                                            && !topology.machines().keySet().containsAll(ensemble)));
            if (isMisplaced) {
                findings.misplaced().add(metadata);
            }
            if (ledgerCopies.isUnavailable(metadata)) {
                findings.unavailable().add(metadata);
            }
            if (!copies.isComplete(metadata, topology)) {
                findings.incomplete().add(metadata);
            } else if (metadata.isClosed()
                    && !isMisplaced
                    && ensembles.stream().allMatch(topology.writable()::containsAll)) {
                stableLedgerIds.add(metadata.getLedgerId());
            }
        }
        sinceInspection.reset().start();
        return findings;
    }

    /** A ledger with one running copy waits for its absent bookies only for a fraction of {@code repairDelay}. */
    private StorageTopology getRepairTopology(LedgerCopies ledgerCopies, LedgerMetadata metadata) {
        StorageTopology topology = ledgerCopies.getRepairTopology(metadata.getLedgerId());
        Duration delay = repairDelay.dividedBy(LAST_COPY_DELAY_DIVISOR);
        return topology.addDeparting(metadata.getAllEnsembles().values().stream()
                .filter(ensemble -> ensemble.stream()
                                .filter(topology.machines()::containsKey)
                                .count()
                        == 1)
                .flatMap(List::stream)
                .filter(bookie -> absenceTimers
                                .getOrDefault(bookie, Stopwatch.createUnstarted())
                                .elapsed()
                                .compareTo(delay)
                        > 0)
                .collect(Collectors.toSet()));
    }

    private StorageTopology readTopology() throws Exception {
        StorageTopology topology = StorageTopology.readTopology(bookKeeper, membership);
        return topology.addDeparting(selectExpired(absenceTimers, topology.getMissingMembers(), repairDelay));
    }

    /** Returns those of {@code bookies} that every call with these {@code timers} has named for {@code delay}. */
    private static Set<BookieId> selectExpired(Map<BookieId, Stopwatch> timers, Set<BookieId> bookies, Duration delay) {
        timers.keySet().retainAll(bookies);
        bookies.forEach(bookie -> timers.putIfAbsent(bookie, Stopwatch.createStarted()));
        return Maps.filterValues(timers, timer -> timer.elapsed().compareTo(delay) >= 0)
                .keySet();
    }

    private synchronized void reportFindings(Findings findings) throws Exception {
        if (findings.generation() != generation.get()) {
            return;
        }
        Set<Long> ledgerIds = selectNeededLedgers(
                Iterables.concat(findings.misplaced(), findings.incomplete(), findings.unavailable()));
        Predicate<LedgerMetadata> isNeeded = metadata -> ledgerIds.contains(metadata.getLedgerId());
        LedgerCopies ledgerCopies = findings.ledgerCopies();
        Set<String> exposedZones = new TreeSet<>();
        findings.misplaced().stream()
                .filter(isNeeded)
                .forEach(metadata -> exposedZones.addAll(ledgerCopies.findExposedZones(metadata)));
        // The registration of a killed and displaced bookie hides its ledgers. One that stays registered is running.
        Set<BookieId> nonMembers = ledgerCopies.listDisplacedBookies();
        boolean hasRecentNonMember = !selectExpired(nonMemberTimers, nonMembers, MAX_STALE_REGISTRATION_AGE)
                .containsAll(nonMembers);
        int ledgerCount = Math.max(ledgerIds.size(), hasRecentNonMember ? 1 : 0);
        membership.reportUnderReplicatedLedgers(
                bookieId.getId(),
                ledgerCount,
                findings.unavailable().stream().filter(isNeeded).count(),
                Lists.transform(findings.incomplete(), LedgerMetadata::getLedgerId),
                exposedZones);
        isFullyReplicated = ledgerCount == 0;
        if (findings.incomplete().stream().anyMatch(isNeeded)) {
            unreadyReason = INCOMPLETE_REASON;
        } else {
            unreadyReason = ledgerCopies.hasRegisteredReplacedBookie()
                            || hasRecentNonMember
                            || findings.misplaced().stream().filter(isNeeded).anyMatch(ledgerCopies::needsRebuild)
                    ? REBUILD_REASON
                    : "";
        }
    }

    /** Returns the IDs of the ledgers that are not orphans. */
    private Set<Long> selectNeededLedgers(Iterable<LedgerMetadata> ledgers) throws Exception {
        Set<Long> ledgerIds = new HashSet<>();
        ListMultimap<String, LabeledLedger> ledgersByPath = ArrayListMultimap.create();
        for (LedgerMetadata metadata : ledgers) {
            ledgerIds.add(metadata.getLedgerId());
            LedgerLabels.decodeLabel(cluster, metadata.getCustomMetadata())
                    .ifPresent(
                            label -> ledgersByPath.put(label.path(), new LabeledLedger(metadata.getLedgerId(), label)));
        }
        for (String path : ledgersByPath.keySet()) {
            orphanSelector
                    .selectOrphans(path, await(membership.metadata().read(path)), ledgersByPath.get(path))
                    .forEach(ledgerIds::remove);
        }
        return ledgerIds;
    }
}
