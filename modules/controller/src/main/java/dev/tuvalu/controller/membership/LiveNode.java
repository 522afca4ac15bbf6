package dev.tuvalu.controller.membership;

import dev.tuvalu.controller.proto.HeartbeatRequest;
import dev.tuvalu.controller.proto.ProbeReport;
import dev.tuvalu.core.cluster.Zones;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.NodeReport;
import dev.tuvalu.core.proto.Role;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;

/** What the planners know about one live node. Instances are compared by identity. */
public final class LiveNode {
    /** In every state but the first, the placement lists the node as slow. */
    public enum Health {
        HEALTHY,
        /** It has a symptom but makes progress, or is on probation. */
        SLOW,
        /** It makes no progress, so even a slow node may take its work. */
        BLOCKED,
        /** It has been blocked for {@code controller.replica_grace}, so it also loses its copies. */
        CUT_OFF
    }

    /** The states of a node's copy of a shard, from worst to best. */
    public enum CopyState {
        /** It is not loaded, is blocked by the disk, or is a replica's copy whose lag exceeds {@code serving.max_lag}. */
        UNUSABLE,
        /** It is usable now, but has stopped taking steps, or its node {@linkplain #isDegraded is degraded}. */
        DEGRADED,
        USABLE
    }

    private final Member member;
    private final NodeReport report;
    private final Duration uptime;
    private final BitSet loadedShards = new BitSet();
    private final List<ProbeReport> probeReports;
    private final List<ProbeReport> linkReports;
    private final int loopStallHeartbeats;
    private final long controllerOutageMillis;
    private final long controllerOutageAgeMillis;
    private final boolean hasLaggedRecently;
    private final boolean hasRecentHeartbeat;
    private Health health = Health.HEALTHY;
    private boolean isCutOffFromTrainers;
    private boolean hasSlowWork;
    private boolean hasBrokenLinks;

    /** Creates a node that has sent heartbeats without a timeout or a restart for {@code uptime}. */
    public LiveNode(
            HeartbeatRequest heartbeat, Duration uptime, boolean hasLaggedRecently, boolean hasRecentHeartbeat) {
        this.member = heartbeat.getMember();
        this.report = heartbeat.getReport();
        this.probeReports = heartbeat.getProbeReportsList();
        this.linkReports = heartbeat.getLinkReportsList();
        this.loopStallHeartbeats = heartbeat.getLoopStallHeartbeats();
        this.controllerOutageMillis = heartbeat.getControllerOutageMillis();
        this.controllerOutageAgeMillis = heartbeat.getControllerOutageAgeMillis();
        this.hasLaggedRecently = hasLaggedRecently;
        this.hasRecentHeartbeat = hasRecentHeartbeat;
        this.uptime = uptime;
        report.getLoadedShardsList().forEach(loadedShards::set);
    }

    public Member getMember() {
        return member;
    }

    public NodeReport getReport() {
        return report;
    }

    public String getName() {
        return member.getName();
    }

    public boolean isScorer() {
        return member.getScorer();
    }

    public Role getRole() {
        return member.getRole();
    }

    public List<ProbeReport> getProbeReports() {
        return probeReports;
    }

    public List<ProbeReport> getLinkReports() {
        return linkReports;
    }

    public int getLoopStallHeartbeats() {
        return loopStallHeartbeats;
    }

    public long getControllerOutageMillis() {
        return controllerOutageMillis;
    }

    public long getControllerOutageAgeMillis() {
        return controllerOutageAgeMillis;
    }

    public boolean isSlow() {
        return health != Health.HEALTHY;
    }

    public Health getHealth() {
        return health;
    }

    public void setHealth(Health health) {
        this.health = health;
    }

    public void setCutOffFromTrainers(boolean isCutOffFromTrainers) {
        this.isCutOffFromTrainers = isCutOffFromTrainers;
    }

    /** Returns whether the node responds to most observers, but has been cut off from ingest nodes or trainers for about a second. */
    public boolean hasBrokenLinks() {
        return hasBrokenLinks;
    }

    public void setBrokenLinks(boolean hasBrokenLinks) {
        this.hasBrokenLinks = hasBrokenLinks;
    }

    /** Returns whether the node's work has taken much longer than its peers' for seconds, and still does. */
    public boolean hasSlowWork() {
        return hasSlowWork;
    }

    public void setSlowWork(boolean hasSlowWork) {
        this.hasSlowWork = hasSlowWork;
    }

    /** Returns whether the node's copies are likely to fall behind, because of its disk or its links. */
    public boolean isDegraded() {
        return report.getDiskFailing() || isCutOffFromTrainers;
    }

    /** Returns whether the node has loaded its copies, has recovered its logs, and keeps up with the owners. */
    public boolean isCurrent() {
        return report.getReady() && !hasLaggedRecently;
    }

    public boolean hasCurrentCopy(int shard) {
        return hasLoaded(shard) && !report.getLaggingShardsList().contains(shard);
    }

    /** A trainer's lagging copy is usable, because a takeover replays the missing steps from the log. */
    public CopyState getCopyState(int shard) {
        boolean isUsable = getRole() == Role.REPLICA
                ? hasCurrentCopy(shard)
                : hasLoaded(shard) && !report.getDiskBlockedShardsList().contains(shard);
        if (!isUsable) {
            return CopyState.UNUSABLE;
        }
        boolean isInterrupted = health.compareTo(Health.BLOCKED) >= 0
                || report.getDelayedShardsList().contains(shard)
                || (getRole() == Role.REPLICA && member.getStopping());
        return isDegraded() || isInterrupted ? CopyState.DEGRADED : CopyState.USABLE;
    }

    /**
     * Returns whether none of {@code successors} can replace this node's copy of {@code shard}. A degraded copy replaces no
     * other degraded one, because that may be the first to recover, unless that takes space on the failing disk of a staying node.
     */
    public boolean hasRequiredCopy(int shard, List<LiveNode> successors) {
        CopyState state = getCopyState(shard);
        boolean needsDiskSpace = report.getDiskFailing() && !member.getDraining();
        CopyState minState = state == CopyState.UNUSABLE || needsDiskSpace ? state : CopyState.USABLE;
        return successors.stream().allMatch(other -> other.getCopyState(shard).compareTo(minState) < 0);
    }

    public boolean hasRecentHeartbeat() {
        return hasRecentHeartbeat;
    }

    public boolean hasUptime(Duration minUptime) {
        return uptime.compareTo(minUptime) >= 0;
    }

    public boolean isStorageStalled(Duration timeout) {
        return report.getStorageStallMillis() > timeout.toMillis();
    }

    /** Returns whether the node is neither blocked nor cut off from the storage nodes. */
    public boolean canWriteLogs(Duration stallTimeout) {
        return health.compareTo(Health.BLOCKED) < 0
                && !report.getStorageProbePending()
                && !isStorageStalled(stallTimeout);
    }

    public boolean hasLoaded(int shard) {
        return loadedShards.get(shard);
    }

    public String getZone() {
        return member.getZone();
    }

    /** Returns how many failure domains, of machine and zone, both nodes are in. */
    public int countSharedDomains(LiveNode other) {
        return (member.getMachine().equals(other.member.getMachine()) ? 1 : 0)
                + (Zones.isSameZone(getZone(), other.getZone()) ? 1 : 0);
    }
}
