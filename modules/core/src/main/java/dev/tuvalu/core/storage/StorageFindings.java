package dev.tuvalu.core.storage;

import static dev.tuvalu.core.data.NameLists.joinNames;

import com.google.common.collect.Lists;
import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.core.storage.LedgerPlacement.Location;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;

/** Applies {@link LedgerPlacement} to a status, in which only the nodes' names, states, machines, zones and slowness and {@code exposed_zones} matter. */
public record StorageFindings(StorageStatus status) {
    /** Returns why no ledger can be created; empty if one can, or if no node is known yet. */
    public Optional<String> describeShortage() {
        return describeShortageWithout(_ -> false);
    }

    /** Returns why no ledger could be created if the nodes that {@code isLost} selects stopped. */
    public Optional<String> describeShortageWithout(Predicate<StorageStatus.Node> isLost) {
        List<Location> writable = listWritableLocations(isLost);
        if (status.getNodesCount() == 0
                || LedgerPlacement.chooseAckQuorum(writable).isPresent()) {
            return Optional.empty();
        }
        String shortage =
                "%d of %d storage nodes are writable, and a new ledger needs %d with different values of node.machine"
                        .formatted(writable.size(), status.getNodesCount(), LedgerStore.COPY_COUNT);
        String machines = "Their machines: " + joinDistinct(writable, Location::machine);
        return Optional.of(
                requiresTwoZones()
                        ? "%s, in at least 2 zones. %s. Their zones: %s"
                                .formatted(shortage, machines, joinDistinct(writable, Location::zone))
                        : "%s. %s".formatted(shortage, machines));
    }

    /** Returns why the loss of {@code zone} could lose committed entries or stop the logs; empty if it could not. */
    public Optional<String> describeZoneRisk(String zone) {
        List<String> namesWithoutZone = status.getNodesList().stream()
                .filter(node -> node.getZone().isEmpty())
                .map(StorageStatus.Node::getName)
                .toList();
        if (!namesWithoutZone.isEmpty()) {
            return Optional.of("storage nodes without node.zone may be in it: " + joinNames(namesWithoutZone));
        }
        if (!requiresTwoZones()
                && status.getNodesList().stream()
                        .anyMatch(node -> node.getZone().equals(zone))) {
            return Optional.of("it has every storage node, and therefore every copy of the logs");
        }
        if (status.getExposedZonesList().contains(zone)) {
            return Optional.of("some ledgers may have committed entries in no other zone");
        }
        return describeShortageWithout(node -> node.getZone().equals(zone))
                .map(shortage -> "no ledger could be created without it: " + shortage);
    }

    /** Returns the zones without which no ledger could be created, only because the observer's requests to some other nodes fail or are late. */
    public List<String> listZonesAtRiskFromSlowNodes() {
        return status.getNodesList().stream()
                .map(StorageStatus.Node::getZone)
                .distinct()
                .filter(zone -> requiresTwoZones()
                        && describeShortageWithout(node -> node.getZone().equals(zone))
                                .isEmpty()
                        && describeShortageWithout(node -> node.getZone().equals(zone) || node.getSlow())
                                .isPresent())
                .sorted()
                .toList();
    }

    public List<String> listSlowNames() {
        return status.getNodesList().stream()
                .filter(StorageStatus.Node::getSlow)
                .map(StorageStatus.Node::getName)
                .toList();
    }

    public long countWritableMachines() {
        return listWritableLocations(_ -> false).stream()
                .map(Location::machine)
                .distinct()
                .count();
    }

    private boolean requiresTwoZones() {
        return LedgerPlacement.requiresTwoZones(Lists.transform(status.getNodesList(), StorageStatus.Node::getZone));
    }

    /** A cluster record of an earlier release has no machines. */
    private List<Location> listWritableLocations(Predicate<StorageStatus.Node> isLost) {
        boolean usesZones = requiresTwoZones();
        return status.getNodesList().stream()
                .filter(node -> node.getState().equals("writable") && !isLost.test(node))
                .map(node -> new Location(
                        node.getMachine().isEmpty() ? node.getName() : node.getMachine(),
                        usesZones ? node.getZone() : ""))
                .toList();
    }

    private static String joinDistinct(List<Location> locations, Function<Location, String> getName) {
        List<String> names = locations.stream()
                .map(getName)
                .filter(name -> !name.isEmpty())
                .distinct()
                .sorted()
                .toList();
        return names.isEmpty() ? "none" : joinNames(names);
    }
}
