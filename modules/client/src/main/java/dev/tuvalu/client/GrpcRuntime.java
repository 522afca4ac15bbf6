package dev.tuvalu.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import io.netty.channel.EventLoop;
import io.netty.util.HashedWheelTimer;
import io.netty.util.Timeout;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.random.RandomGenerator;

/** The system clock, gRPC connections, and a timing wheel, which sets a timer without a lock or a thread wakeup. */
final class GrpcRuntime implements ClientRuntime {
    private static final RandomGenerator RANDOM =
            () -> ThreadLocalRandom.current().nextLong();
    private static final int TICK_MILLIS = 2;

    private final HashedWheelTimer timer =
            new HashedWheelTimer(new DefaultThreadFactory("tuvalu-client-timer", true), TICK_MILLIS, MILLISECONDS);
    private final EventLoop shortTimerThread = GrpcChannel.IO_THREADS.next();
    private final ClientSettings settings;
    private volatile boolean closed;

    GrpcRuntime(ClientSettings settings) {
        this.settings = settings;
    }

    @Override
    public long getNanos() {
        return System.nanoTime();
    }

    @Override
    public long getWallClockMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public RandomGenerator getRandom() {
        return RANDOM;
    }

    @Override
    public NodeCalls connectNode(String url) {
        return NodeClient.connect(url, settings);
    }

    @Override
    public Timer scheduleTask(long delayNanos, Runnable task) {
        if (closed) {
            throw createClosedError();
        }
        if (delayNanos < MILLISECONDS.toNanos(TICK_MILLIS)) {
            // The wheel would multiply so short a delay.
            Future<?> future = shortTimerThread.schedule(task, delayNanos, NANOSECONDS);
            return () -> future.cancel(false);
        }
        try {
            return timer.newTimeout(ignored -> task.run(), delayNanos, NANOSECONDS)::cancel;
        } catch (IllegalStateException error) {
            throw createClosedError();
        }
    }

    @Override
    public void close() {
        closed = true;
        // The timer refuses to be stopped from its own thread, on which a caller's callback may run.
        new Thread(() -> timer.stop().forEach(GrpcRuntime::runTask), "tuvalu-client-close").start();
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
