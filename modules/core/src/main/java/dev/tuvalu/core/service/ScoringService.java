package dev.tuvalu.core.service;

import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import java.util.concurrent.CompletableFuture;

/** Scores candidates, on the calling thread when every row is local. Requests have been validated. */
public interface ScoringService {
    CompletableFuture<ScoreResponse> scoreCandidates(ScoreRequest request);
}
