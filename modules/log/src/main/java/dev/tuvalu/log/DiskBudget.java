package dev.tuvalu.log;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import com.google.common.net.HostAndPort;
import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.core.storage.LedgerPlacement;
import dev.tuvalu.core.storage.LedgerStore;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * The disk space that new ledgers can use, as of one {@link StorageStatus}. Ledgers spread evenly over the machines
 * that have space and need three of them, so no machine contributes more than the third by spare space. Nodes on one host
 * are assumed to share its disk. With zones, every entry also needs a copy outside the zone with the most space.
 *
 * @param limitingNode the node with the most spare space on that third machine, or else outside that zone
 * @param availableBytes the bytes of entries, not counting their copies, that fit above the margins
 */
public record DiskBudget(StorageStatus.Node limitingNode, long availableBytes) {
    /** Covers what is written between two samples of the free space, and until truncated ledgers are deleted. */
    private static final long MAX_MARGIN_BYTES = 512L << 20;

    private record Machine(StorageStatus.Node firstNode, long spareBytes) {
        static Machine fromNodes(List<StorageStatus.Node> nodes, Multiset<String> hosts) {
            return new Machine(
                    nodes.getFirst(),
                    nodes.stream()
                            .mapToLong(node -> Math.max(0, computeSpareBytes(node)) / hosts.count(getHost(node)))
                            .sum());
        }

        String getZone() {
            return firstNode.getZone();
        }
    }

    /** Returns empty while no node's free space is known. */
    public static Optional<DiskBudget> fromStatus(StorageStatus status) {
        List<StorageStatus.Node> nodes = status.getNodesList().stream()
                .filter(StorageStatus.Node::hasFreeBytes)
                .sorted(Comparator.comparingLong(DiskBudget::computeSpareBytes).reversed())
                .toList();
        Multiset<String> hosts = HashMultiset.create(Lists.transform(nodes, DiskBudget::getHost));
        List<Machine> machines =
                Multimaps.asMap(Multimaps.index(nodes, StorageStatus.Node::getMachine)).values().stream()
                        .map(members -> Machine.fromNodes(members, hosts))
                        .sorted(Comparator.comparingLong(Machine::spareBytes).reversed())
                        .toList();
        if (machines.isEmpty()) {
            return Optional.empty();
        }
        Machine limiting = machines.get(Math.min(machines.size(), LedgerStore.COPY_COUNT) - 1);
        long usableBytes = machines.stream()
                .mapToLong(machine -> Math.min(machine.spareBytes(), limiting.spareBytes()))
                .sum();
        var budget = new DiskBudget(limiting.firstNode(), usableBytes / LedgerStore.COPY_COUNT);
        return Optional.of(
                LedgerPlacement.requiresTwoZones(Lists.transform(status.getNodesList(), StorageStatus.Node::getZone))
                        ? budget.limitToOtherZones(machines)
                        : budget);
    }

    /** {@code machines} are sorted by descending spare space. */
    private DiskBudget limitToOtherZones(List<Machine> machines) {
        DiskBudget budget = this;
        for (String zone : machines.stream().map(Machine::getZone).distinct().toList()) {
            List<Machine> others = machines.stream()
                    .filter(machine -> zone.isEmpty() || !machine.getZone().equals(zone))
                    .toList();
            long spareBytes = others.stream().mapToLong(Machine::spareBytes).sum();
            // Without any running node elsewhere, the cause of the outage is not the disk space.
            if (!others.isEmpty() && spareBytes < budget.availableBytes()) {
                budget = new DiskBudget(others.getFirst().firstNode(), spareBytes);
            }
        }
        return budget;
    }

    private static long computeSpareBytes(StorageStatus.Node node) {
        return node.getFreeBytes() - node.getMinFreeBytes() - Math.min(node.getMinFreeBytes(), MAX_MARGIN_BYTES);
    }

    private static String getHost(StorageStatus.Node node) {
        return node.getAddress().isEmpty()
                ? node.getMachine()
                : HostAndPort.fromString(node.getAddress()).getHost();
    }
}
