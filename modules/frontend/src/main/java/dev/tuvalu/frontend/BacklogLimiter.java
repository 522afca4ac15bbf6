package dev.tuvalu.frontend;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Detects a gRPC connection that sends score requests faster than its I/O thread serves them. Confined to that thread.
 *
 * <p>Scoring is synchronous, so such a queue forms in the client and never reaches the byte budget. It is visible
 * nevertheless: HTTP/2 flow control holds back messages but not headers, so the backlog is the number of calls that
 * have started and whose message has not arrived. A burst, such as the one after a pause, is served. A backlog that
 * stays above the limit for a whole interval starts shedding, which ends after an interval without a refusal.
 */
final class BacklogLimiter {
    /** About 8 ms of 200-candidate requests. */
    static final int MAX_BACKLOG = 128;

    static final long INTERVAL_NANOS = SECONDS.toNanos(1);

    private int backlog;
    private boolean isExceeded;
    private long exceededSinceNanos;
    private boolean hasRefused;
    private long lastRefusalNanos;

    /** Returns whether a starting call is admitted, in which case {@link #removeCall} must follow. */
    boolean tryAddCall(long nowNanos) {
        if (backlog < MAX_BACKLOG) {
            isExceeded = false;
        } else if (!isExceeded) {
            isExceeded = true;
            exceededSinceNanos = nowNanos;
        }
        boolean isShedding = hasRefused && nowNanos - lastRefusalNanos < INTERVAL_NANOS;
        if (isExceeded && (isShedding || nowNanos - exceededSinceNanos >= INTERVAL_NANOS)) {
            hasRefused = true;
            lastRefusalNanos = nowNanos;
            return false;
        }
        backlog++;
        return true;
    }

    void removeCall() {
        backlog--;
    }
}
