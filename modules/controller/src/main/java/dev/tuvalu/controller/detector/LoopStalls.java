package dev.tuvalu.controller.detector;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import dev.tuvalu.controller.ControllerSettings;
import dev.tuvalu.controller.membership.LiveNode;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Compares the wait that each node's {@code LoopWatchdog} reports with the concurrent waits of its role, which load lengthens together. */
final class LoopStalls {
    /** Two failure timeouts, because a loaded loop can spend one on its queue. */
    private static final int MIN_STALL_HEARTBEATS = 2 * ControllerSettings.HEARTBEATS_PER_TIMEOUT;

    private static final int MIN_WAIT_RATIO = 4;

    /** The wait of a busy loop returns to 0 with each of the watchdog's tasks, so an overlap counts for this long. */
    private static final Duration OVERLAP_RETENTION = Duration.ofSeconds(10);

    /** The longest part of a node's current wait during which one task of a peer has waited too. */
    private record Overlap(int heartbeatCount, long recordedNanos) {}

    private Table<String, String, Overlap> overlapsByNodeAndPeer = HashBasedTable.create();

    void recordWaits(List<LiveNode> nodes, long nowNanos) {
        Table<String, String, Overlap> overlaps = HashBasedTable.create();
        for (LiveNode node : nodes) {
            int waitCount = node.getLoopStallHeartbeats();
            if (waitCount == 0) {
                continue;
            }
            streamPeers(node, nodes).forEach(peer -> {
                var current = new Overlap(Math.min(waitCount, peer.getLoopStallHeartbeats()), nowNanos);
                Overlap previous = overlapsByNodeAndPeer.get(node.getName(), peer.getName());
                boolean keepsPrevious = previous != null
                        && previous.heartbeatCount() > current.heartbeatCount()
                        && nowNanos - previous.recordedNanos() <= OVERLAP_RETENTION.toNanos();
                overlaps.put(node.getName(), peer.getName(), keepsPrevious ? requireNonNull(previous) : current);
            });
        }
        overlapsByNodeAndPeer = overlaps;
    }

    /** Returns whether a loop of {@code node} has waited long, and much longer than those of at least half of its peers meanwhile. */
    boolean isStalled(LiveNode node) {
        int waitCount = node.getLoopStallHeartbeats();
        return waitCount >= MIN_STALL_HEARTBEATS
                && overlapsByNodeAndPeer.row(node.getName()).values().stream()
                                .mapToInt(overlap -> overlap.heartbeatCount() <= waitCount / MIN_WAIT_RATIO ? 1 : -1)
                                .sum()
                        >= 0;
    }

    private static Stream<LiveNode> streamPeers(LiveNode node, List<LiveNode> nodes) {
        return nodes.stream().filter(peer -> peer.getRole() == node.getRole() && !peer.equals(node));
    }
}
