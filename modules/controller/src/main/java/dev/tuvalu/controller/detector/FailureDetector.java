package dev.tuvalu.controller.detector;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import dev.tuvalu.controller.ControllerSettings;
import dev.tuvalu.controller.membership.LiveNode;
import dev.tuvalu.controller.membership.LiveNode.Health;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.NodeReport;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which live nodes are slow, from the latest heartbeat of each. A node that cannot use the storage nodes or its disk
 * still responds to probes, so it reports those waits itself. See journal/failure-detector.md.
 */
public final class FailureDetector {
    private static final Logger LOGGER = LoggerFactory.getLogger(FailureDetector.class);

    /** A wait below this multiple of the peers' may be load or slow storage, which no move would cure. */
    private static final int MIN_WAIT_RATIO = 8;

    private static final int MIN_DISK_WAIT_PERCENT = 50;

    private record PeerGroup(Role role, boolean isScorer) {
        PeerGroup(Member member) {
            this(member.getRole(), member.getScorer());
        }
    }

    private final ControllerSettings settings;
    private final LoopStalls loopStalls = new LoopStalls();
    private final WorkTimes workTimes = new WorkTimes();
    private final Map<PeerGroup, SlowNodeTracker> trackersByGroup = new HashMap<>();

    /** Since when each node has been unresponsive or stalled without interruption. */
    private final Map<String, Long> blockedSinceNanos = new HashMap<>();

    private Map<String, FailureReason> failureReasons = Map.of();
    private Set<String> slowNames = Set.of();
    private List<LiveNode> nodesWithBrokenLinks = List.of();

    public FailureDetector(ControllerSettings settings) {
        this.settings = settings;
    }

    /** Sets the health of the live {@code nodes}, and returns whether another node has become slow. */
    public boolean updateHealth(ClusterView view, List<LiveNode> nodes, long nowNanos) {
        var evidence = new ProbeEvidence(nodes, failureReasons.keySet());
        loopStalls.recordWaits(nodes, nowNanos);
        workTimes.compareNodes(view.getPlacement(), nodes, slowNames, evidence, nowNanos);
        failureReasons = findFailureReasons(view, nodes, evidence, nowNanos);
        Set<String> previousNames = slowNames;
        slowNames = new TreeSet<>();
        Multimaps.index(nodes, node -> new PeerGroup(node.getMember())).asMap().forEach((group, peers) -> {
            SlowNodeTracker tracker = trackersByGroup.computeIfAbsent(group, _ -> new SlowNodeTracker());
            // A log that no node can recover stalls each of its writers in turn, which must not lengthen their
            // probations.
            peers.stream()
                    .filter(node -> !node.hasUptime(settings.stableDelay())
                            || (!previousNames.contains(node.getName())
                                    && hasOutage(view.getPlacement(), group.role())))
                    .forEach(node -> tracker.resetNode(node.getName()));
            Set<String> names = Maps.uniqueIndex(peers, LiveNode::getName).keySet();
            slowNames.addAll(tracker.updateSlowNames(
                    names,
                    Maps.filterKeys(failureReasons, names::contains),
                    computeSpareCapacity(view, group, peers, previousNames),
                    nowNanos));
        });
        for (LiveNode node : nodes) {
            node.setHealth(getHealth(node.getName(), nowNanos));
            node.setCutOffFromTrainers(evidence.isCutOffFromTrainers(node));
            node.setBrokenLinks(nodesWithBrokenLinks.contains(node));
            node.setSlowWork(workTimes.getFailureReason(node) != null);
            if (node.isSlow() && !previousNames.contains(node.getName())) {
                NodeReport report = node.getReport();
                LOGGER.warn(
                        "Node {} is slow, and loses its work: symptom={}, appendMicros={}, roundTripMicros={}, storageStallMillis={}, diskWaitPercent={}, loopStallHeartbeats={}, probes={}",
                        node.getName(),
                        failureReasons.get(node.getName()),
                        report.getLoad().getAppendMicros(),
                        evidence.findRoundTripMicros(node),
                        report.getStorageStallMillis(),
                        report.getDiskWaitPercent(),
                        node.getLoopStallHeartbeats(),
                        evidence.describeLinks(node));
            } else if (!node.isSlow() && previousNames.contains(node.getName())) {
                LOGGER.info("Node {} no longer counts as slow", node.getName());
            }
        }
        return !previousNames.containsAll(slowNames);
    }

    /** Probation alone is no reason, because two controllers that each had the other on probation would alternate. */
    public boolean shouldReplace(String controller, String successor) {
        return failureReasons.containsKey(controller)
                && slowNames.contains(controller)
                && !slowNames.contains(successor);
    }

    private static SpareCapacity computeSpareCapacity(
            ClusterView view, PeerGroup group, Collection<LiveNode> peers, Set<String> slowNames) {
        long memberCount = Stream.concat(
                        view.listMembers(group.role()).stream(),
                        view.getPlacement().getRecord().getMissingMembersList().stream())
                .filter(member -> new PeerGroup(member).equals(group))
                .count();
        List<LiveNode> available = peers.stream()
                .filter(node -> view.isSlow(node.getName())
                        || (node.getReport().getReady() && !node.getReport().getStorageProbePending())
                        || view.isWriterOrWorker(node.getName()))
                .toList();
        return SpareCapacity.computeCapacity(
                memberCount,
                available,
                available.stream()
                        .filter(node -> !slowNames.contains(node.getName()))
                        .toList());
    }

    private Health getHealth(String name, long nowNanos) {
        if (!slowNames.contains(name)) {
            return Health.HEALTHY;
        }
        if (getBlockedNanos(name, nowNanos) > settings.replicaGrace().toNanos()) {
            return Health.CUT_OFF;
        }
        return blockedSinceNanos.containsKey(name) ? Health.BLOCKED : Health.SLOW;
    }

    private long getBlockedNanos(String name, long nowNanos) {
        return nowNanos - blockedSinceNanos.getOrDefault(name, nowNanos);
    }

    private Map<String, FailureReason> findFailureReasons(
            ClusterView view, List<LiveNode> nodes, ProbeEvidence evidence, long nowNanos) {
        // The reports about a node that has just returned describe its absence, and a drained node is about to exit.
        Set<LiveNode> candidates = nodes.stream()
                .filter(node -> node.hasUptime(settings.stableDelay()))
                .filter(node ->
                        !(node.getMember().getDraining() || node.getMember().getStopping())
                                || view.isWriterOrWorker(node.getName()))
                .collect(ImmutableSet.toImmutableSet());
        List<LiveNode> writers = listWriters(view.getPlacement(), nodes);
        Map<String, FailureReason> found = new TreeMap<>();
        candidates.forEach(node -> found.compute(
                node.getName(), (_, _) -> findFailureReason(node, view.getPlacement(), nodes, writers, evidence)));
        nodesWithBrokenLinks = evidence.findCutOffNodes(
                Sets.filter(candidates, node -> found.get(node.getName()) != FailureReason.UNRESPONSIVE),
                node -> slowNames.contains(node.getName()));
        nodesWithBrokenLinks.forEach(node -> found.put(node.getName(), FailureReason.UNRESPONSIVE));
        Set<String> blockedNames =
                Maps.filterValues(found, FailureReason::isBlocking).keySet();
        blockedSinceNanos.keySet().retainAll(blockedNames);
        blockedNames.forEach(name -> blockedSinceNanos.putIfAbsent(name, nowNanos));
        // The reports of an outage that stalls every writer arrive within a few heartbeat intervals.
        found.entrySet()
                .removeIf(entry -> entry.getValue() == FailureReason.STORAGE_STALL
                        && getBlockedNanos(entry.getKey(), nowNanos)
                                < settings.failureTimeout().toNanos() / 2);
        return found;
    }

    private @Nullable FailureReason findFailureReason(
            LiveNode node, Placement placement, List<LiveNode> nodes, List<LiveNode> writers, ProbeEvidence evidence) {
        if (evidence.isUnresponsive(node)
                || loopStalls.isStalled(node)
                || evidence.isCutOffFromReplicas(node, placement)) {
            return FailureReason.UNRESPONSIVE;
        } else if (node.isStorageStalled(settings.failureTimeout()) && isStalledAlone(node, writers)) {
            return FailureReason.STORAGE_STALL;
        } else if (hasSlowDisk(node, nodes)) {
            return FailureReason.SLOW_DISK;
        } else if (!node.getReport().getReady()) {
            // It may be compiling or loading, which says nothing about its machine. An ingest node whose appends
            // time out is not ready either, because it recovers its logs again and again.
            return workTimes.getFailureReason(node) == FailureReason.SLOW_APPENDS ? FailureReason.SLOW_APPENDS : null;
        } else if (evidence.isLate(node)) {
            return FailureReason.LATE_RESPONSES;
        }
        return evidence.isLossy(node) ? FailureReason.PACKET_LOSS : workTimes.getFailureReason(node);
    }

    /** Omits a trainer that is restoring one of its shards, because moving its work would not help. */
    private static List<LiveNode> listWriters(Placement placement, List<LiveNode> nodes) {
        Set<String> names = new HashSet<>();
        placement.getPartitionsList().forEach(partition -> names.add(partition.getLeader()));
        placement.getShardsList().forEach(shard -> names.add(shard.getOwner()));
        placement.getShardsList().stream()
                .filter(shard -> !shard.getLoadedList().contains(shard.getOwner()))
                .forEach(shard -> names.remove(shard.getOwner()));
        return nodes.stream().filter(node -> names.contains(node.getName())).toList();
    }

    private static boolean isStalledAlone(LiveNode node, List<LiveNode> writers) {
        long maxDelayMillis = node.getReport().getStorageStallMillis() / MIN_WAIT_RATIO;
        long fastWriterCount = writers.stream()
                .map(LiveNode::getReport)
                .filter(report ->
                        Math.max(report.getStorageStallMillis(), report.getAppendLatencyMillis()) <= maxDelayMillis)
                .count();
        return writers.contains(node) && 2 * fastWriterCount >= writers.size();
    }

    /** The slowest of several saturated disks causes all of the waiting, so the waits alone prove nothing. */
    private static boolean hasSlowDisk(LiveNode node, List<LiveNode> nodes) {
        long maxServiceMicros = node.getReport().getDiskServiceMicros() / MIN_WAIT_RATIO;
        return node.getReport().getDiskWaitPercent() >= MIN_DISK_WAIT_PERCENT
                && nodes.stream()
                                .filter(peer -> peer.getRole() == Role.TRAINER && !peer.equals(node))
                                .mapToInt(peer -> peer.getReport().getDiskServiceMicros() <= maxServiceMicros ? 1 : -1)
                                .sum()
                        >= 0;
    }

    private static boolean hasOutage(Placement placement, Role role) {
        return (role == Role.INGEST && placement.getRecord().getPartitionOutagesCount() > 0)
                || (role == Role.TRAINER && placement.getRecord().getShardOutagesCount() > 0);
    }
}
