package dev.tuvalu.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.client.CallListener;
import dev.tuvalu.replay.FileReplayer.Delivery;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

final class ReplaySenderTest {
    private static final TokenResponse DUPLICATE =
            TokenResponse.newBuilder().setDuplicate(true).build();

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

    private static Delivery sendBatch(Consumer<CallListener> reportAttempts, TokenResponse response) {
        return ReplaySender.sendBatch(listener -> {
                    reportAttempts.accept(listener);
                    return CompletableFuture.completedFuture(response);
                })
                .join();
    }
}
