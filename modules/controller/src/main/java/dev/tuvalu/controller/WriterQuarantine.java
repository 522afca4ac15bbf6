package dev.tuvalu.controller;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import dev.tuvalu.core.proto.PartitionAssignment;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds log writers that send heartbeats but cannot work: most ingest nodes or most trainers cannot reach them, or they
 * have waited for the storage for the failure timeout while at least half of the writers get much faster answers.
 *
 * <p>Without work such a node shows no symptom, so it is released after a time that doubles with each quarantine. One
 * node is quarantined at a time, and at most half of a role, because the two sides of a partition report each other.
 */
final class WriterQuarantine {
    private static final Logger LOGGER = LoggerFactory.getLogger(WriterQuarantine.class);

    /** Lets the reports that a quarantine or a restart has made obsolete disappear. */
    private static final Duration SETTLE_DELAY = Duration.ofSeconds(3);

    private static final Duration MIN_DURATION = Duration.ofSeconds(15);
    private static final Duration MAX_DURATION = Duration.ofMinutes(8);

    /** A stall below this multiple of the other writers' latency may be slow storage, which no move would cure. */
    private static final int MIN_STALL_TO_LATENCY_RATIO = 8;

    private record Term(long startedAtNanos, long durationNanos) {
        boolean isActive(long nowNanos) {
            return nowNanos - startedAtNanos < durationNanos;
        }
    }

    private final Map<String, Term> terms = new HashMap<>();
    private final Map<String, Long> suspectedAtNanos = new HashMap<>();

    /**
     * Several heartbeat intervals, which exceeds the spread of the reports about an outage that affects every writer.
     */
    private final Duration confirmationDelay;

    private final Duration failureTimeout;

    WriterQuarantine(Duration failureTimeout) {
        this.failureTimeout = failureTimeout;
        this.confirmationDelay = failureTimeout.dividedBy(2);
    }

    /** Updates the quarantines from the reports of {@code nodes}, and returns the names of the quarantined nodes. */
    Set<String> updateQuarantines(Placement placement, List<LiveNode> nodes, long nowNanos) {
        terms.values().removeIf(term -> nowNanos - term.startedAtNanos() > 2 * MAX_DURATION.toNanos());
        Set<String> quarantined =
                Maps.filterValues(terms, term -> term.isActive(nowNanos)).keySet();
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
        if (terms.values().stream().allMatch(term -> nowNanos - term.startedAtNanos() > SETTLE_DELAY.toNanos())) {
            suspects.stream()
                    .filter(suspect -> isConfirmed(suspect, nowNanos) && canQuarantine(suspect, nodes, quarantined))
                    .max(Comparator.comparingInt(suspect -> reportCounts.count(suspect.getName())))
                    .ifPresent(suspect -> startTerm(suspect.getName(), nowNanos));
        }
        return Set.copyOf(quarantined);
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

    private static boolean canQuarantine(LiveNode suspect, List<LiveNode> nodes, Set<String> quarantined) {
        List<String> peers = nodes.stream()
                .filter(node ->
                        node.getMember().getRole() == suspect.getMember().getRole())
                .map(LiveNode::getName)
                .toList();
        return 2 * (peers.stream().filter(quarantined::contains).count() + 1) <= peers.size();
    }

    private void startTerm(String name, long nowNanos) {
        Term previous = terms.get(name);
        long durationNanos = previous == null
                ? MIN_DURATION.toNanos()
                : Math.min(2 * previous.durationNanos(), MAX_DURATION.toNanos());
        terms.put(name, new Term(nowNanos, durationNanos));
        suspectedAtNanos.clear();
        LOGGER.warn(
                "Moving the work of {} for {} s: its peers or the storage nodes are cut off from it",
                name,
                Duration.ofNanos(durationNanos).toSeconds());
    }
}
