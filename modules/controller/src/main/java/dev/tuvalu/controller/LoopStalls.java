package dev.tuvalu.controller;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Compares the wait that each node's {@link LoopWatchdog} reports with the recent waits of its role, which load lengthens together. */
final class LoopStalls {
    /** Two failure timeouts, because a loaded loop can spend one on its queue. */
    private static final int MIN_STALL_HEARTBEATS = 2 * ControllerSettings.HEARTBEATS_PER_TIMEOUT;

    private static final int MIN_WAIT_RATIO = 4;

    /** The wait of a busy loop returns to 0 with each of the watchdog's tasks, so its peak counts for this long. */
    private static final Duration PEAK_RETENTION = Duration.ofSeconds(10);

    private record Peak(int heartbeatCount, long recordedNanos) {}

    private final Map<String, Peak> peaksByName = new HashMap<>();

    void recordWaits(List<LiveNode> nodes, long nowNanos) {
        peaksByName.values().removeIf(peak -> nowNanos - peak.recordedNanos() > PEAK_RETENTION.toNanos());
        for (LiveNode node : nodes) {
            if (node.getLoopStallHeartbeats() >= getPeakCount(node)) {
                peaksByName.put(node.getName(), new Peak(node.getLoopStallHeartbeats(), nowNanos));
            }
        }
    }

    /** Returns whether a loop of {@code node} has waited long, and much longer than those of at least half of its peers. */
    boolean isStalled(LiveNode node, List<LiveNode> nodes) {
        int waitCount = node.getLoopStallHeartbeats();
        return waitCount >= MIN_STALL_HEARTBEATS
                && nodes.stream()
                                .filter(peer -> peer.getRole() == node.getRole() && !peer.equals(node))
                                .mapToInt(peer -> getPeakCount(peer) <= waitCount / MIN_WAIT_RATIO ? 1 : -1)
                                .sum()
                        >= 0;
    }

    private int getPeakCount(LiveNode node) {
        Peak peak = peaksByName.get(node.getName());
        return peak == null ? 0 : peak.heartbeatCount();
    }
}
