package dev.tuvalu.ingest;

import com.google.common.collect.Comparators;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.PauseDetector;
import dev.tuvalu.core.service.IngestService;
import dev.tuvalu.ingest.proto.AppendBatchRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps a request from outliving the fingerprint of another attempt. A request waits unread for at most one {@link #getTimeout
 * timeout}, and a leader accepts its entries for at most a second one. Fingerprints are retained for the retry horizon and both
 * timeouts. Thread-safe.
 */
public final class RequestDeadlines {
    private static final Duration MIN_TIMEOUT = Duration.ofSeconds(1);

    /** Limits the additional fingerprints to a tenth. */
    private static final int TIMEOUTS_PER_HORIZON = 20;

    private final EventLoop loop;
    private final Supplier<Duration> retryHorizon;
    private final PauseDetector pauses;

    RequestDeadlines(EventLoop loop, Supplier<Duration> retryHorizon) {
        this.loop = loop;
        this.retryHorizon = retryHorizon;
        pauses = new PauseDetector(loop::getNanos, loop::getUnixMillis, this::getTimeout);
    }

    /** Runs on the loop. */
    void detectPauses() {
        pauses.recordTick();
        loop.schedule(PauseDetector.TICK_INTERVAL, this::detectPauses);
    }

    Duration getTimeout() {
        long timeoutMillis = Math.max(retryHorizon.get().toMillis() / TIMEOUTS_PER_HORIZON, MIN_TIMEOUT.toMillis());
        return Comparators.min(Duration.ofMillis(timeoutMillis), IngestService.MAX_PAUSE);
    }

    public Duration getFingerprintRetention() {
        return retryHorizon.get().plus(getTimeout().multipliedBy(2));
    }

    /** Gives the batch of a request that has just been read its deadline. A source's offset never expires, so its batch has none. */
    public AppendBatchRequest addDeadline(AppendBatchRequest request) {
        return request.getBatch().hasSource()
                ? request
                : request.toBuilder()
                        .setDeadlineNanos(loop.getNanos() + getTimeout().toNanos())
                        .build();
    }

    /** A deadline that is further away than the timeout is a time of another clock, and counts as expired. */
    public boolean isExpired(AppendBatchRequest request) {
        if (!request.hasDeadlineNanos()) {
            return false;
        }
        long timeoutNanos = getTimeout().toNanos();
        long remainingNanos = request.getDeadlineNanos() - loop.getNanos();
        return remainingNanos <= 0
                || remainingNanos > timeoutNanos
                || pauses.hasPausedSince(request.getDeadlineNanos() - timeoutNanos);
    }

    /** Starts {@code request} unless its sender's deadline has passed, as after a delay in a proxy. 0 is no deadline. */
    <R> CompletableFuture<R> startBeforeDeadline(long deadlineUnixMillis, Supplier<CompletableFuture<R>> request) {
        long nowMillis = loop.getUnixMillis();
        if (deadlineUnixMillis != 0 && Long.compareUnsigned(nowMillis, deadlineUnixMillis) > 0) {
            return CompletableFuture.failedFuture(new TuvaluException(
                    ErrorCode.UNAVAILABLE,
                    "deadline_unix_ms is %d, and this node's clock is at %d, so this attempt was not executed"
                            .formatted(deadlineUnixMillis, nowMillis)));
        }
        return request.get();
    }

    TuvaluException createExpiryError() {
        return new TuvaluException(
                ErrorCode.UNAVAILABLE,
                "The request has waited, or an ingest node was paused, for over %d ms; send it again within ingest.retry_horizon"
                        .formatted(getTimeout().toMillis()));
    }
}
