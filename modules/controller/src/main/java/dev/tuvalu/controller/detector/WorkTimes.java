package dev.tuvalu.controller.detector;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.tuvalu.controller.membership.LiveNode;
import dev.tuvalu.core.proto.Placement;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Compares the times of each ingest node's and trainer's appends and probes with those of its peers. Either shows that the node
 * delays events, and only the probes show that the cause is its machine and not a storage node. See journal/work-times.md.
 */
final class WorkTimes {
    /** A time is an outlier if it exceeds both {@code ratio} times the peers' and the peers' plus {@code excessMicros}. */
    private record Threshold(double ratio, int excessMicros) {
        boolean isExceeded(double micros, double peerMicros) {
            return micros > Math.max(ratio * peerMicros, peerMicros + excessMicros);
        }
    }

    private static final Threshold SLOW_WORK = new Threshold(2.5, 10_000);
    private static final Threshold SLOW_PROBES = new Threshold(2, 3_000);

    /** A node with such appends loses its work whatever the cause is. */
    private static final Threshold SLOW_APPENDS = new Threshold(8, 500_000);

    /** Exceeds twice the window of the reported times, so that two separate stalls are no symptom. */
    private static final long MIN_OUTLIER_NANOS = Duration.ofMillis(2500).toNanos();

    private static final long MAX_OUTLIER_NANOS = Duration.ofSeconds(3).toNanos();

    /** Limits the weight of one comparison after a pause of the controller. */
    private static final long MAX_INTERVAL_NANOS = Duration.ofMillis(400).toNanos();

    /**
     * How long after its slow work a node's probes alone keep it slow. A healthy node whose round trips are a few
     * milliseconds longer than its peers' would otherwise never regain its work.
     */
    private static final long MAX_IDLE_NANOS = Duration.ofMinutes(5).toNanos();

    /** A new process compiles its code for about this long. */
    private static final Duration MIN_UPTIME = Duration.ofSeconds(20);

    /** Equal shards and partitions differ by up to this factor in their appended bytes. */
    private static final double BYTE_RATE_TOLERANCE = 1.25;

    /** For each node, the time as an outlier less the time as none, so that a symptom may be intermittent. */
    private Map<String, Long> outlierNanosByName = Map.of();

    /** When each node last had {@code SLOW_WORK} while it was appending, for {@link #MAX_IDLE_NANOS}. */
    private final Map<String, Long> slowWorkNanosByName = new HashMap<>();

    private Map<String, FailureReason> failureReasons = Map.of();
    private Multiset<String> workCounts = HashMultiset.create();
    private long comparedNanos;

    void compareNodes(
            Placement placement, List<LiveNode> nodes, Set<String> slowNames, ProbeEvidence evidence, long nowNanos) {
        long intervalNanos = Math.clamp(nowNanos - comparedNanos, 0, MAX_INTERVAL_NANOS);
        comparedNanos = nowNanos;
        Multiset<String> previousCounts = workCounts;
        workCounts = countWork(placement);
        Map<String, Long> previousNanos = outlierNanosByName;
        outlierNanosByName = new HashMap<>();
        failureReasons = new HashMap<>();
        slowWorkNanosByName.values().removeIf(nanos -> nowNanos - nanos > MAX_IDLE_NANOS);
        List<LiveNode> measured =
                nodes.stream().filter(node -> node.getReport().hasLoad()).toList();
        Map<LiveNode, Integer> roundTripMicros = new HashMap<>();
        measured.forEach(node -> roundTripMicros.put(node, evidence.findRoundTripMicros(node)));
        roundTripMicros.values().removeIf(micros -> micros == 0);
        for (LiveNode node : measured) {
            String name = node.getName();
            // New work begins with a backlog.
            if (node.hasUptime(MIN_UPTIME) && workCounts.count(name) <= previousCounts.count(name)) {
                List<LiveNode> peers = measured.stream()
                        .filter(peer -> peer.getRole() == node.getRole() && !peer.equals(node))
                        .filter(peer -> !slowNames.contains(peer.getName()) && isAppending(peer))
                        .toList();
                FailureReason reason = findOutlierReason(node, peers, roundTripMicros, slowNames.contains(name));
                long outlierNanos = Math.clamp(
                        previousNanos.getOrDefault(name, 0L) + (reason == null ? -intervalNanos : intervalNanos),
                        0,
                        MAX_OUTLIER_NANOS);
                outlierNanosByName.put(name, outlierNanos);
                if (reason != null && outlierNanos >= MIN_OUTLIER_NANOS) {
                    failureReasons.put(name, reason);
                    if (reason == FailureReason.SLOW_WORK && isAppending(node)) {
                        slowWorkNanosByName.put(name, nowNanos);
                    }
                }
            }
        }
    }

    @Nullable
    FailureReason getFailureReason(LiveNode node) {
        return failureReasons.get(node.getName());
    }

    private @Nullable FailureReason findOutlierReason(
            LiveNode node, List<LiveNode> peers, Map<LiveNode, Integer> roundTripMicros, boolean isSlow) {
        // The queues of a saturated machine are unbounded, so only a peer with as much work shows what they should be.
        List<LiveNode> comparable = SpareCapacity.isSaturated(node)
                ? peers.stream()
                        .filter(peer -> computeWorkRatio(node, peer) <= 1)
                        .toList()
                : peers;
        int appendMicros = isAppending(node) ? getAppendMicros(node) : 0;
        double peerAppendMicros = computeExpectedMicros(node, comparable, WorkTimes::getAppendMicros);
        if (SLOW_APPENDS.isExceeded(appendMicros, peerAppendMicros)) {
            return FailureReason.SLOW_APPENDS;
        }
        int probeMicros = roundTripMicros.getOrDefault(node, 0);
        double peerProbeMicros = Math.max(
                computeExpectedMicros(node, comparable, peer -> roundTripMicros.getOrDefault(peer, 0)),
                findZoneMinimum(node, roundTripMicros));
        // A stall of the whole process delays every request to it, but few of the appends that it begins itself.
        boolean isWorkSlow = SLOW_WORK.isExceeded(appendMicros, peerAppendMicros)
                || SLOW_WORK.isExceeded(probeMicros, peerProbeMicros);
        // An idle node looks faster than it would be with work, so its probes alone keep it slow.
        boolean isIdle = isSlow && !isAppending(node) && slowWorkNanosByName.containsKey(node.getName());
        return (isWorkSlow || isIdle) && SLOW_PROBES.isExceeded(probeMicros, peerProbeMicros)
                ? FailureReason.SLOW_WORK
                : null;
    }

    /** Returns the lower median of the peers' times, each scaled to the work of {@code node}, or infinity without any. */
    private double computeExpectedMicros(LiveNode node, List<LiveNode> peers, ToIntFunction<LiveNode> getMicros) {
        double[] sorted = peers.stream()
                .mapToDouble(peer -> getMicros.applyAsInt(peer) * computeWorkRatio(node, peer))
                .filter(micros -> micros > 0)
                .sorted()
                .toArray();
        return sorted.length == 0 ? Double.POSITIVE_INFINITY : sorted[(sorted.length - 1) / 2];
    }

    /** Returns how many times as much work {@code node} has as {@code peer}, and at least 1. */
    private double computeWorkRatio(LiveNode node, LiveNode peer) {
        double byteRateRatio = (double) getByteRate(node) / (double) getByteRate(peer) / BYTE_RATE_TOLERANCE;
        double countRatio = (double) workCounts.count(node.getName()) / Math.max(1, workCounts.count(peer.getName()));
        return Math.max(1, Math.max(byteRateRatio, countRatio));
    }

    /** A node without logs appends only for its storage probe. */
    private boolean isAppending(LiveNode node) {
        return workCounts.contains(node.getName()) && getAppendMicros(node) > 0;
    }

    private static int getAppendMicros(LiveNode node) {
        return node.getReport().getLoad().getAppendMicros();
    }

    private static long getByteRate(LiveNode node) {
        return Math.max(
                SpareCapacity.MIN_BUSY_BYTE_RATE, node.getReport().getLoad().getAppendedBytesPerSecond());
    }

    /** The distance of a zone lengthens the round trips of all of its nodes. */
    private static int findZoneMinimum(LiveNode node, Map<LiveNode, Integer> roundTripMicros) {
        return roundTripMicros.entrySet().stream()
                .filter(entry ->
                        !entry.getKey().equals(node) && entry.getKey().getZone().equals(node.getZone()))
                .mapToInt(Map.Entry::getValue)
                .min()
                .orElse(0);
    }

    /** Counts the partitions that each node leads or trains, and the sparse shards that it owns. */
    private static Multiset<String> countWork(Placement placement) {
        Multiset<String> counts = HashMultiset.create();
        placement.getPartitionsList().forEach(partition -> {
            counts.add(partition.getLeader());
            counts.add(partition.getWorker());
        });
        placement.getShardsList().stream()
                .limit(Math.max(0, placement.getShardsCount() - 1))
                .forEach(shard -> counts.add(shard.getOwner()));
        return counts;
    }
}
