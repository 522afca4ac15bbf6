package dev.tuvalu.frontend.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.util.concurrent.EventExecutor;

/**
 * Runs the scoring calls of one I/O thread, to which it is confined, in time slices between which the thread reads its sockets. Reading
 * a call costs a fraction of scoring it, so a backlog moves from the sockets to a {@link ScoringQueue}, where its wait is known.
 */
public final class ScoringScheduler {
    private static final long SLICE_NANOS = MILLISECONDS.toNanos(2);

    private final EventExecutor loop;
    private final long maxQueuedBytes;
    private final ScoringQueue queue = new ScoringQueue();
    private boolean isSliceOpen;
    private long sliceStartNanos;

    /** Beyond {@code maxQueuedBytes}, calls run before more are read, so that a burst cannot exhaust the budget of running requests. */
    ScoringScheduler(EventExecutor loop, long maxQueuedBytes) {
        this.loop = loop;
        this.maxQueuedBytes = maxQueuedBytes;
    }

    /** Without a backlog, the call runs at once. */
    public void submitCall(ScoringQueue.Call call, long nowNanos) {
        if (!isSliceOpen) {
            isSliceOpen = true;
            sliceStartNanos = nowNanos;
            loop.execute(this::endSlice);
        }
        boolean isNext = queue.getSizeBytes() == 0 && nowNanos - sliceStartNanos < SLICE_NANOS;
        queue.addCall(call);
        if (isNext || queue.getSizeBytes() > maxQueuedBytes) {
            executeNextCall();
        }
    }

    /** See {@link ScoringQueue#shouldShedArrival}. */
    public boolean shouldShedArrival(long nowNanos) {
        return queue.shouldShedArrival(nowNanos);
    }

    private void endSlice() {
        isSliceOpen = queue.getSizeBytes() > 0;
        if (isSliceOpen) {
            // The loop polls its sockets before a scheduled task, but not between ordinary ones.
            var _ = loop.schedule(this::runSlice, 0, NANOSECONDS);
        }
    }

    private void runSlice() {
        sliceStartNanos = System.nanoTime();
        try {
            do {
                executeNextCall();
            } while (queue.getSizeBytes() > 0 && System.nanoTime() - sliceStartNanos < SLICE_NANOS);
        } finally {
            endSlice();
        }
    }

    private void executeNextCall() {
        queue.executeNextCall(System.nanoTime());
    }
}
