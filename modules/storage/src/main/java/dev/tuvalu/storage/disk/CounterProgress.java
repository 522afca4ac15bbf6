package dev.tuvalu.storage.disk;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Detects that a storage node's own {@link DiskCounter} has stopped, before {@link DiskStalls} reports its disk. Thread-safe. */
public final class CounterProgress {
    static final Duration TIMEOUT = Duration.ofSeconds(5);

    private final LongSupplier clock;
    private volatile long lastIncrementNanos;

    /** {@code clock} returns monotonic nanoseconds. The first timeout starts now. */
    public CounterProgress(LongSupplier clock) {
        this.clock = clock;
        this.lastIncrementNanos = clock.getAsLong();
    }

    public void recordIncrement() {
        lastIncrementNanos = clock.getAsLong();
    }

    /** Returns the empty string unless the latest increment is older than {@link #TIMEOUT}. */
    public String getUnreadyReason() {
        return clock.getAsLong() - lastIncrementNanos > TIMEOUT.toNanos()
                ? "This storage node has completed no write to its disk, or none to the coordinators, for %d s"
                        .formatted(TIMEOUT.toSeconds())
                : "";
    }
}
