package dev.tuvalu.storage.bookkeeper;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.tuvalu.core.storage.LedgerStore;
import io.netty.util.HashedWheelTimer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
 * Puts a ledger's copies on random bookies of different machines, and uses suspected bookies last, for both placement
 * and reads. A bookie's machine is a property of its registration. Without one, it is the part of its ID before the last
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
        return bookies.stream()
                        .map(bookie -> machines.getOrDefault(bookie, bookie.getId()))
                        .distinct()
                        .count()
                == bookies.size();
    }

    /** Reads the machines of the registered bookies again. A restart can be too quick for {@link #onClusterChanged}. */
    void reloadMachines() {
        Sets.union(writableBookies, readOnlyBookies).forEach(this::getMachine);
    }

    public Set<BookieId> getWritableBookies() {
        return writableBookies;
    }

    /** Returns whether enough machines have a writable bookie for a new ledger. */
    boolean canPlaceLedger() {
        return writableBookies.stream().map(this::getMachine).distinct().count() >= LedgerStore.COPY_COUNT;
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
        return PlacementResult.of(
                chooseBookies(ensembleSize, List.of(), excluded), PlacementPolicyAdherence.MEETS_STRICT);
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
        // When BookKeeper replaces several members, the targets that it has already chosen are only in excluded.
        List<BookieId> retained = Stream.concat(
                        ensemble.stream(), excluded.stream().filter(writableBookies::contains))
                .filter(member -> !member.equals(replaced))
                .toList();
        List<BookieId> chosen = chooseBookies(1, retained, Sets.union(excluded, Set.of(replaced)));
        return PlacementResult.of(chosen.getFirst(), PlacementPolicyAdherence.MEETS_STRICT);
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

    private List<BookieId> chooseBookies(int count, Collection<BookieId> retained, Set<BookieId> excluded)
            throws BKNotEnoughBookiesException {
        List<BookieId> candidates = new ArrayList<>(Sets.difference(writableBookies, excluded));
        Collections.shuffle(candidates, ThreadLocalRandom.current());
        candidates.sort(Comparator.comparing(Maps.toMap(candidates, this::computeSuspicion)::get));
        Set<String> usedMachines = new HashSet<>();
        retained.forEach(member -> usedMachines.add(getMachine(member)));
        List<BookieId> chosen = new ArrayList<>();
        for (BookieId candidate : candidates) {
            if (chosen.size() < count && usedMachines.add(getMachine(candidate))) {
                chosen.add(candidate);
            }
        }
        if (chosen.size() < count) {
            throw new BKNotEnoughBookiesException();
        }
        return chosen;
    }

    private static String normalizeMachine(String machine) {
        return machine.replaceAll("[^a-zA-Z0-9.-]", "_");
    }
}
