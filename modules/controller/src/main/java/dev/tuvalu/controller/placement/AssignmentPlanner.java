package dev.tuvalu.controller.placement;

import static dev.tuvalu.controller.placement.ReplicaAssignment.groupByMachine;
import static dev.tuvalu.controller.placement.ReplicaAssignment.sumCapacities;

import com.google.common.collect.Lists;
import dev.tuvalu.controller.ControllerSettings;
import dev.tuvalu.controller.proto.StoredAssignment;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides the replicas into serving groups of about equal capacity, and each group's copy of the sparse shards evenly
 * among its members. All replicas of a machine are in one group, so the copies of a shard are on different machines. With
 * zones, each group lies in one {@link ReplicaDomain}. A
 * member without shards still scores, with rows from its group.
 *
 * <p>No assignment receives a shard beyond its capacity. When the memory is short of {@code serving.copies}, there are fewer
 * groups; when it is short of one copy, some shards are in no assignment. A {@linkplain LiveNode#isDegraded degraded} member keeps
 * only the shards for which the rest of its group has no capacity.
 */
final class AssignmentPlanner {
    private static final int MAX_LOADS_PER_REPLICA = 4;

    /** Changing a replica's group moves all its shards, so capacities may differ by this fraction. */
    private static final double GROUP_CAPACITY_TOLERANCE = 0.125;

    /**
     * @param assignments in order of replica name
     * @param capacityError why the memory does not suffice, or the empty string
     */
    record Result(List<StoredAssignment> assignments, String capacityError) {}

    private final NodePool pool;
    private final ControllerSettings settings;
    private final ReplicaMemory memory;
    private final int shardCount;
    private final List<List<ReplicaAssignment>> groups = new ArrayList<>();
    private final Map<String, List<ReplicaAssignment>> groupsByMachine = new HashMap<>();

    AssignmentPlanner(NodePool pool, ControllerSettings settings, ReplicaMemory memory) {
        this.pool = pool;
        this.settings = settings;
        this.memory = memory;
        this.shardCount = memory.shardCount();
    }

    /** The assignments of the {@code reserved} replicas do not change while their groups exist. */
    Result planAssignments(List<StoredAssignment> previous, Set<String> reserved) {
        List<ReplicaAssignment> assignments = createAssignments(previous, reserved);
        int previousCount = previous.stream()
                .mapToInt(assignment -> assignment.getServingGroup() + 1)
                .max()
                .orElse(0);
        List<ReplicaDomain> domains =
                ReplicaDomain.divideReplicas(assignments, memory, settings.servingCopies(), previousCount);
        domains.forEach(this::formGroups);
        groups.forEach(this::assignShards);
        return new Result(describeAssignments(), findCapacityError(assignments, domains.size() > 1));
    }

    /** Lists the replicas of the previous plan, and then the joining ones. */
    private List<ReplicaAssignment> createAssignments(List<StoredAssignment> previous, Set<String> reserved) {
        Map<String, ReplicaAssignment> joining = new TreeMap<>();
        pool.eligible().forEach((name, node) -> joining.put(name, new ReplicaAssignment(node, memory)));
        List<ReplicaAssignment> assignments = new ArrayList<>();
        for (StoredAssignment stored : previous) {
            ReplicaAssignment assignment = joining.get(stored.getReplica());
            if (assignment == null && reserved.contains(stored.getReplica())) {
                assignment = new ReplicaAssignment(stored, memory);
            }
            if (assignment != null && assignment.machine.equals(stored.getMachine())) {
                joining.remove(assignment.replica);
                assignment.continueFrom(stored);
                assignments.add(assignment);
            }
        }
        assignments.addAll(joining.values());
        return assignments;
    }

    private void formGroups(ReplicaDomain domain) {
        List<List<ReplicaAssignment>> domainGroups = Stream.<List<ReplicaAssignment>>generate(ArrayList::new)
                .limit(domain.groupCount())
                .toList();
        groups.addAll(domainGroups);
        groupsByMachine.clear();
        Map<String, ReplicaAssignment> joining = new TreeMap<>();
        for (ReplicaAssignment assignment : domain.members()) {
            int index = domain.keptGroups().indexOf(assignment.previousGroup.orElse(-1));
            if (index >= 0) {
                addAssignment(assignment, domainGroups.get(index));
            } else if (assignment.node != null) {
                assignment.shards.clear();
                joining.put(assignment.replica, assignment);
            }
        }
        joining.values()
                .forEach(assignment -> addAssignment(
                        assignment, groupsByMachine.getOrDefault(assignment.machine, findSmallestGroup(domainGroups))));
        balanceGroups(domainGroups);
    }

    private void addAssignment(ReplicaAssignment assignment, List<ReplicaAssignment> group) {
        group.add(assignment);
        groupsByMachine.put(assignment.machine, group);
    }

    private static List<ReplicaAssignment> findSmallestGroup(List<List<ReplicaAssignment>> candidates) {
        return Collections.min(candidates, Comparator.comparingInt(ReplicaAssignment::sumCapacities));
    }

    /** Moves the machines with the fewest shards from the largest group to the smallest, but leaves it a whole copy. */
    private void balanceGroups(List<List<ReplicaAssignment>> domainGroups) {
        while (true) {
            List<ReplicaAssignment> largest =
                    Collections.max(domainGroups, Comparator.comparingInt(ReplicaAssignment::sumCapacities));
            List<ReplicaAssignment> smallest = findSmallestGroup(domainGroups);
            int largestCapacity = sumCapacities(largest);
            int difference = largestCapacity - sumCapacities(smallest);
            if (difference <= largestCapacity * GROUP_CAPACITY_TOLERANCE && sumCapacities(smallest) >= shardCount) {
                return;
            }
            int maxMovedCapacity = Math.min(difference - 1, largestCapacity - shardCount);
            List<ReplicaAssignment> moved = groupByMachine(largest).stream()
                    .filter(machine -> sumCapacities(machine) > 0 && sumCapacities(machine) <= maxMovedCapacity)
                    .filter(machine -> machine.stream().allMatch(assignment -> assignment.node != null))
                    .min(Comparator.comparingInt(machine -> machine.stream()
                            .mapToInt(ReplicaAssignment::countShards)
                            .sum()))
                    .orElse(List.of());
            if (moved.isEmpty()) {
                return;
            }
            largest.removeAll(moved);
            for (ReplicaAssignment assignment : moved) {
                assignment.shards.clear();
                addAssignment(assignment, smallest);
            }
        }
    }

    private void assignShards(List<ReplicaAssignment> group) {
        List<ReplicaAssignment> live =
                group.stream().filter(assignment -> assignment.node != null).toList();
        for (ReplicaAssignment assignment : live) {
            while (assignment.exceedsCapacity() && assignment.countLoading() > 0) {
                assignment.shards.clear(assignment.selectShardToRemove());
            }
        }
        var unassigned = new BitSet();
        unassigned.set(0, shardCount);
        group.forEach(assignment -> unassigned.andNot(assignment.shards));
        unassigned.stream().forEach(shard -> findTarget(live).ifPresent(target -> target.shards.set(shard)));
        boolean moved = true;
        while (moved) {
            moved = moveShard(live);
        }
        live.stream()
                .filter(assignment -> assignment.countLoading() > 0 && !assignment.isDegraded())
                .forEach(assignment -> reuseLoadedShards(assignment, group));
    }

    /**
     * Exchanges shards that the member has yet to load for ones that it still holds and that the group has yet to load.
     * That saves loads, and two full members could otherwise wait forever for each other to take over a last copy.
     */
    private void reuseLoadedShards(ReplicaAssignment member, List<ReplicaAssignment> group) {
        for (int shard = 0; shard < shardCount; shard++) {
            if (!member.hasLoaded(shard) || member.countLoading() == 0) {
                continue;
            }
            ReplicaAssignment holder = findHolder(group, shard);
            if (holder == null || (holder.node != null && !holder.hasLoaded(shard))) {
                int exchanged = member.selectShardToRemove();
                member.replaceShard(exchanged, shard);
                if (holder != null) {
                    holder.replaceShard(shard, exchanged);
                }
            }
        }
    }

    /** Moves one shard from a degraded member, or else from the fullest. A shard that it has not loaded moves without a limit or a delay. */
    private boolean moveShard(List<ReplicaAssignment> members) {
        ReplicaAssignment target = findTarget(members).orElse(null);
        if (target == null || target.isDegraded()) {
            return false;
        }
        ReplicaAssignment source = Collections.max(
                members,
                Comparator.comparing(ReplicaAssignment::shouldRemoveShard)
                        .thenComparingInt(ReplicaAssignment::countShards));
        if (!source.shouldRemoveShard() && source.countShards() - target.countShards() <= 1) {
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

    private List<StoredAssignment> describeAssignments() {
        return IntStream.range(0, groups.size())
                .boxed()
                .flatMap(group -> groups.get(group).stream().map(assignment -> assignment.describeAssignment(group)))
                .sorted(Comparator.comparing(StoredAssignment::getReplica))
                .toList();
    }

    /** Having fewer machines than copies is not an error of memory. */
    private String findCapacityError(List<ReplicaAssignment> assignments, boolean isDividedByZone) {
        int copies = settings.servingCopies();
        int completeCount = (int) groups.stream()
                .filter(group -> sumCapacities(group) >= shardCount)
                .count();
        return completeCount < Math.min(copies, groupByMachine(assignments).size())
                ? memory.describeShortage(
                                Lists.transform(assignments, assignment -> assignment.maxTableBytes),
                                copies,
                                completeCount,
                                assignments.stream()
                                        .filter(ReplicaAssignment::isLimitedByDisk)
                                        .map(assignment -> assignment.replica)
                                        .toList())
                        + (isDividedByZone ? " No serving group spans zones that hold a copy each." : "")
                : "";
    }

    private static @Nullable ReplicaAssignment findHolder(List<ReplicaAssignment> group, int shard) {
        return group.stream()
                .filter(assignment -> assignment.shards.get(shard))
                .findAny()
                .orElse(null);
    }

    private static Optional<ReplicaAssignment> findTarget(List<ReplicaAssignment> members) {
        return members.stream()
                .filter(ReplicaAssignment::hasFreeCapacity)
                .min(Comparator.comparing(ReplicaAssignment::isDegraded)
                        .thenComparingInt(ReplicaAssignment::countShards));
    }
}
