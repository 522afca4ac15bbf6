package dev.tuvalu.cli.status;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.cli.local.ClusterEndpoint;
import dev.tuvalu.cli.local.LocalCluster;
import dev.tuvalu.cli.local.LocalNode;
import dev.tuvalu.cli.local.NodeProbe;
import dev.tuvalu.cli.local.NodeRole;
import dev.tuvalu.cli.status.NodeStatus.State;
import dev.tuvalu.client.ClientSettings;
import dev.tuvalu.client.NodeClient;
import dev.tuvalu.core.data.EnumNames;
import dev.tuvalu.core.runtime.EventLoop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Asks all nodes at once, so that unreachable ones cost one timeout together. */
public final class StatusCollector {
    private record Target(
            String name,
            NodeRole role,
            @Nullable Long pid,
            @Nullable String url) {
        NodeStatus createStatus(State state, StatusResponse response) {
            return NodeStatus.summarizeResponse(name, role, state, pid, url, response);
        }

        CompletableFuture<NodeStatus> reportState(State state) {
            return CompletableFuture.completedFuture(createStatus(state, StatusResponse.getDefaultInstance()));
        }
    }

    private final ClientSettings settings;

    private StatusCollector(ClusterEndpoint endpoint) {
        settings = endpoint.createSettingsBuilder().setConnectionsPerNode(1).build();
    }

    /** Covers every node of {@code cluster.json}, stopped ones included. */
    public static ClusterStatus collectLocalStatus(LocalCluster cluster) throws IOException {
        var collector = new StatusCollector(cluster.getEndpoint());
        return joinStatuses(cluster.listNodes().stream().map(collector::fetchLocalNode));
    }

    /** Covers the nodes that the controller considers alive. */
    public static ClusterStatus collectRemoteStatus(ClusterEndpoint endpoint) {
        var collector = new StatusCollector(endpoint);
        return joinStatuses(fetchTopology(endpoint).getNodesList().stream().map(collector::fetchRemoteNode));
    }

    /** Returns the topology from the first seed URL that answers. */
    public static Topology fetchTopology(ClusterEndpoint endpoint) {
        List<String> failures = new ArrayList<>();
        for (String url : endpoint.seedUrls()) {
            try (NodeClient client =
                    NodeClient.connect(url, endpoint.createSettingsBuilder().build())) {
                return client.getTopology().join();
            } catch (CompletionException e) {
                NodeProbe.throwIfUnauthenticated(url, e);
                failures.add(String.valueOf(EventLoop.unwrapFailure(e).getMessage()));
            }
        }
        throw new TuvaluException(
                ErrorCode.UNAVAILABLE, "No node returned the topology: " + String.join("; ", failures));
    }

    private static ClusterStatus joinStatuses(Stream<CompletableFuture<NodeStatus>> calls) {
        List<CompletableFuture<NodeStatus>> startedCalls = calls.toList();
        return new ClusterStatus(
                startedCalls.stream().map(CompletableFuture::join).toList());
    }

    private CompletableFuture<NodeStatus> fetchLocalNode(LocalNode node) {
        if (!node.isRunning()) {
            return new Target(node.name(), node.role(), null, node.url()).reportState(State.STOPPED);
        }
        var target = new Target(node.name(), node.role(), node.pid(), node.url());
        if (node.isPaused()) {
            return target.reportState(State.PAUSED);
        }
        return NodeProbe.isListening(node) ? fetchNode(target, State.READY) : target.reportState(State.NOT_READY);
    }

    private CompletableFuture<NodeStatus> fetchRemoteNode(Topology.Node node) {
        var target = new Target(
                node.getName(),
                EnumNames.parseName(NodeRole.class, node.getRole()),
                null,
                node.getUrl().isEmpty() ? null : node.getUrl());
        return fetchNode(target, node.getDraining() ? State.DRAINING : node.getReady() ? State.READY : State.NOT_READY);
    }

    /** A node's own answer, where it has a public listener, corrects {@code assumedState}. */
    private CompletableFuture<NodeStatus> fetchNode(Target target, State assumedState) {
        String url = target.url();
        if (url == null) {
            return target.reportState(assumedState);
        }
        return NodeProbe.fetchStatus(url, settings)
                .thenApply(response -> {
                    State reportedState = response.getReady() ? State.READY : State.NOT_READY;
                    return target.createStatus(assumedState == State.DRAINING ? assumedState : reportedState, response);
                })
                .exceptionallyCompose(error -> {
                    NodeProbe.throwIfUnauthenticated(url, error);
                    return target.reportState(State.UNREACHABLE);
                });
    }
}
