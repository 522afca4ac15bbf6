package dev.tuvalu.controller.placement;

import static dev.tuvalu.controller.placement.ReplicaAssignment.listMachineBytes;
import static dev.tuvalu.controller.placement.ReplicaAssignment.sumCapacities;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Replicas that form serving groups among themselves. Each zone whose memory holds a copy is a domain, as far as {@code
 * serving.copies} allows, and each other zone joins one whole. A zone's loss therefore affects the groups of one domain.
 *
 * <p>All replicas are one domain while one of them has no zone, or fewer than two such domains are possible.
 *
 * @param keptGroups the previous plan's groups that continue, by their index in this domain
 */
record ReplicaDomain(List<ReplicaAssignment> members, int groupCount, List<Integer> keptGroups) {

    static List<ReplicaDomain> divideReplicas(
            List<ReplicaAssignment> replicas, ReplicaMemory memory, int copies, int previousGroupCount) {
        List<List<ReplicaAssignment>> domains = listDomainMembers(replicas, memory, copies);
        if (domains.size() < 2) {
            int groupCount = memory.selectGroupCount(listMachineBytes(replicas), copies, previousGroupCount);
            return List.of(new ReplicaDomain(
                    replicas, groupCount, IntStream.range(0, groupCount).boxed().toList()));
        }
        int[] maxCounts = domains.stream()
                .mapToInt(members -> Math.max(1, countFittingGroups(members, memory)))
                .toArray();
        int[] groupCounts = new int[domains.size()];
        int remainingCount = Math.min(copies, IntStream.of(maxCounts).sum());
        for (int index = 0; remainingCount > 0; index = (index + 1) % domains.size()) {
            if (groupCounts[index] < maxCounts[index]) {
                groupCounts[index]++;
                remainingCount--;
            }
        }
        return IntStream.range(0, domains.size())
                .mapToObj(index -> createDomain(domains.get(index), groupCounts[index]))
                .toList();
    }

    /** Only the zones' names decide which of them share a domain, so that a change of capacity does not regroup them. */
    private static List<List<ReplicaAssignment>> listDomainMembers(
            List<ReplicaAssignment> replicas, ReplicaMemory memory, int copies) {
        Map<String, List<ReplicaAssignment>> zones = replicas.stream()
                .collect(Collectors.groupingBy(
                        replica -> replica.zone, TreeMap::new, Collectors.toCollection(ArrayList::new)));
        if (zones.containsKey("")) {
            return List.of();
        }
        List<List<ReplicaAssignment>> domains = new ArrayList<>();
        List<List<ReplicaAssignment>> otherZones = new ArrayList<>();
        for (List<ReplicaAssignment> zone : zones.values()) {
            (domains.size() < copies && countFittingGroups(zone, memory) > 0 ? domains : otherZones).add(zone);
        }
        for (int index = 0; index < otherZones.size() && !domains.isEmpty(); index++) {
            domains.get(index % domains.size()).addAll(otherZones.get(index));
        }
        return domains;
    }

    /** Keeps the previous groups that have the most of the {@code members}' shards. */
    private static ReplicaDomain createDomain(List<ReplicaAssignment> members, int groupCount) {
        Map<Integer, Integer> shardCounts = new TreeMap<>();
        members.forEach(member ->
                member.previousGroup.ifPresent(group -> shardCounts.merge(group, member.countShards(), Integer::sum)));
        List<Integer> keptGroups = shardCounts.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
                .limit(groupCount)
                .map(Map.Entry::getKey)
                .sorted()
                .toList();
        return new ReplicaDomain(members, groupCount, keptGroups);
    }

    private static int countFittingGroups(List<ReplicaAssignment> members, ReplicaMemory memory) {
        long existingCount = members.stream()
                .filter(member -> member.previousGroup.isPresent())
                .collect(Collectors.groupingBy(member -> member.previousGroup))
                .values()
                .stream()
                .filter(group -> sumCapacities(group) >= memory.shardCount())
                .count();
        return memory.countFittingGroups(listMachineBytes(members), (int) existingCount);
    }
}
