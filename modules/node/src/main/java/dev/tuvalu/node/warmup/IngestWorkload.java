package dev.tuvalu.node.warmup;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SendOperationRequest;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.core.service.IngestService;
import dev.tuvalu.core.storage.EventEntryCodec;
import dev.tuvalu.ingest.BatchEncoder;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Hashes and encodes batches as an ingest node does, and discards them. It refuses every other call. */
record IngestWorkload(Schema schema) implements IngestService {
    @Override
    public CompletableFuture<TokenResponse> sendEvents(SendEventsRequest request) {
        StoredBatch batch = BatchEncoder.encodeBatch(schema, request).getBatch();
        Token token = Token.of(0, EventEntryCodec.encodeEntry(List.of(batch)).size());
        return CompletableFuture.completedFuture(
                TokenResponse.newBuilder().setToken(token.encode()).build());
    }

    @Override
    public CompletableFuture<SourceList> listSources() {
        return refuseCall();
    }

    @Override
    public CompletableFuture<TokenResponse> updateSources(UpdateSourcesRequest request) {
        return refuseCall();
    }

    @Override
    public CompletableFuture<TokenResponse> createBarrier() {
        return refuseCall();
    }

    @Override
    public CompletableFuture<TokenResponse> deleteRows(DeleteRowsRequest request) {
        return refuseCall();
    }

    @Override
    public CompletableFuture<TokenResponse> sendOperation(SendOperationRequest request) {
        return refuseCall();
    }

    private static <T> CompletableFuture<T> refuseCall() {
        return CompletableFuture.failedFuture(
                new TuvaluException(ErrorCode.UNAVAILABLE, "The warm-up server accepts only batches of events"));
    }
}
