package dev.tuvalu.cli;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SourceList;
import dev.tuvalu.api.v1.TokenResponse;
import dev.tuvalu.client.CallListener;
import dev.tuvalu.client.ResendDetector;
import dev.tuvalu.loadgen.connection.BatchSender;
import dev.tuvalu.loadgen.connection.Calls;
import dev.tuvalu.replay.ReplayCluster;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Makes the calls of a replay, and retries each until {@link BatchSender#TIMEOUT}. The timeout restarts with each {@code
 * OVERLOADED}, because a snapshot refuses the batches of sources for as long as it reads rows.
 */
final class ReplaySender implements ReplayCluster {
    private static final Duration NOTICE_INTERVAL = Duration.ofSeconds(30);

    private final Supplier<CompletableFuture<SourceList>> listSources;
    private final Supplier<ObservedDeletions> readDeletions;
    private final BiFunction<SendEventsRequest, CallListener, CompletableFuture<TokenResponse>> sendEvents;
    private final Consumer<String> printNotice;
    private final Ticker ticker;
    private final Stopwatch sinceNotice;

    ReplaySender(
            Supplier<CompletableFuture<SourceList>> listSources,
            Supplier<ObservedDeletions> readDeletions,
            BiFunction<SendEventsRequest, CallListener, CompletableFuture<TokenResponse>> sendEvents,
            Consumer<String> printNotice,
            Ticker ticker) {
        this.listSources = listSources;
        this.readDeletions = readDeletions;
        this.sendEvents = sendEvents;
        this.printNotice = printNotice;
        this.ticker = ticker;
        this.sinceNotice = Stopwatch.createUnstarted(ticker);
    }

    @Override
    public SourceList listSources() {
        return retryCall(listSources);
    }

    @Override
    public ObservedDeletions readDeletions() {
        return readDeletions.get();
    }

    @Override
    public Acknowledgement sendBatch(SendEventsRequest batch) {
        var resends = new ResendDetector();
        TokenResponse response = retryCall(() -> resends.observeCall(listener -> sendEvents.apply(batch, listener)));
        if (response.getFenced()) {
            return new Acknowledgement(Delivery.FENCED, response.getSourceOffset());
        }
        Delivery delivery = !response.getDuplicate()
                ? Delivery.SAVED
                : resends.mayHaveSaved(response) ? Delivery.RESENT : Delivery.DUPLICATE;
        return new Acknowledgement(delivery, response.getSourceOffset());
    }

    private <T> T retryCall(Supplier<CompletableFuture<T>> call) {
        var sinceRefusal = Stopwatch.createStarted(ticker);
        return Calls.retryUntilSuccess(BatchSender.TIMEOUT, sinceRefusal, () -> {
            try {
                return Calls.waitForResult(call.get());
            } catch (TuvaluException error) {
                if (error.getCode() == ErrorCode.OVERLOADED) {
                    sinceRefusal.reset().start();
                    reportRefusal(error);
                }
                throw error;
            }
        });
    }

    private synchronized void reportRefusal(TuvaluException error) {
        if (!sinceNotice.isRunning() || sinceNotice.elapsed().compareTo(NOTICE_INTERVAL) >= 0) {
            sinceNotice.reset().start();
            printNotice.accept("waiting for the cluster: " + error.getMessage());
        }
    }
}
