package dev.tuvalu.monitoring;

import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.proto.ShardAssignment;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The members that would keep the cluster working if some others stopped. Those that are leaving do not count.
 *
 * @param coordinators the addresses in {@code cluster.coordinators}, each of which counts toward the quorum's size even if it is no member
 */
record Survivors(ClusterView view, List<String> coordinators, Predicate<Member> isLost) {
    Stream<Member> streamMembers(Role role) {
        return view.listMembers(role).stream()
                .filter(member -> !isLost.test(member) && !member.getDraining() && !member.getStopping());
    }

    Stream<Member> streamReadyMembers(Role role) {
        return streamMembers(role).filter(Member::getReady);
    }

    /** Streams the members of the chosen layout: the live and the missing ones, except those that a drain removes. */
    Stream<Member> streamExpectedMembers() {
        return Stream.concat(
                        view.getPlacement().getMembersList().stream(),
                        view.getPlacement().getRecord().getMissingMembersList().stream())
                .filter(member -> !member.getDraining() || member.getStopping());
    }

    /** Returns why {@code survivorCount} coordinators have no quorum. */
    Optional<String> describeMinority(long survivorCount) {
        long coordinatorCount = Math.max(
                coordinators.size(),
                streamExpectedMembers()
                        .filter(member -> member.getRole() == Role.COORDINATOR)
                        .count());
        return 2 * survivorCount > coordinatorCount
                ? Optional.empty()
                : Optional.of("%d of %d coordinators would remain, which is no majority"
                        .formatted(survivorCount, coordinatorCount));
    }

    /** Returns whether a controller would take the loss for its own isolation. */
    boolean losesHalfOfVoters(List<Member> members) {
        List<Member> voters = members.stream()
                .filter(member -> member.getRole() != Role.REPLICA)
                .toList();
        return 2 * voters.stream().filter(isLost).count() >= voters.size();
    }

    /** Lists the shards for which {@code getNames} returns none of {@code members}. */
    List<Integer> listShardsWithout(Stream<Member> members, Function<ShardAssignment, List<String>> getNames) {
        Set<String> names = members.map(Member::getName).collect(Collectors.toSet());
        return IntStream.range(0, view.getPlacement().getShardsCount())
                .filter(shard -> getNames.apply(view.getShard(shard)).stream().noneMatch(names::contains))
                .boxed()
                .toList();
    }
}
