package dev.tuvalu.frontend.admission;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.tuvalu.api.RetryBudget;
import io.netty.util.concurrent.EventExecutor;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.LongSupplier;

/**
 * Sends the refusals of one I/O thread's scoring calls, in order and at a bounded rate. A delayed refusal occupies one of its caller's
 * streams or connections, so callers that retry at once leave the thread time to score. Confined to that thread.
 */
public final class RefusalPacer {
    /** Also the size of a burst. Reading and refusing so many calls takes about a twentieth of the thread's time. */
    static final int REFUSALS_PER_SECOND = 2000;

    private static final long TICK_NANOS = MILLISECONDS.toNanos(5);

    private record Refusal(Runnable sender, long deadlineNanos) {}

    private final EventExecutor loop;
    private final LongSupplier nanoClock;
    private final RetryBudget budget;
    private final Deque<Refusal> delayedRefusals = new ArrayDeque<>();

    RefusalPacer(EventExecutor loop, LongSupplier nanoClock) {
        this.loop = loop;
        this.nanoClock = nanoClock;
        budget = new RetryBudget(REFUSALS_PER_SECOND, REFUSALS_PER_SECOND, nanoClock);
    }

    /** Runs {@code sender} now or within {@link Admission#MAX_REFUSAL_DELAY}. */
    public void sendRefusal(Runnable sender) {
        if (!isDelaying()) {
            if (budget.tryAcquireAttempt()) {
                sender.run();
                return;
            }
            scheduleTick();
        }
        delayedRefusals.addLast(new Refusal(sender, nanoClock.getAsLong() + Admission.MAX_REFUSAL_DELAY.toNanos()));
    }

    public boolean isDelaying() {
        return !delayedRefusals.isEmpty();
    }

    private void scheduleTick() {
        var _ = loop.schedule(this::sendDueRefusals, TICK_NANOS, NANOSECONDS);
    }

    /** A sender may start the next request of its connection, and so add a refusal. */
    private void sendDueRefusals() {
        long nowNanos = nanoClock.getAsLong();
        while (isDelaying()
                && (budget.tryAcquireAttempt() || nowNanos - delayedRefusals.getFirst().deadlineNanos >= 0)) {
            delayedRefusals.removeFirst().sender.run();
        }
        if (isDelaying()) {
            scheduleTick();
        }
    }
}
