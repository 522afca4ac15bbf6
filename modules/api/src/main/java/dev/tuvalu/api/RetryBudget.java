package dev.tuvalu.api;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * A token bucket that limits retries and hedges, so that they cannot multiply the load of an overloaded peer. It starts
 * full, and refills by one attempt per ten calls and by {@code minAttemptsPerSecond}. Thread-safe.
 */
public final class RetryBudget {
    private static final int CREDITS_PER_ATTEMPT = 10;

    private final long maxCredits;
    private final long nanosPerCredit;
    private final LongSupplier nanoClock;
    private volatile long credits;
    private long refillNanos;
    private long suspendedUntilNanos;

    /**
     * @param maxBurst the capacity in attempts, which should cover the calls in flight to one peer when it fails
     * @param minAttemptsPerSecond the refill rate without any calls, which lets a caller with little traffic retry
     * @param nanoClock a monotonic clock
     */
    public RetryBudget(int maxBurst, int minAttemptsPerSecond, LongSupplier nanoClock) {
        checkArgument(maxBurst > 0, "maxBurst is %s; expected at least 1", maxBurst);
        checkArgument(
                minAttemptsPerSecond > 0, "minAttemptsPerSecond is %s; expected at least 1", minAttemptsPerSecond);
        this.nanoClock = nanoClock;
        maxCredits = (long) maxBurst * CREDITS_PER_ATTEMPT;
        nanosPerCredit = Math.max(1, TimeUnit.SECONDS.toNanos(1) / minAttemptsPerSecond / CREDITS_PER_ATTEMPT);
        credits = maxCredits;
        refillNanos = nanoClock.getAsLong();
        suspendedUntilNanos = refillNanos;
    }

    /** Records a call. While the bucket is full, this is one volatile read. */
    public void recordCall() {
        recordCall(1);
    }

    /** Records a call that counts {@code weight} times. */
    public void recordCall(int weight) {
        if (credits < maxCredits) {
            addCredits(weight);
        }
    }

    /** Returns whether a retry or a hedge may start, and if so charges it. */
    public boolean tryAcquireAttempt() {
        return tryAcquireAttempt(1);
    }

    /** Returns whether an attempt that counts {@code weight} times may start, and if so charges it. */
    public boolean tryAcquireAttempt(int weight) {
        return tryAcquireAttempt(weight, 0);
    }

    /** The same for an attempt of a lower priority, which must leave {@code reservedAttempts} in the bucket. */
    public synchronized boolean tryAcquireAttempt(int weight, int reservedAttempts) {
        long accruedCredits = (nanoClock.getAsLong() - refillNanos) / nanosPerCredit;
        refillNanos += accruedCredits * nanosPerCredit;
        addCredits(accruedCredits);
        if (credits < ((long) weight + reservedAttempts) * CREDITS_PER_ATTEMPT
                || suspendedUntilNanos - nanoClock.getAsLong() > 0) {
            return false;
        }
        addCredits((long) -weight * CREDITS_PER_ATTEMPT);
        return true;
    }

    /** Empties the bucket and admits no attempt for the next second, because every peer has refused a call and attempts would only add load. */
    public synchronized void recordOverload() {
        credits = 0;
        suspendedUntilNanos = nanoClock.getAsLong() + TimeUnit.SECONDS.toNanos(1);
    }

    /** Returns the charge of an attempt that turned out to be useful. */
    public void refundAttempt() {
        refundAttempt(1);
    }

    /** Returns the charge of a useful attempt that counted {@code weight} times. */
    public void refundAttempt(int weight) {
        addCredits((long) weight * CREDITS_PER_ATTEMPT);
    }

    private synchronized void addCredits(long creditCount) {
        credits = Math.min(maxCredits, credits + creditCount);
    }
}
