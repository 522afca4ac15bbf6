package dev.tuvalu.log;

import com.google.common.net.HostAndPort;
import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.core.storage.LedgerStore;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The disk space that new ledgers can use, as of one {@link StorageStatus}. A ledger needs three machines, so the third
 * by free space decides.
 *
 * @param limitingNode the node with the most free space on that machine
 * @param hostCount the number of disks over which the copies spread; nodes on one host are assumed to share theirs
 */
public record DiskBudget(StorageStatus.Node limitingNode, long hostCount) {
    /** Covers what is written between two samples of the free space, and until truncated ledgers are deleted. */
    private static final long MAX_MARGIN_BYTES = 512L << 20;

    /** Returns empty while no node's free space is known. */
    public static Optional<DiskBudget> fromStatus(StorageStatus status) {
        List<StorageStatus.Node> nodes = status.getNodesList().stream()
                .filter(StorageStatus.Node::hasFreeBytes)
                .sorted(Comparator.comparingLong(DiskBudget::computeSpareBytes).reversed())
                .toList();
        long hostCount = nodes.stream().map(DiskBudget::getHost).distinct().count();
        Set<String> machines = new HashSet<>();
        return nodes.stream()
                .filter(node -> machines.add(node.getMachine()))
                .limit(LedgerStore.COPY_COUNT)
                .reduce((_, node) -> node)
                .map(node -> new DiskBudget(node, hostCount));
    }

    /** Returns the bytes of entries, not counting their copies, that fit above the margin. It can be negative. */
    public long getAvailableBytes() {
        return computeSpareBytes(limitingNode) * hostCount / LedgerStore.COPY_COUNT;
    }

    /** Returns the free space that the limiting node must have for {@code entryBytes} to be available. */
    public long computeRequiredFreeBytes(long entryBytes) {
        return limitingNode.getFreeBytes()
                - computeSpareBytes(limitingNode)
                + entryBytes * LedgerStore.COPY_COUNT / hostCount;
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
