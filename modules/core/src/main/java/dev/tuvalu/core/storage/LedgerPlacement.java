package dev.tuvalu.core.storage;

import static dev.tuvalu.core.storage.LedgerStore.COPY_COUNT;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The rule for the storage nodes of one ledger, which placement, repair and the verdict share: they are on different
 * machines, and no zone has as many of them as the ledger's acknowledgement quorum. Every quorum therefore spans two
 * zones, whichever nodes respond first, and an append needs no check.
 *
 * <pre>
 * copies per zone   acknowledgement quorum   used while
 * 1 + 1 + 1         2                        three zones have a writable node
 * 2 + 1             3                        only two zones have one
 * </pre>
 */
public final class LedgerPlacement {
    /** The acknowledgement quorum of a ledger whose nodes share no zone. */
    public static final int MIN_ACK_QUORUM = 2;

    /** An empty {@code zone} differs from every zone, also from another empty one. */
    public record Location(String machine, String zone) {}

    private LedgerPlacement() {}

    /**
     * Returns whether zones restrict the placement. If not, every {@link Location} must have an empty zone.
     *
     * @param memberZones the zones of all expected storage nodes, so that an outage does not change the result
     */
    public static boolean requiresTwoZones(Collection<String> memberZones) {
        return memberZones.stream().filter(zone -> !zone.isEmpty()).distinct().count() >= 2;
    }

    /** Returns the lowest acknowledgement quorum with which {@code nodes} can store a new ledger, or empty if they cannot. */
    public static OptionalInt chooseAckQuorum(List<Location> nodes) {
        return IntStream.rangeClosed(MIN_ACK_QUORUM, COPY_COUNT)
                .filter(ackQuorum ->
                        selectNodes(nodes, Function.identity(), ackQuorum).size() == COPY_COUNT)
                .findFirst();
    }

    /** Returns the first {@code candidates} that can store a ledger together; fewer than {@code COPY_COUNT} if none can. */
    public static <T> List<T> selectNodes(List<T> candidates, Function<T, Location> getLocation, int ackQuorum) {
        List<T> selected = new ArrayList<>();
        List<Location> locations = new ArrayList<>();
        for (int index = 0; index < candidates.size() && selected.size() < COPY_COUNT; index++) {
            Location location = getLocation.apply(candidates.get(index));
            if (canJoin(location, locations, ackQuorum)) {
                selected.add(candidates.get(index));
                locations.add(location);
            }
        }
        return selected;
    }

    /** Returns whether {@code candidate} may store a copy beside {@code retained}. */
    public static boolean canJoin(Location candidate, List<Location> retained, int ackQuorum) {
        return retained.stream().noneMatch(other -> other.machine().equals(candidate.machine()))
                && countCopies(candidate.zone(), retained) + 1 < ackQuorum;
    }

    /** Returns 0 for the empty zone. */
    public static long countCopies(String zone, List<Location> locations) {
        return zone.isEmpty()
                ? 0
                : locations.stream().filter(other -> other.zone().equals(zone)).count();
    }

    /** Returns whether the nodes of {@code zone} alone can acknowledge an entry, as in a ledger that is older than the zones. */
    public static boolean hasQuorum(String zone, List<String> ensembleZones, int ackQuorum) {
        return !zone.isEmpty() && Collections.frequency(ensembleZones, zone) >= ackQuorum;
    }
}
