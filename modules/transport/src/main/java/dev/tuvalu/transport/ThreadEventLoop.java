package dev.tuvalu.transport;

import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.FatalErrors;
import io.micrometer.core.instrument.Timer;
import io.netty.channel.IoEventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An event loop on one daemon thread, which also serves the connections that its tasks open, so a response reaches its
 * caller without waking another thread. Timers are not rounded to milliseconds, and a cancelled timer leaves the queue at
 * once. After {@link #close}, tasks and timers are discarded, since callbacks of other components may still arrive.
 */
public final class ThreadEventLoop implements EventLoop, AutoCloseable {
    private static final long CLOSE_TIMEOUT_SECONDS = 5;

    /** Tasks yield to the sockets after this time. */
    private static final long TASK_QUANTUM_MILLIS = 1;

    private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final ThreadLocal<IoEventLoop> CURRENT_EXECUTOR = new ThreadLocal<>();

    private final IoEventLoop executor;
    private final Consumer<Throwable> fatalErrorHandler;
    private final RandomGenerator random = new SplittableRandom();
    private volatile boolean closed;

    public ThreadEventLoop(String threadName) {
        this(threadName, FatalErrors::haltProcess);
    }

    ThreadEventLoop(String threadName, Consumer<Throwable> fatalErrorHandler) {
        this.executor = new SingleThreadIoEventLoop(
                null,
                Thread.ofPlatform().name(threadName).daemon().factory(),
                Sockets.createIoHandlerFactory(),
                Integer.MAX_VALUE,
                RejectedExecutionHandlers.reject(),
                TASK_QUANTUM_MILLIS);
        this.fatalErrorHandler = fatalErrorHandler;
        executor.execute(() -> CURRENT_EXECUTOR.set(executor));
    }

    /** Returns the Netty loop of the calling thread, or null unless it is the thread of a {@code ThreadEventLoop}. */
    static @Nullable IoEventLoop findCurrentExecutor() {
        return CURRENT_EXECUTOR.get();
    }

    @Override
    public void execute(Runnable task) {
        try {
            executor.execute(() -> runTask(task));
        } catch (RejectedExecutionException _) {
            // The loop is closed.
        }
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        try {
            Future<?> timer =
                    executor.schedule(() -> runTask(task), TimeUnit.NANOSECONDS.convert(delay), TimeUnit.NANOSECONDS);
            return () -> cancelTimer(timer);
        } catch (RejectedExecutionException _) {
            return () -> {};
        }
    }

    @Override
    public long getUnixMillis() {
        return System.currentTimeMillis();
    }

    @Override
    public long getNanos() {
        return System.nanoTime();
    }

    @Override
    public long getCpuNanos() {
        return THREADS.getCurrentThreadCpuTime();
    }

    @Override
    public RandomGenerator getRandom() {
        return random;
    }

    /** Discards the queued tasks and, when called from another thread, waits for the running one. */
    @Override
    public void close() {
        closed = true;
        Future<?> termination = executor.shutdownGracefully(0, 0, TimeUnit.SECONDS);
        if (!executor.inEventLoop()) {
            termination.awaitUninterruptibly(CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
        }
    }

    private void cancelTimer(Future<?> timer) {
        if (!closed) {
            timer.cancel(false);
        }
    }

    private void runTask(Runnable task) {
        if (closed) {
            return;
        }
        try {
            task.run();
        } catch (Throwable error) {
            closed = true;
            fatalErrorHandler.accept(error);
        }
    }
}
