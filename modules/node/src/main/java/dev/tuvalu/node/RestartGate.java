package dev.tuvalu.node;

import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Keeps {@code /readyz} failing after a start until the copies that the restart has cost are back, so that a rolling restart does
 * not stop the last copy of a shard next. A trainer or a holder in a serving group can answer before that, from its peers' copies.
 * The gate opens for good, and at once if no peer works, as after an outage. Thread-safe.
 */
final class RestartGate {
    private static final int MIN_COPY_COUNT = 2;

    private final Member self;
    private final Cluster cluster;
    private volatile boolean isOpen;

    RestartGate(Member self, Cluster cluster) {
        this.self = self;
        this.cluster = cluster;
        this.isOpen = self.getRole() == Role.INGEST || self.getScorer();
    }

    /** Runs on the control loop, before each heartbeat. {@code loadedShards} are those of this process, which a placement can lag behind. */
    void updateState(List<Integer> loadedShards) {
        ClusterView view = cluster.getView();
        isOpen = isOpen || (view.findMember(self.getName()) != null && hasRestoredCopies(view, loadedShards));
    }

    boolean isOpen() {
        return isOpen;
    }

    private boolean hasRestoredCopies(ClusterView view, List<Integer> loadedShards) {
        Placement placement = view.getPlacement();
        boolean isTrainer = self.getRole() == Role.TRAINER;
        int copyCount = isTrainer ? MIN_COPY_COUNT : view.getServingCopies();
        List<Member> peers = view.listMembers(self.getRole()).stream()
                .filter(peer -> !peer.getName().equals(self.getName()) && !peer.getScorer() && !peer.getDraining())
                .toList();
        Set<String> peerNames = peers.stream().map(Member::getName).collect(Collectors.toSet());
        // Working trainers are not ready either while each loads a standby in place of this node's.
        boolean hasWorkingPeers = peers.stream().anyMatch(Member::getReady)
                || (isTrainer
                        && placement.getShardsList().stream()
                                .allMatch(
                                        shard -> shard.getLoadedList().stream().anyMatch(peerNames::contains)));
        if (copyCount == 0 || !hasWorkingPeers) {
            return true;
        }
        boolean lacksMemory = !(isTrainer ? placement.getStandbyError() : placement.getCapacityError()).isEmpty();
        int expectedCount = lacksMemory ? 1 : Math.min(MIN_COPY_COUNT, copyCount);
        return IntStream.range(0, placement.getShardsCount()).allMatch(shard -> {
            long peerCopyCount = view.getShard(shard).getLoadedList().stream()
                    .filter(peerNames::contains)
                    .count();
            return peerCopyCount + (loadedShards.contains(shard) ? 1 : 0) >= expectedCount;
        });
    }
}
