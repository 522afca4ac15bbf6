package dev.tuvalu.core.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Runs tasks one at a time, in submission order. An exception that escapes a task is an invariant violation and
 * terminates the process. All methods except {@link #getRandom} and {@link #getCpuNanos} may be called from any thread.
 */
public interface EventLoop extends Executor {
    /** A scheduled task. */
    interface Timer {
        /** Prevents the task from running; effective when called on the loop before the task has started. */
        void cancel();
    }

    /** Returns the process's monotonic clock, which keeps advancing while the process is paused. */
    long getNanos();

    /** Returns the machine's Unix time, which may jump and may differ between nodes. */
    long getUnixMillis();

    /** Returns the CPU time that this loop's thread has used. Must be called on the loop. */
    long getCpuNanos();

    /** Returns this loop's random source. */
    RandomGenerator getRandom();

    Timer schedule(Duration delay, Runnable task);

    /** Schedules {@code task} for a time of {@link #getNanos}, which may be in the past. */
    default Timer scheduleAt(long dueNanos, Runnable task) {
        return schedule(Duration.ofNanos(Math.max(0, dueNanos - getNanos())), task);
    }

    /**
     * Runs one of the callbacks on this loop when {@code future} completes. Unlike the chaining methods of {@link
     * CompletableFuture}, this does not swallow an exception that a callback throws.
     */
    @SuppressWarnings("FutureReturnValueIgnored") // The dependent stage only enqueues a task.
    default <T> void onComplete(
            CompletableFuture<T> future, Consumer<? super T> onSuccess, Consumer<Throwable> onFailure) {
        future.whenComplete((value, error) -> execute(() -> {
            if (error == null) {
                onSuccess.accept(value);
            } else {
                onFailure.accept(unwrapFailure(error));
            }
        }));
    }

    /** Returns the failure that a {@link CompletionException} wraps, or {@code error} itself. */
    static Throwable unwrapFailure(Throwable error) {
        Throwable cause = error.getCause();
        return error instanceof CompletionException && cause != null ? cause : error;
    }
}
