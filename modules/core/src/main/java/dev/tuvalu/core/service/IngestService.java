package dev.tuvalu.core.service;

import dev.tuvalu.api.v1.DeleteRowsRequest;
import dev.tuvalu.api.v1.FingerprintPage;
import dev.tuvalu.api.v1.ReadFingerprintsRequest;
import dev.tuvalu.api.v1.RestoreFingerprintsRequest;
import dev.tuvalu.api.v1.RestoreFingerprintsResponse;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SendOperationRequest;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.api.v1.UpdateSourcesRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Saves events. Requests have been validated against the schema. */
public interface IngestService {
    Duration MAX_PAUSE = Duration.ofSeconds(30);

    CompletableFuture<TokenResponse> sendEvents(SendEventsRequest request);

    CompletableFuture<SourceList> listSources();

    /** Returns the sources as the entries that {@code atToken} covers left them. A service without event logs has none. */
    default CompletableFuture<SourceList> listSourcesAt(String atToken) {
        return CompletableFuture.completedFuture(SourceList.getDefaultInstance());
    }

    /** A service without event logs has no fingerprints. */
    default CompletableFuture<FingerprintPage> readFingerprints(ReadFingerprintsRequest request) {
        return CompletableFuture.completedFuture(FingerprintPage.getDefaultInstance());
    }

    /** Validates the request itself, apart from its {@code batch_id}. */
    default CompletableFuture<RestoreFingerprintsResponse> restoreFingerprints(RestoreFingerprintsRequest request) {
        return CompletableFuture.failedFuture(new UnsupportedOperationException("The service has no event logs"));
    }

    CompletableFuture<TokenResponse> updateSources(UpdateSourcesRequest request);

    CompletableFuture<TokenResponse> createBarrier();

    CompletableFuture<TokenResponse> deleteRows(DeleteRowsRequest request);

    /** Validates the operation itself. */
    CompletableFuture<TokenResponse> sendOperation(SendOperationRequest request);

    /** Returns the longest time for which a request may have waited unread, so that a repetition is still detected. */
    default Duration getMaxPause() {
        return MAX_PAUSE;
    }
}
