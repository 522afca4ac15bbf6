package dev.tuvalu.storage.bookkeeper;

import com.google.common.collect.Lists;
import dev.tuvalu.core.storage.LedgerPlacement;
import dev.tuvalu.storage.proto.StorageMember;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.bookkeeper.net.BookieId;

/**
 * The zones that restrict the placement. They come from the stored membership and not from the registrations, so they
 * still apply to a client that reaches only one zone.
 *
 * @param zonesByMember empty unless the members have at least two zones
 */
record StorageZones(Map<BookieId, String> zonesByMember) {
    static final StorageZones NONE = new StorageZones(Map.of());

    static StorageZones fromMembers(List<StorageMember> members) {
        return LedgerPlacement.requiresTwoZones(Lists.transform(members, StorageMember::getZone))
                ? new StorageZones(members.stream()
                        .collect(Collectors.toUnmodifiableMap(
                                member -> BookieId.parse(member.getBookieId()), StorageMember::getZone)))
                : NONE;
    }

    /** Returns the empty string for a bookie without a zone. */
    String getZone(BookieId bookie) {
        return zonesByMember.getOrDefault(bookie, "");
    }

    /** Returns false for a bookie that has joined after the membership was read, because it may be in any zone. */
    boolean isEligible(BookieId bookie) {
        return zonesByMember.isEmpty() || zonesByMember.containsKey(bookie);
    }

    /** Returns the zones whose bookies in {@code ensemble} can acknowledge an entry alone. */
    List<String> listZonesWithQuorum(List<BookieId> ensemble, int ackQuorum) {
        if (zonesByMember.isEmpty()) {
            return List.of();
        }
        List<String> zones = ensemble.stream().map(this::getZone).toList();
        return zones.stream()
                .filter(zone -> LedgerPlacement.hasQuorum(zone, zones, ackQuorum))
                .toList();
    }
}
