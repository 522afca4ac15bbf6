package dev.tuvalu.controller.placement;

import dev.tuvalu.controller.membership.LiveNode;
import java.util.ArrayList;
import java.util.List;

/** The trainers of one shard while it is being planned: the owner, then the standbys in order of assignment. */
final class ShardHolders {
    final int shard;

    /** 0 for the dense shard, which is small and is never moved for balance; otherwise 1. */
    final int weight;

    final List<LiveNode> trainers = new ArrayList<>();

    /** The trainers that lose the shard once the others have loaded it. */
    final List<LiveNode> leaving = new ArrayList<>();

    /** The former trainers that are stopping or have timed out, and that are expected back with their files. */
    final List<String> absentNames = new ArrayList<>();

    ShardHolders(int shard, int weight) {
        this.shard = shard;
        this.weight = weight;
    }

    LiveNode getOwner() {
        return trainers.getFirst();
    }

    void setOwner(LiveNode trainer) {
        trainers.remove(trainer);
        trainers.addFirst(trainer);
    }

    List<LiveNode> listStaying() {
        return trainers.stream().filter(trainer -> !leaving.contains(trainer)).toList();
    }

    boolean isLoadedBy(List<LiveNode> nodes) {
        return nodes.stream().allMatch(node -> node.hasLoaded(shard));
    }

    /** Returns whether an owner and one standby have loaded the shard and no move is in progress. */
    boolean isSettled() {
        return trainers.size() == 2 && leaving.isEmpty() && isLoadedBy(trainers);
    }
}
