package dev.tuvalu.client;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.v1.TokenResponse;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Observes the calls for one batch, to tell whether one of their attempts can be the original of a duplicate. Thread-safe. */
public final class ResendDetector implements CallListener {
    private volatile boolean isResent;

    /** Starts {@code call} with this listener. */
    public CompletableFuture<TokenResponse> observeCall(Function<CallListener, CompletableFuture<TokenResponse>> call) {
        return call.apply(this).whenComplete((unusedResponse, error) -> {
            if (error != null) {
                isResent = true;
            }
        });
    }

    /** Returns false if {@code response} is that of a duplicate which no observed attempt can have saved. */
    public boolean mayHaveSaved(TokenResponse response) {
        return !response.getDuplicate() || response.getRetried() || isResent;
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
}
