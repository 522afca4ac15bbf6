package dev.tuvalu.core.cluster;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.protobuf.Empty;
import dev.tuvalu.core.proto.Placement;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.NodeContext;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/** Finds the log writers that this node cannot reach, so that the controller can move their work. Confined to its loop. */
public final class Reachability {
    private static final Duration MIN_ROUND_INTERVAL = Duration.ofMillis(250);

    /** Lengthens the rounds of a large cluster, which bounds the pings per second. */
    private static final Duration INTERVAL_PER_WRITER = Duration.ofMillis(10);

    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final String name;
    private final EventLoop loop;
    private final Cluster cluster;
    private final Function<Placement, Stream<String>> listWriters;

    /** For each writer, the time of the oldest ping that no response has followed. */
    private final Map<String, Long> pendingSinceNanos = new TreeMap<>();

    /** Creates a monitor of the nodes that {@code listWriters} selects. */
    public Reachability(NodeContext context, Cluster cluster, Function<Placement, Stream<String>> listWriters) {
        this.name = context.name();
        this.loop = context.controlLoop();
        this.cluster = cluster;
        this.listWriters = listWriters;
    }

    public void start() {
        loop.execute(this::pingWriters);
    }

    public List<String> listUnreachableNodes() {
        return List.copyOf(
                Maps.filterValues(pendingSinceNanos, sinceNanos -> loop.getNanos() - sinceNanos > TIMEOUT.toNanos())
                        .keySet());
    }

    private void pingWriters() {
        ClusterView view = cluster.getView();
        List<String> writers = listWriters
                .apply(view.getPlacement())
                .filter(writer -> !writer.equals(name) && view.findMember(writer) != null)
                .distinct()
                .toList();
        pendingSinceNanos.keySet().retainAll(writers);
        for (String writer : writers) {
            pendingSinceNanos.putIfAbsent(writer, loop.getNanos());
            loop.onComplete(
                    cluster.call(writer, Cluster.PING, Empty.getDefaultInstance(), TIMEOUT),
                    _ -> pendingSinceNanos.remove(writer),
                    _ -> {});
        }
        loop.schedule(
                Comparators.max(MIN_ROUND_INTERVAL, INTERVAL_PER_WRITER.multipliedBy(writers.size())),
                this::pingWriters);
    }
}
