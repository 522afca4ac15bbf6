package dev.tuvalu.follow;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.AddFingerprintsRequest;
import dev.tuvalu.api.v1.AppendEventsRequest;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.EventEntries;
import dev.tuvalu.api.v1.FingerprintPage;
import dev.tuvalu.api.v1.OperationState;
import dev.tuvalu.api.v1.ReadEventsRequest;
import dev.tuvalu.api.v1.ReadFingerprintsRequest;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import java.util.concurrent.CompletableFuture;

/** The public calls of one cluster. Each makes one attempt, which ends in a bounded time. Thread-safe. */
public interface ClusterCalls {
    /** Returns a recent topology, without a call. */
    Topology getTopology();

    CompletableFuture<Topology> fetchTopology();

    /** Fails at a node that has just started, and has yet to join its cluster. */
    default CompletableFuture<Topology> fetchCompleteTopology() {
        return fetchTopology().thenApply(topology -> {
            if (topology.getClusterId().isEmpty() || topology.getPartitionLeadersCount() == 0) {
                throw new TuvaluException(ErrorCode.UNAVAILABLE, "The node has no placement yet");
            }
            return topology;
        });
    }

    CompletableFuture<TokenResponse> createBarrier();

    /** Returns the dense shard's state, once that reflects {@code minToken}. */
    CompletableFuture<OperationState> readOperationState(String minToken);

    CompletableFuture<SourceList> listSources();

    CompletableFuture<TokenResponse> updateSources(UpdateSourcesRequest request);

    CompletableFuture<EventEntries> readEvents(ReadEventsRequest request);

    CompletableFuture<TokenResponse> appendEvents(AppendEventsRequest request);

    CompletableFuture<TokenResponse> deleteRows(DeleteRowsRequest request);

    CompletableFuture<FingerprintPage> readFingerprints(ReadFingerprintsRequest request);

    CompletableFuture<TokenResponse> addFingerprints(AddFingerprintsRequest request);
}
