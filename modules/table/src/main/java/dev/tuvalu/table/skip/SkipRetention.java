package dev.tuvalu.table.skip;

import java.util.BitSet;
import java.util.Comparator;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Selects the users whose skip records one step removes: those without a swipe for {@code ttlMillis}, and the idlest ones of a full segment.
 * The expiry scan's position follows from the clock, so a new owner continues it without any state.
 *
 * @param ttlMillis the TTL of the users' rows
 * @param previousExpiryMillis the clock of the previous step's {@code ExpiryScan}
 * @param expiryMillis that of this step
 * @param rowCapacity the rows that the shard may have in memory
 * @param maxMemoryBytes the limit of this node's rows and skip records together; 0 is unlimited
 */
public record SkipRetention(
        long ttlMillis, long previousExpiryMillis, long expiryMillis, long rowCapacity, long maxMemoryBytes) {
    public static final SkipRetention UNLIMITED = new SkipRetention(Long.MAX_VALUE, 0, 0, Long.MAX_VALUE, 0);

    static final int MAX_REMOVALS_PER_STEP = 1 << 15;

    private static final int SCANS_PER_TTL = 50;

    /** With the default rule and one category per swipe, a slot has 136 bytes, so a shard keeps one user per ten rows. */
    private static final double SLOT_BYTES_PER_ROW = 13.6;

    /** The users that a shard keeps with any capacity, in about 25 MB. */
    private static final int MIN_SHARD_RECORDS = 1 << 17;

    /** Keeps the variation of a small segment's size from evicting an active user. */
    private static final int MIN_SEGMENT_RECORDS = 256;

    /** A full segment evicts this part of its records, which amortizes the sorting. */
    private static final int EVICTION_DIVISOR = 8;

    /** Passes distinct keys to {@code removeUser}, in an order that is equal in all processes. No user of {@code groups} is among them. */
    void selectUsers(SkipStore store, SwipeGroups groups, BitSet growingSegments, LongConsumer removeUser) {
        var segments = (BitSet) growingSegments.clone();
        boolean isMemoryFull = maxMemoryBytes > 0
                && store.getMemory().getUsedBytes() + store.getMemory().getSkipRecordBytes() > maxMemoryBytes;
        growingSegments.stream()
                .filter(number -> countExcessRecords(store, number, isMemoryFull) == 0)
                .forEach(segments::clear);
        long firstScan = countScans(previousExpiryMillis, store);
        long scanCount = Math.min(store.getSegmentCount(), countScans(expiryMillis, store) - firstScan);
        for (long scan = firstScan; scan < firstScan + scanCount; scan++) {
            segments.set(Math.floorMod(scan, store.getSegmentCount()));
        }
        long remaining = MAX_REMOVALS_PER_STEP;
        for (int number = segments.nextSetBit(0);
                number >= 0 && remaining > 0;
                number = segments.nextSetBit(number + 1)) {
            RecordMap segment = store.selectHistories(number);
            int excessCount = countExcessRecords(store, number, isMemoryFull);
            IntStream slots = excessCount > 0
                    ? segment.streamSlots()
                    : segment.streamSlots().filter(slot -> expiryMillis - getClockMillis(segment, slot) > ttlMillis);
            long[] keys = slots.filter(slot -> !groups.containsUser(segment.getKey(slot)))
                    .boxed()
                    .sorted(Comparator.<Integer>comparingLong(slot -> getClockMillis(segment, slot))
                            .thenComparingLong(segment::getKey))
                    .limit(excessCount > 0 ? Math.min(excessCount, remaining) : remaining)
                    .mapToLong(segment::getKey)
                    .toArray();
            for (long key : keys) {
                removeUser.accept(key);
            }
            remaining -= keys.length;
        }
    }

    private int countExcessRecords(SkipStore store, int number, boolean isMemoryFull) {
        RecordMap segment = store.selectHistories(number);
        int minLimit = Math.max(MIN_SEGMENT_RECORDS, MIN_SHARD_RECORDS / store.getSegmentCount());
        if (segment.getSize() <= minLimit) {
            return 0;
        }
        double limit = rowCapacity * SLOT_BYTES_PER_ROW / store.getSegmentCount() / segment.getSlotBytes();
        if (isMemoryFull) {
            limit = Math.min(limit, segment.getMaxSize() - (double) segment.getMaxSize() / (2 * EVICTION_DIVISOR));
        }
        limit = Math.max(limit, minLimit);
        return segment.getSize() <= limit ? 0 : segment.getSize() - (int) (limit - limit / EVICTION_DIVISOR);
    }

    /** Returns the number of segment scans that are due from a clock of 0 on. */
    private long countScans(long clockMillis, SkipStore store) {
        return (long) ((double) clockMillis * store.getSegmentCount() / Math.max(1, ttlMillis / SCANS_PER_TTL));
    }

    private static long getClockMillis(RecordMap segment, int slot) {
        return SkipHistory.decodeClockMillis(segment.getFirstWord(slot));
    }
}
