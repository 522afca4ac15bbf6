package dev.tuvalu.kafka;

import com.google.common.collect.ImmutableSet;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tuvalu.api.Backoff;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats calls to the cluster until they succeed or fail permanently. Thread-safe. */
final class ClusterCalls {
    private static final Logger LOGGER = LoggerFactory.getLogger(ClusterCalls.class);
    private static final Duration MIN_RETRY_DELAY = Duration.ofMillis(100);
    private static final Duration MAX_RETRY_DELAY = Duration.ofSeconds(2);
    private static final RateLimiter WARNINGS = RateLimiter.create(/* permitsPerSecond= */ 0.1);
    private static final ImmutableSet<ErrorCode> TEMPORARY_ERRORS =
            ImmutableSet.of(ErrorCode.OVERLOADED, ErrorCode.STALE, ErrorCode.UNAVAILABLE, ErrorCode.INTERNAL);

    private ClusterCalls() {}

    static <R> R retryCall(Supplier<CompletableFuture<R>> call) {
        var backoff = new Backoff(MIN_RETRY_DELAY, MAX_RETRY_DELAY, ThreadLocalRandom.current());
        while (true) {
            try {
                return call.get().join();
            } catch (CompletionException error) {
                if (!(error.getCause() instanceof TuvaluException cause)) {
                    throw error;
                }
                if (!TEMPORARY_ERRORS.contains(cause.getCode())) {
                    throw cause;
                }
                if (WARNINGS.tryAcquire()) {
                    LOGGER.warn("Retrying a call after {}: {}", cause.getCode(), cause.getMessage());
                }
                Uninterruptibles.sleepUninterruptibly(backoff.nextDelay());
            }
        }
    }
}
