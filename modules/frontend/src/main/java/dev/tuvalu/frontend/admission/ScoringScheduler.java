package dev.tuvalu.frontend.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tuvalu.core.runtime.ScoringQueue;
import io.netty.util.concurrent.EventExecutor;
import java.util.function.LongSupplier;

/**
 * Alternates between the scoring calls of one I/O thread, to which it is confined, and the thread's sockets. Reading a call takes a
 * fraction of the time of scoring it, so a backlog collects in the {@link ScoringQueue}, and not in socket buffers, where it has no age.
 */
public final class ScoringScheduler {
    static final long SLICE_NANOS = MILLISECONDS.toNanos(2);

    /** While the queue sheds, an idle thread keeps its rounds this short, so that it notices a pause. */
    private static final long IDLE_ROUND_NANOS = MILLISECONDS.toNanos(1);

    private final EventExecutor loop;
    private final ScoringQueue queue;
    private final long maxQueuedBytes;
    private final LongSupplier nanoClock;
    private boolean isActive;
    private long activeSinceNanos;
    private long sliceStartNanos;
    private long readStartNanos;

    /** The start of the previous round's reads. A call that is read now may have been in its socket since then. */
    private long previousReadStartNanos;

    /** Beyond {@code maxQueuedBytes}, the thread scores before it reads on, so that a burst leaves memory for the running requests. */
    ScoringScheduler(EventExecutor loop, ScoringQueue queue, long maxQueuedBytes, LongSupplier nanoClock) {
        this.loop = loop;
        this.queue = queue;
        this.maxQueuedBytes = maxQueuedBytes;
        this.nanoClock = nanoClock;
    }

    public ScoringQueue getQueue() {
        return queue;
    }

    /** Runs {@code call} at once if no other waits and the slice has time left. Its headers were read at {@code headerNanos}. */
    public void submitCall(ScoringQueue.Call call, long headerNanos) {
        long nowNanos = nanoClock.getAsLong();
        if (!isActive) {
            isActive = true;
            activeSinceNanos = nowNanos;
            sliceStartNanos = nowNanos;
            readStartNanos = nowNanos;
            previousReadStartNanos = nowNanos;
            loop.execute(this::endSlice);
        }
        boolean runsAtOnce = queue.isEmpty() && nowNanos - sliceStartNanos < SLICE_NANOS;
        // The part of an upload during which the thread was idle is no wait for it.
        long busyUploadNanos = Math.min(nowNanos - headerNanos, nowNanos - activeSinceNanos);
        queue.addCall(call, nowNanos - Math.max(busyUploadNanos, nowNanos - previousReadStartNanos));
        if (runsAtOnce || queue.getQueuedBytes() > maxQueuedBytes) {
            queue.processNextCall(nowNanos);
        }
    }

    private void runSlice() {
        sliceStartNanos = nanoClock.getAsLong();
        try {
            for (long nowNanos = sliceStartNanos;
                    !queue.isEmpty() && nowNanos - sliceStartNanos < SLICE_NANOS;
                    nowNanos = nanoClock.getAsLong()) {
                queue.processNextCall(nowNanos);
            }
        } finally {
            endSlice();
        }
    }

    private void endSlice() {
        previousReadStartNanos = readStartNanos;
        readStartNanos = nanoClock.getAsLong();
        isActive = !queue.isEmpty() || queue.isShedding(readStartNanos);
        if (isActive) {
            // Netty polls the sockets before it runs a scheduled task, but not before one that was passed to execute.
            var _ = loop.schedule(this::runSlice, queue.isEmpty() ? IDLE_ROUND_NANOS : 0, NANOSECONDS);
        }
    }
}
