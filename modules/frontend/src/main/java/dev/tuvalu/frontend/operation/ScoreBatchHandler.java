package dev.tuvalu.frontend.operation;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Strings;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.ScoreBatchRequest;
import dev.tuvalu.api.v1.ScoreBatchResponse;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.frontend.admission.RequestMemory;
import dev.tuvalu.frontend.admission.Reservation;
import java.util.concurrent.CompletableFuture;

/** Performs the requests of a ScoreBatch call, each with the result and the metrics that it would have alone. */
final class ScoreBatchHandler {
    private final Operation<ScoreRequest, ScoreResponse> score;

    ScoreBatchHandler(Operation<ScoreRequest, ScoreResponse> score) {
        this.score = score;
    }

    static void validateBatch(ScoreBatchRequest batch, int maxIdCount) {
        if (batch.getRequestsCount() > Limits.MAX_BATCHED_REQUESTS) {
            throw new TuvaluException(
                    ErrorCode.TOO_LARGE,
                    "requests: has %d elements; expected at most %d"
                            .formatted(batch.getRequestsCount(), Limits.MAX_BATCHED_REQUESTS));
        }
        long idCount = 0;
        for (int index = 0; index < batch.getRequestsCount(); index++) {
            idCount += RequestMemory.countIds(batch.getRequests(index));
            if (!batch.getRequests(index).getMinToken().isEmpty()) {
                throw new TuvaluException(
                        ErrorCode.INVALID_ARGUMENT,
                        "requests[%d].min_token: a batched request cannot wait; send it with Score".formatted(index));
            }
        }

        if (idCount > maxIdCount) {
            throw ErrorMessages.createTooLarge(
                    "requests", "have %d IDs together; expected at most %d".formatted(idCount, maxIdCount));
        }
    }

    CompletableFuture<ScoreBatchResponse> scoreBatch(ScoreBatchRequest batch, Reservation reservation) {
        long startNanos = System.nanoTime();
        CompletableFuture<ScoreBatchResponse.Builder> response = completedFuture(ScoreBatchResponse.newBuilder());
        for (ScoreRequest request : batch.getRequestsList()) {
            response = response.thenCombine(
                    scoreRequest(request, reservation, startNanos), ScoreBatchResponse.Builder::addResults);
        }
        return response.thenApply(ScoreBatchResponse.Builder::build);
    }

    private CompletableFuture<ScoreBatchResponse.Result> scoreRequest(
            ScoreRequest request, Reservation reservation, long startNanos) {
        return completedFuture(request)
                .thenCompose(_ -> score.executeRequest(request, reservation, false))
                .handle((response, failure) -> {
                    var result = ScoreBatchResponse.Result.newBuilder();
                    if (failure == null) {
                        score.recordSuccess(startNanos);
                        return result.setResponse(response).build();
                    }
                    TuvaluException error = score.recordFailure(failure);
                    return result.setErrorCode(error.getCode().name())
                            .setErrorMessage(Strings.nullToEmpty(error.getMessage()))
                            .build();
                });
    }
}
