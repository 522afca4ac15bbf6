package dev.tuvalu.cli.status;

import com.google.common.base.Strings;
import dev.tuvalu.api.v1.ClusterHealth;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.cli.local.ClusterEndpoint;
import dev.tuvalu.cli.local.LocalCluster;
import dev.tuvalu.cli.local.LocalNode;
import dev.tuvalu.cli.local.NodeProbe;
import dev.tuvalu.cli.local.NodeRole;
import dev.tuvalu.client.ClientSettings;
import dev.tuvalu.core.data.EnumNames;
import dev.tuvalu.monitoring.NodeState;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Calls all nodes at once, so that unreachable ones cost one timeout together. */
public final class StatusCollector {
    private record Target(
            String name,
            NodeRole role,
            @Nullable String zone,
            @Nullable Long pid,
            @Nullable String url) {
        NodeStatus createStatus(NodeState state, StatusResponse response) {
            return NodeStatus.summarizeResponse(name, role, zone, state, pid, url, response);
        }

        CompletableFuture<NodeStatus> reportState(NodeState state) {
            return CompletableFuture.completedFuture(createStatus(state, StatusResponse.getDefaultInstance()));
        }
    }

    private StatusCollector() {}

    /** Covers every node of {@code cluster.json}, stopped ones included. */
    public static ClusterStatus collectLocalStatus(LocalCluster cluster) throws IOException {
        ClientSettings settings = cluster.getEndpoint().createProbeSettings();
        List<LocalNode> nodes = cluster.listNodes();
        ClusterHealth health =
                NodeProbe.fetchLocalHealth(nodes, cluster.getEndpoint().createCommandSettings());
        return joinStatuses(health, nodes.stream().map(node -> fetchLocalNode(node, health, settings)));
    }

    /** Covers the nodes that the cluster expects, apart from the storage nodes, which are counted. */
    public static ClusterStatus collectRemoteStatus(ClusterEndpoint endpoint) {
        ClientSettings settings = endpoint.createProbeSettings();
        ClusterHealth health = NodeProbe.fetchHealth(endpoint.seedUrls(), endpoint.createCommandSettings());
        return joinStatuses(
                health,
                health.getNodesList().stream()
                        .filter(node -> EnumNames.parseName(NodeRole.class, node.getRole()) != NodeRole.STORAGE)
                        .map(node -> fetchRemoteNode(node, settings)));
    }

    private static ClusterStatus joinStatuses(ClusterHealth health, Stream<CompletableFuture<NodeStatus>> calls) {
        List<CompletableFuture<NodeStatus>> startedCalls = calls.toList();
        return new ClusterStatus(
                health, startedCalls.stream().map(CompletableFuture::join).toList());
    }

    private static CompletableFuture<NodeStatus> fetchLocalNode(
            LocalNode node, ClusterHealth health, ClientSettings settings) {
        if (!node.isRunning()) {
            return new Target(node.name(), node.role(), node.zone(), null, node.url()).reportState(NodeState.STOPPED);
        }
        var target = new Target(node.name(), node.role(), node.zone(), node.pid(), node.url());
        if (node.isPaused()) {
            return target.reportState(NodeState.PAUSED);
        }
        if (!NodeProbe.isListening(node)) {
            return target.reportState(NodeState.NOT_READY);
        }
        NodeState clusterState = health.getNodesList().stream()
                .filter(known -> known.getName().equals(node.name()))
                .map(known -> EnumNames.parseName(NodeState.class, known.getState()))
                .findAny()
                .orElse(NodeState.READY);
        return fetchNode(target, clusterState, settings);
    }

    private static CompletableFuture<NodeStatus> fetchRemoteNode(ClusterHealth.Node node, ClientSettings settings) {
        var target = new Target(
                node.getName(),
                EnumNames.parseName(NodeRole.class, node.getRole()),
                Strings.emptyToNull(node.getZone()),
                null,
                Strings.emptyToNull(node.getUrl()));
        NodeState state = EnumNames.parseName(NodeState.class, node.getState());
        return state == NodeState.MISSING ? target.reportState(state) : fetchNode(target, state, settings);
    }

    /** A node's own response, where it has a public listener, corrects the readiness in {@code clusterState}. */
    private static CompletableFuture<NodeStatus> fetchNode(
            Target target, NodeState clusterState, ClientSettings settings) {
        String url = target.url();
        if (url == null) {
            return target.reportState(clusterState);
        }
        return NodeProbe.fetchStatus(url, settings)
                .thenApply(response -> target.createStatus(correctState(clusterState, response.getReady()), response))
                .exceptionallyCompose(error -> {
                    NodeProbe.throwIfUnauthenticated(url, error);
                    return target.reportState(NodeState.UNREACHABLE);
                });
    }

    private static NodeState correctState(NodeState clusterState, boolean isReady) {
        if (isReady) {
            return clusterState == NodeState.NOT_READY ? NodeState.READY : clusterState;
        }
        return clusterState.isReady() ? NodeState.NOT_READY : clusterState;
    }
}
