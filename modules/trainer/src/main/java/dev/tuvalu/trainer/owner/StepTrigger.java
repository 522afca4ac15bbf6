package dev.tuvalu.trainer.owner;

import com.google.common.primitives.Longs;
import dev.tuvalu.trainer.proto.Push;
import java.time.Duration;
import java.util.Arrays;

/**
 * Decides when an owner that has gradients makes its next step. It performs no I/O, and affects only latency.
 *
 * <p>A step is due as soon as every worker that pushed in the previous tick has pushed in the newest one, or half a tick
 * after the first of them. A push that misses its step joins that of the next tick. While no worker is ticking, a step
 * is due at once.
 */
final class StepTrigger {
    private static final long QUIET = Long.MIN_VALUE;

    private final long minIntervalNanos;

    /** For each partition, the tick of its latest push. */
    private final long[] ticks;

    private long newestTick = QUIET;
    private long newestTickNanos;
    private long steppedTick = QUIET;
    private long steppedNanos;

    StepTrigger(int partitionCount, Duration minInterval) {
        this.minIntervalNanos = minInterval.toNanos();
        this.ticks = new long[partitionCount];
        Arrays.fill(ticks, QUIET);
    }

    void recordPush(int partition, Push push, long nowNanos) {
        ticks[partition] = push.hasTick() ? push.getTick() : QUIET;
        long maxTick = Longs.max(ticks);
        if (maxTick != newestTick) {
            newestTick = maxTick;
            newestTickNanos = nowNanos;
        }
    }

    void recordStep(long nowNanos) {
        steppedTick = newestTick;
        steppedNanos = nowNanos;
    }

    /** Returns the time at which the step is due, which may be in the past. A full step waits for no further push. */
    long getDueNanos(Duration tickInterval, boolean isFull) {
        long earliestNanos = steppedNanos + minIntervalNanos;
        long halfTickNanos = tickInterval.toNanos() / 2;
        long dueNanos = earliestNanos;
        if (newestTick != QUIET && !isFull) {
            if (newestTick == steppedTick) {
                dueNanos = newestTickNanos + 3 * halfTickNanos;
            } else if (Longs.contains(ticks, newestTick - 1)) {
                dueNanos = newestTickNanos + halfTickNanos;
            }
        }
        return dueNanos - earliestNanos > 0 ? dueNanos : earliestNanos;
    }
}
