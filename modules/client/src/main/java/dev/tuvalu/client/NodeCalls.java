package dev.tuvalu.client;

import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.ScoreBatchRequest;
import dev.tuvalu.api.v1.ScoreBatchResponse;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SendOperationRequest;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.StatusResponse;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import java.util.concurrent.CompletableFuture;

/** The calls that a {@link TuvaluClient} makes to one node. Each future fails with an unwrapped TuvaluException. */
public interface NodeCalls extends AutoCloseable {
    String getUrl();

    CompletableFuture<TokenResponse> sendEvents(SendEventsRequest request);

    CompletableFuture<SourceList> listSources();

    CompletableFuture<TokenResponse> updateSources(UpdateSourcesRequest request);

    CompletableFuture<TokenResponse> createBarrier();

    CompletableFuture<TokenResponse> deleteRows(DeleteRowsRequest request);

    CompletableFuture<TokenResponse> sendOperation(SendOperationRequest request);

    CompletableFuture<ScoreResponse> scoreCandidates(ScoreRequest request);

    CompletableFuture<ScoreBatchResponse> scoreBatch(ScoreBatchRequest request);

    CompletableFuture<RowsResponse> getRows(RowsRequest request);

    CompletableFuture<StatusResponse> getStatus();

    CompletableFuture<Topology> getTopology();

    /** Fails the calls in flight. */
    @Override
    void close();
}
