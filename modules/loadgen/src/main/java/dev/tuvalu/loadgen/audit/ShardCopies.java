package dev.tuvalu.loadgen.audit;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.ShardStatus;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.loadgen.connection.Calls;
import dev.tuvalu.loadgen.connection.ClusterConnection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The loaded copies of every shard, the dense one included, as their nodes report them.
 *
 * @param omissions the reason for each node that is unreachable or has a copy that is still loading
 * @param loadingNodes the names of the latter
 * @param startedNodes the names of the nodes that are ready or have a copy
 */
public record ShardCopies(
        ImmutableListMultimap<Integer, Copy> byShard,
        ImmutableMap<String, String> omissions,
        ImmutableSet<String> loadingNodes,
        ImmutableSet<String> startedNodes) {
    public static final ImmutableSet<String> ROLES_WITH_SHARDS = ImmutableSet.of("trainer", "replica");
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** A call that fails sooner has not timed out. It may have used a connection from before the node's restart. */
    private static final Duration MAX_RETRIED_CALL_DURATION = Duration.ofSeconds(1);

    public record Copy(Topology.Node node, ShardStatus status) {}

    public static ShardCopies fetchCopies(ClusterConnection connection) {
        return fetchCopies(connection, ROLES_WITH_SHARDS);
    }

    public static ShardCopies fetchCopies(ClusterConnection connection, Set<String> roles) {
        List<Topology.Node> nodes = connection.getTopology().getNodesList().stream()
                .filter(node -> roles.contains(node.getRole()))
                .toList();
        var copies = ImmutableListMultimap.<Integer, Copy>builder();
        var omissions = ImmutableMap.<String, String>builder();
        var loadingNodes = ImmutableSet.<String>builder();
        var startedNodes = ImmutableSet.<String>builder();
        Maps.toMap(nodes, node -> fetchStatus(connection, node)).forEach((node, call) -> {
            try {
                List<ShardStatus> shards = listShards(Calls.waitForResult(call));
                if (node.getReady() || !shards.isEmpty()) {
                    startedNodes.add(node.getName());
                }
                for (ShardStatus shard : shards) {
                    if (shard.getState().equals("loading")) {
                        omissions.put(node.getName(), "still loading shard " + shard.getShard());
                        loadingNodes.add(node.getName());
                    } else {
                        copies.put(shard.getShard(), new Copy(node, shard));
                    }
                }
            } catch (TuvaluException error) {
                omissions.put(node.getName(), "unreachable: " + error.getMessage());
            }
        });
        return new ShardCopies(
                copies.build(), omissions.buildKeepingLast(), loadingNodes.build(), startedNodes.build());
    }

    /** Waits until only {@code ignoredNodes} are loading a shard, or until the timeout, and returns the copies then. */
    static ShardCopies waitForLoadedCopies(ClusterConnection connection, Duration timeout, List<String> ignoredNodes) {
        long startNanos = System.nanoTime();
        while (true) {
            ShardCopies copies = fetchCopies(connection);
            if (ignoredNodes.containsAll(copies.loadingNodes())
                    || System.nanoTime() - startNanos >= timeout.toNanos()) {
                return copies;
            }
            Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
        }
    }

    private static CompletableFuture<StatusResponse> fetchStatus(ClusterConnection connection, Topology.Node node) {
        long startNanos = System.nanoTime();
        return connection
                .getStatus(node)
                .exceptionallyCompose(error -> System.nanoTime() - startNanos < MAX_RETRIED_CALL_DURATION.toNanos()
                        ? connection.getStatus(node)
                        : CompletableFuture.failedFuture(error));
    }

    private static List<ShardStatus> listShards(StatusResponse status) {
        var shards = new ArrayList<>(status.getShardsList());
        if (status.hasDense()) {
            shards.add(status.getDense());
        }
        return shards;
    }
}
