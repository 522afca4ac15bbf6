package dev.tuvalu.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.MapMaker;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Keeps a write from being repeated once the cluster may have forgotten its first attempt, whether by the client or by a caller
 * who sends the same request object again after a failure. Thread-safe.
 */
final class RetryHorizon {
    private record FirstAttempt(long nanos, long wallClockMillis, HorizonPeriod period) {}

    private final ClientRuntime runtime;
    private final Supplier<HorizonPeriod> getPeriod;
    private final ToLongFunction<Endpoint> estimateUnixMillis;

    /** The requests whose outcome was unknown, by identity. A successful retry removes none, because other callers may share it. */
    private final Map<Message, FirstAttempt> failedRequests =
            new MapMaker().weakKeys().makeMap();

    RetryHorizon(
            ClientRuntime runtime, Supplier<HorizonPeriod> getPeriod, ToLongFunction<Endpoint> estimateUnixMillis) {
        this.estimateUnixMillis = estimateUnixMillis;
        this.runtime = runtime;
        this.getPeriod = getPeriod;
    }

    /**
     * {@code startCall} receives the function that creates each attempt's request, which throws once it is too late. The attempts have
     * deadlines, so that the cluster refuses one that a proxy has delayed.
     */
    <Q extends Message, R> CompletableFuture<R> startWrite(
            Q request, Function<Function<Endpoint, Q>, CompletableFuture<R>> startCall) {
        FirstAttempt first = failedRequests.getOrDefault(
                request, new FirstAttempt(runtime.getNanos(), runtime.getWallClockMillis(), getPeriod.get()));
        FieldDescriptor deadlineField = request.getDescriptorForType().findFieldByName("deadline_unix_ms");
        long callerDeadline = (Long) request.getField(deadlineField);
        if (computeRemainingMillis(first, callerDeadline) < 0) {
            return CompletableFuture.failedFuture(createError(ErrorCode.INVALID_ARGUMENT, first));
        }
        var attemptCount = new AtomicInteger();
        var result = new CompletableFuture<R>();
        var unused = startCall
                .apply(endpoint -> {
                    long remainingMillis = computeRemainingMillis(first, callerDeadline);
                    if (remainingMillis < 0) {
                        throw createError(ErrorCode.UNAVAILABLE, first);
                    }
                    attemptCount.incrementAndGet();
                    // Half of the horizon tolerates the largest error of the estimate, in both directions.
                    long nodeMillis = estimateUnixMillis.applyAsLong(endpoint);
                    long deadline = nodeMillis == 0
                            ? 0
                            : nodeMillis
                                    + Math.min(remainingMillis, first.period().findShortestMillis() / 2);
                    @SuppressWarnings("unchecked") // A builder builds its message's type.
                    Q attempt = (Q) request.toBuilder()
                            .setField(deadlineField, deadline)
                            .build();
                    return attempt;
                })
                .whenComplete((response, error) -> {
                    if (error == null) {
                        result.complete(response);
                        return;
                    }
                    if (error instanceof TuvaluException failure && mayBeSaved(failure.getCode(), attemptCount.get())) {
                        failedRequests.putIfAbsent(request, first);
                    }
                    result.completeExceptionally(error);
                });
        return result;
    }

    /** A call fails with {@code OVERLOADED} only if every attempt was refused, but a permanent error is that of one attempt. */
    private static boolean mayBeSaved(ErrorCode code, int attemptCount) {
        return switch (code) {
            case OVERLOADED -> false;
            case UNAVAILABLE, INTERNAL, DATA_LOSS -> true;
            case INVALID_ARGUMENT, UNAUTHENTICATED, PERMISSION_DENIED, TOO_LARGE, STALE -> attemptCount > 1;
        };
    }

    /** {@code callerDeadline} is an unsigned time of this process's wall clock, or 0. */
    private long computeRemainingMillis(FirstAttempt first, long callerDeadline) {
        long horizonMillis = first.period().findShortestMillis();
        long nowMillis = runtime.getWallClockMillis();
        long ageMillis =
                Math.max(NANOSECONDS.toMillis(runtime.getNanos() - first.nanos()), nowMillis - first.wallClockMillis());
        return Math.min(
                horizonMillis > 0 ? horizonMillis - ageMillis : Long.MAX_VALUE,
                callerDeadline > 0 ? callerDeadline - nowMillis : Long.MAX_VALUE);
    }

    private static TuvaluException createError(ErrorCode code, FirstAttempt first) {
        return new TuvaluException(
                code,
                "The request may have been saved. It is not sent again, because its first attempt is older than ingest.retry_horizon (%d ms), or its deadline_unix_ms has passed, and it could take effect twice"
                        .formatted(first.period().findShortestMillis()));
    }
}
