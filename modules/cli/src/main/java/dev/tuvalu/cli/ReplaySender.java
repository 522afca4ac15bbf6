package dev.tuvalu.cli;

import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.client.CallListener;
import dev.tuvalu.client.ResendDetector;
import dev.tuvalu.replay.ReplayCluster;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** Makes the calls of a replay. */
final class ReplaySender implements ReplayCluster {
    private final Supplier<CompletableFuture<SourceList>> listSources;
    private final Supplier<ObservedDeletions> readDeletions;
    private final BiFunction<SendEventsRequest, CallListener, CompletableFuture<TokenResponse>> sendEvents;
    private final ReplayRetries retries;

    ReplaySender(
            Supplier<CompletableFuture<SourceList>> listSources,
            Supplier<ObservedDeletions> readDeletions,
            BiFunction<SendEventsRequest, CallListener, CompletableFuture<TokenResponse>> sendEvents,
            ReplayRetries retries) {
        this.listSources = listSources;
        this.readDeletions = readDeletions;
        this.sendEvents = sendEvents;
        this.retries = retries;
    }

    @Override
    public SourceList listSources() {
        return retries.retryCall(listSources);
    }

    @Override
    public ObservedDeletions readDeletions() {
        return readDeletions.get();
    }

    @Override
    public Acknowledgement sendBatch(SendEventsRequest batch) {
        var resends = new ResendDetector();
        TokenResponse response =
                retries.retryCall(() -> resends.observeCall(listener -> sendEvents.apply(batch, listener)));
        if (response.getFenced()) {
            return new Acknowledgement(Delivery.FENCED, response.getSourceOffset());
        }
        Delivery delivery = !response.getDuplicate()
                ? Delivery.SAVED
                : resends.mayHaveSaved(response) ? Delivery.RESENT : Delivery.DUPLICATE;
        return new Acknowledgement(delivery, response.getSourceOffset());
    }
}
