package dev.tuvalu.controller;

import dev.tuvalu.controller.proto.ServingShare;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides the replicas into serving groups of about equal size, and each group's copy of the sparse shards evenly among
 * its members. All replicas of a machine are in one group, so the copies of a shard are on different machines. A member
 * without shards still scores, with rows from its group.
 */
final class SharePlanner {
    private static final int MAX_LOADS_PER_REPLICA = 4;

    /** Changing a replica's group moves all its shards, so sizes may differ by this fraction. */
    private static final double GROUP_SIZE_TOLERANCE = 0.125;

    private static final class Share {
        final String replica;
        final String machine;
        final BitSet shards = new BitSet();

        /** Null while the replica is silent and its share is reserved. */
        final @Nullable LiveNode node;

        Share(String replica, String machine, @Nullable LiveNode node) {
            this.replica = replica;
            this.machine = machine;
            this.node = node;
        }

        int countShards() {
            return shards.cardinality();
        }

        boolean hasLoaded(int shard) {
            return node != null && node.hasLoaded(shard);
        }

        long countLoading() {
            return shards.stream().filter(shard -> !hasLoaded(shard)).count();
        }
    }

    private final NodePool pool;
    private final ControllerSettings settings;
    private final int shardCount;
    private final List<List<Share>> groups;
    private final Map<String, List<Share>> groupsByMachine = new HashMap<>();

    SharePlanner(NodePool pool, ControllerSettings settings, int shardCount) {
        this.pool = pool;
        this.settings = settings;
        this.shardCount = shardCount;
        this.groups = Stream.<List<Share>>generate(ArrayList::new)
                .limit(settings.servingCopies())
                .toList();
    }

    /** Returns the shares in order of replica name. The shares of the {@code reserved} replicas do not change. */
    List<ServingShare> assignShares(List<ServingShare> previous, Set<String> reserved) {
        Map<String, LiveNode> joining = new TreeMap<>(pool.eligible());
        for (ServingShare stored : previous) {
            LiveNode node = joining.get(stored.getReplica());
            boolean isKept = node == null
                    ? reserved.contains(stored.getReplica())
                    : node.getMember().getMachine().equals(stored.getMachine());
            if (isKept && stored.getServingGroup() < groups.size()) {
                joining.remove(stored.getReplica());
                var share = new Share(stored.getReplica(), stored.getMachine(), node);
                stored.getShardsList().forEach(share.shards::set);
                addShare(share, groups.get(stored.getServingGroup()));
            }
        }
        for (LiveNode node : joining.values()) {
            var share = new Share(node.getName(), node.getMember().getMachine(), node);
            addShare(share, groupsByMachine.getOrDefault(share.machine, findSmallestGroup()));
        }
        balanceGroups();
        groups.forEach(this::assignShards);
        return describeShares();
    }

    private void addShare(Share share, List<Share> group) {
        group.add(share);
        groupsByMachine.put(share.machine, group);
    }

    private List<Share> findSmallestGroup() {
        return Collections.min(groups, Comparator.comparingInt(List::size));
    }

    /** Moves the machines with the fewest shards from the largest group to the smallest. */
    private void balanceGroups() {
        while (true) {
            List<Share> largest = Collections.max(groups, Comparator.comparingInt(List::size));
            List<Share> smallest = findSmallestGroup();
            int difference = largest.size() - smallest.size();
            if (difference <= Math.max(1, largest.size() * GROUP_SIZE_TOLERANCE)) {
                return;
            }
            List<Share> moved = largest.stream()
                    .collect(Collectors.groupingBy(share -> share.machine, TreeMap::new, Collectors.toList()))
                    .values()
                    .stream()
                    .filter(shares ->
                            shares.size() < difference && shares.stream().allMatch(share -> share.node != null))
                    .min(Comparator.comparingInt(shares ->
                            shares.stream().mapToInt(Share::countShards).sum()))
                    .orElse(List.of());
            if (moved.isEmpty()) {
                return;
            }
            largest.removeAll(moved);
            for (Share share : moved) {
                share.shards.clear();
                addShare(share, smallest);
            }
        }
    }

    private void assignShards(List<Share> group) {
        List<Share> live = group.stream().filter(share -> share.node != null).toList();
        if (live.isEmpty()) {
            return;
        }
        var assigned = new BitSet();
        group.forEach(share -> assigned.or(share.shards));
        for (int shard = assigned.nextClearBit(0); shard < shardCount; shard = assigned.nextClearBit(shard + 1)) {
            Collections.min(live, Comparator.comparingInt(Share::countShards))
                    .shards
                    .set(shard);
        }
        boolean moved = true;
        while (moved) {
            moved = moveShard(live);
        }
    }

    /** Moves one shard from the fullest member. A shard that it has not loaded moves without a limit or a delay. */
    private boolean moveShard(List<Share> members) {
        Share source = Collections.max(members, Comparator.comparingInt(Share::countShards));
        Share target = Collections.min(members, Comparator.comparingInt(Share::countShards));
        if (source.countShards() - target.countShards() <= 1) {
            return false;
        }
        int shard = source.shards.stream()
                .filter(candidate -> !source.hasLoaded(candidate))
                .max()
                .orElse(source.shards.length() - 1);
        boolean canLoad = target.node != null
                && target.node.hasUptime(settings.stableDelay())
                && target.countLoading() < MAX_LOADS_PER_REPLICA;
        if (source.hasLoaded(shard) && !canLoad) {
            return false;
        }
        source.shards.clear(shard);
        target.shards.set(shard);
        return true;
    }

    private List<ServingShare> describeShares() {
        List<ServingShare> shares = new ArrayList<>();
        for (int group = 0; group < groups.size(); group++) {
            for (Share share : groups.get(group)) {
                shares.add(ServingShare.newBuilder()
                        .setReplica(share.replica)
                        .setMachine(share.machine)
                        .setServingGroup(group)
                        .addAllShards(share.shards.stream().boxed().toList())
                        .build());
            }
        }
        shares.sort(Comparator.comparing(ServingShare::getReplica));
        return shares;
    }
}
