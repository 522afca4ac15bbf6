package dev.tuvalu.storage.common;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Turns blocking calls into futures that complete within {@link #TIMEOUT} and fail with {@link TuvaluException}. */
public final class BlockingCalls {
    static final Duration TIMEOUT = Duration.ofSeconds(10);

    private BlockingCalls() {}

    /** Runs {@code call} on a virtual thread, which is interrupted at the timeout. */
    public static <T> CompletableFuture<T> startCall(String description, Callable<T> call) {
        return startCall(description, TIMEOUT, call);
    }

    /** Like {@link #startCall(String, Callable)}, with another {@code timeout}. */
    public static <T> CompletableFuture<T> startCall(String description, Duration timeout, Callable<T> call) {
        CompletableFuture<T> outcome = new CompletableFuture<>();
        Thread thread = Thread.startVirtualThread(() -> {
            try {
                outcome.complete(call.call());
            } catch (Exception e) {
                outcome.completeExceptionally(e);
            }
        });
        CompletableFuture<T> result = new CompletableFuture<>();
        var _ = outcome.orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS).whenComplete((value, error) -> {
            if (error == null) {
                result.complete(value);
                return;
            }
            if (error instanceof TimeoutException) {
                thread.interrupt();
            }
            result.completeExceptionally(translateFailure(description, timeout, error));
        });
        return result;
    }

    /** Waits for {@code future} and throws its own exception, so that callers can catch it by type. */
    public static <T> T await(CompletableFuture<T> future) throws Exception {
        try {
            return future.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof Exception cause ? cause : e;
        }
    }

    private static TuvaluException translateFailure(String description, Duration timeout, Throwable error) {
        if (error instanceof TuvaluException translated) {
            return translated;
        }
        String reason = error instanceof TimeoutException
                ? "no result within " + timeout.toSeconds() + " s; too few coordinators or storage nodes are reachable"
                : error.getMessage();
        return new TuvaluException(ErrorCode.UNAVAILABLE, "Cannot %s: %s".formatted(description, reason), error);
    }
}
