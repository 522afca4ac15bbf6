package dev.tuvalu.controller;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import dev.tuvalu.core.cluster.PeerHealth;
import dev.tuvalu.core.proto.PartitionAssignment;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds log writers that send heartbeats but cannot work: most ingest nodes or most trainers cannot reach them, or they
 * have waited for the storage for the failure timeout while at least half of the writers get much faster responses.
 *
 * <p>{@link PeerHealth} releases such a node after a probation. Only one node is quarantined at a time, because the two
 * sides of a partition report each other.
 */
final class WriterQuarantine {
    private static final Logger LOGGER = LoggerFactory.getLogger(WriterQuarantine.class);

    /** Lets the reports that a quarantine or a restart has made obsolete disappear. */
    private static final Duration SETTLE_DELAY = Duration.ofSeconds(3);

    /** A stall below this multiple of the other writers' latency may be slow storage, which no move would cure. */
    private static final int MIN_STALL_TO_LATENCY_RATIO = 8;

    private final Map<Role, PeerHealth<String>> healthByRole =
            Maps.toMap(List.of(Role.INGEST, Role.TRAINER), _ -> new PeerHealth<>(Duration.ZERO));
    private final Map<String, Long> suspectedAtNanos = new HashMap<>();

    /**
     * Several heartbeat intervals, which exceeds the spread of the reports about an outage that affects every writer.
     */
    private final Duration confirmationDelay;

    private final Duration failureTimeout;
    private OptionalLong lastFailureNanos = OptionalLong.empty();

    WriterQuarantine(Duration failureTimeout) {
        this.failureTimeout = failureTimeout;
        this.confirmationDelay = failureTimeout.dividedBy(2);
    }

    /** Updates the quarantines from the reports of {@code nodes}, and returns the names of the quarantined nodes. */
    Set<String> updateQuarantines(Placement placement, List<LiveNode> nodes, long nowNanos) {
        Multiset<String> reportCounts = HashMultiset.create();
        nodes.forEach(node -> reportCounts.addAll(node.getReport().getUnreachableNodesList()));
        List<LiveNode> writers = listWriters(placement, nodes);
        List<LiveNode> suspects = writers.stream()
                .filter(writer -> writer.hasUptime(SETTLE_DELAY)
                        && (isStorageUnreachable(writer, writers)
                                || (reportCounts.contains(writer.getName()) && isUnreachable(writer, nodes))))
                .toList();
        suspectedAtNanos
                .keySet()
                .retainAll(suspects.stream().map(LiveNode::getName).toList());
        if (lastFailureNanos.isEmpty() || nowNanos - lastFailureNanos.getAsLong() > SETTLE_DELAY.toNanos()) {
            suspects.stream()
                    .filter(suspect -> isConfirmed(suspect, nowNanos))
                    .max(Comparator.comparingInt(suspect -> reportCounts.count(suspect.getName())))
                    .ifPresent(suspect -> recordFailure(suspect, nowNanos));
        }
        var quarantined = new HashSet<String>();
        healthByRole.forEach((role, health) -> quarantined.addAll(health.updateQuarantines(
                nodes.stream()
                        .filter(node -> node.getMember().getRole() == role)
                        .map(LiveNode::getName)
                        .toList(),
                nowNanos)));
        return quarantined;
    }

    /** Omits a trainer that is restoring one of its shards: it refuses calls, and moving its work would not help. */
    private static List<LiveNode> listWriters(Placement placement, List<LiveNode> nodes) {
        Set<String> names = new HashSet<>();
        placement.getPartitionsList().stream()
                .map(PartitionAssignment::getLeader)
                .forEach(names::add);
        placement.getShardsList().forEach(shard -> names.add(shard.getOwner()));
        placement.getShardsList().stream()
                .filter(shard -> !shard.getLoadedList().contains(shard.getOwner()))
                .forEach(shard -> names.remove(shard.getOwner()));
        return nodes.stream().filter(node -> names.contains(node.getName())).toList();
    }

    private boolean isStorageUnreachable(LiveNode writer, List<LiveNode> writers) {
        if (!writer.isStorageStalled(failureTimeout)) {
            return false;
        }
        long maxDelayMillis = writer.getReport().getStorageStallMillis() / MIN_STALL_TO_LATENCY_RATIO;
        long fastWriterCount = writers.stream()
                .map(LiveNode::getReport)
                .filter(report ->
                        Math.max(report.getStorageStallMillis(), report.getAppendLatencyMillis()) <= maxDelayMillis)
                .count();
        return 2 * fastWriterCount >= writers.size();
    }

    private static boolean isUnreachable(LiveNode writer, List<LiveNode> nodes) {
        return isReportedByMost(writer, Role.INGEST, nodes) || isReportedByMost(writer, Role.TRAINER, nodes);
    }

    private static boolean isReportedByMost(LiveNode writer, Role role, List<LiveNode> nodes) {
        return nodes.stream()
                        .filter(node -> node.getMember().getRole() == role && !node.equals(writer))
                        .mapToInt(node ->
                                node.getReport().getUnreachableNodesList().contains(writer.getName()) ? 1 : -1)
                        .sum()
                > 0;
    }

    private boolean isConfirmed(LiveNode suspect, long nowNanos) {
        return nowNanos - suspectedAtNanos.computeIfAbsent(suspect.getName(), _ -> nowNanos)
                >= confirmationDelay.toNanos();
    }

    private void recordFailure(LiveNode writer, long nowNanos) {
        PeerHealth<String> health = healthByRole.get(writer.getMember().getRole());
        if (health != null) {
            health.recordFailure(writer.getName());
            lastFailureNanos = OptionalLong.of(nowNanos);
            suspectedAtNanos.clear();
            LOGGER.warn(
                    "Node {} is cut off from its peers or from the storage nodes, and loses its work",
                    writer.getName());
        }
    }
}
