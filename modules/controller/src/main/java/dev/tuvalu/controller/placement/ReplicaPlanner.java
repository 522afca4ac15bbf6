package dev.tuvalu.controller.placement;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import dev.tuvalu.controller.ControllerSettings;
import dev.tuvalu.controller.membership.LiveNode;
import dev.tuvalu.controller.proto.StoredAssignment;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.cluster.Zones;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.proto.ShardAssignment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Decides which replicas hold each shard, and which of them their peers may read.
 *
 * <p>A replica that loses a shard from its assignment keeps its loaded copy until every assignment's replica has loaded that
 * shard. A draining replica keeps the shards that every replica holds, so that it can serve its last requests, but is
 * no longer offered to its peers. In both cases, a copy that no successor can replace stays and is offered.
 *
 * <p>Those retained copies take memory too, so a replica starts loading a shard of its assignment only when it fits beside
 * them. Meanwhile it gives up each retained copy that some assignment's replica has loaded, so that two full replicas do not
 * wait for each other.
 *
 * <p>Scorers have no assignment. They follow every shard, and are spread over the serving groups of their zone, whose holders they prefer.
 */
final class ReplicaPlanner {
    /** The replicas that hold a shard, in order of name, and those of them that are offered to peers once loaded. */
    record ShardReplicas(List<LiveNode> holders, List<LiveNode> offered) {}

    private final List<LiveNode> replicas;
    private final List<LiveNode> scorers;
    private final NodePool pool;
    private final boolean partitioned;
    private final int denseShard;
    private final ReplicaMemory memory;
    private final AssignmentPlanner.Result result;
    private final Map<String, BitSet> deferredShards = new HashMap<>();
    private final ListMultimap<Integer, String> assignmentHolders = ArrayListMultimap.create();
    private final Map<String, Integer> servingGroups = new HashMap<>();

    ReplicaPlanner(
            Plan previous,
            List<LiveNode> replicasAndScorers,
            Set<String> reserved,
            ControllerSettings settings,
            ReplicaMemory memory) {
        this.replicas =
                replicasAndScorers.stream().filter(node -> !node.isScorer()).toList();
        this.scorers = replicasAndScorers.stream().filter(LiveNode::isScorer).toList();
        this.partitioned = settings.servingCopies() > 0;
        this.denseShard = memory.shardCount();
        this.memory = memory;
        Set<String> assigned = new HashSet<>(Lists.transform(previous.assignments(), StoredAssignment::getReplica));
        previous.placement().getShardsList().stream()
                .limit(1)
                .forEach(shard -> assigned.addAll(shard.getReplicasList()));
        var previousView = new ClusterView(previous.placement());
        assigned.removeIf(previousView::isScorer);
        this.pool = NodePool.classifyNodes(replicas, assigned, settings);
        this.result = partitioned
                ? new AssignmentPlanner(pool, settings, memory).planAssignments(previous.assignments(), reserved)
                : new AssignmentPlanner.Result(List.of(), "");
        for (StoredAssignment assignment : result.assignments()) {
            deferLoads(assignment, previousView);
            servingGroups.put(assignment.getReplica(), assignment.getServingGroup());
            assignment.getShardsList().forEach(shard -> assignmentHolders.put(shard, assignment.getReplica()));
        }
        assignRemainingGroups(previous.placement().getMembersList());
        assignScorerGroups();
    }

    List<StoredAssignment> getAssignments() {
        return result.assignments();
    }

    String getCapacityError() {
        return result.capacityError();
    }

    int getServingGroup(String name) {
        return servingGroups.getOrDefault(name, 0);
    }

    /** Returns the number of rows per segment that every scorer with an active set stores, or 0 without one. */
    int findActiveRowLimit() {
        return scorers.stream()
                .mapToInt(scorer -> scorer.getMember().getActiveRowLimit())
                .filter(limit -> limit > 0)
                .min()
                .orElse(0);
    }

    ShardReplicas assignShard(int shard, ShardAssignment previous) {
        ShardReplicas holders = assignHolders(shard, previous);
        List<LiveNode> following = scorers.stream()
                .filter(scorer -> shard == denseShard || scorer.getMember().getActiveRowLimit() > 0)
                .toList();
        return new ShardReplicas(
                Stream.concat(holders.holders().stream(), following.stream())
                        .sorted(Comparator.comparing(LiveNode::getName))
                        .toList(),
                Stream.concat(
                                holders.offered().stream(),
                                following.stream()
                                        .filter(scorer -> !scorer.getMember().getDraining()))
                        .toList());
    }

    private ShardReplicas assignHolders(int shard, ShardAssignment previous) {
        if (!partitioned || shard == denseShard) {
            // A replica without a disk cannot store dormant rows, and reads the sparse shards from its peers.
            List<LiveNode> holders = replicas.stream()
                    .filter(replica -> shard == denseShard
                            || memory.shardDiskBytes() == 0
                            || replica.getReport().getMaxDiskBytes() > 0)
                    .toList();
            List<LiveNode> staying = holders.stream()
                    .filter(replica -> !replica.getMember().getDraining())
                    .toList();
            boolean isReplaced = staying.stream().anyMatch(replica -> replica.hasLoaded(shard))
                    && holders.stream()
                            .filter(replica -> replica.getMember().getDraining())
                            .noneMatch(replica -> replica.hasRequiredCopy(shard, staying));
            return new ShardReplicas(holders, isReplaced ? staying : holders);
        }
        List<String> names = assignmentHolders.get(shard);
        List<LiveNode> holders = new ArrayList<>(names.stream()
                .filter(name -> !deferredShards.getOrDefault(name, new BitSet()).get(shard))
                .map(pool::findUsable)
                .filter(Objects::nonNull)
                .toList());
        long loadedCount =
                holders.stream().filter(replica -> replica.hasLoaded(shard)).count();
        List<LiveNode> retained = previous.getReplicasList().stream()
                .filter(name -> !names.contains(name))
                .map(pool::findUsable)
                .filter(Objects::nonNull)
                .filter(replica -> replica.hasLoaded(shard))
                .filter(replica -> loadedCount == 0
                        || (loadedCount < names.size() && !deferredShards.containsKey(replica.getName()))
                        || replica.hasRequiredCopy(shard, holders))
                .toList();
        holders.addAll(retained);
        holders.sort(Comparator.comparing(LiveNode::getName));
        return new ShardReplicas(holders, holders);
    }

    /** Defers the shards of the assignment that the replica has not started to load and that do not fit beside its copies. */
    private void deferLoads(StoredAssignment assignment, ClusterView previous) {
        LiveNode replica = pool.findUsable(assignment.getReplica());
        if (replica == null) {
            return;
        }
        long freeCapacity = memory.computeCapacity(assignment.getMaxTableBytes())
                - replica.getReport().getLoadedShardsList().stream()
                        .filter(shard -> shard != denseShard)
                        .count();
        var unstarted = new BitSet();
        for (int shard : assignment.getShardsList()) {
            if (!replica.hasLoaded(shard)) {
                boolean isLoading = previous.getShard(shard).getReplicasList().contains(assignment.getReplica());
                unstarted.set(shard, !isLoading);
                freeCapacity -= isLoading ? 1 : 0;
            }
        }
        unstarted.stream()
                .skip(Math.max(0, freeCapacity))
                .forEach(shard -> deferredShards
                        .computeIfAbsent(assignment.getReplica(), _ -> new BitSet())
                        .set(shard));
    }

    private void assignScorerGroups() {
        Multimaps.asMap(Multimaps.index(scorers, LiveNode::getZone)).forEach((zone, zoneScorers) -> {
            List<LiveNode> zoneHolders = replicas.stream()
                    .filter(replica -> Zones.isSameZone(zone, replica.getZone()))
                    .toList();
            int[] groups = (zoneHolders.isEmpty() ? replicas : zoneHolders)
                    .stream()
                            .mapToInt(replica -> getServingGroup(replica.getName()))
                            .distinct()
                            .sorted()
                            .toArray();
            for (int index = 0; index < zoneScorers.size() && groups.length > 0; index++) {
                servingGroups.put(zoneScorers.get(index).getName(), groups[index % groups.length]);
            }
        });
    }

    /** A replica without an assignment keeps its group. When it holds every shard, that group has no other member. */
    private void assignRemainingGroups(List<Member> previousMembers) {
        var usedGroups = new BitSet();
        for (Member member : previousMembers) {
            if (member.getRole() == Role.REPLICA
                    && !member.getScorer()
                    && (partitioned || !usedGroups.get(member.getServingGroup()))) {
                servingGroups.putIfAbsent(member.getName(), member.getServingGroup());
                usedGroups.set(member.getServingGroup());
            }
        }
        for (LiveNode replica : replicas) {
            if (!partitioned && !servingGroups.containsKey(replica.getName())) {
                int group = usedGroups.nextClearBit(0);
                usedGroups.set(group);
                servingGroups.put(replica.getName(), group);
            }
        }
    }
}
