package dev.tuvalu.frontend.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.RetryBudget;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.ScoringQueue;
import dev.tuvalu.frontend.FrontendSettings;
import dev.tuvalu.frontend.grpc.GrpcStreams;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.FastThreadLocal;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;

/** The state that the calls of one listener share, apart from their operations' budgets. Thread-safe. */
public final class Admission {
    /** Also the value of Retry-After. */
    public static final Duration MAX_REFUSAL_DELAY = Duration.ofSeconds(1);

    private static final long REFUSAL_TICK_NANOS = MILLISECONDS.toNanos(10);
    private static final int MAX_REFUSAL_BURST = 500;
    private static final int MIN_REFUSALS_PER_SECOND = 50;

    public final AccessControl access;
    public final BulkExecutor bulkExecutor;

    /** The scoring calls that wait for {@link #bulkExecutor}. */
    public final ScoringQueue bulkScoringQueue;

    public final UploadPool uploads;
    public final StaleConnections staleConnections = new StaleConnections();

    /** The refusals of complete requests that are sent without a delay. Successes refill it. */
    public final RetryBudget refusals = new RetryBudget(MAX_REFUSAL_BURST, MIN_REFUSALS_PER_SECOND, System::nanoTime);

    /** The open gRPC streams of all connections, and their limit. */
    public final AtomicInteger streamCount = new AtomicInteger();

    public final long maxStreamCount;
    public final Duration transferTimeout;

    // Shared, because a refusal must cost much less than a response.
    public final TuvaluException threadOverload = new TuvaluException(
            ErrorCode.OVERLOADED,
            "Requests arrive faster than this node's I/O threads serve them; retry after a delay");
    public final TuvaluException backlogOverload = new TuvaluException(
            ErrorCode.OVERLOADED, "Too many requests are queued on this connection; use more connections or nodes");

    private final LongConsumer waitRecorder;
    private final long maxQueuedBytesPerThread;
    private final FastThreadLocal<ThreadLoad> threadLoads = new FastThreadLocal<>();

    public Admission(
            FrontendSettings settings, AccessControl access, BulkExecutor bulkExecutor, LongConsumer waitRecorder) {
        this.waitRecorder = waitRecorder;
        this.access = access;
        this.bulkExecutor = bulkExecutor;
        bulkScoringQueue = new ScoringQueue(waitRecorder);
        maxQueuedBytesPerThread = settings.maxInFlightBytes() / 2 / settings.ioThreadCount();
        uploads = new UploadPool(settings.maxInFlightBytes());
        maxStreamCount = settings.maxInFlightBytes() / GrpcStreams.STREAM_BYTES;
        transferTimeout = settings.transferTimeout();
    }

    /** Returns the state of {@code loop}, which must be the calling thread's. */
    public ThreadLoad getThreadLoad(EventExecutor loop) {
        if (!threadLoads.isSet()) {
            threadLoads.set(new ThreadLoad(loop, new ScoringQueue(waitRecorder), maxQueuedBytesPerThread));
        }
        return threadLoads.get();
    }

    /**
     * Runs {@code sendRefusal} now if {@code budget} allows it, and after a delay otherwise. A refusal is not free, so
     * callers that retry at once would leave no time for anything else. This imposes the backoff that they lack.
     */
    public static void paceRefusal(RetryBudget budget, EventExecutor loop, Runnable sendRefusal) {
        if (budget.tryAcquireAttempt()) {
            sendRefusal.run();
        } else {
            // Refusals that are due in the same tick share one wakeup and one system call.
            long delayNanos = MAX_REFUSAL_DELAY.toNanos() - Math.floorMod(System.nanoTime(), REFUSAL_TICK_NANOS);
            var _ = loop.schedule(sendRefusal, delayNanos, NANOSECONDS);
        }
    }
}
