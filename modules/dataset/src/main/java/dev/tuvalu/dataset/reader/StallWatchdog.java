package dev.tuvalu.dataset.reader;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Supplier;

/** Interrupts the thread that created it when one of that thread's calls does not return, without a hand-over per call. */
final class StallWatchdog implements AutoCloseable {
    /** Counting checks instead of time ignores a suspension of the process. */
    private static final int CHECKS_PER_TIMEOUT = 10;

    private final Thread caller = Thread.currentThread();
    private final Duration timeout;
    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(Thread.ofVirtual().factory());
    private boolean isCalling;
    private int checkCount;

    StallWatchdog(Duration timeout) {
        this.timeout = timeout;
        long intervalNanos = timeout.toNanos() / CHECKS_PER_TIMEOUT;
        var _ = timer.scheduleWithFixedDelay(this::checkCall, intervalNanos, intervalNanos, NANOSECONDS);
    }

    /** Throws {@link IllegalStateException} if {@code call} exceeds the timeout. */
    <T> T runCall(Supplier<T> call) {
        beginCall();
        try {
            return call.get();
        } finally {
            endCall();
        }
    }

    @Override
    public void close() {
        timer.shutdownNow();
    }

    private synchronized void beginCall() {
        isCalling = true;
        checkCount = 0;
    }

    private synchronized void endCall() {
        isCalling = false;
        if (checkCount > CHECKS_PER_TIMEOUT) {
            Thread.interrupted();
            throw new IllegalStateException("decoding made no progress for %d s".formatted(timeout.toSeconds()));
        }
    }

    private synchronized void checkCall() {
        if (isCalling && ++checkCount > CHECKS_PER_TIMEOUT) {
            caller.interrupt();
        }
    }
}
