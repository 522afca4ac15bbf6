package dev.tuvalu.cli;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.client.CallListener;
import dev.tuvalu.dataset.FileReplayer.Delivery;
import dev.tuvalu.loadgen.connection.BatchSender;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Sends one batch of a replay, and observes whether one of its own attempts can be the original of a duplicate. */
final class ReplaySender implements CallListener {
    private volatile boolean isResent;

    private ReplaySender() {}

    static CompletableFuture<Delivery> sendBatch(Function<CallListener, CompletableFuture<TokenResponse>> call) {
        var sender = new ReplaySender();
        return BatchSender.sendUntilAcknowledged(
                        () -> call.apply(sender).whenComplete((_, error) -> {
                            if (error != null) {
                                sender.isResent = true;
                            }
                        }),
                        BatchSender.TIMEOUT)
                .thenApply(sender::classifyResponse);
    }

    @Override
    public void recordHedge() {
        isResent = true;
    }

    @Override
    public void recordFailedAttempt(ErrorCode code) {
        if (code != ErrorCode.OVERLOADED) {
            isResent = true;
        }
    }

    private Delivery classifyResponse(TokenResponse response) {
        if (response.getFenced()) {
            return Delivery.ABSENT;
        }
        if (!response.getDuplicate()) {
            return Delivery.SAVED;
        }
        return isResent || response.getRetried() ? Delivery.RESENT : Delivery.DUPLICATE;
    }
}
