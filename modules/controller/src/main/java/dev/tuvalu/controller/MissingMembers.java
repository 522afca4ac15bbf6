package dev.tuvalu.controller;

import dev.tuvalu.controller.membership.LiveNode;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Decides which former members the cluster still expects. */
final class MissingMembers {
    private MissingMembers() {}

    /** Lists the members of {@code previous}, live or missing, that are not among {@code nodes} and have not left, in order of name. */
    static List<Member> listMembers(Placement previous, List<LiveNode> nodes, Duration replicaGrace, long unixMillis) {
        Set<String> excludedNames = new HashSet<>();
        for (LiveNode node : nodes) {
            excludedNames.add(node.getName());
            excludedNames.addAll(node.getReport().getRemovedMembersList());
        }
        var view = new ClusterView(previous);
        long maxStopMillis = unixMillis - replicaGrace.toMillis();
        return Stream.concat(previous.getRecord().getMissingMembersList().stream(), previous.getMembersList().stream())
                .filter(member -> !excludedNames.contains(member.getName()))
                .filter(member -> !view.hasFinishedDrain(member.getName()))
                .map(member -> describeMissingMember(member, unixMillis))
                .filter(member -> member.getStoppedUnixMillis() == 0
                        || member.getStoppedUnixMillis() > maxStopMillis
                        || !isReplaceable(member, view))
                .sorted(Comparator.comparing(Member::getName))
                .toList();
    }

    private static Member describeMissingMember(Member member, long unixMillis) {
        Member.Builder missing = member.toBuilder()
                .clearReady()
                .clearLacksStorage()
                .clearSlow()
                .clearDraining()
                .clearStopping();
        if (member.getRole() == Role.REPLICA && member.getStopping()) {
            missing.setStoppedUnixMillis(unixMillis);
        }
        return missing.build();
    }

    /**
     * Returns whether a replica that was stopped, as by a scale-down, may leave without an operator: another replica of its kind is
     * ready, and the row capacity does not depend on it. The memory of a holder in a serving group counts toward that capacity.
     */
    private static boolean isReplaceable(Member replica, ClusterView view) {

        return (replica.getScorer() || view.getServingCopies() == 0)
                && view.listMembers(Role.REPLICA).stream()
                        .anyMatch(other -> other.getReady() && other.getScorer() == replica.getScorer());
    }
}
