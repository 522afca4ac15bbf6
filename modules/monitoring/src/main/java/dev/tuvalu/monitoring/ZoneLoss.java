package dev.tuvalu.monitoring;

import static dev.tuvalu.core.data.NameLists.joinNames;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.proto.ShardAssignment;
import dev.tuvalu.core.storage.StorageFindings;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * What the loss of one zone would interrupt for longer than a failover, under one placement. A risk that would remain with every
 * expected node running is a property of the layout. Any other arises from a fault.
 */
final class ZoneLoss {
    private final ClusterView view;
    private final String zone;
    private final Survivors survivors;
    private final ListMultimap<HealthCause, String> risks =
            MultimapBuilder.enumKeys(HealthCause.class).arrayListValues().build();

    private ZoneLoss(ClusterView view, List<String> coordinators, String zone) {
        this.view = view;
        this.zone = zone;
        this.survivors =
                new Survivors(view, coordinators, member -> member.getZone().equals(zone));
    }

    /** Returns the consequences of the loss, as clauses; none if the cluster would survive it. */
    static ListMultimap<HealthCause, String> listRisks(ClusterView view, List<String> coordinators, String zone) {
        var loss = new ZoneLoss(view, coordinators, zone);
        loss.checkMajorities();
        loss.checkStorage();
        loss.checkTraining();
        loss.checkScoring();
        return loss.risks;
    }

    private void checkMajorities() {
        Optional<String> layoutMinority =
                survivors.describeMinority(streamLayout(Role.COORDINATOR).count());
        Optional<String> minority = survivors.describeMinority(
                survivors.streamMembers(Role.COORDINATOR).count());
        if (minority.isPresent()) {
            addRisk(layoutMinority.isPresent(), layoutMinority.orElse(minority.get()));
        } else if (survivors.losesHalfOfVoters(view.getPlacement().getMembersList())) {
            addRisk(
                    survivors.losesHalfOfVoters(
                            survivors.streamExpectedMembers().toList()),
                    "it has at least half of the coordinators, ingest nodes and trainers, so the failover would wait for"
                            + " controller.startup_grace");
        }
    }

    private void checkStorage() {
        StorageStatus status = view.getPlacement().getRecord().getStorage();
        StorageStatus.Builder layout = status.toBuilder().clearExposedZones();
        layout.getNodesBuilderList().forEach(node -> node.setState("writable"));
        Optional<String> layoutRisk = new StorageFindings(layout.build()).describeZoneRisk(zone);
        layoutRisk.ifPresent(risk -> addRisk(true, risk));
        if (layoutRisk.isEmpty() || status.getExposedZonesList().contains(zone)) {
            new StorageFindings(status).describeZoneRisk(zone).ifPresent(risk -> addRisk(false, risk));
        }
    }

    private void checkTraining() {
        if (survivors.streamReadyMembers(Role.INGEST).findAny().isEmpty()) {
            addRisk(streamLayout(Role.INGEST).findAny().isEmpty(), "no other zone has a ready ingest node");
        }
        if (survivors.streamMembers(Role.TRAINER).findAny().isEmpty()) {
            addRisk(streamLayout(Role.TRAINER).findAny().isEmpty(), "no other zone has a trainer");
        } else {
            addShardRisk(
                    false,
                    "no trainer in another zone has loaded shard ",
                    survivors.listShardsWithout(survivors.streamMembers(Role.TRAINER), ShardAssignment::getLoadedList));
        }
    }

    private void checkScoring() {
        if (survivors.streamReadyMembers(Role.REPLICA).findAny().isEmpty()) {
            addRisk(streamLayout(Role.REPLICA).findAny().isEmpty(), "no other zone has a ready replica");
            return;
        }
        List<Integer> shards = new ArrayList<>(survivors.listShardsWithout(
                survivors.streamReadyMembers(Role.REPLICA).filter(replica -> !replica.getScorer()),
                ShardAssignment::getLoadedList));
        // A placement has the assignments of the live replicas only.
        boolean hasMissingHolder = streamLayout(Role.REPLICA)
                .anyMatch(replica -> !replica.getScorer() && view.findMember(replica.getName()) == null);
        List<Integer> unassignedShards = hasMissingHolder
                ? List.of()
                : survivors.listShardsWithout(
                        streamLayout(Role.REPLICA).filter(replica -> !replica.getScorer()),
                        ShardAssignment::getReplicasList);
        shards.removeAll(unassignedShards);
        String prefix = "no ready replica in another zone has all rows of shard ";
        addShardRisk(true, prefix, unassignedShards);
        addShardRisk(false, prefix, shards);
        if (view.listMembers(Role.REPLICA).stream().anyMatch(Member::getScorer)
                && survivors.streamReadyMembers(Role.REPLICA).noneMatch(Member::getScorer)) {
            addRisk(streamLayout(Role.REPLICA).noneMatch(Member::getScorer), "no other zone has a ready scorer");
        }
    }

    private Stream<Member> streamLayout(Role role) {
        return survivors
                .streamExpectedMembers()
                .filter(member -> member.getRole() == role && !member.getZone().equals(zone));
    }

    private void addShardRisk(boolean isLayout, String prefix, List<Integer> shards) {
        if (!shards.isEmpty()) {
            addRisk(isLayout, prefix + joinNames(shards));
        }
    }

    private void addRisk(boolean isLayout, String clause) {
        risks.put(isLayout ? HealthCause.ZONE_LAYOUT_UNSAFE : HealthCause.ZONE_LOSS_UNSAFE, clause);
    }
}
