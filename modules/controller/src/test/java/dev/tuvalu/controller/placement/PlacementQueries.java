package dev.tuvalu.controller.placement;

import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.proto.ShardAssignment;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Derives the figures that tests assert from a placement. Nodes are named {@code <role>-<number>}. */
public final class PlacementQueries {
    private PlacementQueries() {}

    public static Member createMember(String name) {
        Role role = Role.valueOf(name.substring(0, name.indexOf('-')).toUpperCase(Locale.ROOT));
        return Member.newBuilder()
                .setName(name)
                .setRole(role)
                .setAddress(name)
                .setMachine(name)
                .build();
    }

    public static List<String> listNames(Placement placement) {
        return placement.getMembersList().stream().map(Member::getName).toList();
    }

    public static List<ShardAssignment> listSparseShards(Placement placement) {
        return placement.getShardsList().subList(0, placement.getShardsCount() - 1);
    }

    public static List<String> listOwners(Placement placement) {
        return listSparseShards(placement).stream()
                .map(ShardAssignment::getOwner)
                .toList();
    }

    static List<String> listTrainers(ShardAssignment shard) {
        return Stream.concat(Stream.of(shard.getOwner()), shard.getStandbysList().stream())
                .toList();
    }

    public static List<String> listTrainerCopies(Placement placement) {
        return listSparseShards(placement).stream()
                .flatMap(shard -> listTrainers(shard).stream())
                .toList();
    }

    public static List<Integer> listAssignedShards(Placement placement, String name) {
        return IntStream.range(0, placement.getShardsCount())
                .filter(shard -> listTrainers(placement.getShards(shard)).contains(name)
                        || placement.getShards(shard).getReplicasList().contains(name))
                .boxed()
                .toList();
    }

    /** Returns the difference between the most and the fewest occurrences of the members of {@code role}. */
    public static int computeImbalance(Placement placement, Role role, List<String> assignedNames) {
        var counts = placement.getMembersList().stream()
                .filter(member -> member.getRole() == role && !member.getDraining())
                .mapToInt(member -> Collections.frequency(assignedNames, member.getName()))
                .summaryStatistics();
        return counts.getMax() - counts.getMin();
    }
}
