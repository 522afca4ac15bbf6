package dev.tuvalu.cli;

import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.client.CallListener;
import dev.tuvalu.client.ResendDetector;
import dev.tuvalu.loadgen.connection.BatchSender;
import dev.tuvalu.replay.FileReplayer.Delivery;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Sends one batch of a replay, and classifies its acknowledgement. */
final class ReplaySender {
    private ReplaySender() {}

    static CompletableFuture<Delivery> sendBatch(Function<CallListener, CompletableFuture<TokenResponse>> call) {
        var resends = new ResendDetector();
        return BatchSender.sendUntilAcknowledged(() -> resends.observeCall(call), BatchSender.TIMEOUT)
                .thenApply(response -> classifyResponse(response, resends));
    }

    private static Delivery classifyResponse(TokenResponse response, ResendDetector resends) {
        if (response.getFenced()) {
            return Delivery.ABSENT;
        }
        if (!response.getDuplicate()) {
            return Delivery.SAVED;
        }
        return resends.mayHaveSaved(response) ? Delivery.RESENT : Delivery.DUPLICATE;
    }
}
