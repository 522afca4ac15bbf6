package dev.tuvalu.shard;

/**
 * What is known about any copy of a shard at {@code version} or later, as times of the local monotonic clock.
 *
 * @param lagProvedNanos the copy has every step committed before this time
 * @param ageProvedNanos the copy reflects every event acknowledged before this time
 */
public record FreshnessProof(long version, long lagProvedNanos, long ageProvedNanos) {}
