package dev.tuvalu.storage.bookkeeper;

import static dev.tuvalu.storage.common.BlockingCalls.await;

import com.google.common.collect.Iterables;
import com.google.common.collect.Ordering;
import com.google.common.net.HostAndPort;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.cluster.ClusterVersions;
import dev.tuvalu.core.storage.MetadataStore;
import dev.tuvalu.core.storage.MetadataStore.VersionedValue;
import dev.tuvalu.core.storage.StoredMessages;
import dev.tuvalu.storage.common.ServerSettings;
import dev.tuvalu.storage.disk.DiskCounter;
import dev.tuvalu.storage.disk.MetadataRollbacks;
import dev.tuvalu.storage.proto.StorageMember;
import dev.tuvalu.storage.proto.StorageMembers;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The storage nodes that the cluster expects: each adds itself when it starts, and a drain removes it. BookKeeper's
 * registrations cannot serve, because they expire with their node. Methods block.
 */
public record StorageMembership(MetadataStore metadata) {
    private static final String PATH = "/storage-members";
    private static final int FORMAT_VERSION = 3;
    private static final int MAX_REPLACED_IDS = 1000;
    static final int MAX_REPORTED_IDS = 1000;

    /** The cluster version from which a report has {@code unavailable_ledger_count}. */
    private static final int UNAVAILABLE_COUNT_VERSION = 2;

    StorageMembers readMembers() throws Exception {
        return decodeMembers(await(metadata.read(PATH)));
    }

    public List<StorageMember> listMembers() throws Exception {
        return readMembers().getMembersList();
    }

    /** Returns the names of the members that have refused the metadata, and have not started since the operator's acceptance. */
    public List<String> listAcceptedNames() throws Exception {
        var rollbacks = new MetadataRollbacks(metadata);
        List<String> names = new ArrayList<>();
        for (StorageMember member : listMembers()) {
            if (rollbacks.isAccepted(member.getBookieId())) {
                names.add(member.getName());
            }
        }
        return names;
    }

    /** Returns each member's recorded {@link DiskCounter} by name. The values may be stale. */
    public Map<String, Long> readDiskCounters() throws Exception {
        Map<String, Long> counters = new HashMap<>();
        for (StorageMember member : listMembers()) {
            counters.put(member.getName(), DiskCounter.readPossiblyStaleCounter(metadata, member.getBookieId()));
        }
        return counters;
    }

    /** Returns the IDs of the members that were not created on {@code machine}. */
    public List<String> listBookieIdsOutside(String machine) throws Exception {
        String prefix = MachineAwarePlacement.normalizeMachine(machine) + ":";
        return listMembers().stream()
                .map(StorageMember::getBookieId)
                .filter(bookieId -> !bookieId.startsWith(prefix))
                .toList();
    }

    Optional<StorageMember> findMember(HostAndPort address) throws Exception {
        return listMembers().stream()
                .filter(member -> member.getAddress().equals(address.toString()))
                .findAny();
    }

    /**
     * Replaces the members that have the same name, address or bookie ID. Must precede the bookie's registration, so that
     * the audit of an earlier process is never attributed to this one.
     *
     * @param isDiskNew whether the node started empty; otherwise a replaced member may only have changed its address
     */
    public void addMember(String bookieId, ServerSettings settings, boolean isDiskNew, int finalizedVersion)
            throws Exception {
        var added = StorageMember.newBuilder()
                .setName(settings.name())
                .setAddress(settings.address().toString())
                .setBookieId(bookieId)
                .setZone(settings.zone())
                .setRelease(ClusterVersions.OWN_RELEASE)
                .setMonitoringUrl(settings.monitoringUrl())
                .setFinalizedVersion(finalizedVersion)
                .setMinFreeBytes(settings.minFreeBytes())
                .build();
        updateMembers(stored -> {
            var updated = StorageMembers.newBuilder();
            var replacedIds = new ArrayList<>(stored.getReplacedBookieIdsList());
            for (StorageMember member : stored.getMembersList()) {
                if (!member.getName().equals(added.getName())
                        && !member.getAddress().equals(added.getAddress())
                        && !member.getBookieId().equals(bookieId)) {
                    updated.addMembers(member);
                } else if (isDiskNew) {
                    replacedIds.add(member.getBookieId());
                }
            }
            replacedIds.removeIf(bookieId::equals);
            return updated.addMembers(added)
                    .addAllReplacedBookieIds(
                            Iterables.skip(replacedIds, Math.max(0, replacedIds.size() - MAX_REPLACED_IDS)));
        });
    }

    public void removeMember(HostAndPort address) throws Exception {
        updateMembers(stored -> stored.toBuilder()
                .clearMembers()
                .addAllMembers(Iterables.filter(
                        stored.getMembersList(), member -> !member.getAddress().equals(address.toString()))));
    }

    /** Stores the result of a member's audit. */
    void reportUnderReplicatedLedgers(
            String bookieId,
            long ledgerCount,
            long unavailableCount,
            List<Long> incompleteLedgerIds,
            Set<String> exposedZones)
            throws Exception {
        updateMember(
                bookieId,
                member -> member.setUnderReplicatedLedgerCount(ledgerCount)
                        .setUnavailableLedgerCount(
                                member.getFinalizedVersion() >= UNAVAILABLE_COUNT_VERSION ? unavailableCount : 0)
                        .clearExposedZones()
                        .addAllExposedZones(exposedZones)
                        .clearIncompleteLedgerIds()
                        .addAllIncompleteLedgerIds(Ordering.natural().leastOf(incompleteLedgerIds, MAX_REPORTED_IDS)));
    }

    void reportFinalizedVersion(String bookieId, int version) throws Exception {
        updateMember(bookieId, member -> member.setFinalizedVersion(version));
    }

    void markDraining(String bookieId) throws Exception {
        updateMember(bookieId, member -> member.setDraining(true));
    }

    void clearReport(String bookieId) throws Exception {
        updateMember(bookieId, StorageMember.Builder::clearUnderReplicatedLedgerCount);
    }

    /** Does nothing for a bookie that has been drained. */
    private void updateMember(String bookieId, Consumer<StorageMember.Builder> update) throws Exception {
        Function<StorageMembers, StorageMembers.Builder> setReport = stored -> {
            StorageMembers.Builder updated = stored.toBuilder();
            updated.getMembersBuilderList().stream()
                    .filter(member -> member.getBookieId().equals(bookieId))
                    .forEach(update);
            return updated;
        };
        // A linearizable read would cost a synced transaction in every round.
        StorageMembers stored = readMembers();
        if (!setReport.apply(stored).build().equals(stored)) {
            updateMembers(setReport);
        }
    }

    private void updateMembers(Function<StorageMembers, StorageMembers.Builder> update) throws Exception {
        while (true) {
            VersionedValue stored = await(metadata.readLinearizable(PATH));
            StorageMembers.Builder updated = update.apply(decodeMembers(stored)).setFormatVersion(FORMAT_VERSION);
            try {
                await(metadata.compareAndSet(
                        PATH, stored.version(), updated.build().toByteString()));
                return;
            } catch (TuvaluException e) {
                if (await(metadata.read(PATH)).version() == stored.version()) {
                    throw e;
                }
            }
        }
    }

    private static StorageMembers decodeMembers(VersionedValue stored) {
        StorageMembers members = StoredMessages.parseMessage(PATH, StorageMembers.parser(), stored.value());
        if (stored.version() != MetadataStore.ABSENT_VERSION) {
            StoredMessages.checkVersion(PATH, members.getFormatVersion(), 1, FORMAT_VERSION);
        }
        return members;
    }
}
