package dev.tuvalu.controller.membership;

import dev.tuvalu.controller.ControllerSettings;
import dev.tuvalu.controller.proto.HeartbeatRequest;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.NodeReport;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.proto.Role;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * One controller's view of which nodes are alive.
 *
 * <p>The time without a heartbeat counts only while the controller can observe: not while it is paused, and not while heartbeats arrive
 * from at most half of the voters, which are the nodes other than replicas. If that lasts for the startup grace
 * although heartbeats arrive from most controllers and from some other node, the timed-out nodes have really failed.
 *
 * <p>Nodes return one by one after an outage. So after its start, and after heartbeats from only a minority for a
 * failure timeout, the view is unreliable until every member is back or a majority has been back for the startup grace.
 */
public final class LivenessTracker {
    private static final class NodeState {
        HeartbeatRequest heartbeat;
        long lastHeartbeatNanos;
        long aliveSinceNanos;
        long laggingUntilNanos;
        boolean alive;

        NodeState(HeartbeatRequest heartbeat) {
            this.heartbeat = heartbeat;
        }

        Role getRole() {
            return heartbeat.getMember().getRole();
        }
    }

    private final ControllerSettings settings;
    private final int controllerCount;
    private final Map<String, NodeState> nodes = new TreeMap<>();
    private long updatedAtNanos;
    private long observingSinceNanos;
    private long minoritySinceNanos;
    private long connectedAtNanos;
    private long outageAtNanos;
    private boolean awaitingMembers = true;
    private boolean reliable;
    private boolean changed;

    public LivenessTracker(ControllerSettings settings, int controllerCount, long nowNanos) {
        this.settings = settings;
        this.controllerCount = controllerCount;
        this.updatedAtNanos = nowNanos;
        this.observingSinceNanos = nowNanos;
        this.minoritySinceNanos = nowNanos;
        this.connectedAtNanos = nowNanos;
        this.outageAtNanos = nowNanos;
    }

    public void recordHeartbeat(HeartbeatRequest heartbeat, long nowNanos) {
        NodeState node = nodes.computeIfAbsent(heartbeat.getMember().getName(), _ -> new NodeState(heartbeat));
        boolean isRestart = heartbeat.getIncarnation() != node.heartbeat.getIncarnation();
        if (!isRestart && heartbeat.getSequence() < node.heartbeat.getSequence()) {
            return;
        }
        if (isRestart || !node.alive) {
            node.aliveSinceNanos = nowNanos;
            node.laggingUntilNanos = nowNanos;
        }
        if (heartbeat.getReport().getLaggingShardsCount() > 0) {
            node.laggingUntilNanos = nowNanos + settings.stableDelay().toNanos();
        }
        changed = changed
                || !node.alive
                || !heartbeat.getMember().equals(node.heartbeat.getMember())
                || !removeMeasurements(heartbeat.getReport()).equals(removeMeasurements(node.heartbeat.getReport()));
        node.heartbeat = heartbeat;
        node.lastHeartbeatNanos = nowNanos;
        node.alive = true;
    }

    /** Applies the timeouts. Must be called several times per failure timeout; a longer gap counts as a pause. */
    public void expireNodes(Placement placement, long nowNanos) {
        boolean wasPaused =
                nowNanos - updatedAtNanos > settings.failureTimeout().toNanos() / 2;
        updatedAtNanos = nowNanos;
        boolean connected = updateConnectivity(placement);
        boolean canObserve = connected && !wasPaused;
        if (!canObserve) {
            observingSinceNanos = nowNanos;
        }
        for (NodeState node : nodes.values()) {
            if (node.alive && hasTimedOut(node.lastHeartbeatNanos, settings.getTimeout(node.getRole()))) {
                node.alive = false;
                changed = true;
            }
        }
        Duration retention = settings.replicaGrace().plus(settings.startupGrace());
        nodes.values().removeIf(node -> !node.alive && hasTimedOut(node.lastHeartbeatNanos, retention));
        reliable = canObserve && !awaitingMembers;
    }

    /** Returns whether a placement may be based on this view. */
    public boolean isReliable() {
        return reliable;
    }

    /** Returns whether a node has joined, failed or changed its report since the previous call. */
    public boolean consumeChange() {
        boolean wasChanged = changed;
        changed = false;
        return wasChanged;
    }

    public List<LiveNode> listLiveNodes() {
        return nodes.values().stream()
                .filter(node -> node.alive)
                .map(node -> new LiveNode(
                        node.heartbeat,
                        Duration.ofNanos(updatedAtNanos - node.aliveSinceNanos),
                        node.laggingUntilNanos - updatedAtNanos > 0,
                        isRecent(node)))
                .toList();
    }

    /** Returns whether the node is not alive, but its last heartbeat is within the replica grace. */
    public boolean isExpectedBack(String name) {
        NodeState node = nodes.get(name);
        return node == null
                ? updatedAtNanos - outageAtNanos <= settings.replicaGrace().toNanos()
                : !node.alive && !hasTimedOut(node.lastHeartbeatNanos, settings.replicaGrace());
    }

    /** Returns whether most voters know {@code placementVersion} and get no response from an acting controller. */
    public boolean hasControllerTimedOut(long placementVersion) {
        List<NodeState> voters = listRecentVoters();
        long voteCount = voters.stream()
                .filter(node -> votesForTakeover(node, placementVersion))
                .count();
        return 2 * voteCount > voters.size();
    }

    /**
     * Returns whether this controller reaches more ingest nodes and trainers than the acting one, or as many and more replicas.
     * That pair of numbers only rises, so no two alternate.
     */
    public boolean reachesMoreNodes(Placement placement) {
        long writerGain = computeGain(placement, Set.of(Role.INGEST, Role.TRAINER));
        return writerGain > 0 || (writerGain == 0 && computeGain(placement, Set.of(Role.REPLICA)) > 0);
    }

    /** Counts the nodes that vote against the acting controller and that it has omitted, less its members that are overdue here. */
    private long computeGain(Placement placement, Set<Role> roles) {
        long omittedCount = nodes.values().stream()
                .filter(node -> roles.contains(node.getRole())
                        && isRecent(node)
                        && votesForTakeover(node, placement.getVersion()))
                .filter(node -> placement.getMembersList().stream()
                        .noneMatch(member -> member.getName()
                                .equals(node.heartbeat.getMember().getName())))
                .count();
        return omittedCount
                - placement.getMembersList().stream()
                        .filter(member -> roles.contains(member.getRole()) && !isRecent(member))
                        .count();
    }

    private static boolean votesForTakeover(NodeState node, long placementVersion) {
        return node.heartbeat.getControllerTimedOut() && node.heartbeat.getPlacementVersion() >= placementVersion;
    }

    /** Returns whether the timeout of a node means that the node, and not this controller, has failed. */
    private boolean updateConnectivity(Placement placement) {
        List<NodeState> voters = listRecentVoters();
        long overdueCount = placement.getMembersList().stream()
                .filter(member -> member.getRole() != Role.REPLICA && !isRecent(member))
                .count();
        long coordinatorCount = voters.stream()
                .filter(node -> node.getRole() == Role.COORDINATOR)
                .count();
        boolean hasMajority = voters.size() > overdueCount;
        if (hasMajority
                || 2 * coordinatorCount <= controllerCount
                || nodes.values().stream().noneMatch(node -> node.getRole() != Role.COORDINATOR && isRecent(node))) {
            minoritySinceNanos = updatedAtNanos;
        }
        boolean hasMajorityFailed = hasElapsed(minoritySinceNanos, settings.startupGrace());
        boolean connected = hasMajority || hasMajorityFailed;
        if (connected) {
            connectedAtNanos = updatedAtNanos;
        } else if (hasElapsed(connectedAtNanos, settings.failureTimeout())) {
            outageAtNanos = updatedAtNanos;
            awaitingMembers = true;
        }
        awaitingMembers = awaitingMembers
                && !hasMajorityFailed
                && !hasElapsed(outageAtNanos, settings.startupGrace())
                && !placement.getMembersList().stream().allMatch(this::isRecent);
        return connected;
    }

    private static NodeReport removeMeasurements(NodeReport report) {
        return report.toBuilder()
                .clearReceivedEvents()
                .clearLoad()
                .clearDiskWaitPercent()
                .clearDiskServiceMicros()
                .build();
    }

    private List<NodeState> listRecentVoters() {
        return nodes.values().stream()
                .filter(node -> node.getRole() != Role.REPLICA && isRecent(node))
                .toList();
    }

    private boolean isRecent(Member member) {
        NodeState node = nodes.get(member.getName());
        return node != null && isRecent(node);
    }

    /** Uses half the timeout, so that a controller notices its own isolation before any node expires. */
    private boolean isRecent(NodeState node) {
        return updatedAtNanos - node.lastHeartbeatNanos
                <= settings.getTimeout(node.getRole()).toNanos() / 2;
    }

    private boolean hasTimedOut(long lastHeartbeatNanos, Duration duration) {
        return hasElapsed(lastHeartbeatNanos, duration) && hasElapsed(observingSinceNanos, duration);
    }

    private boolean hasElapsed(long sinceNanos, Duration duration) {
        return updatedAtNanos - sinceNanos > duration.toNanos();
    }
}
