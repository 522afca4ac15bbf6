package dev.tuvalu.cli;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.ErrorMessages;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.loadgen.connection.BatchSender;
import dev.tuvalu.loadgen.connection.Calls;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Retries each call of a replay until {@link BatchSender#TIMEOUT}. The timeout restarts with each {@code OVERLOADED}, and with each
 * response of a trainer that has a backlog, because both can last for any time. Thread-safe.
 */
final class ReplayRetries {
    private static final Duration NOTICE_INTERVAL = Duration.ofSeconds(30);

    private final Consumer<String> printNotice;
    private final Ticker ticker;
    private final Stopwatch sinceNotice;

    ReplayRetries(Consumer<String> printNotice, Ticker ticker) {
        this.printNotice = printNotice;
        this.ticker = ticker;
        this.sinceNotice = Stopwatch.createUnstarted(ticker);
    }

    <T> T retryCall(Supplier<CompletableFuture<T>> call) {
        var sinceRefusal = Stopwatch.createStarted(ticker);
        return Calls.retryUntilSuccess(BatchSender.TIMEOUT, sinceRefusal, () -> {
            try {
                return Calls.waitForResult(call.get());
            } catch (TuvaluException error) {
                if (error.getCode() == ErrorCode.OVERLOADED || ErrorMessages.isLaggingCopyError(error)) {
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
