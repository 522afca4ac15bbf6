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
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.net.BookieId;
import org.jspecify.annotations.Nullable;

/**
 * Finds the ledgers that are misplaced, depend on one zone, or are incomplete on this bookie, reports their number for the cluster's verdict, and
 * then repairs them. The number omits orphans, which include the ledgers that {@code tuvalu recover} has replaced and that
 * nothing can repair. Only {@link #invalidateReport} may be called by a second thread.
 */
final class ReplicationAudit {
    /** A writer closes its ledger after two acknowledgements, so the third copy of the last entries may be in flight. */
    private static final Duration IN_FLIGHT_DELAY = Duration.ofSeconds(1);

    private record Findings(
            long generation,
            StorageTopology topology,
            List<LedgerMetadata> misplaced,
            List<LedgerMetadata> incomplete) {}

    private final BookKeeperConnection bookKeeper;
    private final StorageMembership membership;
    private final CopyRepair copies;
    private final PlacementRepair placement;
    private final BookieId bookieId;
    private final String cluster;
    private final OrphanSelector orphanSelector;
    private final Duration repairDelay;
    private final Map<BookieId, Stopwatch> absenceTimers = new HashMap<>();

    /** Closed, complete and well placed, so their metadata is not read again until the topology changes. */
    private final Set<Long> stableLedgerIds = new HashSet<>();

    private @Nullable StorageTopology previousTopology;
    private final AtomicLong generation = new AtomicLong();
    private long inspectedGeneration;
    private volatile boolean isFullyReplicated;
    private volatile boolean hasAllCopies;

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

    /** Returns whether the latest report has no ledger of which this bookie itself lacks entries. Thread-safe. */
    boolean hasAllCopies() {
        return hasAllCopies;
    }

    /** Withdraws the report of a bookie that may have missed entries, until an audit that begins later has ended. */
    synchronized void invalidateReport() throws Exception {
        generation.incrementAndGet();
        isFullyReplicated = false;
        hasAllCopies = false;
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
        if (!isWritable) {
            return;
        }
        if (!findings.incomplete().isEmpty() || !findings.misplaced().isEmpty()) {
            for (LedgerMetadata metadata : findings.incomplete()) {
                copies.fetchMissingEntries(metadata, findings.topology());
            }
            placement.relocateCopies(findings.misplaced(), findings.topology());
            reportFindings(inspectLedgers());
        }
        if (verifiesEntries) {
            copies.verifyEntries();
        }
    }

    private Findings inspectLedgers() throws Exception {
        long startGeneration = generation.get();
        StorageTopology topology = readTopology();
        if (!topology.equals(previousTopology)) {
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
        boolean isAutoRecoveryStopped = !bookKeeper.placement().canPlaceLedger();
        var findings = new Findings(startGeneration, topology, new ArrayList<>(), new ArrayList<>());
        for (LedgerMetadata metadata :
                bookKeeper.readExistingMetadata(List.copyOf(Sets.difference(ledgerIds, stableLedgerIds)))) {
            var ensembles = metadata.getAllEnsembles().values();
            int ackQuorum = metadata.getAckQuorumSize();
            boolean isMisplaced = !topology.findExposedZones(metadata).isEmpty()
                    || ensembles.stream()
                            .anyMatch(ensemble -> topology.isMisplaced(ensemble, ackQuorum)
                                    || (isAutoRecoveryStopped
                                            && !topology.machines().keySet().containsAll(ensemble)));
            if (isMisplaced) {
                findings.misplaced().add(metadata);
            }
            if (!copies.isComplete(metadata, topology)) {
                findings.incomplete().add(metadata);
            } else if (metadata.isClosed()
                    && !isMisplaced
                    && ensembles.stream().allMatch(topology.writable()::containsAll)) {
                stableLedgerIds.add(metadata.getLedgerId());
            }
        }
        return findings;
    }

    private StorageTopology readTopology() throws Exception {
        StorageTopology topology = StorageTopology.readTopology(bookKeeper, membership);
        absenceTimers.keySet().retainAll(topology.getMissingMembers());
        topology.getMissingMembers().forEach(missing -> absenceTimers.putIfAbsent(missing, Stopwatch.createStarted()));
        return topology.addDeparting(
                Maps.filterValues(absenceTimers, timer -> timer.elapsed().compareTo(repairDelay) >= 0)
                        .keySet());
    }

    private synchronized void reportFindings(Findings findings) throws Exception {
        if (findings.generation() != generation.get()) {
            return;
        }
        Set<Long> ledgerIds = selectNeededLedgers(Iterables.concat(findings.misplaced(), findings.incomplete()));
        Set<String> exposedZones = new TreeSet<>();
        findings.misplaced().stream()
                .filter(metadata -> ledgerIds.contains(metadata.getLedgerId()))
                .forEach(metadata -> exposedZones.addAll(findings.topology().findExposedZones(metadata)));
        membership.reportUnderReplicatedLedgers(
                bookieId.getId(),
                ledgerIds.size(),
                Lists.transform(findings.incomplete(), LedgerMetadata::getLedgerId),
                exposedZones);
        isFullyReplicated = ledgerIds.isEmpty();
        hasAllCopies = findings.incomplete().stream().noneMatch(metadata -> ledgerIds.contains(metadata.getLedgerId()));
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
