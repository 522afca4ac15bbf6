package dev.tuvalu.controller;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import dev.tuvalu.api.v1.StorageStatus;
import dev.tuvalu.controller.membership.LiveNode;
import dev.tuvalu.controller.placement.Plan;
import dev.tuvalu.core.data.EnumNames;
import dev.tuvalu.core.data.NameLists;
import dev.tuvalu.core.proto.ClusterRecord;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Keeps the recent differences between placements in the {@link ClusterRecord}, for whoever looks after a failure has ended. */
final class ChangeHistory {
    /** Every node downloads the list with each placement. */
    private static final int MAX_CHANGES = 40;

    private static final String OUTAGE_PREFIX = "Reported: no_controller, for about ";

    private ChangeHistory() {}

    static Plan addChanges(Placement previous, Plan plan, List<LiveNode> nodes, long unixMillis) {
        var changes = EvictingQueue.<ClusterRecord.Change>create(MAX_CHANGES);
        changes.addAll(previous.getRecord().getChangesList());
        Multimap<String, Object> groups = groupChanges(previous, plan.placement());
        findOutageReporter(nodes).ifPresent(node -> {
            long startMillis = unixMillis - node.getControllerOutageAgeMillis() - node.getControllerOutageMillis();
            if (changes.stream()
                    .noneMatch(change -> change.getUnixMillis() > startMillis
                            && change.getMessage().startsWith(OUTAGE_PREFIX))) {
                changes.add(createChange(unixMillis, OUTAGE_PREFIX + node.getControllerOutageMillis() / 1000 + " s"));
            }
            // The outage may have ended the ZooKeeper sessions of storage nodes that are running.
            plan.placement().getRecord().getStorage().getNodesList().stream()
                    .map(StorageStatus.Node::getName)
                    .filter(name -> groups.remove("Missing", name))
                    .forEach(name -> groups.put("Not registered since the coordinators' outage", name));
        });
        groups.asMap()
                .forEach((kind, names) ->
                        changes.add(createChange(unixMillis, kind + ": " + NameLists.joinNames(names))));
        Placement.Builder placement = plan.placement().toBuilder();
        placement.getRecordBuilder().clearChanges().addAllChanges(changes);
        return new Plan(placement.build(), plan.assignments(), plan.nodeMemories());
    }

    /** Returns the node with the median report, if most nodes other than coordinators have recently had no controller. */
    private static Optional<LiveNode> findOutageReporter(List<LiveNode> nodes) {
        List<LiveNode> observers = nodes.stream()
                .filter(node -> node.getRole() != Role.COORDINATOR)
                .sorted(Comparator.comparingLong(LiveNode::getControllerOutageMillis))
                .toList();
        return observers.isEmpty()
                ? Optional.empty()
                : Optional.of(observers.get((observers.size() - 1) / 2))
                        .filter(node -> node.getControllerOutageMillis() > 0);
    }

    private static ClusterRecord.Change createChange(long unixMillis, String message) {
        return ClusterRecord.Change.newBuilder()
                .setUnixMillis(unixMillis)
                .setMessage(message)
                .build();
    }

    private static Multimap<String, Object> groupChanges(Placement previous, Placement next) {
        Multimap<String, Object> changes = LinkedHashMultimap.create();
        SetMultimap<String, Object> before = listConditions(previous);
        SetMultimap<String, Object> after = listConditions(next);
        Sets.difference(after.entries(), before.entries())
                .forEach(entry -> changes.put(entry.getKey(), entry.getValue()));
        // A missing node has no other condition, but has not recovered from any.
        Sets.difference(before.entries(), after.entries()).stream()
                .filter(entry -> !after.containsEntry("Missing", entry.getValue()))
                .forEach(
                        entry -> changes.put("No longer " + entry.getKey().toLowerCase(Locale.ROOT), entry.getValue()));
        addMove(
                changes,
                "Controller",
                previous.getController(),
                next.getController(),
                "placement " + (previous.getVersion() + 1));
        for (int shard = 0; shard < previous.getShardsCount(); shard++) {
            addMove(
                    changes,
                    "Shards",
                    previous.getShards(shard).getOwner(),
                    next.getShards(shard).getOwner(),
                    formatShard(next, shard));
        }
        for (int partition = 0; partition < previous.getPartitionsCount(); partition++) {
            addMove(
                    changes,
                    "Partitions",
                    previous.getPartitions(partition).getLeader(),
                    next.getPartitions(partition).getLeader(),
                    partition);
        }
        return changes;
    }

    private static String formatShard(Placement placement, int shard) {
        return shard == placement.getShardsCount() - 1 ? shard + " (dense network)" : Integer.toString(shard);
    }

    private static void addMove(Multimap<String, Object> changes, String kind, String from, String to, Object subject) {
        if (!from.isEmpty() && !from.equals(to)) {
            changes.put("%s moved from %s to %s".formatted(kind, from, to.isEmpty() ? "no node" : to), subject);
        }
    }

    /** Returns the nodes, logs or causes that are in each abnormal state. */
    private static SetMultimap<String, Object> listConditions(Placement placement) {
        ClusterRecord record = placement.getRecord();
        SetMultimap<String, Object> conditions = LinkedHashMultimap.create();
        record.getMissingMembersList().forEach(member -> conditions.put("Missing", member.getName()));
        for (Member member : placement.getMembersList()) {
            if (member.getSlow()) {
                conditions.put("Slow", member.getName());
            }
            if (member.getDraining()) {
                conditions.put(member.getStopping() ? "Stopping" : "Draining", member.getName());
            }
        }
        for (StorageStatus.Node node : record.getStorage().getNodesList()) {
            if (!node.getState().equals("writable")) {
                conditions.put(node.getState().equals("missing") ? "Missing" : "Read-only", node.getName());
            }
        }
        record.getPartitionOutagesList()
                .forEach(outage -> conditions.put("Unavailable", "partition " + outage.getIndex()));
        record.getShardOutagesList()
                .forEach(outage -> conditions.put("Unavailable", "shard " + formatShard(placement, outage.getIndex())));
        record.getProblemsList()
                .forEach(problem -> conditions.put("Reported", EnumNames.formatName(problem.getCause())));
        return conditions;
    }
}
