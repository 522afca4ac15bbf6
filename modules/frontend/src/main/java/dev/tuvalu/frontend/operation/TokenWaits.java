package dev.tuvalu.frontend.operation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tuvalu.api.Backoff;
import dev.tuvalu.api.ByteBudget;
import dev.tuvalu.api.v1.RowsRequest;
import dev.tuvalu.api.v1.RowsResponse;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.api.v1.ScoreResponse;
import dev.tuvalu.core.service.RowService;
import dev.tuvalu.core.service.ScoringService;
import dev.tuvalu.frontend.admission.Reservation;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.function.Predicate;

/**
 * Performs a long wait for a {@code min_token} as a sequence of short reads. A wait therefore ends soon after its
 * caller has gone, also on the peers that serve its rows, and long waits never take the capacity of ordinary ones.
 *
 * <p>Only a call that outlasts its first read is a long wait. Together those may hold half of the budget. A limited
 * number of them wait in the service, and the others poll it. A call for whose wait there is no memory gets its
 * response without the rest of that wait, so a lag of training refuses no request. Thread-safe.
 */
public final class TokenWaits {
    /** A token is normally reflected well within this time. */
    static final int FIRST_READ_MILLIS = 250;

    private static final int LATER_READ_MILLIS = 1000;
    private static final Duration MIN_POLL_DELAY = Duration.ofMillis(100);
    private static final Duration MAX_POLL_DELAY = Duration.ofSeconds(1);

    /** Half of the reads that a replica lets wait on its peers. */
    private static final int MAX_BLOCKING_READS = 512;

    private final ByteBudget budget;
    private final ScheduledExecutorService executor;
    private final Semaphore blockingReads = new Semaphore(MAX_BLOCKING_READS);

    public TokenWaits(long maxInFlightBytes, ScheduledExecutorService executor) {
        budget = new ByteBudget(
                "the half of frontend.max_in_flight_size for long waits for min_token", maxInFlightBytes / 2);
        this.executor = executor;
    }

    CompletableFuture<ScoreResponse> scoreCandidates(
            ScoringService service, ScoreRequest request, Reservation reservation) {
        if (isSingleRead(request.getMinToken(), request.getMaxWaitMs(), reservation)) {
            return service.scoreCandidates(request);
        }
        return new Wait<>(
                        request.getMaxWaitMs(),
                        reservation,
                        waitMillis -> service.scoreCandidates(
                                request.toBuilder().setMaxWaitMs(waitMillis).build()),
                        ScoreResponse::getTokenReflected)
                .start();
    }

    CompletableFuture<RowsResponse> getRows(RowService service, RowsRequest request, Reservation reservation) {
        if (isSingleRead(request.getMinToken(), request.getMaxWaitMs(), reservation)) {
            return service.getRows(request);
        }
        return new Wait<>(
                        request.getMaxWaitMs(),
                        reservation,
                        waitMillis -> service.getRows(
                                request.toBuilder().setMaxWaitMs(waitMillis).build()),
                        RowsResponse::getTokenReflected)
                .start();
    }

    private static boolean isSingleRead(String minToken, int maxWaitMillis, Reservation reservation) {
        return minToken.isEmpty() || (maxWaitMillis <= FIRST_READ_MILLIS && reservation.canWait());
    }

    /** One call, which one thread at a time advances. */
    private final class Wait<R> {
        private final long deadlineNanos;
        private final Reservation reservation;
        private final IntFunction<CompletableFuture<R>> read;
        private final Predicate<R> isReflected;
        private final Backoff backoff = new Backoff(
                MIN_POLL_DELAY,
                MAX_POLL_DELAY,
                () -> ThreadLocalRandom.current().nextLong());
        private final CompletableFuture<R> result = new CompletableFuture<>();
        private long chargedBytes;

        Wait(
                int maxWaitMillis,
                Reservation reservation,
                IntFunction<CompletableFuture<R>> read,
                Predicate<R> isReflected) {
            deadlineNanos = System.nanoTime() + MILLISECONDS.toNanos(maxWaitMillis);
            this.reservation = reservation;
            this.read = read;
            this.isReflected = isReflected;
        }

        CompletableFuture<R> start() {
            // A burst of waits would otherwise fill the whole budget during their first reads.
            if (!reservation.canWait()) {
                return read.apply(0);
            }
            startRead(FIRST_READ_MILLIS, () -> {});
            return result.whenComplete((_, _) -> budget.releaseBytes(chargedBytes));
        }

        private void startRead(int waitMillis, Runnable onEnd) {
            long startNanos = System.nanoTime();
            var _ = CompletableFuture.completedFuture(waitMillis)
                    .thenCompose(read::apply)
                    .whenComplete((_, _) -> onEnd.run())
                    .thenAccept(response -> handleResponse(response, System.nanoTime() - startNanos, waitMillis))
                    .exceptionally(error -> {
                        result.completeExceptionally(error);
                        return null;
                    });
        }

        private void handleResponse(R response, long elapsedNanos, int waitMillis) {
            long remainingNanos = deadlineNanos - System.nanoTime();
            // A service that returns early, as for a lagging copy, would not have waited for the whole time either.
            boolean returnedEarly = elapsedNanos < MILLISECONDS.toNanos(waitMillis) / 2;
            if (isReflected.test(response) || remainingNanos <= 0 || returnedEarly || reservation.isAbandoned()) {
                result.complete(response);
                return;
            }
            if (chargedBytes == 0) {
                if (!budget.tryAcquireBytes(reservation.getReservedBytes())) {
                    result.complete(response);
                    return;
                }
                chargedBytes = reservation.getReservedBytes();
            }
            long delayNanos = waitMillis == 0
                    ? Math.min(remainingNanos, backoff.nextDelay().toNanos())
                    : 0;
            var _ = executor.schedule(this::continueWaiting, delayNanos, NANOSECONDS);
        }

        private void continueWaiting() {
            if (blockingReads.tryAcquire()) {
                long remainingMillis = Math.ceilDiv(deadlineNanos - System.nanoTime(), MILLISECONDS.toNanos(1));
                startRead(Math.clamp(remainingMillis, 0, LATER_READ_MILLIS), blockingReads::release);
            } else {
                startRead(0, () -> {});
            }
        }
    }
}
