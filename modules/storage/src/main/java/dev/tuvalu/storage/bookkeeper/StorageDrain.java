package dev.tuvalu.storage.bookkeeper;

import static com.google.common.base.Preconditions.checkArgument;
import static dev.tuvalu.core.storage.LedgerStore.COPY_COUNT;
import static dev.tuvalu.storage.common.BlockingCalls.await;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.net.HostAndPort;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.storage.LedgerPlacement;
import dev.tuvalu.core.storage.LedgerPlacement.Location;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.core.storage.MetadataStore.VersionedValue;
import dev.tuvalu.storage.proto.StorageMember;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.apache.bookkeeper.client.BKException;
import org.apache.bookkeeper.client.BookKeeperAdmin;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.discover.RegistrationClient;
import org.apache.bookkeeper.net.BookieId;
import org.apache.zookeeper.KeeperException;

/**
 * Empties one storage node: makes it read-only, which also makes writers leave its open ledgers, and copies its ledgers
 * to other nodes. A ledger's metadata changes only after the new copy is complete, so an interrupted drain loses
 * nothing and can be repeated. Methods block.
 */
public final class StorageDrain {
    private static final Duration ROUND_DELAY = Duration.ofMillis(500);

    /** A ledger that is still open after this long has no working writer, and is fenced. */
    private static final Duration OPEN_LEDGER_GRACE = Duration.ofSeconds(30);

    private final BookKeeperConnection bookKeeper;
    private final LedgerStore ledgers;
    private final StorageMembership membership;
    private final BookKeeperAdmin administrator;
    private final RegistrationClient registry;
    private final DrainRequests requests;
    private final HostAndPort address;
    private final BookieId bookie;
    /** By ledger, the first entry IDs of the ensembles that included the node. A ledger's other ensembles may be lost. */
    private final SetMultimap<Long, Long> movedFragments = HashMultimap.create();

    private final long startNanos = System.nanoTime();

    public StorageDrain(
            BookKeeperConnection bookKeeper,
            LedgerStore ledgers,
            ClientConfiguration configuration,
            DrainRequests requests,
            StorageMembership membership,
            HostAndPort address)
            throws Exception {
        this.bookKeeper = bookKeeper;
        this.ledgers = ledgers;
        this.membership = membership;
        // It needs no closing, because it does not own the client.
        this.administrator = new BookKeeperAdmin(bookKeeper.client(), configuration);
        this.registry = bookKeeper.client().getMetadataClientDriver().getRegistrationClient();
        this.requests = requests;
        this.address = address;
        this.bookie = findBookie();
        if (membership.findMember(address).filter(StorageMember::getDraining).isPresent()) {
            addFragmentsOfEarlierDrain();
        }
    }

    /** Returns when no ledger refers to the node, and those that did have three copies on other machines. */
    public void drainNode(Duration timeout) throws Exception {
        String obstacle = "";
        while (getRemainingNanos(timeout) > 0) {
            try {
                obstacle = runRound(timeout);
            } catch (BKException | KeeperException | TuvaluException e) {
                obstacle = e.getMessage();
            } catch (TimeoutException _) {
                obstacle = "its ledgers are still being copied";
            }
            if ("".equals(obstacle)) {
                return;
            }
            Thread.sleep(ROUND_DELAY);
        }
        throw new TuvaluException(
                ErrorCode.UNAVAILABLE,
                "%s is not drained after %d s: %s. Repeat the drain, or restart the node to make it writable"
                        .formatted(address, timeout.toSeconds(), obstacle));
    }

    /** Returns what is left to wait for, or the empty string. */
    private String runRound(Duration timeout) throws Exception {
        VersionedValue request = requests.readRequest();
        Set<BookieId> writable = await(registry.getWritableBookies()).getValue();
        String requestedId = request.value().toStringUtf8();
        if (writable.stream().anyMatch(other -> other.getId().equals(requestedId))) {
            return "bookie %s has not yet become read-only".formatted(requestedId);
        }
        bookKeeper.reloadZones(membership);
        checkRemainingNodes(writable);
        if (writable.contains(bookie)) {
            requests.replaceRequest(request, bookie.getId());
            return "it has not yet become read-only";
        }
        Set<Long> ledgerIds = bookKeeper.readHeldLedgers().get(bookie);
        if (ledgerIds.isEmpty()) {
            return checkRemainingCopies(writable);
        }
        membership.markDraining(bookie.getId());
        for (LedgerMetadata metadata : bookKeeper.readExistingMetadata(List.copyOf(ledgerIds))) {
            movedFragments.putAll(
                    metadata.getLedgerId(),
                    Maps.filterValues(metadata.getAllEnsembles(), ensemble -> ensemble.contains(bookie))
                            .keySet());
        }
        String obstacle = "%d ledgers had a copy on it".formatted(ledgerIds.size());
        for (long ledgerId : ledgerIds) {
            if (getRemainingNanos(OPEN_LEDGER_GRACE) <= 0) {
                try {
                    // BookKeeper's own recovery fails on a ledger whose nodes have restarted.
                    await(ledgers.recover(ledgerId));
                } catch (TuvaluException e) {
                    obstacle = "ledger %d cannot be closed: %s".formatted(ledgerId, e.getMessage());
                    if (getRemainingNanos(timeout) <= 0) {
                        break;
                    }
                    continue;
                }
            }
            int code = copyLedger(ledgerId).get(getRemainingNanos(timeout), TimeUnit.NANOSECONDS);
            if (code != BKException.Code.OK) {
                obstacle = "ledger %d cannot be copied: %s".formatted(ledgerId, BKException.getMessage(code));
            }
        }
        return obstacle;
    }

    /** Nothing tells which fragments that drain has moved, so every one counts that has a running node. */
    private void addFragmentsOfEarlierDrain() throws Exception {
        Set<BookieId> registered = bookKeeper.readRegisteredBookies();
        for (LedgerMetadata metadata : bookKeeper.readExistingMetadata(bookKeeper.listLedgerIds())) {
            movedFragments.putAll(
                    metadata.getLedgerId(),
                    Maps.filterValues(
                                    metadata.getAllEnsembles(), ensemble -> !Collections.disjoint(ensemble, registered))
                            .keySet());
        }
    }

    /** Another node may be missing or lack entries, and a concurrent repair may have chosen the same machine. */
    private String checkRemainingCopies(Set<BookieId> writable) throws Exception {
        StorageTopology topology = StorageTopology.readTopology(bookKeeper, membership);
        Set<BookieId> responding = new HashSet<>();
        for (LedgerMetadata metadata : bookKeeper.readExistingMetadata(List.copyOf(movedFragments.keySet()))) {
            for (long firstEntryId : movedFragments.get(metadata.getLedgerId())) {
                List<BookieId> ensemble = metadata.getEnsembleAt(firstEntryId);
                if (topology.isMisplaced(ensemble, metadata.getAckQuorumSize())
                        || !topology.machines().keySet().containsAll(ensemble)
                        || !(responding.containsAll(ensemble) || probeEnsemble(metadata, firstEntryId, topology))) {
                    return "the nodes %s of ledger %d are not all running on different machines, in as many zones as possible"
                            .formatted(ensemble, metadata.getLedgerId());
                }
                responding.addAll(ensemble);
            }
        }
        return membership.listMembers().stream()
                .filter(member -> writable.contains(BookieId.parse(member.getBookieId())))
                .filter(member -> !member.hasUnderReplicatedLedgerCount()
                        || !Collections.disjoint(movedFragments.keySet(), member.getIncompleteLedgerIdsList()))
                .map(member -> "%s has yet to check or repair its copies".formatted(member.getName()))
                .findFirst()
                .orElse("");
    }

    /** Returns whether every node of the fragment responds, because a registration outlives its node. */
    private boolean probeEnsemble(LedgerMetadata metadata, long firstEntryId, StorageTopology topology)
            throws Exception {
        return new LedgerProbe(bookKeeper, metadata, topology.machines().keySet(), /* fences= */ false)
                .readEntry(firstEntryId)
                .listBookies(LedgerProbe.EntryState.UNREACHABLE)
                .isEmpty();
    }

    private CompletableFuture<Integer> copyLedger(long ledgerId) {
        var result = new CompletableFuture<Integer>();
        administrator.asyncRecoverBookieData(
                ledgerId,
                Set.of(bookie),
                /* dryrun= */ false,
                /* skipOpenLedgers= */ true,
                (code, _) -> result.complete(code),
                null);
        return result;
    }

    private void checkRemainingNodes(Set<BookieId> writable) throws Exception {
        List<String> machines = Sets.difference(writable, Set.of(bookie)).stream()
                .map(bookKeeper.placement()::getMachine)
                .distinct()
                .sorted()
                .toList();
        checkArgument(
                machines.size() >= COPY_COUNT,
                "Cannot drain %s: each ledger needs %s copies on different machines, but only %s other machines have a"
                        + " writable storage node: %s. Add a storage node first",
                address,
                COPY_COUNT,
                machines.size(),
                machines);
        StorageZones zones = StorageZones.fromMembers(membership.listMembers());
        List<Location> remaining = Sets.difference(writable, Set.of(bookie)).stream()
                .map(other -> new Location(bookKeeper.placement().getMachine(other), zones.getZone(other)))
                .toList();
        checkArgument(
                LedgerPlacement.chooseAckQuorum(remaining).isPresent(),
                "Cannot drain %s: each ledger needs copies in two zones, but the other writable storage nodes are all in"
                        + " zone %s. Add a storage node in another zone first",
                address,
                remaining.getFirst().zone());
    }

    private BookieId findBookie() throws Exception {
        Set<BookieId> registered = Sets.union(
                await(registry.getWritableBookies()).getValue(),
                await(registry.getReadOnlyBookies()).getValue());
        Optional<BookieId> found = registered.stream()
                .filter(candidate -> bookKeeper.resolveAddress(candidate).equals(address))
                .findAny();
        if (found.isEmpty()) {
            found = membership.findMember(address).map(member -> BookieId.parse(member.getBookieId()));
        }
        checkArgument(
                found.isPresent(),
                "No storage node runs at %s; expected one of %s",
                address,
                registered.stream().map(bookKeeper::resolveAddress).toList());
        return found.orElseThrow();
    }

    private long getRemainingNanos(Duration sinceStart) {
        return sinceStart.toNanos() - (System.nanoTime() - startNanos);
    }
}
