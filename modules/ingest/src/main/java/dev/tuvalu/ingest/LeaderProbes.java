package dev.tuvalu.ingest;

import com.google.protobuf.Empty;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.proto.PartitionAssignment;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.NodeContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * Finds the leaders that this node cannot reach, so that the controller can move their partitions. It uses a call of
 * its own, because a failed batch does not tell a broken link from a leader that is still recovering. Runs on the
 * control loop; {@link #listUnreachableLeaders} is thread-safe.
 */
final class LeaderProbes {
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(250);
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);

    private final String nodeName;
    private final EventLoop loop;
    private final Cluster cluster;
    private final Map<String, Long> lastResponseNanos = new TreeMap<>();
    private final NavigableSet<String> unreachableLeaders = new ConcurrentSkipListSet<>();

    LeaderProbes(NodeContext context, Cluster cluster) {
        this.nodeName = context.name();
        this.loop = context.controlLoop();
        this.cluster = cluster;
    }

    List<String> listUnreachableLeaders() {
        return List.copyOf(unreachableLeaders);
    }

    /** Probes every leader now and after each interval. */
    void probeLeaders() {
        List<String> leaders = cluster.getView().getPlacement().getPartitionsList().stream()
                .map(PartitionAssignment::getLeader)
                .filter(leader -> !leader.isEmpty() && !leader.equals(nodeName))
                .distinct()
                .toList();
        lastResponseNanos.keySet().retainAll(leaders);
        unreachableLeaders.retainAll(leaders);
        for (String leader : leaders) {
            lastResponseNanos.putIfAbsent(leader, loop.getNanos());
            loop.onComplete(
                    cluster.call(leader, LeaderMethods.PROBE, Empty.getDefaultInstance(), PROBE_TIMEOUT),
                    _ -> recordResponse(leader),
                    _ -> recordFailure(leader));
        }
        loop.schedule(PROBE_INTERVAL, this::probeLeaders);
    }

    private void recordResponse(String leader) {
        lastResponseNanos.replace(leader, loop.getNanos());
        unreachableLeaders.remove(leader);
    }

    private void recordFailure(String leader) {
        long nowNanos = loop.getNanos();
        if (nowNanos - lastResponseNanos.getOrDefault(leader, nowNanos) > PROBE_TIMEOUT.toNanos()) {
            unreachableLeaders.add(leader);
        }
    }
}
