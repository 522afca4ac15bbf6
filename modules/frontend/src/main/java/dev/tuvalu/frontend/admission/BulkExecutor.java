package dev.tuvalu.frontend.admission;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Keeps large messages off the I/O threads. Its queue is bounded by the reservations of the queued requests. */
public final class BulkExecutor implements Executor, AutoCloseable {
    /** About 2,000 candidates in protobuf, or 700 in JSON: under a millisecond of work. */
    public static final int MAX_INLINE_BYTES = 48 << 10;

    /** Covers the Java client's score batches, for which two thread hops would cost a sixth of the work. */
    public static final int MAX_INLINE_BATCH_BYTES = 128 << 10;

    private final ThreadPoolExecutor pool;

    public BulkExecutor(int threadCount) {
        pool = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                new DefaultThreadFactory("tuvalu-api-bulk", true),
                new ThreadPoolExecutor.DiscardPolicy());
    }

    @Override
    public void execute(Runnable task) {
        pool.execute(task);
    }

    @Override
    public void close() {
        pool.shutdownNow();
    }
}
