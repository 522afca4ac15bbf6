package dev.tuvalu.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Ticker;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.client.CallListener;
import dev.tuvalu.core.data.DeletionSet;
import dev.tuvalu.replay.ReplayCluster.Delivery;
import dev.tuvalu.replay.ReplayCluster.ObservedDeletions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

final class ReplaySenderTest {
    private static final TokenResponse DUPLICATE =
            TokenResponse.newBuilder().setDuplicate(true).build();

    private final List<String> notices = new ArrayList<>();
    private Duration elapsed = Duration.ZERO;

    @Test
    void attributesADuplicateToAnEarlierReplayOnlyIfNoOwnAttemptCanHaveSavedIt() {
        assertThat(sendBatch(_ -> {}, DUPLICATE)).isEqualTo(Delivery.DUPLICATE);
        assertThat(sendBatch(listener -> listener.recordFailedAttempt(ErrorCode.OVERLOADED), DUPLICATE))
                .isEqualTo(Delivery.DUPLICATE);
        assertThat(sendBatch(listener -> listener.recordFailedAttempt(ErrorCode.UNAVAILABLE), DUPLICATE))
                .isEqualTo(Delivery.RESENT);
        assertThat(sendBatch(CallListener::recordHedge, DUPLICATE)).isEqualTo(Delivery.RESENT);
        assertThat(sendBatch(_ -> {}, DUPLICATE.toBuilder().setRetried(true).build()))
                .isEqualTo(Delivery.RESENT);
        assertThat(sendBatch(CallListener::recordHedge, TokenResponse.getDefaultInstance()))
                .isEqualTo(Delivery.SAVED);
    }

    @Test
    void doesNotReportAFencedBatchAsSaved() {
        assertThat(sendBatch(_ -> {}, TokenResponse.newBuilder().setFenced(true).build()))
                .isEqualTo(Delivery.FENCED);
    }

    @Test
    void waitsForAnOverloadedClusterBeyondTheTimeout() {
        assertThat(sendBatch(_ -> failForTenMinutes(ErrorCode.OVERLOADED))).isEqualTo(Delivery.SAVED);
        assertThat(notices).hasSize(10).allMatch(notice -> notice.endsWith("refused"));
    }

    @Test
    void waitsForATrainerWithABacklogBeyondTheTimeout() {
        TuvaluException lag = ErrorMessages.createLaggingCopyError(0, "trainer-0");

        assertThat(sendBatch(_ -> failForTenMinutes(lag))).isEqualTo(Delivery.SAVED);
        assertThat(notices).hasSize(10);
    }

    @Test
    void failsAfterTheTimeoutWhileTheClusterIsUnavailable() {
        assertThatThrownBy(() -> sendBatch(_ -> failForTenMinutes(ErrorCode.UNAVAILABLE)))
                .hasMessage("refused");
        assertThat(elapsed).hasMinutes(6);
    }

    private CompletableFuture<TokenResponse> failForTenMinutes(ErrorCode code) {
        return failForTenMinutes(new TuvaluException(code, "refused"));
    }

    private CompletableFuture<TokenResponse> failForTenMinutes(TuvaluException error) {
        elapsed = elapsed.plusMinutes(1);
        return elapsed.toMinutes() <= 10
                ? CompletableFuture.failedFuture(error)
                : CompletableFuture.completedFuture(TokenResponse.getDefaultInstance());
    }

    private Delivery sendBatch(Consumer<CallListener> reportAttempts, TokenResponse response) {
        return sendBatch(listener -> {
            reportAttempts.accept(listener);
            return CompletableFuture.completedFuture(response);
        });
    }

    private Delivery sendBatch(Function<CallListener, CompletableFuture<TokenResponse>> call) {
        var ticker = new Ticker() {
            @Override
            public long read() {
                return elapsed.toNanos();
            }
        };
        return new ReplaySender(
                        CompletableFuture::new,
                        () -> new ObservedDeletions(DeletionSet.EMPTY, ""),
                        (_, listener) -> call.apply(listener),
                        new ReplayRetries(notices::add, ticker))
                .sendBatch(SendEventsRequest.getDefaultInstance())
                .delivery();
    }
}
