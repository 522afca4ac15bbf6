package dev.tuvalu.shard.replication;

import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.Timing;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Detects, without any message, that a stream of steps has stopped or is falling behind. Each step extends the deadline by
 * the advance of its shard clock, up to a timeout from now. The timeout spans several steps, so it rarely expires at any
 * event rate. Confined to its loop.
 */
final class StepDeadline {
    private static final long MIN_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
    private static final long MAX_INTERVAL_NANOS = Timing.MAX_HEARTBEAT_INTERVAL.toNanos();
    private static final int STEPS_PER_TIMEOUT = 4;
    private static final int STEPS_PER_MEAN = 16;

    /** All streams of a saturated replica are late, so expiries are rate-limited, or their probes would add to its load. */
    private static final long NANOS_PER_EXPIRY = TimeUnit.MILLISECONDS.toNanos(250);

    private static final int MAX_EXPIRY_BURST = 8;

    private final EventLoop loop;
    private final Runnable onExpiry;
    private EventLoop.Timer timer = () -> {};
    private OptionalLong timerNanos = OptionalLong.empty();
    private long meanIntervalNanos = MAX_INTERVAL_NANOS;
    private long clockMillis;
    private long deadlineNanos;
    private long nextExpiryNanos;

    /** After {@code onExpiry} has run, it runs again only after a further step or restart. */
    StepDeadline(EventLoop loop, Runnable onExpiry) {
        this.loop = loop;
        this.onExpiry = onExpiry;
        this.nextExpiryNanos = loop.getNanos();
    }

    void restartTimeout() {
        deadlineNanos = loop.getNanos() + getTimeoutNanos();
        scheduleCheck();
    }

    /** Records the arrival of {@code stepCount} steps, the last of which has {@code newClockMillis}. */
    void recordSteps(int stepCount, long newClockMillis) {
        long advanceNanos = Math.clamp(
                TimeUnit.MILLISECONDS.toNanos(newClockMillis - clockMillis), 0, 2L * stepCount * MAX_INTERVAL_NANOS);
        clockMillis = newClockMillis;
        meanIntervalNanos += (advanceNanos / stepCount - meanIntervalNanos) / STEPS_PER_MEAN;
        long nowNanos = loop.getNanos();
        deadlineNanos = nowNanos + Math.min(deadlineNanos + advanceNanos - nowNanos, getTimeoutNanos());
        scheduleCheck();
    }

    private long getTimeoutNanos() {
        return Math.max(MIN_TIMEOUT_NANOS, STEPS_PER_TIMEOUT * meanIntervalNanos);
    }

    private void scheduleCheck() {
        long checkNanos = deadlineNanos + Math.max(0, nextExpiryNanos - deadlineNanos);
        if (timerNanos.isEmpty() || timerNanos.getAsLong() - checkNanos > 0) {
            timer.cancel();
            timer = loop.scheduleAt(checkNanos, this::checkDeadline);
            timerNanos = OptionalLong.of(checkNanos);
        }
    }

    private void checkDeadline() {
        timerNanos = OptionalLong.empty();
        if (deadlineNanos - loop.getNanos() > 0) {
            scheduleCheck();
        } else {
            deadlineNanos = loop.getNanos() + getTimeoutNanos();
            nextExpiryNanos = loop.getNanos()
                    + Math.max(nextExpiryNanos - loop.getNanos(), -MAX_EXPIRY_BURST * NANOS_PER_EXPIRY)
                    + NANOS_PER_EXPIRY;
            onExpiry.run();
        }
    }
}
