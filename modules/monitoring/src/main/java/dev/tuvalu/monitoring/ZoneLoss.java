package dev.tuvalu.monitoring;

import static dev.tuvalu.core.data.NameLists.joinNames;

import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.storage.StorageFindings;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What the loss of one zone would interrupt for longer than a failover, under one placement. Nodes that are leaving do not count. */
final class ZoneLoss {
    private final ClusterView view;
    private final String zone;
    private final List<String> risks = new ArrayList<>();

    private ZoneLoss(ClusterView view, String zone) {
        this.view = view;
        this.zone = zone;
    }

    /** Returns the consequences of the loss, as clauses; none if the cluster would survive it. */
    static List<String> listRisks(ClusterView view, String zone) {
        var loss = new ZoneLoss(view, zone);
        loss.checkMajorities();
        new StorageFindings(view.getPlacement().getRecord().getStorage())
                .describeZoneRisk(zone)
                .ifPresent(loss.risks::add);
        loss.checkTraining();
        loss.checkScoring();
        return loss.risks;
    }

    private void checkMajorities() {
        long coordinatorCount = view.listMembers(Role.COORDINATOR).size()
                + view.getPlacement().getRecord().getMissingMembersList().stream()
                        .filter(member -> member.getRole() == Role.COORDINATOR)
                        .count();
        long survivorCount = streamSurvivors(Role.COORDINATOR).count();
        List<Member> voters = view.getPlacement().getMembersList().stream()
                .filter(member -> member.getRole() != Role.REPLICA)
                .toList();
        if (2 * survivorCount <= coordinatorCount) {
            risks.add("%d of %d coordinators would remain, which is no majority"
                    .formatted(survivorCount, coordinatorCount));
        } else if (2
                        * voters.stream()
                                .filter(member -> member.getZone().equals(zone))
                                .count()
                >= voters.size()) {
            risks.add(
                    "it has at least half of the coordinators, ingest nodes and trainers, so the failover would wait for"
                            + " controller.startup_grace");
        }
    }

    private void checkTraining() {
        if (streamSurvivors(Role.INGEST).noneMatch(Member::getReady)) {
            risks.add("no other zone has a ready ingest node");
        }
        if (streamSurvivors(Role.TRAINER).findAny().isEmpty()) {
            risks.add("no other zone has a trainer");
        } else {
            checkCopies(streamSurvivors(Role.TRAINER), "no trainer in another zone has loaded shard ");
        }
    }

    private void checkScoring() {
        List<Member> replicas =
                streamSurvivors(Role.REPLICA).filter(Member::getReady).toList();
        if (replicas.isEmpty()) {
            risks.add("no other zone has a ready replica");
            return;
        }
        checkCopies(
                replicas.stream().filter(replica -> !replica.getScorer()),
                "no ready replica in another zone has all rows of shard ");
        if (view.listMembers(Role.REPLICA).stream().anyMatch(Member::getScorer)
                && replicas.stream().noneMatch(Member::getScorer)) {
            risks.add("no other zone has a ready scorer");
        }
    }

    private void checkCopies(Stream<Member> survivors, String prefix) {
        Set<String> names = survivors.map(Member::getName).collect(Collectors.toSet());
        List<Integer> shards = IntStream.range(0, view.getPlacement().getShardsCount())
                .filter(shard -> view.getShard(shard).getLoadedList().stream().noneMatch(names::contains))
                .boxed()
                .toList();
        if (!shards.isEmpty()) {
            risks.add(prefix + joinNames(shards));
        }
    }

    private Stream<Member> streamSurvivors(Role role) {
        return view.listMembers(role).stream()
                .filter(member -> !member.getZone().equals(zone) && !member.getDraining() && !member.getStopping());
    }
}
