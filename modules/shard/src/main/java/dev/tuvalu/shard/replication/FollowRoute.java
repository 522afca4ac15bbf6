package dev.tuvalu.shard.replication;

import java.util.List;

/**
 * Where one copy gets its data under one placement.
 *
 * @param sources nodes that serve steps, the preferred one first
 * @param donors nodes with a complete copy, in tiers of decreasing preference
 */
public record FollowRoute(String owner, List<String> sources, List<List<String>> donors) {
    public static final FollowRoute NONE = new FollowRoute("", List.of(), List.of());

    /** Returns whether the owner is this copy's regular source, rather than its last resort. */
    boolean isOwnerChild() {
        return sources.indexOf(owner) == 0;
    }
}
