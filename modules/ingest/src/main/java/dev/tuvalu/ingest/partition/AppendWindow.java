package dev.tuvalu.ingest.partition;

import java.time.Duration;

/** Limits a partition's appends in flight. Not thread-safe. */
final class AppendWindow {
    /** Further batches share the next entry, so a busy node sends fewer packets per batch. */
    private static final int MAX_APPENDS = 2;

    /** The limit for full entries, with which a slow fsync would otherwise cap the partition's throughput and build a queue. */
    private static final int MAX_FULL_APPENDS = 8;

    /**
     * Appends beyond those that commit in this time would only queue on the connections to the storage nodes, until they
     * and the requests behind them time out.
     */
    private static final long MAX_LATENCY_NANOS = Duration.ofSeconds(1).toNanos();

    private int appendCount;
    private int fullAppendLimit = MAX_FULL_APPENDS;

    boolean hasCapacity(boolean isFullEntry) {
        return appendCount < (isFullEntry ? fullAppendLimit : MAX_APPENDS);
    }

    /** Returns the appends in flight, including this one. */
    int addAppend() {
        return ++appendCount;
    }

    /** {@code queuePosition} is the result of the committed entry's {@link #addAppend}. */
    void recordCommit(int queuePosition, long latencyNanos) {
        appendCount--;
        fullAppendLimit = Math.clamp(
                queuePosition * MAX_LATENCY_NANOS / Math.max(1, latencyNanos), MAX_APPENDS, MAX_FULL_APPENDS);
    }
}
