package dev.tuvalu.controller;

import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.NodeReport;
import java.time.Duration;
import java.util.BitSet;

/** What the planners know about one live node. Instances are compared by identity. */
final class LiveNode {
    private final Member member;
    private final NodeReport report;
    private final Duration uptime;
    private final BitSet loadedShards = new BitSet();
    private boolean slow;
    boolean cutOff;

    /** Creates a node that has sent heartbeats without a timeout or a restart for {@code uptime}. */
    LiveNode(Member member, NodeReport report, Duration uptime) {
        this.member = member;
        this.report = report;
        this.uptime = uptime;
        report.getLoadedShardsList().forEach(loadedShards::set);
    }

    Member getMember() {
        return member;
    }

    NodeReport getReport() {
        return report;
    }

    String getName() {
        return member.getName();
    }

    boolean isScorer() {
        return member.getScorer();
    }

    boolean isSlow() {
        return slow || cutOff;
    }

    void setSlow(boolean slow) {
        this.slow = slow;
    }

    boolean hasUptime(Duration minUptime) {
        return uptime.compareTo(minUptime) >= 0;
    }

    boolean isStorageStalled(Duration timeout) {
        return report.getStorageStallMillis() > timeout.toMillis();
    }

    boolean hasLoaded(int shard) {
        return loadedShards.get(shard);
    }

    boolean sharesMachine(LiveNode other) {
        return member.getMachine().equals(other.member.getMachine());
    }
}
