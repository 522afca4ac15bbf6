package dev.tuvalu.trainer.owner;

import java.time.Duration;

/**
 * Decides which steps of the dense shard carry a network. The others <em>defer</em> their gradients, which stay uncommitted
 * until a later step has their result. It performs no I/O.
 *
 * <p>A network of which {@code trainer.dense_rate} allows one per tick is never deferred. A larger one is paid from a credit
 * that grows at that rate, and by half of the size of the batches' row gradients, which is about that of the row updates.
 * The credit starts full, so an idle cluster defers nothing.
 */
final class DenseSchedule {
    static final Duration MAX_DELAY = Duration.ofSeconds(1);

    /** The part of a worker's window at which its deferred batches are committed, so that it never pauses for them. */
    private static final int WINDOW_DIVISOR = 4;

    private final double bytesPerNano;
    private final long maxDeferredBytes;
    private double creditBytes = Double.MAX_VALUE;
    private long creditedRowBytes;
    private long creditedNanos;
    private boolean deferring;
    private long deadlineNanos;
    private long dueNanos;

    DenseSchedule(long bytesPerSecond, long windowBytes, long nowNanos) {
        this.bytesPerNano = bytesPerSecond / 1e9;
        this.maxDeferredBytes = windowBytes / WINDOW_DIVISOR;
        this.creditedNanos = nowNanos;
    }

    /**
     * Returns whether a step that has gradients defers them, and records the decision.
     *
     * @param rowBytes the total size of the row gradients of all batches that this owner has taken
     * @param uncommittedBytes the largest size of one partition's batches that it has taken but not committed
     */
    boolean tryDeferStep(long networkBytes, Duration tick, long rowBytes, long uncommittedBytes, long nowNanos) {
        creditBytes = Math.min(
                creditBytes + (nowNanos - creditedNanos) * bytesPerNano + (rowBytes - creditedRowBytes) / 2.0,
                networkBytes + MAX_DELAY.toNanos() * bytesPerNano);
        creditedNanos = nowNanos;
        creditedRowBytes = rowBytes;
        if (!deferring) {
            deadlineNanos = nowNanos + MAX_DELAY.toNanos();
        }
        deferring = networkBytes > Math.max(creditBytes, tick.toNanos() * bytesPerNano)
                && uncommittedBytes < maxDeferredBytes
                && nowNanos - deadlineNanos < 0;
        if (deferring) {
            dueNanos = nowNanos
                    + (long) Math.min(
                            (double) (deadlineNanos - nowNanos), (networkBytes - creditBytes) / bytesPerNano + 1);
        } else {
            creditBytes = Math.max(0, creditBytes - networkBytes);
        }
        return deferring;
    }

    /** Records a step that applies the gradients without having called {@link #tryDeferStep}. */
    void endDeferral() {
        deferring = false;
    }

    boolean isDeferring() {
        return deferring;
    }

    /** Returns the earlier of {@code nanos} and the time from which no step defers the current gradients again. */
    long limitDueNanos(long nanos) {
        return deferring && dueNanos - nanos < 0 ? dueNanos : nanos;
    }
}
