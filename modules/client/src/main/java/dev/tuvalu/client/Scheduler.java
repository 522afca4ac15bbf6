package dev.tuvalu.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import io.netty.util.HashedWheelTimer;
import io.netty.util.Timeout;
import io.netty.util.concurrent.DefaultThreadFactory;

/** A client's timers. A timing wheel sets and cancels one timer per call without a lock or a thread wakeup. */
final class Scheduler implements AutoCloseable {
    private static final int TICK_MILLIS = 2;

    private final HashedWheelTimer timer =
            new HashedWheelTimer(new DefaultThreadFactory("tuvalu-client-timer", true), TICK_MILLIS, MILLISECONDS);
    private volatile boolean closed;

    /** Runs a task after a delay, or on {@link #close} if that is earlier. Throws {@code UNAVAILABLE} once closed. */
    Timeout scheduleTask(long delayNanos, Runnable task) {
        if (closed) {
            throw createClosedError();
        }
        try {
            return timer.newTimeout(_ -> task.run(), delayNanos, NANOSECONDS);
        } catch (IllegalStateException _) {
            throw createClosedError();
        }
    }

    @Override
    public void close() {
        closed = true;
        // The timer refuses to be stopped from its own thread, on which a caller's callback may run.
        Thread.startVirtualThread(() -> timer.stop().forEach(Scheduler::runTask));
    }

    private static void runTask(Timeout timeout) {
        try {
            timeout.task().run(timeout);
        } catch (Exception error) {
            throw new IllegalStateException("A pending task failed while the client was closing", error);
        }
    }

    private static TuvaluException createClosedError() {
        return new TuvaluException(ErrorCode.UNAVAILABLE, "The client is closed");
    }
}
