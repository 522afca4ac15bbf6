package dev.tuvalu.api;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;
import java.util.random.RandomGenerator;

/**
 * The delays between the attempts of one operation. The upper bound starts at {@code initialDelay} and doubles with
 * each failure up to {@code maxDelay}. Each delay is uniform between half of the bound and the bound, so that callers
 * that failed together do not retry together. Not thread-safe.
 */
public final class Backoff {
    private final long initialNanos;
    private final long maxNanos;
    private final RandomGenerator random;
    private long boundNanos;

    public Backoff(Duration initialDelay, Duration maxDelay, RandomGenerator random) {
        initialNanos = initialDelay.toNanos();
        maxNanos = maxDelay.toNanos();
        checkArgument(
                initialNanos > 0 && initialNanos <= maxNanos,
                "initialDelay is %s; expected a positive duration of at most maxDelay (%s)",
                initialDelay,
                maxDelay);
        this.random = random;
        boundNanos = initialNanos;
    }

    /** Records a failure and returns the delay before the next attempt. */
    public Duration nextDelay() {
        long delayNanos = boundNanos - random.nextLong(boundNanos / 2 + 1);
        boundNanos = boundNanos > maxNanos / 2 ? maxNanos : 2 * boundNanos;
        return Duration.ofNanos(delayNanos);
    }

    /** Records a success, after which the delays start at {@code initialDelay} again. */
    public void reset() {
        boundNanos = initialNanos;
    }
}
