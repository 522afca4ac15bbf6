package dev.tuvalu.trainer.owner;

import dev.tuvalu.core.runtime.Timing;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The clock on which a shard's rows expire. It follows the owner's monotonic time for {@link #MAX_STALL} after every
 * partition's watermark has advanced, and then stops until all have advanced again. An outage or a paused owner therefore
 * expires no row whose events are merely waiting. Between two steps it never advances by more than the real time, so no
 * row expires early.
 */
final class ShardClock {
    private static final Duration MAX_STALL = Timing.MAX_SHARD_CLOCK_STALL;

    private final long[] watermarksAtAdvance;
    private long clockMillis;
    private long advancedNanos;
    private long remainingMillis = MAX_STALL.toMillis();

    ShardClock(long clockMillis, long[] watermarks, long nowNanos) {
        this.clockMillis = clockMillis;
        this.watermarksAtAdvance = watermarks.clone();
        this.advancedNanos = nowNanos;
    }

    /** Returns the clock value of a step with the given watermarks. */
    long advanceClock(long[] watermarks, long nowNanos) {
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - advancedNanos);
        long addedMillis = Math.min(elapsedMillis, remainingMillis);
        clockMillis += addedMillis;
        remainingMillis -= addedMillis;
        advancedNanos += TimeUnit.MILLISECONDS.toNanos(elapsedMillis);
        for (int partition = 0; partition < watermarks.length; partition++) {
            if (watermarks[partition] == watermarksAtAdvance[partition]) {
                return clockMillis;
            }
        }
        remainingMillis = MAX_STALL.toMillis();
        System.arraycopy(watermarks, 0, watermarksAtAdvance, 0, watermarks.length);
        return clockMillis;
    }
}
