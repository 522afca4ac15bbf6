package dev.tuvalu.storage.bookkeeper;

import static dev.tuvalu.core.storage.LedgerStore.COPY_COUNT;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import dev.tuvalu.core.storage.LedgerPlacement;
import dev.tuvalu.core.storage.LedgerPlacement.Location;
import dev.tuvalu.storage.proto.StorageMember;
import dev.tuvalu.storage.proto.StorageMembers;
import java.nio.charset.StandardCharsets;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.api.LedgerMetadata;
import org.apache.bookkeeper.net.BookieId;

/**
 * The storage nodes at one time, and the rules by which an ensemble's placement is judged and repaired.
 *
 * @param machines the machine of each registered bookie
 * @param members the bookies that the cluster expects, registered or not
 * @param replaced the former members whose node has started on an empty disk
 * @param departing the members whose copies must move, because of a drain or a long absence
 */
record StorageTopology(
        Map<BookieId, String> machines,
        Set<BookieId> writable,
        Set<BookieId> members,
        Set<BookieId> replaced,
        StorageZones zones,
        Set<BookieId> departing) {
    /** Moves the copy at {@code index} of an ensemble to {@code target}. */
    record Relocation(int index, BookieId target) {}

    static StorageTopology readTopology(BookKeeperConnection bookKeeper, StorageMembership membership)
            throws Exception {
        Map<BookieId, String> machines =
                Maps.toMap(bookKeeper.readRegisteredBookies(), bookKeeper.placement()::getMachine);
        StorageMembers stored = membership.readMembers();
        return new StorageTopology(
                machines,
                // The first audit of a returned zone must count its own node, which the placement learns of later.
                bookKeeper.readWritableBookies(),
                collectIds(stored.getMembersList().stream()),
                stored.getReplacedBookieIdsList().stream().map(BookieId::parse).collect(Collectors.toSet()),
                StorageZones.fromMembers(stored.getMembersList()),
                collectIds(stored.getMembersList().stream().filter(StorageMember::getDraining)));
    }

    Set<BookieId> getMissingMembers() {
        return Sets.difference(members, machines.keySet());
    }

    StorageTopology addDeparting(Set<BookieId> bookies) {
        return new StorageTopology(
                machines,
                writable,
                members,
                replaced,
                zones,
                Sets.union(departing, bookies).immutableCopy());
    }

    /** Returns the topology of one ledger whose copies on {@code bookies} do not count, as if those disks were replaced. */
    StorageTopology discardCopies(Set<BookieId> bookies) {
        return bookies.isEmpty()
                ? this
                : new StorageTopology(
                        Maps.filterKeys(machines, bookie -> !bookies.contains(bookie)),
                        writable,
                        members,
                        Sets.union(replaced, bookies),
                        zones,
                        departing);
    }

    /** Returns whether the bookie's disk is gone, so that waiting for it cannot return an entry. */
    boolean isReplaced(BookieId bookie) {
        return replaced.contains(bookie) && !machines.containsKey(bookie);
    }

    /** Like {@link #isReplaced}, but the disk may still exist, as when its node has started on another disk that was not empty. */
    boolean isRemoved(BookieId bookie) {
        return isReplaced(bookie) || (!members.contains(bookie) && !machines.containsKey(bookie));
    }

    /**
     * Returns whether two copies share a machine, one is on a bookie that is not even reported as missing, or a relocation
     * is possible.
     */
    boolean isMisplaced(List<BookieId> ensemble, int ackQuorum) {
        return ensemble.stream().anyMatch(bookie -> !machines.containsKey(bookie) && !members.contains(bookie))
                || IntStream.range(0, ensemble.size())
                        .anyMatch(index -> repeatsMachine(ensemble, index)
                                || !listTargets(ensemble, index, ackQuorum).isEmpty());
    }

    /** Returns whether a copy needs a rebuild, even if no bookie can take it. */
    boolean hasLostCopy(List<BookieId> ensemble) {
        return ensemble.stream().anyMatch(this::isLost);
    }

    /** Returns the zones that have all running bookies of an ensemble, or could commit the ledger's next entry alone. */
    Set<String> findExposedZones(LedgerMetadata metadata) {
        Set<String> exposed = new HashSet<>();
        for (List<BookieId> ensemble : metadata.getAllEnsembles().values()) {
            List<BookieId> running =
                    ensemble.stream().filter(machines::containsKey).toList();
            exposed.addAll(zones.listZonesWithQuorum(running, running.size()));
        }
        if (!metadata.isClosed()) {
            exposed.addAll(zones.listZonesWithQuorum(
                    metadata.getAllEnsembles().lastEntry().getValue(), metadata.getAckQuorumSize()));
        }
        return exposed;
    }

    /**
     * Plans the next change of a closed ledger's ensemble. It moves a copy that is unavailable first, and prefers an
     * unused zone. Every node computes the same target from the same topology, so that only one copies the entries.
     */
    Optional<Relocation> planRelocation(long ledgerId, List<BookieId> ensemble, int ackQuorum) {
        return streamRelocations(ensemble, ackQuorum).min(createRelocationOrder(ledgerId, ensemble));
    }

    /**
     * Like {@link #planRelocation}, for {@code retryCount} 0. A higher count selects each other target of an unavailable copy
     * in turn, because the planned target may be registered and yet unable to copy.
     */
    Optional<Relocation> planRelocation(long ledgerId, List<BookieId> ensemble, int ackQuorum, long retryCount) {
        if (retryCount == 0) {
            return planRelocation(ledgerId, ensemble, ackQuorum);
        }
        List<Relocation> relocations = streamRelocations(ensemble, ackQuorum)
                .sorted(createRelocationOrder(ledgerId, ensemble))
                .toList();
        List<Relocation> fallbacks = relocations.stream()
                .filter(relocation -> !machines.containsKey(ensemble.get(relocation.index()))
                        && !relocation.target().equals(relocations.getFirst().target()))
                .toList();
        return fallbacks.isEmpty()
                ? Optional.empty()
                : Optional.of(fallbacks.get(Math.floorMod(retryCount - 1, fallbacks.size())));
    }

    private Comparator<Relocation> createRelocationOrder(long ledgerId, List<BookieId> ensemble) {
        return Comparator.<Relocation, Boolean>comparing(
                        relocation -> machines.containsKey(ensemble.get(relocation.index())))
                .thenComparing(relocation -> !repeatsMachine(ensemble, relocation.index()))
                .thenComparingInt(Relocation::index)
                .thenComparingLong(relocation -> LedgerPlacement.countCopies(
                        zones.getZone(relocation.target()), listRetained(ensemble, relocation.index())))
                .thenComparingLong(relocation -> Hashing.murmur3_128()
                        .hashString(ledgerId + "/" + relocation.target(), StandardCharsets.UTF_8)
                        .asLong());
    }

    private Stream<Relocation> streamRelocations(List<BookieId> ensemble, int ackQuorum) {
        return IntStream.range(0, ensemble.size())
                .boxed()
                .flatMap(index ->
                        listTargets(ensemble, index, ackQuorum).stream().map(target -> new Relocation(index, target)));
    }

    /** Returns the bookies that should take over the copy at {@code index}; none if it may stay. */
    private List<BookieId> listTargets(List<BookieId> ensemble, int index, int ackQuorum) {
        BookieId bookie = ensemble.get(index);
        if (isRemoved(bookie) || repeatsMachine(ensemble, index)) {
            return listCandidates(ensemble, index, COPY_COUNT);
        }
        List<Location> retained = listRetained(ensemble, index);
        if (LedgerPlacement.countCopies(zones.getZone(bookie), retained) > 0) {
            List<BookieId> inUnusedZones = listCandidates(ensemble, index, LedgerPlacement.MIN_ACK_QUORUM).stream()
                    .filter(candidate -> !zones.getZone(candidate).isEmpty())
                    .toList();
            if (!inUnusedZones.isEmpty()) {
                return inUnusedZones;
            }
        }
        if (!departing.contains(bookie)) {
            return List.of();
        }
        List<BookieId> candidates = listCandidates(ensemble, index, ackQuorum);
        if (!candidates.isEmpty()) {
            // A drain moves the copies of a running bookie itself.
            return isLost(bookie) ? candidates : List.of();
        }
        // The rule of an open ledger leaves no target once a whole zone is gone. A closed ledger acknowledges nothing,
        // and needs only running copies in two zones.
        return listCandidates(ensemble, index, COPY_COUNT).stream()
                .filter(candidate -> ensemble.stream()
                        .anyMatch(other -> !other.equals(bookie)
                                && machines.containsKey(other)
                                && !zones.getZone(other).equals(zones.getZone(candidate))))
                .toList();
    }

    /** Returns whether the bookie is absent, and its return is not expected. */
    private boolean isLost(BookieId bookie) {
        return !machines.containsKey(bookie) && departing.contains(bookie);
    }

    private List<BookieId> listCandidates(List<BookieId> ensemble, int index, int ackQuorum) {
        if (ensemble.stream().noneMatch(machines::containsKey)) {
            // No bookie could supply the entries.
            return List.of();
        }
        List<Location> retained = listRetained(ensemble, index);
        return writable.stream()
                .filter(bookie -> machines.containsKey(bookie)
                        && zones.isEligible(bookie)
                        && !ensemble.contains(bookie)
                        && LedgerPlacement.canJoin(getLocation(bookie), retained, ackQuorum))
                .toList();
    }

    private List<Location> listRetained(List<BookieId> ensemble, int movedIndex) {
        return IntStream.range(0, ensemble.size())
                .filter(index -> index != movedIndex)
                .mapToObj(index -> getLocation(ensemble.get(index)))
                .toList();
    }

    private Location getLocation(BookieId bookie) {
        return new Location(machines.getOrDefault(bookie, bookie.getId()), zones.getZone(bookie));
    }

    private boolean repeatsMachine(List<BookieId> ensemble, int index) {
        String machine = machines.get(ensemble.get(index));
        return machine != null
                && ensemble.subList(0, index).stream().map(machines::get).anyMatch(machine::equals);
    }

    private static Set<BookieId> collectIds(Stream<StorageMember> members) {
        return members.map(member -> BookieId.parse(member.getBookieId())).collect(Collectors.toSet());
    }
}
