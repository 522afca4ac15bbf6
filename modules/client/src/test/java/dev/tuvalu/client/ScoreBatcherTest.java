package dev.tuvalu.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.ScoreBatchRequest;
import dev.tuvalu.api.v1.ScoreBatchResponse;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScoreBatcherTest {
    private static final ScoreRequest REQUEST = createRequest(600);

    private record Call(Object request, CompletableFuture<Object> response) {}

    private final List<Call> calls = new ArrayList<>();
    private final List<Runnable> timers = new ArrayList<>();
    private long nowNanos;
    private long windowNanos;
    private int dimension = 16;

    private final NodeCalls node = Reflection.newProxy(NodeCalls.class, (_, _, arguments) -> {
        calls.add(new Call(arguments[0], new CompletableFuture<>()));
        return calls.getLast().response();
    });
    private final ClientRuntime runtime =
            Reflection.newProxy(ClientRuntime.class, (_, method, arguments) -> switch (method.getName()) {
                case "getNanos" -> nowNanos;
                case "connectNode" -> node;
                default -> {
                    timers.add((Runnable) arguments[1]);
                    windowNanos = (long) arguments[0];
                    yield null;
                }
            });
    private final ScoreBatcher batcher = new ScoreBatcher(runtime, () -> dimension);
    private final Endpoint endpoint = new Endpoint(runtime, "first");

    @Test
    void sendsAtOnceAtALowRateWithManyPendingAttempts() {
        IntStream.range(0, 100).forEach(_ -> startAttempt(2 * ScoreBatcher.MAX_INTERVAL_NANOS));

        assertThat(calls).hasSize(100).extracting(Call::request).containsOnly(REQUEST);
    }

    @Test
    void sendsAtOnceForAFastCallerThatWaitsForEachResponse() {
        IntStream.range(0, 100).forEach(_ -> startAttempt(1_000).complete(ScoreResponse.getDefaultInstance()));

        assertThat(calls).hasSize(100).extracting(Call::request).containsOnly(REQUEST);
    }

    @Test
    void lengthensTheWindowWithThePendingAttemptsUpToALimit() {
        IntStream.range(0, 100).forEach(_ -> startAttempt(1_000).complete(ScoreResponse.getDefaultInstance()));
        assertThat(openBatch()).isNotDone();
        assertThat(windowNanos).isEqualTo(500_000);

        IntStream.range(0, 7).forEach(_ -> startAttempt(1_000));
        timers.getFirst().run();
        startAttempt(1_000);
        assertThat(windowNanos).isEqualTo(1_000_000);

        IntStream.range(0, 100).forEach(_ -> startAttempt(1_000));
        assertThat(windowNanos).isEqualTo(2_000_000);
    }

    @Test
    void givesEachAttemptOfAWindowItsOwnOutcome() {
        CompletableFuture<ScoreResponse> first = openBatch();
        CompletableFuture<ScoreResponse> second = startAttempt(1_000);
        timers.getFirst().run();
        var response = ScoreBatchResponse.newBuilder();
        response.addResultsBuilder().setErrorCode("STALE").setErrorMessage("Shard 3 lags");
        response.addResultsBuilder().getResponseBuilder().addScores(0.5f);
        calls.getFirst().response().complete(response.build());

        assertThat(calls).extracting(Call::request).containsExactly(createBatch(2));
        assertThat(first.exceptionNow())
                .hasMessage("Shard 3 lags")
                .hasFieldOrPropertyWithValue("code", ErrorCode.STALE);
        assertThat(second.resultNow().getScoresList()).containsExactly(0.5f);
    }

    @Test
    void completesEveryAttemptOfABatchWithAnUnknownErrorCode() {
        CompletableFuture<ScoreResponse> first = openBatch();
        CompletableFuture<ScoreResponse> second = startAttempt(1_000);
        timers.getFirst().run();
        var response = ScoreBatchResponse.newBuilder();
        response.addResultsBuilder().setErrorCode("NEWER_CODE").setErrorMessage("Shard 3 lags");
        response.addResultsBuilder().getResponseBuilder().addScores(0.5f);
        calls.getFirst().response().complete(response.build());

        assertThat(second).isCompleted();
        assertThat(first.exceptionNow())
                .hasMessage("NEWER_CODE: Shard 3 lags")
                .hasFieldOrPropertyWithValue("code", ErrorCode.INTERNAL);
    }

    @Test
    void sendsABatchWithTheFirstAttemptAfterItsWindowIfTheTimerIsLate() {
        assertThat(openBatch()).isNotDone();
        startAttempt(windowNanos - 1);
        assertThat(calls).isEmpty();

        startAttempt(1);
        timers.getFirst().run();

        assertThat(calls).extracting(Call::request).containsExactly(createBatch(3));
    }

    @Test
    void collectsTheHedgesToAnotherReplicaInASecondBatch() {
        var other = new Endpoint(runtime, "second");
        assertThat(openBatch()).isNotDone();

        IntStream.range(0, 2)
                .forEach(
                        _ -> assertThat(batcher.scoreCandidates(other, REQUEST)).isNotDone());
        timers.forEach(Runnable::run);

        assertThat(calls).extracting(Call::request).containsExactly(createBatch(1), createBatch(2));
    }

    @ParameterizedTest
    @CsvSource({"16, 20", "32, 10", "256, 8"})
    void sendsAFullBatchOnceBeforeItsTimerAndFailsItAsAWhole(int modelDimension, int batchSize) {
        dimension = modelDimension;
        List<CompletableFuture<ScoreResponse>> attempts = new ArrayList<>(List.of(openBatch()));
        IntStream.range(1, batchSize).forEach(_ -> attempts.add(startAttempt(1_000)));
        assertThat(calls).extracting(Call::request).containsExactly(createBatch(batchSize));

        timers.getFirst().run();
        calls.getFirst().response().completeExceptionally(new TuvaluException(ErrorCode.UNAVAILABLE, "Closed"));

        assertThat(calls).hasSize(1);
        assertThat(attempts).allMatch(CompletableFuture::isCompletedExceptionally);
    }

    @Test
    void routesToTheOpenBatchUnlessTheCallHasTriedItsReplica() {
        var other = new Endpoint(runtime, "second");
        CallPolicy.EndpointSelector selector = batcher.wrapSelector((_, _) -> other);
        assertThat(openBatch()).isNotDone();

        assertThat(selector.selectEndpoint(null, List.of())).isSameAs(endpoint);
        assertThat(selector.selectEndpoint(endpoint, List.of())).isSameAs(other);
        assertThat(selector.selectEndpoint(other, List.of(endpoint))).isSameAs(other);

        var third = new Endpoint(runtime, "third");
        assertThat(selector.selectEndpoint(third, List.of(third))).isSameAs(endpoint);
        other.setZone("b");
        assertThat(selector.selectEndpoint(third, List.of(third))).isSameAs(other);
    }

    @Test
    void excludesLargeAndWaitingRequests() {
        assertThat(List.of(
                        REQUEST,
                        createRequest(6_000),
                        REQUEST.toBuilder().setMinToken("token").build()))
                .filteredOn(batcher::isBatchable)
                .containsExactly(REQUEST);
    }

    /** Starts attempts at a high rate, and returns the first one that waits. */
    private CompletableFuture<ScoreResponse> openBatch() {
        CompletableFuture<ScoreResponse> attempt;
        do {
            calls.clear();
            attempt = startAttempt(1_000);
        } while (timers.isEmpty());
        return attempt;
    }

    @CanIgnoreReturnValue
    private CompletableFuture<ScoreResponse> startAttempt(long intervalNanos) {
        nowNanos += intervalNanos;
        return batcher.scoreCandidates(endpoint, REQUEST);
    }

    private static ScoreRequest createRequest(int idCount) {
        return ScoreRequest.newBuilder()
                .addColumns(Column.newBuilder().addAllIds(Collections.nCopies(idCount, 1L)))
                .build();
    }

    private static ScoreBatchRequest createBatch(int requestCount) {
        return ScoreBatchRequest.newBuilder()
                .addAllRequests(Collections.nCopies(requestCount, REQUEST))
                .build();
    }
}
