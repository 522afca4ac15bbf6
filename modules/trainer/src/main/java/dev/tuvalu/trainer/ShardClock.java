package dev.tuvalu.trainer;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The clock on which a shard's rows expire. It follows the owner's monotonic time, but only while every partition's
 * watermark advances, and by a bounded amount each time. An outage or a paused owner therefore expires no row whose
 * events are merely waiting.
 */
final class ShardClock {
    static final Duration MAX_ADVANCE = Duration.ofSeconds(1);

    private final long[] watermarksAtAdvance;
    private long clockMillis;
    private long advancedNanos;

    ShardClock(long clockMillis, long[] watermarks, long nowNanos) {
        this.clockMillis = clockMillis;
        this.watermarksAtAdvance = watermarks.clone();
        this.advancedNanos = nowNanos;
    }

    /** Returns the clock value of a step with the given watermarks. */
    long advanceClock(long[] watermarks, long nowNanos) {
        for (int partition = 0; partition < watermarks.length; partition++) {
            if (watermarks[partition] == watermarksAtAdvance[partition]) {
                return clockMillis;
            }
        }
        long elapsedMillis = TimeUnit.NANOSECONDS.toMillis(nowNanos - advancedNanos);
        clockMillis += Math.min(elapsedMillis, MAX_ADVANCE.toMillis());
        advancedNanos += TimeUnit.MILLISECONDS.toNanos(elapsedMillis);
        System.arraycopy(watermarks, 0, watermarksAtAdvance, 0, watermarks.length);
        return clockMillis;
    }
}
