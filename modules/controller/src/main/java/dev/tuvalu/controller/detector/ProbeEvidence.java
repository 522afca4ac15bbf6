package dev.tuvalu.controller.detector;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.math.Quantiles;
import com.google.common.math.Stats;
import dev.tuvalu.controller.membership.LiveNode;
import dev.tuvalu.controller.proto.ProbeReport;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.proto.ShardAssignment;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * The latest probe reports of all live nodes. A symptom needs several observers, so a faulty one accuses nobody. Each limit
 * rises with the same measure on the other links, so a cluster that is evenly slow, loaded or lossy has no outlier.
 */
final class ProbeEvidence {
    private static final int BASELINE_FACTOR = 2;

    /** With 2% loss, a node's links have about 12 losses in a window, apart from those with its worst peer. */
    private static final int MIN_LOSS_COUNT = 5;

    private record Link(LiveNode observer, LiveNode subject, ProbeReport report) {
        LiveNode getPeer(LiveNode node) {
            return node.equals(subject) ? observer : subject;
        }

        int countTimeouts() {
            return report.getWaitTicks() / PeerProber.BROKEN_LINK_TICKS;
        }

        Stream<LiveNode> streamNodes() {
            return Stream.of(subject, observer);
        }
    }

    private final List<Link> links = new ArrayList<>();

    /** Links without an observer, on which data has failed. They are no sample of a node's links, so no average has them. */
    private final List<Link> failedLinks = new ArrayList<>();

    private final Map<String, LiveNode> nodesByName;
    private final long replicaCount;

    /** The links of each node, in both directions, apart from those whose peer is an outlier. */
    private final ListMultimap<LiveNode, Link> linksByNode = ArrayListMultimap.create();

    private final Set<String> outlierNames;

    /** The reports by and about the previous {@code outlierNames} say nothing about other nodes. */
    ProbeEvidence(List<LiveNode> nodes, Set<String> outlierNames) {
        this.outlierNames = outlierNames;
        nodesByName = Maps.uniqueIndex(nodes, LiveNode::getName);
        replicaCount =
                nodes.stream().filter(node -> node.getRole() == Role.REPLICA).count();
        for (LiveNode observer : nodes) {
            for (ProbeReport report : observer.getLinkReports()) {
                LiveNode subject = nodesByName.get(report.getSubject());
                if (subject != null) {
                    failedLinks.add(new Link(observer, subject, report));
                }
            }
            for (ProbeReport report : observer.getProbeReports()) {
                LiveNode subject = nodesByName.get(report.getSubject());
                if (subject != null) {
                    var link = new Link(observer, subject, report);
                    links.add(link);
                    link.streamNodes()
                            .filter(node -> !isOutlier(link.getPeer(node)))
                            .forEach(node -> linksByNode.put(node, link));
                }
            }
        }
    }

    boolean isUnresponsive(LiveNode node) {
        int excessTicks = findMajorityValue(node, ProbeReport::getWaitTicks) - PeerProber.SUSPICION_TICKS;
        return findMajorityValue(node, report -> report.getFailed() ? 1 : 0) > 0
                || (excessTicks >= 0
                        && excessTicks
                                >= computeAllowance(node, ProbeReport::getMaxWaitTicks, Quantiles.median()::compute));
    }

    /**
     * Returns whether most replicas, or most holders of any shard, cannot reach the node. A holder counts only if it reaches every
     * other trainer, because one that is itself cut off would accuse each owner of its shard in turn.
     */
    boolean isCutOffFromReplicas(LiveNode node, Placement placement) {
        List<Link> broken = failedLinks.stream()
                .filter(link -> link.subject().equals(node)
                        && link.observer().getRole() == Role.REPLICA
                        && link.countTimeouts() > 0)
                .toList();
        List<Link> soleFailures =
                broken.stream().filter(this::isObserversOnlyFailure).toList();
        return isBrokenMajority(broken, replicaCount)
                || (!soleFailures.isEmpty()
                        && placement.getShardsList().stream().anyMatch(shard -> hasMostHolders(shard, soleFailures)));
    }

    /** Returns whether the node cannot reach two trainers that send heartbeats, so that a failover may not help it. */
    boolean isCutOffFromTrainers(LiveNode node) {
        return node.getLinkReports().stream()
                        .filter(report -> report.getWaitTicks() >= PeerProber.BROKEN_LINK_TICKS)
                        .map(report -> nodesByName.get(report.getSubject()))
                        .filter(subject -> subject != null
                                && subject.getRole() == Role.TRAINER
                                && subject.hasRecentHeartbeat()
                                && !isOutlier(subject))
                        .count()
                >= 2;
    }

    private boolean isObserversOnlyFailure(Link link) {
        return link.observer().getLinkReports().stream()
                        .filter(report -> report.getWaitTicks() >= PeerProber.SUSPICION_TICKS
                                && nodesByName.containsKey(report.getSubject()))
                        .count()
                == 1;
    }

    private boolean hasMostHolders(ShardAssignment shard, List<Link> broken) {
        Set<LiveNode> holders = shard.getReplicasList().stream()
                .flatMap(name -> Stream.ofNullable(nodesByName.get(name)))
                .filter(replica -> !replica.isScorer())
                .collect(ImmutableSet.toImmutableSet());
        return isBrokenMajority(
                broken.stream()
                        .filter(link -> holders.contains(link.observer()))
                        .toList(),
                holders.size());
    }

    /** As in {@link #findCutOffNodes}, a single link must wait twice as long. */
    private static boolean isBrokenMajority(List<Link> broken, long observerCount) {
        return 2L * broken.size() > observerCount
                && broken.stream().mapToInt(Link::countTimeouts).sum() >= 2;
    }

    /** Returns whether the node's observers wait for it during most of the time. */
    boolean isLate(LiveNode node) {
        int excessTicks = findMajorityValue(node, ProbeReport::getLateTicks) - PeerProber.SHORT_WINDOW_TICKS / 2;
        return excessTicks > 0 && excessTicks > computeAllowance(node, ProbeReport::getLateTicks, Stats::meanOf);
    }

    /** Returns the time that most of the node's observers have measured at least, or 0 without such a measurement. */
    int findRoundTripMicros(LiveNode node) {
        return findMajorityValue(node, ProbeReport::getRoundTripMicros);
    }

    boolean isLossy(LiveNode node) {
        Multiset<LiveNode> lossesByPeer = HashMultiset.create();
        linksByNode
                .get(node)
                .forEach(link ->
                        lossesByPeer.add(link.getPeer(node), link.report().getLossCount()));
        int worstPeerCount = lossesByPeer.entrySet().stream()
                .mapToInt(Multiset.Entry::getCount)
                .max()
                .orElse(0);
        int excessCount = lossesByPeer.size() - worstPeerCount - MIN_LOSS_COUNT;
        // Small counts vary more than times do, so the allowance is doubled.
        return excessCount >= 0
                && excessCount
                        >= 2
                                * linksByNode.get(node).size()
                                * computeAllowance(node, ProbeReport::getLossCount, Stats::meanOf);
    }

    /** Returns ingest nodes and trainers among the {@code candidates}, without which the others reach each other. */
    List<LiveNode> findCutOffNodes(Set<LiveNode> candidates, Predicate<LiveNode> isPreferred) {
        List<Link> waiting = new ArrayList<>(links);
        waiting.addAll(failedLinks);
        waiting.removeIf(link -> link.report().getWaitTicks() < PeerProber.SUSPICION_TICKS
                || !link.streamNodes()
                        .allMatch(node -> candidates.contains(node)
                                && node.hasRecentHeartbeat()
                                && (node.getRole() == Role.INGEST || node.getRole() == Role.TRAINER)));
        List<LiveNode> cutOffNodes = new ArrayList<>();
        // A single link must wait twice as long, which exceeds three consecutive retransmissions.
        while (waiting.stream().mapToInt(Link::countTimeouts).sum() >= 2) {
            List<LiveNode> ends = waiting.stream().flatMap(Link::streamNodes).toList();
            LiveNode worst = Collections.max(
                    ends,
                    Comparator.<LiveNode>comparingInt(HashMultiset.create(ends)::count)
                            .thenComparing(isPreferred::test));
            cutOffNodes.add(worst);
            waiting.removeIf(link -> link.streamNodes().anyMatch(worst::equals));
        }
        return cutOffNodes;
    }

    List<String> describeLinks(LiveNode node) {
        return Stream.concat(
                        linksByNode.get(node).stream(),
                        failedLinks.stream().filter(link -> link.streamNodes().anyMatch(node::equals)))
                .map(link -> "%s>%s wait=%d late=%d losses=%d"
                        .formatted(
                                link.observer().getName(),
                                link.subject().getName(),
                                link.report().getWaitTicks(),
                                link.report().getLateTicks(),
                                link.report().getLossCount()))
                .toList();
    }

    /** Returns the highest value that most of the node's observers, and at least two, have reached. */
    private int findMajorityValue(LiveNode node, ToIntFunction<ProbeReport> measure) {
        int[] values = linksByNode.get(node).stream()
                .filter(link -> link.subject().equals(node))
                .map(Link::report)
                .mapToInt(measure)
                .sorted()
                .toArray();
        return values.length < 2 ? 0 : values[(values.length - 1) / 2];
    }

    /** Returns a multiple of the other links' average: of all, or of those to the node's role, whichever is higher. */
    private double computeAllowance(
            LiveNode node, ToIntFunction<ProbeReport> measure, ToDoubleFunction<int[]> average) {
        List<Link> others = links.stream()
                .filter(link -> link.streamNodes().noneMatch(end -> end.equals(node) || isOutlier(end)))
                .toList();
        return BASELINE_FACTOR
                * Stream.of(
                                others.stream(),
                                others.stream().filter(link -> link.subject().getRole() == node.getRole()))
                        .map(selected ->
                                selected.map(Link::report).mapToInt(measure).toArray())
                        .filter(values -> values.length > 0)
                        .mapToDouble(average)
                        .max()
                        .orElse(0);
    }

    private boolean isOutlier(LiveNode node) {
        return outlierNames.contains(node.getName());
    }
}
