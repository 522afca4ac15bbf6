package dev.tuvalu.loadgen.connection;

import dev.tuvalu.api.v1.DigestRequest;
import dev.tuvalu.api.v1.DigestResponse;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.client.CallListener;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Calls with a node parameter make one attempt on that node. The others route, retry and fail over. */
public interface ClusterConnection {
    /** Returns the latest known topology, without a call. */
    Topology getTopology();

    /** Returns the batch's token. */
    CompletableFuture<String> sendEvents(SendEventsRequest request, CallListener listener);

    CompletableFuture<String> createBarrier();

    default CompletableFuture<ScoreResponse> scoreCandidates(ScoreRequest request) {
        return scoreCandidates(request, CallListener.NONE);
    }

    CompletableFuture<ScoreResponse> scoreCandidates(ScoreRequest request, CallListener listener);

    CompletableFuture<ScoreResponse> scoreCandidates(Topology.Node node, ScoreRequest request);

    CompletableFuture<RowsResponse> getRows(RowsRequest request);

    CompletableFuture<RowsResponse> getRows(Topology.Node node, RowsRequest request);

    CompletableFuture<StatusResponse> getStatus(Topology.Node node);

    CompletableFuture<DigestResponse> getDigest(Topology.Node node, DigestRequest request);

    /** Returns the node's metrics in the Prometheus text format. */
    CompletableFuture<String> getMetrics(Topology.Node node);

    /** Returns the ready nodes of a role. */
    default List<Topology.Node> listReadyNodes(String role) {
        return getTopology().getNodesList().stream()
                .filter(node -> node.getRole().equals(role) && node.getReady())
                .toList();
    }
}
