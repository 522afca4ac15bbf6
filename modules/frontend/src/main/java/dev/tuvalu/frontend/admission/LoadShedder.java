package dev.tuvalu.frontend.admission;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Decides when a queue that exceeds its limit sheds load. A burst, such as the one after a pause, is served. A queue
 * that stays above the limit for a whole interval starts shedding, which ends after an interval without a refusal. Not
 * thread-safe.
 */
public final class LoadShedder {
    public static final long INTERVAL_NANOS = SECONDS.toNanos(1);

    private boolean wasExceeded;
    private long exceededSinceNanos;
    private boolean hasRefused;
    private long lastRefusalNanos;

    /** Records whether the queue exceeds its limit when a call arrives, and returns whether to refuse that call. */
    public boolean shouldRefuse(boolean isExceeded, long nowNanos) {
        if (isExceeded && !wasExceeded) {
            exceededSinceNanos = nowNanos;
        }
        wasExceeded = isExceeded;
        boolean isShedding = hasRefused && nowNanos - lastRefusalNanos < INTERVAL_NANOS;
        if (isExceeded && (isShedding || nowNanos - exceededSinceNanos >= INTERVAL_NANOS)) {
            hasRefused = true;
            lastRefusalNanos = nowNanos;
            return true;
        }
        return false;
    }
}
