package dev.tuvalu.client;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.MapMaker;
import com.google.protobuf.Message;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Keeps a write from being repeated once the cluster may have forgotten its first attempt, whether by the client or by a caller
 * who sends the same request object again after a failure. Thread-safe.
 */
final class RetryHorizon {
    private record FirstAttempt(long nanos, long wallClockMillis) {}

    private final ClientRuntime runtime;
    private final LongSupplier getHorizonMillis;

    /** The requests whose outcome is unknown, by identity, for as long as their callers keep them. */
    private final Map<Message, FirstAttempt> failedRequests =
            new MapMaker().weakKeys().makeMap();

    /** {@code getHorizonMillis} returns 0 for a cluster that does not publish its horizon. */
    RetryHorizon(ClientRuntime runtime, LongSupplier getHorizonMillis) {
        this.runtime = runtime;
        this.getHorizonMillis = getHorizonMillis;
    }

    /** {@code startCall} receives the check that must precede each of its attempts. */
    <R> CompletableFuture<R> startWrite(Message request, Function<Runnable, CompletableFuture<R>> startCall) {
        FirstAttempt first = failedRequests.getOrDefault(
                request, new FirstAttempt(runtime.getNanos(), runtime.getWallClockMillis()));
        if (hasPassed(first)) {
            return CompletableFuture.failedFuture(createError(ErrorCode.INVALID_ARGUMENT));
        }
        var result = new CompletableFuture<R>();
        var unused = startCall
                .apply(() -> {
                    if (hasPassed(first)) {
                        throw createError(ErrorCode.UNAVAILABLE);
                    }
                })
                .whenComplete((response, error) -> {
                    if (error == null) {
                        failedRequests.remove(request);
                        result.complete(response);
                        return;
                    }
                    if (error instanceof TuvaluException failure
                            && (failure.getCode() == ErrorCode.UNAVAILABLE
                                    || failure.getCode() == ErrorCode.INTERNAL)) {
                        failedRequests.putIfAbsent(request, first);
                    }
                    result.completeExceptionally(error);
                });
        return result;
    }

    private boolean hasPassed(FirstAttempt first) {
        long horizonMillis = getHorizonMillis.getAsLong();
        long ageMillis = Math.max(
                NANOSECONDS.toMillis(runtime.getNanos() - first.nanos()),
                runtime.getWallClockMillis() - first.wallClockMillis());
        return horizonMillis > 0 && ageMillis > horizonMillis;
    }

    private TuvaluException createError(ErrorCode code) {
        return new TuvaluException(
                code,
                "The request may have been saved. It is not sent again, because its first attempt is older than ingest.retry_horizon (%d ms) and it could take effect twice"
                        .formatted(getHorizonMillis.getAsLong()));
    }
}
