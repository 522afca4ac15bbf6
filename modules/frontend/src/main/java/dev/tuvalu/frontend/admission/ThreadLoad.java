package dev.tuvalu.frontend.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tuvalu.api.RetryBudget;
import dev.tuvalu.core.runtime.ScoringQueue;
import dev.tuvalu.frontend.grpc.GrpcStreams;
import io.netty.util.concurrent.EventExecutor;
import org.jspecify.annotations.Nullable;

/**
 * The admission state of one I/O thread, to which it is confined.
 *
 * <p>Scoring calls have a {@link ScoringScheduler}. Other small requests run as they are read, so their queue is in the sockets, where no budget sees it. The thread reads
 * every readable connection in one round, and the length of a round is therefore the time in that queue.
 */
public final class ThreadLoad {
    private static final long MAX_ROUND_NANOS = MILLISECONDS.toNanos(100);

    /** A round within both counts is long because the machine is slow or one client has sent a burst. */
    private static final int MIN_ROUND_CONNECTIONS = 128;

    private static final int MIN_ROUND_REQUESTS = GrpcStreams.MAX_STREAMS;

    /** About a hundredth of the thread's time. */
    private static final int HEADER_REFUSALS_PER_SECOND = 1000;

    private final EventExecutor loop;
    private final ScoringScheduler scoringScheduler;
    private final RefusalPacer scoringRefusals;
    private final LoadShedder shedder = new LoadShedder();
    private final RetryBudget headerRefusals =
            new RetryBudget(HEADER_REFUSALS_PER_SECOND, HEADER_REFUSALS_PER_SECOND, System::nanoTime);
    private final RequestBody.Buffers bodyBuffers = new RequestBody.Buffers();
    private long roundStartNanos;
    private int requestCount;
    private int connectionCount;
    private @Nullable ConnectionGuard lastConnection;
    private boolean isRoundExceeded;

    ThreadLoad(EventExecutor loop, ScoringQueue scoringQueue, long maxQueuedBytes) {
        scoringScheduler = new ScoringScheduler(loop, scoringQueue, maxQueuedBytes, System::nanoTime);
        scoringRefusals = new RefusalPacer(loop, System::nanoTime);
        this.loop = loop;
    }

    /** Returns the budget of the refusals that precede their request's body, and are sent without a delay. */
    public RetryBudget getHeaderRefusals() {
        return headerRefusals;
    }

    public ScoringScheduler getScoringScheduler() {
        return scoringScheduler;
    }

    public RefusalPacer getScoringRefusals() {
        return scoringRefusals;
    }

    public RequestBody.Buffers getBodyBuffers() {
        return bodyBuffers;
    }

    /** Records a complete request, and returns whether it is served. */
    public boolean tryAdmitRequest(ConnectionGuard connection, long nowNanos) {
        if (requestCount++ == 0) {
            roundStartNanos = nowNanos;
            loop.execute(this::endRound);
        }
        if (!connection.equals(lastConnection)) {
            lastConnection = connection;
            connectionCount++;
        }
        isRoundExceeded = (connectionCount > MIN_ROUND_CONNECTIONS || requestCount > MIN_ROUND_REQUESTS)
                && nowNanos - roundStartNanos > MAX_ROUND_NANOS;
        return !isRoundExceeded || !shedder.shouldRefuse(true, nowNanos);
    }

    private void endRound() {
        requestCount = 0;
        connectionCount = 0;
        lastConnection = null;
        if (!isRoundExceeded) {
            shedder.shouldRefuse(false, roundStartNanos);
        }
    }
}
