package dev.tuvalu.loadgen.connection;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.FormatMethod;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Supplier;

/** Blocking use of asynchronous calls. */
public final class Calls {
    private static final Duration RETRY_DELAY = Duration.ofMillis(20);
    private static final Set<ErrorCode> TRANSIENT_CODES =
            EnumSet.of(ErrorCode.OVERLOADED, ErrorCode.STALE, ErrorCode.UNAVAILABLE);

    private Calls() {}

    /** Returns the code of a failed call, which futures may have wrapped. */
    public static ErrorCode getErrorCode(Throwable error) {
        return Throwables.getCausalChain(error).stream()
                .filter(TuvaluException.class::isInstance)
                .map(cause -> ((TuvaluException) cause).getCode())
                .findFirst()
                .orElse(ErrorCode.INTERNAL);
    }

    static boolean isTransient(Throwable error) {
        return TRANSIENT_CODES.contains(getErrorCode(error));
    }

    /** Waits for a call, and throws its {@link TuvaluException} unwrapped. */
    public static <T> T waitForResult(CompletableFuture<T> call) {
        try {
            return call.join();
        } catch (CompletionException error) {
            throw error.getCause() instanceof TuvaluException cause ? cause : error;
        }
    }

    /** Repeats an operation while it throws a transient error, and rethrows the last one after the timeout. */
    public static <T> T retryUntilSuccess(Duration timeout, Supplier<T> operation) {
        return retryUntilSuccess(timeout, Stopwatch.createStarted(), operation);
    }

    /** The timeout applies to {@code sinceProgress}, which the operation may restart. */
    public static <T> T retryUntilSuccess(Duration timeout, Stopwatch sinceProgress, Supplier<T> operation) {
        while (true) {
            try {
                return operation.get();
            } catch (TuvaluException error) {
                if (!isTransient(error) || sinceProgress.elapsed().compareTo(timeout) > 0) {
                    throw error;
                }
            }
            Uninterruptibles.sleepUninterruptibly(RETRY_DELAY);
        }
    }

    /** Throws a transient error unless the condition holds. */
    @FormatMethod
    public static void checkAvailable(boolean condition, String format, Object... arguments) {
        if (!condition) {
            throw new TuvaluException(ErrorCode.UNAVAILABLE, format.formatted(arguments));
        }
    }
}
