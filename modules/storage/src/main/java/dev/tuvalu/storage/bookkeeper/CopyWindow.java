package dev.tuvalu.storage.bookkeeper;

import java.time.Duration;

/**
 * The number of entries that a repair fetches in one round. Single entries leave the repair bound by the round trip, far
 * below its byte rate. A late round shows that a disk, a processor or the network has no capacity to spare, and the repair
 * then returns to single entries. Not thread-safe.
 */
final class CopyWindow {
    static final int MAX_ENTRY_COUNT = 16;

    /** Bounds the time for which a round occupies the connection and the disk of its source. */
    static final long MAX_ROUND_BYTES = 1 << 20;

    static final Duration MAX_ROUND_DURATION = Duration.ofMillis(20);

    private int entryCount = 1;

    int getEntryCount() {
        return entryCount;
    }

    void recordRound(long largestEntryBytes, Duration duration) {
        int nextCount = duration.compareTo(MAX_ROUND_DURATION) <= 0 ? entryCount + 1 : entryCount / 2;
        entryCount =
                Math.clamp(Math.min(nextCount, MAX_ROUND_BYTES / Math.max(1, largestEntryBytes)), 1, MAX_ENTRY_COUNT);
    }
}
