package dev.tuvalu.controller;

import com.google.common.collect.Lists;
import dev.tuvalu.controller.proto.ServingShare;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides the replicas into serving groups of about equal capacity, and each group's copy of the sparse shards evenly
 * among its members. All replicas of a machine are in one group, so the copies of a shard are on different machines. A
 * member without shards still scores, with rows from its group.
 *
 * <p>No share receives a shard beyond its capacity. When the memory is short of {@code serving.copies}, there are fewer
 * groups; when it is short of one copy, some shards are in no share.
 */
final class SharePlanner {
    private static final int MAX_LOADS_PER_REPLICA = 4;

    /** Changing a replica's group moves all its shards, so capacities may differ by this fraction. */
    private static final double GROUP_CAPACITY_TOLERANCE = 0.125;

    /**
     * @param shares in order of replica name
     * @param capacityError why the memory does not suffice, or the empty string
     */
    record Result(List<ServingShare> shares, String capacityError) {}

    private final NodePool pool;
    private final ControllerSettings settings;
    private final ReplicaMemory memory;
    private final int shardCount;
    private final List<List<Share>> groups = new ArrayList<>();
    private final Map<String, List<Share>> groupsByMachine = new HashMap<>();

    SharePlanner(NodePool pool, ControllerSettings settings, ReplicaMemory memory) {
        this.pool = pool;
        this.settings = settings;
        this.memory = memory;
        this.shardCount = memory.shardCount();
    }

    /** The shares of the {@code reserved} replicas do not change while their groups exist. */
    Result assignShares(List<ServingShare> previous, Set<String> reserved) {
        Map<String, Share> joining = new TreeMap<>();
        pool.eligible().forEach((name, node) -> joining.put(name, new Share(node, memory)));
        List<Map.Entry<Share, ServingShare>> kept = new ArrayList<>();
        for (ServingShare stored : previous) {
            Share share = joining.get(stored.getReplica());
            if (share == null && reserved.contains(stored.getReplica())) {
                kept.add(Map.entry(new Share(stored, memory), stored));
            } else if (share != null && share.machine.equals(stored.getMachine())) {
                joining.remove(share.replica);
                kept.add(Map.entry(share, stored));
            }
        }
        List<Share> shares = Stream.concat(kept.stream().map(Map.Entry::getKey), joining.values().stream())
                .toList();
        createGroups(shares, previous);
        for (Map.Entry<Share, ServingShare> entry : kept) {
            Share share = entry.getKey();
            ServingShare stored = entry.getValue();
            if (stored.getServingGroup() < groups.size()) {
                stored.getShardsList().forEach(share.shards::set);
                addShare(share, groups.get(stored.getServingGroup()));
            } else if (share.node != null) {
                joining.put(share.replica, share);
            }
        }
        joining.values()
                .forEach(share -> addShare(share, groupsByMachine.getOrDefault(share.machine, findSmallestGroup())));
        balanceGroups();
        groups.forEach(this::assignShards);
        return new Result(describeShares(), findCapacityError(shares));
    }

    private void createGroups(List<Share> shares, List<ServingShare> previous) {
        int previousCount = previous.stream()
                .mapToInt(share -> share.getServingGroup() + 1)
                .max()
                .orElse(0);
        List<List<Long>> machines = groupByMachine(shares).stream()
                .map(machine -> Lists.transform(machine, share -> share.maxTableBytes))
                .toList();
        int groupCount = memory.selectGroupCount(machines, settings.servingCopies(), previousCount);
        Stream.<List<Share>>generate(ArrayList::new).limit(groupCount).forEach(groups::add);
    }

    private void addShare(Share share, List<Share> group) {
        group.add(share);
        groupsByMachine.put(share.machine, group);
    }

    private List<Share> findSmallestGroup() {
        return Collections.min(groups, Comparator.comparingInt(SharePlanner::sumCapacities));
    }

    /** Moves the machines with the fewest shards from the largest group to the smallest, but leaves it a whole copy. */
    private void balanceGroups() {
        while (true) {
            List<Share> largest = Collections.max(groups, Comparator.comparingInt(SharePlanner::sumCapacities));
            List<Share> smallest = findSmallestGroup();
            int largestCapacity = sumCapacities(largest);
            int difference = largestCapacity - sumCapacities(smallest);
            if (difference <= largestCapacity * GROUP_CAPACITY_TOLERANCE && sumCapacities(smallest) >= shardCount) {
                return;
            }
            int maxMovedCapacity = Math.min(difference - 1, largestCapacity - shardCount);
            List<Share> moved = groupByMachine(largest).stream()
                    .filter(machine -> sumCapacities(machine) > 0 && sumCapacities(machine) <= maxMovedCapacity)
                    .filter(machine -> machine.stream().allMatch(share -> share.node != null))
                    .min(Comparator.comparingInt(machine ->
                            machine.stream().mapToInt(Share::countShards).sum()))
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
        for (Share share : live) {
            while (share.exceedsCapacity() && share.countLoading() > 0) {
                share.shards.clear(share.selectShardToRemove());
            }
        }
        var unassigned = new BitSet();
        unassigned.set(0, shardCount);
        group.forEach(share -> unassigned.andNot(share.shards));
        unassigned.stream().forEach(shard -> findTarget(live).ifPresent(target -> target.shards.set(shard)));
        boolean moved = true;
        while (moved) {
            moved = moveShard(live);
        }
        live.stream().filter(share -> share.countLoading() > 0).forEach(share -> reuseLoadedShards(share, group));
    }

    /**
     * Exchanges shards that the member has yet to load for ones that it still holds and that the group has yet to load.
     * That saves loads, and two full members could otherwise wait forever for each other to take over a last copy.
     */
    private void reuseLoadedShards(Share member, List<Share> group) {
        for (int shard = 0; shard < shardCount; shard++) {
            if (!member.hasLoaded(shard) || member.countLoading() == 0) {
                continue;
            }
            Share holder = findHolder(group, shard);
            if (holder == null || (holder.node != null && !holder.hasLoaded(shard))) {
                int exchanged = member.selectShardToRemove();
                member.replaceShard(exchanged, shard);
                if (holder != null) {
                    holder.replaceShard(shard, exchanged);
                }
            }
        }
    }

    /** Moves one shard from the fullest member. A shard that it has not loaded moves without a limit or a delay. */
    private boolean moveShard(List<Share> members) {
        Share target = findTarget(members).orElse(null);
        if (target == null) {
            return false;
        }
        Share source = Collections.max(
                members, Comparator.comparing(Share::exceedsCapacity).thenComparingInt(Share::countShards));
        if (!source.exceedsCapacity() && source.countShards() - target.countShards() <= 1) {
            return false;
        }
        int shard = source.selectShardToRemove();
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
        return IntStream.range(0, groups.size())
                .boxed()
                .flatMap(group -> groups.get(group).stream().map(share -> share.describeShare(group)))
                .sorted(Comparator.comparing(ServingShare::getReplica))
                .toList();
    }

    /** Having fewer machines than copies is not an error of memory. */
    private String findCapacityError(List<Share> shares) {
        int copies = settings.servingCopies();
        int completeCount = (int) groups.stream()
                .filter(group -> sumCapacities(group) >= shardCount)
                .count();
        return completeCount < Math.min(copies, groupByMachine(shares).size())
                ? memory.describeShortage(Lists.transform(shares, share -> share.maxTableBytes), copies, completeCount)
                : "";
    }

    private static @Nullable Share findHolder(List<Share> group, int shard) {
        return group.stream().filter(share -> share.shards.get(shard)).findAny().orElse(null);
    }

    private static Optional<Share> findTarget(List<Share> members) {
        return members.stream().filter(Share::hasRoom).min(Comparator.comparingInt(Share::countShards));
    }

    private static int sumCapacities(List<Share> shares) {
        return shares.stream().mapToInt(share -> share.capacity).sum();
    }

    private static List<List<Share>> groupByMachine(List<Share> shares) {
        return List.copyOf(shares.stream()
                .collect(Collectors.groupingBy(share -> share.machine, TreeMap::new, Collectors.toList()))
                .values());
    }
}
