package dev.tuvalu.storage.zookeeper;

import java.time.Duration;
import java.util.function.LongSupplier;

/** Tells whether ZooKeeper was recently silent for long enough to have returned with older data. Thread-safe. */
final class OutageTracker {
    /** Longer than an election, and shorter than a restart of a quorum. */
    static final Duration MIN_OUTAGE_DURATION = Duration.ofSeconds(2);

    /** By then, every storage node has noticed older data, or its registration has expired. */
    static final Duration RECENT_DURATION = Duration.ofSeconds(20);

    private final LongSupplier clock;
    private long responseNanos;
    private long outageEndNanos;

    OutageTracker(LongSupplier clock) {
        this.clock = clock;
        responseNanos = clock.getAsLong();
        outageEndNanos = responseNanos - RECENT_DURATION.toNanos();
    }

    synchronized void recordResponse() {
        long nowNanos = clock.getAsLong();
        if (isInOutage(nowNanos)) {
            outageEndNanos = nowNanos;
        }
        responseNanos = nowNanos;
    }

    synchronized boolean hasRecentOutage() {
        long nowNanos = clock.getAsLong();
        return isInOutage(nowNanos) || nowNanos - outageEndNanos < RECENT_DURATION.toNanos();
    }

    private boolean isInOutage(long nowNanos) {
        return nowNanos - responseNanos >= MIN_OUTAGE_DURATION.toNanos();
    }
}
