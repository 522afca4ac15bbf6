package dev.tuvalu.core.service;

import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import java.util.concurrent.CompletableFuture;

/** Scores candidates, on the calling thread when every row is local. Requests have been validated. */
public interface ScoringService {
    CompletableFuture<ScoreResponse> scoreCandidates(ScoreRequest request);

    /** Receives the time that a scoring call has waited for a thread, whether it then ran or was refused. */
    default void recordQueueWait(long waitNanos) {}
}
