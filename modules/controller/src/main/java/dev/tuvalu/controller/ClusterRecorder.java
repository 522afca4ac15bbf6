package dev.tuvalu.controller;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.typesafe.config.Config;
import dev.tuvalu.controller.membership.LiveNode;
import dev.tuvalu.controller.membership.SettingsAgreement;
import dev.tuvalu.controller.membership.SharedSettings;
import dev.tuvalu.controller.placement.Plan;
import dev.tuvalu.core.proto.ClusterRecord;
import dev.tuvalu.core.proto.PartitionAssignment;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Problem;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.proto.ShardAssignment;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds the {@link ClusterRecord} to each plan of a controller. Confined to the control loop. */
final class ClusterRecorder {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterRecorder.class);

    /** A failover or a move for balance is no outage while it takes fewer failure timeouts than this. */
    private static final int FAILOVER_ALLOWANCE_TIMEOUTS = 3;

    /** Messages quote counts and IDs that keep changing, and each change would cost a placement version. */
    private static final Duration MESSAGE_REFRESH_INTERVAL = Duration.ofSeconds(5);

    private final Duration failureTimeout;
    private final Duration replicaGrace;
    private final ClusterRecord initialRecord;
    private final OutageTracker partitionOutages;
    private final OutageTracker shardOutages;
    private long writtenAtNanos;

    /** A cluster without a record starts from the shared values of {@code config}. */
    ClusterRecorder(Config config, ControllerSettings settings, long nowNanos) {
        failureTimeout = settings.failureTimeout();
        replicaGrace = settings.replicaGrace();
        Duration allowance = failureTimeout.multipliedBy(FAILOVER_ALLOWANCE_TIMEOUTS);
        initialRecord = ClusterRecord.newBuilder()
                .putAllSettings(SharedSettings.listValues(config))
                .build();
        partitionOutages = new OutageTracker(Role.INGEST, allowance);
        shardOutages = new OutageTracker(Role.TRAINER, allowance);
        writtenAtNanos = nowNanos;
    }

    Plan addRecord(Placement previous, Plan next, List<LiveNode> nodes, long nowNanos, long unixMillis) {
        Placement placement = next.placement();
        ClusterRecord old = previous.hasRecord() ? previous.getRecord() : initialRecord;
        ClusterRecord.Builder builder = ClusterRecord.newBuilder()
                .addAllMissingMembers(
                        previous.hasRecord()
                                ? MissingMembers.listMembers(previous, nodes, replicaGrace, unixMillis)
                                : List.of())
                .addAllPartitionOutages(partitionOutages.updateOutages(
                        old.getPartitionOutagesList(),
                        Lists.transform(placement.getPartitionsList(), PartitionAssignment::getLeader),
                        nodes,
                        nowNanos))
                .addAllShardOutages(shardOutages.updateOutages(
                        old.getShardOutagesList(),
                        Lists.transform(placement.getShardsList(), ShardAssignment::getOwner),
                        nodes,
                        nowNanos))
                .addAllProblems(groupProblems(nodes))
                .addAllStorageSuspicions(listStorageSuspicions(nodes))
                .addAllBlockedDrains(BlockedDrains.listNames(placement, nodes, failureTimeout))
                .setStorage(nodes.stream()
                        .filter(node -> node.getName().equals(placement.getController())
                                && node.getReport().hasStorage())
                        .map(node -> node.getReport().getStorage())
                        .findAny()
                        .orElse(old.getStorage()));
        SettingsAgreement.updateSettings(old, nodes, builder);
        ClusterRecord record = builder.build();
        boolean keepsMessages = nowNanos - writtenAtNanos < MESSAGE_REFRESH_INTERVAL.toNanos()
                && removeMessages(record).equals(removeMessages(old));
        return new Plan(
                placement.toBuilder().setRecord(keepsMessages ? old : record).build(),
                next.assignments(),
                next.nodeMemories());
    }

    /** Notes that {@code next} has been committed, and logs the settings that it changes. */
    void recordWrite(ClusterRecord previous, ClusterRecord next, long nowNanos) {
        if (!previous.equals(next)) {
            writtenAtNanos = nowNanos;
        }
        var changes = Maps.difference(previous.getSettingsMap(), next.getSettingsMap());
        if (previous.getSettingsCount() > 0 && !changes.areEqual()) {
            LOGGER.info(
                    "New settings are in effect: changed={}, added={}, removed={}",
                    changes.entriesDiffering(),
                    changes.entriesOnlyOnRight(),
                    changes.entriesOnlyOnLeft());
        }
    }

    private static List<Problem> groupProblems(List<LiveNode> nodes) {
        Map<Problem.Cause, Problem.Builder> problems = new EnumMap<>(Problem.Cause.class);
        for (LiveNode node : nodes) {
            for (Problem problem : node.getReport().getProblemsList()) {
                problems.computeIfAbsent(problem.getCause(), _ -> problem.toBuilder())
                        .addNodes(node.getName());
            }
        }
        return problems.values().stream().map(Problem.Builder::build).toList();
    }

    private static List<ClusterRecord.StorageSuspicion> listStorageSuspicions(List<LiveNode> nodes) {
        return nodes.stream()
                .filter(node -> node.getReport().getSuspectedStorageNodesCount() > 0)
                .map(node -> ClusterRecord.StorageSuspicion.newBuilder()
                        .setObserver(node.getName())
                        .addAllStorageNodes(node.getReport().getSuspectedStorageNodesList())
                        .build())
                .toList();
    }

    private static ClusterRecord removeMessages(ClusterRecord record) {
        ClusterRecord.Builder builder = record.toBuilder();
        builder.getProblemsBuilderList().forEach(Problem.Builder::clearDetail);
        builder.getPartitionOutagesBuilderList().forEach(ClusterRecord.Outage.Builder::clearError);
        builder.getShardOutagesBuilderList().forEach(ClusterRecord.Outage.Builder::clearError);
        return builder.build();
    }
}
