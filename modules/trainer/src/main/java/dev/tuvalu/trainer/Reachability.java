package dev.tuvalu.trainer;

import com.google.protobuf.Empty;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.runtime.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Finds the log writers that this trainer's workers cannot reach, for the controller. Runs on the control loop. */
final class Reachability {
    private static final Duration PING_TIMEOUT = Duration.ofMillis(500);
    private static final Duration PING_INTERVAL = Duration.ofMillis(100);
    private static final long UNREACHABLE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final EventLoop loop;
    private final Cluster cluster;
    private final Map<String, Long> suspectedSinceNanos = new TreeMap<>();

    Reachability(EventLoop loop, Cluster cluster) {
        this.loop = loop;
        this.cluster = cluster;
    }

    /** Pings a node whose call failed, until it answers or leaves the placement. Thread-safe. */
    void suspectNode(String node) {
        loop.execute(() -> {
            if (suspectedSinceNanos.putIfAbsent(node, loop.getNanos()) == null) {
                pingNode(node);
            }
        });
    }

    List<String> listUnreachableNodes() {
        return suspectedSinceNanos.entrySet().stream()
                .filter(entry -> loop.getNanos() - entry.getValue() > UNREACHABLE_NANOS)
                .map(Map.Entry::getKey)
                .toList();
    }

    private void pingNode(String node) {
        if (cluster.getView().findMember(node) == null) {
            suspectedSinceNanos.remove(node);
            return;
        }
        loop.onComplete(
                cluster.call(node, Cluster.PING, Empty.getDefaultInstance(), PING_TIMEOUT),
                response -> suspectedSinceNanos.remove(node),
                error -> loop.schedule(PING_INTERVAL, () -> pingNode(node)));
    }
}
