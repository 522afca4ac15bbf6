package dev.tuvalu.node;

import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Role;
import java.util.function.BooleanSupplier;

/**
 * Keeps traffic off a replica whose code is not compiled yet, for as long as other replicas can take it. The gate opens
 * for good when the warm-up ends, or when one of the replica's shards has no other ready holder, as after a power loss
 * of all machines. Thread-safe.
 */
final class WarmupReadinessCheck {
    private final String name;
    private final Cluster cluster;
    private final BooleanSupplier isWarm;
    private volatile boolean wasNeeded;

    WarmupReadinessCheck(String name, Cluster cluster, BooleanSupplier isWarm) {
        this.name = name;
        this.cluster = cluster;
        this.isWarm = isWarm;
        cluster.addListener(this::applyPlacement);
    }

    boolean isOpen() {
        return wasNeeded || isWarm.getAsBoolean();
    }

    private void applyPlacement() {
        ClusterView view = cluster.getView();
        wasNeeded = isOpen()
                || view.getPlacement().getShardsList().stream()
                        .filter(shard -> shard.getReplicasList().contains(name))
                        .anyMatch(
                                shard -> shard.getLoadedList().stream().noneMatch(holder -> isReadyPeer(view, holder)));
    }

    private boolean isReadyPeer(ClusterView view, String holder) {
        Member member = view.findMember(holder);
        return member != null
                && member.getRole() == Role.REPLICA
                && !member.getScorer()
                && member.getReady()
                && !holder.equals(name);
    }
}
