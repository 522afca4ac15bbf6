package dev.tuvalu.controller;

import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import dev.tuvalu.controller.proto.HeartbeatRequest;
import dev.tuvalu.core.cluster.PeerHealth;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Role;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares the delay that each node reports with those of the other nodes of its role. Scorers count as a role. */
final class SlowNodeDetector {
    private static final Logger LOGGER = LoggerFactory.getLogger(SlowNodeDetector.class);

    /** Machines that need a longer failure timeout also have larger delays while they are healthy. */
    private static final int FAILURE_TIMEOUT_PER_EXCESS_DELAY = 60;

    private record PeerGroup(Role role, boolean isScorer) {
        PeerGroup(Member member) {
            this(member.getRole(), member.getScorer());
        }
    }

    private final Duration minExcessDelay;
    private final Map<PeerGroup, PeerHealth<String>> healthByGroup = new HashMap<>();
    private Set<String> slowNames = Set.of();

    SlowNodeDetector(Duration failureTimeout) {
        this.minExcessDelay = failureTimeout.dividedBy(FAILURE_TIMEOUT_PER_EXCESS_DELAY);
    }

    /** A node that is not ready may be compiling or loading, which says nothing about its machine. */
    void recordHeartbeat(HeartbeatRequest heartbeat, long nowNanos) {
        if (heartbeat.getReport().getReady()) {
            Member member = heartbeat.getMember();
            getHealth(new PeerGroup(member)).recordDelay(member.getName(), heartbeat.getDelayNanos(), nowNanos);
        }
    }

    /** Returns the names of the slow nodes among the live {@code nodes}. */
    Set<String> findSlowNodes(List<LiveNode> nodes, long nowNanos) {
        var found = new TreeSet<String>();
        Multimaps.index(nodes, node -> new PeerGroup(node.getMember())).asMap().forEach((group, peers) -> {
            PeerHealth<String> health = getHealth(group);
            for (String name : health.updateQuarantines(
                    peers.stream().map(LiveNode::getName).toList(), nowNanos)) {
                found.add(name);
                if (!slowNames.contains(name)) {
                    LOGGER.warn(
                            "Node {} is much slower than its peers, and loses its work: delay={} ms",
                            name,
                            health.getDelay(name).toMillis());
                }
            }
        });
        Sets.difference(slowNames, found).forEach(name -> LOGGER.info("Node {} no longer counts as slow", name));
        slowNames = found;
        return found;
    }

    boolean isOutlier(String name) {
        return healthByGroup.values().stream().anyMatch(health -> health.isOutlier(name));
    }

    private PeerHealth<String> getHealth(PeerGroup group) {
        return healthByGroup.computeIfAbsent(group, _ -> new PeerHealth<>(minExcessDelay));
    }
}
