package dev.tuvalu.shard.read;

import java.time.Duration;

/**
 * What is known about any copy of a shard at {@code version} or later, as times of the local monotonic clock.
 *
 * @param lagProvedNanos the copy has every step committed before this time
 * @param ageProvedNanos the copy reflects every event acknowledged before this time
 */
public record FreshnessProof(long version, long lagProvedNanos, long ageProvedNanos) {
    /** The age and lag of a copy without a proof. */
    static final Duration UNKNOWN_AGE = Duration.ofMillis(Integer.MAX_VALUE);

    /** Converts an age or a lag for a response, rounding up so that the reported bound still holds. */
    public static long convertToMillis(long nanos) {
        return Math.clamp(Math.ceilDiv(nanos, 1_000_000), 0, UNKNOWN_AGE.toMillis());
    }
}
