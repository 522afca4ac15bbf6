package dev.tuvalu.frontend.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * The scoring calls that wait for a thread. Thread-safe. The options that were measured are in journal/scoring-overload.md.
 *
 * <p>The queue is <i>late</i> while it is long and its oldest call has waited for {@link #MAX_WAIT_NANOS}. A burst, such as the one after a
 * pause, is served in full and in order. A queue that stays late sheds: it refuses each call at that wait, and runs the newest first.
 */
public final class ScoringQueue {
    /** Leaves the time for one retry within the bound of 50 ms. */
    public static final long MAX_WAIT_NANOS = MILLISECONDS.toNanos(20);

    /** From 22 to 128 calls. The callers of a shorter queue wait for each response, or the machine is slow. */
    private static final long MIN_LONG_BYTES = 2 << 20;

    /** Callers that back off together return together, and the calls before each new start of the shedding are late. */
    static final long RECURRENCE_DELAY_NANOS = MILLISECONDS.toNanos(100);

    private static final int MAX_COUNTED_BYTES = 96 << 10;

    /** One of its two actions runs, once. */
    public interface Call {
        /** Returns the time at which the call's headers were read. */
        long getStartNanos();

        int getBodyBytes();

        void executeCall();

        void refuseCall();
    }

    private final Deque<Call> calls = new ArrayDeque<>();
    private final LoadShedder shedder = new LoadShedder(RECURRENCE_DELAY_NANOS);
    private long sizeBytes;

    public synchronized void addCall(Call call) {
        calls.addLast(call);
        sizeBytes += countBytes(call);
    }

    /** Returns whether to shed a call on its headers, which costs less than to read it and refuse it later. */
    synchronized boolean shouldShedArrival(long nowNanos) {
        return sizeBytes > MIN_LONG_BYTES / 2 && shedder.isShedding(nowNanos) && shedder.shouldRefuse(true, nowNanos);
    }

    /** Returns the sum of the calls' sizes, which stands for their work. */
    synchronized long getSizeBytes() {
        return sizeBytes;
    }

    /** Refuses the expired calls, and executes one of the others, if there is any, on the calling thread. */
    public void executeNextCall(long nowNanos) {
        Call call = pollCall(nowNanos);
        if (call != null) {
            call.executeCall();
        }
    }

    private synchronized @Nullable Call pollCall(long nowNanos) {
        while (shedder.shouldRefuse(isLate(nowNanos), nowNanos)) {
            removeCall(/* isNewest= */ false).refuseCall();
        }
        return calls.isEmpty() ? null : removeCall(shedder.isShedding(nowNanos));
    }

    /** The last call is never refused, since the thread would be idle instead. */
    private boolean isLate(long nowNanos) {
        return calls.size() > 1
                && nowNanos - calls.getFirst().getStartNanos() > MAX_WAIT_NANOS
                && (sizeBytes > MIN_LONG_BYTES || shedder.isShedding(nowNanos));
    }

    private Call removeCall(boolean isNewest) {
        Call call = isNewest ? calls.removeLast() : calls.removeFirst();
        sizeBytes -= countBytes(call);
        return call;
    }

    private static int countBytes(Call call) {
        return Math.clamp(call.getBodyBytes(), Reservation.MIN_BYTES, MAX_COUNTED_BYTES);
    }
}
