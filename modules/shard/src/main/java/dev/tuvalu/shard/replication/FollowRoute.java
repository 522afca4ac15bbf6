package dev.tuvalu.shard.replication;

import java.util.List;

/**
 * Where one copy gets its data under one placement.
 *
 * @param sources nodes that serve steps, the preferred one first
 * @param isOwnerLastResort whether the owner counts this copy among the few that it admits from outside its relay tree
 * @param donors nodes with a complete copy, in tiers of decreasing preference
 * @param isFirstLoader whether this copy precedes the other loading ones of its zone, to which it will donate
 */
public record FollowRoute(
        String owner,
        List<String> sources,
        boolean isOwnerLastResort,
        List<List<String>> donors,
        boolean isFirstLoader) {
    public static final FollowRoute NONE = new FollowRoute("", List.of(), false, List.of(), false);

    public static FollowRoute createDirectRoute(String owner) {
        return new FollowRoute(owner, List.of(owner), false, List.of(List.of(owner)), true);
    }

    boolean isFallback(String source) {
        return isOwnerLastResort && source.equals(owner);
    }
}
