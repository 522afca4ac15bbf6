package dev.tuvalu.core.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongConsumer;

/**
 * The scoring calls that wait for a thread, in order. Thread-safe. The options that were measured are in journal/scoring-admission.md.
 *
 * <p>The queue is <i>late</i> while it is long and its oldest call has waited for {@link #MAX_WAIT_NANOS}. A late queue that shrinks is
 * the backlog of a pause, and is served in full. One that does not shrink starts <i>shedding</i>: it refuses a new call whose estimated
 * wait exceeds {@link #TARGET_WAIT_NANOS}, and a queued one that has waited for {@link #MAX_WAIT_NANOS} nevertheless.
 */
public final class ScoringQueue {
    /** The error of a read that is shed after its I/O thread has admitted it. Shared, because a refusal must cost much less than a response. */
    @SuppressWarnings("StaticAssignmentOfThrowable") // Only its code and message are used.
    public static final TuvaluException RESUMED_READ_REFUSAL = new TuvaluException(
            ErrorCode.OVERLOADED,
            "Requests arrive faster than this node serves those with a min_token; retry after a delay");

    public static final long TARGET_WAIT_NANOS = MILLISECONDS.toNanos(10);
    public static final long MAX_WAIT_NANOS = MILLISECONDS.toNanos(25);

    /** The first interval of a late queue is for reading the backlog, so the shedding starts after two at the earliest. */
    public static final long INTERVAL_NANOS = MILLISECONDS.toNanos(30);

    /** The shedding ends after this time without a refusal. */
    public static final long SHEDDING_NANOS = MILLISECONDS.toNanos(300);

    /** Within this time of a refusal, a late queue sheds at once, because a load near the capacity would be late again and again. */
    public static final long RECURRENCE_NANOS = MILLISECONDS.toNanos(2000);

    /** The callers of a shorter queue wait for each response, or the machine is slow. */
    public static final int MIN_LONG_WEIGHT = 32;

    /** Keeps the thread busy while it sheds, whatever the estimate. */
    public static final int MIN_FULL_WEIGHT = 8;

    /** A longer time between two calls is a pause, which counts neither as work nor towards an interval. */
    private static final long MAX_STEP_NANOS = MILLISECONDS.toNanos(8);

    private static final double DECAY_PER_CALL = 0.97;

    /** The queue calls either {@link #executeCall} or {@link #refuseCall}, once, and outside its lock. */
    public interface Call {
        /** Returns the approximate work, in single requests. */
        int getWeight();

        long getQueuedBytes();

        void executeCall();

        void refuseCall();
    }

    private record Entry(Call call, long arrivalNanos) {}

    private final LongConsumer waitRecorder;
    private final Deque<Entry> entries = new ArrayDeque<>();
    private long queuedWeight;
    private long queuedBytes;

    /** The weight of the latest call that was started while others waited, and otherwise 0. */
    private int startedWeight;

    private long startedNanos;
    private double recentWorkNanos;
    private double recentWeight;
    private long intervalNanos;
    private long intervalStartWeight = Long.MAX_VALUE;
    private boolean hasShed;
    private long lastShedNanos;

    public ScoringQueue(LongConsumer waitRecorder) {
        this.waitRecorder = waitRecorder;
    }

    /** Returns whether a new call must be refused, which also prolongs the shedding. */
    public synchronized boolean shouldRefuseArrival(long nowNanos) {
        boolean isFull = isShedding(nowNanos)
                && queuedWeight >= MIN_FULL_WEIGHT
                && (double) queuedWeight * recentWorkNanos >= (double) TARGET_WAIT_NANOS * recentWeight;
        if (isFull) {
            lastShedNanos = nowNanos;
        }
        return isFull;
    }

    public synchronized void addCall(Call call, long arrivalNanos) {
        entries.addLast(new Entry(call, arrivalNanos));
        queuedWeight += call.getWeight();
        queuedBytes += call.getQueuedBytes();
    }

    /** Executes or refuses the oldest call, of which there must be one. */
    public void processNextCall(long nowNanos) {
        Entry entry;
        boolean isRefused;
        synchronized (this) {
            entry = entries.removeFirst();
            boolean isExpired = nowNanos - entry.arrivalNanos >= MAX_WAIT_NANOS;
            updateShedding(isExpired && queuedWeight > MIN_LONG_WEIGHT, measureStep(nowNanos), nowNanos);
            isRefused = isExpired && isShedding(nowNanos);
            queuedWeight -= entry.call.getWeight();
            queuedBytes -= entry.call.getQueuedBytes();
            startedWeight = isRefused || entries.isEmpty() ? 0 : entry.call.getWeight();
            startedNanos = nowNanos;
        }

        waitRecorder.accept(nowNanos - entry.arrivalNanos);
        if (isRefused) {
            entry.call.refuseCall();
        } else {
            entry.call.executeCall();
        }
    }

    public synchronized long getQueuedBytes() {
        return queuedBytes;
    }

    public synchronized boolean isEmpty() {
        return entries.isEmpty();
    }

    /** Returns the time that the previous call took, with the thread's reading and the CPU that other threads took meanwhile. */
    private long measureStep(long nowNanos) {
        if (startedWeight == 0) {
            return 0;
        }
        long stepNanos = Math.clamp(nowNanos - startedNanos, 0, MAX_STEP_NANOS);
        recentWorkNanos = recentWorkNanos * DECAY_PER_CALL + (double) stepNanos;
        recentWeight = recentWeight * DECAY_PER_CALL + startedWeight;
        return stepNanos;
    }

    private void updateShedding(boolean isLate, long stepNanos, long nowNanos) {
        if (!isLate) {
            intervalNanos = 0;
            intervalStartWeight = Long.MAX_VALUE;
            return;
        }
        if (hasShed && nowNanos - lastShedNanos < RECURRENCE_NANOS) {
            lastShedNanos = nowNanos;
        }
        intervalNanos += stepNanos;
        if (intervalNanos >= INTERVAL_NANOS) {
            if (queuedWeight >= intervalStartWeight) {
                hasShed = true;
                lastShedNanos = nowNanos;
            }
            intervalNanos = 0;
            intervalStartWeight = queuedWeight;
        }
    }

    public synchronized boolean isShedding(long nowNanos) {
        return hasShed && nowNanos - lastShedNanos < SHEDDING_NANOS;
    }
}
