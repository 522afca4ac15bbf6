package dev.tuvalu.storage.bookkeeper;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.tuvalu.core.storage.LedgerPlacement;
import dev.tuvalu.core.storage.LedgerPlacement.Location;
import dev.tuvalu.core.storage.LedgerStore;
import io.netty.util.HashedWheelTimer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.bookkeeper.client.BKException.BKNotEnoughBookiesException;
import org.apache.bookkeeper.client.BookiesHealthInfo;
import org.apache.bookkeeper.client.DefaultBookieAddressResolver;
import org.apache.bookkeeper.client.DistributionSchedule.WriteSet;
import org.apache.bookkeeper.client.EnsemblePlacementPolicy;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.discover.BookieServiceInfo;
import org.apache.bookkeeper.feature.FeatureProvider;
import org.apache.bookkeeper.net.BookieId;
import org.apache.bookkeeper.net.DNSToSwitchMapping;
import org.apache.bookkeeper.proto.BookieAddressResolver;
import org.apache.bookkeeper.stats.StatsLogger;
import org.apache.bookkeeper.versioning.Versioned;

/**
 * Puts a ledger's copies on random bookies that satisfy {@link LedgerPlacement}, also in every ensemble change, and uses
 * suspected bookies last, for both placement and reads.
 *
 * <p>A bookie's machine is a property of its registration. Without one, it is the part of its ID before the last
 * colon, which fits BookKeeper's default IDs of the form {@code host:port}. Public only because BookKeeper instantiates it by reflection.
 */
public final class MachineAwarePlacement implements EnsemblePlacementPolicy {
    private static final String MACHINE_PROPERTY = "tuvalu.machine";
    private static final String PROTOCOL_PROPERTY = "tuvalu.protocol";

    /** Keeps the last known machine of a bookie whose registration cannot be read. */
    private final Map<BookieId, String> machines = new ConcurrentHashMap<>();

    private volatile Function<BookieId, CompletableFuture<Versioned<BookieServiceInfo>>> readRegistration =
            _ -> new CompletableFuture<>();
    private volatile Set<BookieId> writableBookies = Set.of();
    private volatile Set<BookieId> readOnlyBookies = Set.of();
    private volatile Set<BookieId> suspectedBookies = Set.of();
    private volatile Set<BookieId> failedBookies = Set.of();
    private volatile StorageZones zones = StorageZones.NONE;

    /** The latest result of {@link #chooseAckQuorum}, which is too slow for every append. */
    private volatile int lowestAckQuorum = LedgerStore.COPY_COUNT;

    static String generateBookieId(String machine) {
        return "%s:%016x"
                .formatted(
                        normalizeMachine(machine), ThreadLocalRandom.current().nextLong());
    }

    static BookieServiceInfo addMachine(BookieServiceInfo registration, String machine) {
        var properties = new HashMap<>(registration.getProperties());
        properties.put(MACHINE_PROPERTY, normalizeMachine(machine));
        properties.put(PROTOCOL_PROPERTY, BookieAuthentication.PLUGIN_NAME);
        return new BookieServiceInfo(properties, registration.getEndpoints());
    }

    /** Does not block: the client caches the registrations. */
    String getMachine(BookieId bookie) {
        CompletableFuture<Versioned<BookieServiceInfo>> registration = readRegistration.apply(bookie);
        if (registration.state() == Future.State.SUCCESS) {
            String machine = registration.resultNow().getValue().getProperties().get(MACHINE_PROPERTY);
            if (machine != null) {
                machines.put(bookie, machine);
            }
        }
        return machines.computeIfAbsent(bookie, _ -> bookie.getId().replaceFirst(":[^:]*$", ""));
    }

    /** Returns whether the bookie's registration is known, and names another protocol or none. Does not block. */
    boolean isIncompatible(BookieId bookie) {
        CompletableFuture<Versioned<BookieServiceInfo>> registration = readRegistration.apply(bookie);
        return registration.state() == Future.State.SUCCESS
                && !BookieAuthentication.PLUGIN_NAME.equals(
                        registration.resultNow().getValue().getProperties().get(PROTOCOL_PROPERTY));
    }

    /** Returns whether the last known machines of {@code bookies} all differ. Cheap enough for every append. */
    boolean areOnDifferentMachines(List<BookieId> bookies) {
        var names = new ArrayList<String>(bookies.size());
        for (BookieId bookie : bookies) {
            String name = machines.getOrDefault(bookie, bookie.getId());
            if (names.contains(name)) {
                return false;
            }
            names.add(name);
        }
        return true;
    }

    /** Reads the machines of the registered bookies again. A restart can be too quick for {@link #onClusterChanged}. */
    void reloadMachines() {
        Sets.union(writableBookies, readOnlyBookies).forEach(this::getMachine);
        lowestAckQuorum = chooseAckQuorum().orElse(LedgerStore.COPY_COUNT);
    }

    void setZones(StorageZones latest) {
        zones = latest;
    }

    /** Returns whether one zone can acknowledge the ledger's entries, or a new ledger would span more zones. */
    boolean needsMoreZones(List<BookieId> ensemble, int ackQuorum) {
        return lowestAckQuorum < ackQuorum
                || !zones.listZonesWithQuorum(ensemble, ackQuorum).isEmpty();
    }

    public Set<BookieId> getWritableBookies() {
        return writableBookies;
    }

    boolean canPlaceLedger() {
        return chooseAckQuorum().isPresent();
    }

    /** Returns the acknowledgement quorum of a new ledger, or empty if none can be placed. */
    OptionalInt chooseAckQuorum() {
        return chooseAckQuorumWithout(Set.of());
    }

    OptionalInt chooseAckQuorumWithout(Set<BookieId> excluded) {
        StorageZones current = zones;
        return LedgerPlacement.chooseAckQuorum(
                Lists.transform(listCandidates(current, excluded), bookie -> getLocation(current, bookie)));
    }

    Set<BookieId> getRegisteredBookies() {
        return Sets.union(writableBookies, readOnlyBookies);
    }

    Set<BookieId> getReadOnlyBookies() {
        return readOnlyBookies;
    }

    Set<BookieId> getSuspectedBookies() {
        return suspectedBookies;
    }

    /** A slow bookie is still preferred to a failed one. */
    void setSuspectedBookies(Set<BookieId> failed, Set<BookieId> slow) {
        failedBookies = Set.copyOf(failed);
        suspectedBookies = Sets.union(failedBookies, slow).immutableCopy();
    }

    @Override
    public Set<BookieId> onClusterChanged(Set<BookieId> writable, Set<BookieId> readOnly) {
        Set<BookieId> departed =
                Sets.difference(writableBookies, Sets.union(writable, readOnly)).immutableCopy();
        writableBookies = Set.copyOf(writable);
        readOnlyBookies = Set.copyOf(readOnly);
        reloadMachines();
        return departed;
    }

    @Override
    public PlacementResult<List<BookieId>> newEnsemble(
            int ensembleSize, int writeQuorum, int ackQuorum, Map<String, byte[]> metadata, Set<BookieId> excluded)
            throws BKNotEnoughBookiesException {
        StorageZones current = zones;
        List<BookieId> chosen = LedgerPlacement.selectNodes(
                listCandidates(current, excluded), bookie -> getLocation(current, bookie), ackQuorum);
        if (chosen.size() != ensembleSize) {
            throw new BKNotEnoughBookiesException();
        }
        return PlacementResult.of(chosen, PlacementPolicyAdherence.MEETS_STRICT);
    }

    @Override
    public PlacementResult<BookieId> replaceBookie(
            int ensembleSize,
            int writeQuorum,
            int ackQuorum,
            Map<String, byte[]> metadata,
            List<BookieId> ensemble,
            BookieId replaced,
            Set<BookieId> excluded)
            throws BKNotEnoughBookiesException {
        return PlacementResult.of(
                chooseReplacement(ensemble, replaced, excluded, ackQuorum), PlacementPolicyAdherence.MEETS_STRICT);
    }

    /** Prefers a zone that the rest of {@code ensemble} lacks. */
    BookieId chooseReplacement(List<BookieId> ensemble, BookieId replaced, Set<BookieId> excluded, int ackQuorum)
            throws BKNotEnoughBookiesException {
        StorageZones current = zones;
        // When BookKeeper replaces several members, the targets that it has already chosen are only in excluded.
        List<Location> retained = Stream.concat(
                        ensemble.stream(), excluded.stream().filter(writableBookies::contains))
                .filter(member -> !member.equals(replaced))
                .distinct()
                .map(member -> getLocation(current, member))
                .toList();
        return listCandidates(current, Sets.union(excluded, Set.of(replaced))).stream()
                .filter(candidate -> LedgerPlacement.canJoin(getLocation(current, candidate), retained, ackQuorum))
                .min(Comparator.comparingInt(this::computeSuspicion)
                        .thenComparingLong(
                                candidate -> LedgerPlacement.countCopies(current.getZone(candidate), retained)))
                .orElseThrow(BKNotEnoughBookiesException::new);
    }

    /** A bookie that has just stalled is not yet suspected, but its pending requests already accumulate. */
    @Override
    public WriteSet reorderReadSequence(List<BookieId> ensemble, BookiesHealthInfo health, WriteSet sequence) {
        long[] costs = ensemble.stream()
                .mapToLong(bookie ->
                        ((long) computeSuspicion(bookie) << Integer.SIZE) + health.getBookiePendingRequests(bookie))
                .toArray();
        List<Integer> order = IntStream.range(0, sequence.size())
                .mapToObj(sequence::get)
                .sorted(Comparator.comparingLong(memberIndex -> costs[memberIndex]))
                .toList();
        for (int position = 0; position < order.size(); position++) {
            sequence.set(position, order.get(position));
        }
        return sequence;
    }

    @Override
    public WriteSet reorderReadLACSequence(List<BookieId> ensemble, BookiesHealthInfo health, WriteSet sequence) {
        return reorderReadSequence(ensemble, health, sequence);
    }

    @Override
    public EnsemblePlacementPolicy initialize(
            ClientConfiguration configuration,
            Optional<DNSToSwitchMapping> dnsResolver,
            HashedWheelTimer timer,
            FeatureProvider features,
            StatsLogger stats,
            BookieAddressResolver addressResolver) {
        if (addressResolver instanceof DefaultBookieAddressResolver resolver) {
            readRegistration = resolver.getRegistrationClient()::getBookieServiceInfo;
        }
        return this;
    }

    @Override
    public void uninitalize() {}

    @Override
    public void registerSlowBookie(BookieId bookie, long entryId) {}

    private int computeSuspicion(BookieId bookie) {
        return failedBookies.contains(bookie) ? 2 : suspectedBookies.contains(bookie) ? 1 : 0;
    }

    private Location getLocation(StorageZones current, BookieId bookie) {
        return new Location(getMachine(bookie), current.getZone(bookie));
    }

    /** Returns the writable bookies in random order, but with the suspected ones last. */
    private List<BookieId> listCandidates(StorageZones current, Set<BookieId> excluded) {
        List<BookieId> candidates =
                new ArrayList<>(Sets.filter(Sets.difference(writableBookies, excluded), current::isEligible));
        Collections.shuffle(candidates, ThreadLocalRandom.current());
        candidates.sort(Comparator.comparing(Maps.toMap(candidates, this::computeSuspicion)::get));
        return candidates;
    }

    static String normalizeMachine(String machine) {
        return machine.replaceAll("[^a-zA-Z0-9.-]", "_");
    }
}
