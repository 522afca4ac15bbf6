package dev.tuvalu.storage.bookkeeper;

import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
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
import org.apache.bookkeeper.net.BookieId;

/**
 * The storage nodes at one time, and the rules by which an ensemble's placement is judged and repaired.
 *
 * @param machines the machine of each registered bookie
 * @param members the bookies that the cluster expects, registered or not
 * @param replaced the former members whose node has started on an empty disk
 */
record StorageTopology(
        Map<BookieId, String> machines, Set<BookieId> writable, Set<BookieId> members, Set<BookieId> replaced) {
    /** Moves the copy at {@code index} of an ensemble to {@code target}. */
    record Relocation(int index, BookieId target) {}

    static StorageTopology readTopology(BookKeeperConnection bookKeeper, StorageMembership membership)
            throws Exception {
        Map<BookieId, String> machines =
                Maps.toMap(bookKeeper.readRegisteredBookies(), bookKeeper.placement()::getMachine);
        StorageMembers stored = membership.readMembers();
        return new StorageTopology(
                machines,
                bookKeeper.placement().getWritableBookies(),
                stored.getMembersList().stream()
                        .map(member -> BookieId.parse(member.getBookieId()))
                        .collect(Collectors.toSet()),
                stored.getReplacedBookieIdsList().stream().map(BookieId::parse).collect(Collectors.toSet()));
    }

    /** Returns whether the bookie's disk is gone, so that waiting for it cannot return an entry. */
    boolean isReplaced(BookieId bookie) {
        return replaced.contains(bookie) && !machines.containsKey(bookie);
    }

    /** Returns whether two copies share a machine, or one is on a bookie that is not even reported as missing. */
    boolean isMisplaced(List<BookieId> ensemble) {
        return IntStream.range(0, ensemble.size()).anyMatch(index -> repeatsMachine(ensemble, index))
                || ensemble.stream().anyMatch(bookie -> !machines.containsKey(bookie) && !members.contains(bookie));
    }

    /** Returns whether no drain or repair has a reason to change the ensemble. */
    boolean isStable(List<BookieId> ensemble) {
        return writable.containsAll(ensemble) && !isMisplaced(ensemble);
    }

    /** Every node computes the same target from the same topology, so that only one copies the entries. */
    Optional<Relocation> planRelocation(long ledgerId, List<BookieId> ensemble) {
        Set<String> usedMachines =
                new HashSet<>(Maps.filterKeys(machines, ensemble::contains).values());
        if (usedMachines.isEmpty()) {
            // No bookie could supply the entries.
            return Optional.empty();
        }
        Optional<BookieId> target = writable.stream()
                .filter(bookie -> machines.containsKey(bookie) && !usedMachines.contains(machines.get(bookie)))
                .min(Comparator.comparingLong(bookie -> Hashing.murmur3_128()
                        .hashString(ledgerId + "/" + bookie, StandardCharsets.UTF_8)
                        .asLong()));
        return IntStream.range(0, ensemble.size())
                .filter(index -> isReplaced(ensemble.get(index)) || repeatsMachine(ensemble, index))
                .boxed()
                .findFirst()
                .flatMap(index -> target.map(bookie -> new Relocation(index, bookie)));
    }

    private boolean repeatsMachine(List<BookieId> ensemble, int index) {
        String machine = machines.get(ensemble.get(index));
        return machine != null
                && ensemble.subList(0, index).stream().map(machines::get).anyMatch(machine::equals);
    }
}
