package dev.tuvalu.table.skip;

import dev.tuvalu.core.data.KeyBatch;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Selects the users whose skip records one step removes: those without a swipe for {@code ttlMillis}, and the idlest ones of a full segment or shard.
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

    /** With the default rule and one category per swipe, a shard keeps one user per ten rows. */
    private static final double SLOT_BYTES_PER_ROW = (1 + SkipHistory.DEFAULT_LENGTH) * Long.BYTES / 10.0;

    /** The users that a shard keeps with any capacity. */
    private static final int MIN_SHARD_RECORDS = 1 << 17;

    /** Fewer than one segment in a billion exceeds its mean part of the shard's latest users by so many standard deviations. */
    private static final int SEGMENT_DEVIATIONS = 8;

    /** A full segment or shard evicts this part of its records, which amortizes the sorting. */
    private static final int EVICTION_DIVISOR = 8;

    /** The records only stop growing until they exceed their memory by this fraction of their size, or by {@link #MAX_EXCESS_BYTES}. */
    private static final int EXCESS_DIVISOR = 16;

    private static final long MAX_EXCESS_BYTES = 32 << 20;

    private static final int TIE_BITS = 6;
    private static final long NO_CUTOFF = Long.MIN_VALUE;

    /** The sums over a shard's segments of histories. */
    private record ShardSize(long recordCount, long usedSlotBytes, long slotCount) {
        static ShardSize measureShard(SkipStore store) {
            long recordCount = 0;
            long usedSlotBytes = 0;
            long slotCount = 0;
            for (int number = 0; number < store.getSegmentCount(); number++) {
                RecordMap segment = store.selectHistories(number);
                recordCount += segment.getSize();
                usedSlotBytes += store.estimateHistoryBytes(number);
                slotCount += segment.getBlock().capacity();
            }
            return new ShardSize(recordCount, usedSlotBytes, slotCount);
        }
    }

    /** Passes distinct keys to {@code removeUser}, in an order that is equal in all processes. No user of {@code groups} is among them. */
    void selectUsers(SkipStore store, SwipeGroups groups, BitSet growingSegments, LongConsumer removeUser) {
        long excessBytes = store.getMemory().computeExcessBytes(maxMemoryBytes);
        boolean isMemoryFull = excessBytes >= 0;
        var segments = (BitSet) growingSegments.clone();
        growingSegments.stream()
                .filter(number -> countExcessRecords(store, number, isMemoryFull) == 0)
                .forEach(segments::clear);
        BitSet shrinkingSegments = selectShrinkingSegments(store, excessBytes);
        segments.or(shrinkingSegments);
        long cutoffRecency = selectShardCutoff(store, isMemoryFull);
        if (cutoffRecency != NO_CUTOFF) {
            segments.set(0, store.getSegmentCount());
        }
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
            int excessCount = shrinkingSegments.get(number)
                    ? segment.getSize() - computeShrinkTarget(segment)
                    : countExcessRecords(store, number, isMemoryFull);
            IntStream slots = excessCount > 0
                    ? segment.streamSlots()
                    : segment.streamSlots()
                            .filter(slot -> expiryMillis - getClockMillis(segment, slot) > ttlMillis
                                    || getRecency(segment, slot) < cutoffRecency);
            long[] keys = slots.filter(slot -> !groups.containsUser(segment.getKey(slot)))
                    .boxed()
                    .sorted(Comparator.<Integer>comparingLong(slot -> getRecency(segment, slot))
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
        double limit = rowCapacity * SLOT_BYTES_PER_ROW / store.getSegmentCount() / segment.getSlotBytes();
        if (isMemoryFull) {
            limit = Math.min(limit, segment.getMaxSize() - (double) segment.getMaxSize() / (2 * EVICTION_DIVISOR));
        }
        if (segment.getSize() <= Math.max(limit, computeMinSegmentLimit(store))) {
            return 0;
        }
        return segment.getSize() - (int) Math.max(limit - limit / EVICTION_DIVISOR, computeMinSegmentRecords(store));
    }

    /** Returns the largest segments if the rows need the records' memory, as many as free {@code excessBytes}. */
    private static BitSet selectShrinkingSegments(SkipStore store, long excessBytes) {
        var segments = new BitSet();
        long remainingBytes =
                excessBytes - Math.min(MAX_EXCESS_BYTES, store.getMemory().getSkipRecordBytes() / EXCESS_DIVISOR);
        if (remainingBytes <= 0) {
            return segments;
        }
        long meanSlotCount = ShardSize.measureShard(store).slotCount() / store.getSegmentCount();
        for (int number = 0; number < store.getSegmentCount() && remainingBytes > 0; number++) {
            RecordMap segment = store.selectHistories(number);
            if (segment.getBlock().capacity() >= meanSlotCount
                    && computeShrinkTarget(segment) >= computeMinSegmentRecords(store)) {
                segments.set(number);
                remainingBytes -= segment.getBlock().getSizeBytes() / 4;
            }
        }
        return segments;
    }

    /** Leaves space for the new users of the same step, which are written before the removals. */
    private static int computeShrinkTarget(RecordMap segment) {
        return segment.getShrinkSize() - segment.getShrinkSize() / (2 * EVICTION_DIVISOR);
    }

    /**
     * Returns the recency below which a shard evicts its records, if it is full and too small for the segments' own limits.
     * Those must allow for the uneven division of the latest users, which at thousands of segments multiplies their number.
     */
    private long selectShardCutoff(SkipStore store, boolean isMemoryFull) {
        ShardSize size = ShardSize.measureShard(store);
        if (size.recordCount() <= MIN_SHARD_RECORDS + MIN_SHARD_RECORDS / EVICTION_DIVISOR
                || size.recordCount() > computeMinSegmentLimit(store) * store.getSegmentCount()
                || (!isMemoryFull && size.usedSlotBytes() <= rowCapacity * SLOT_BYTES_PER_ROW)) {
            return NO_CUTOFF;
        }
        long[] recencies = IntStream.range(0, store.getSegmentCount())
                .mapToObj(store::selectHistories)
                .flatMapToLong(segment -> segment.streamSlots().mapToLong(slot -> getRecency(segment, slot)))
                .toArray();
        Arrays.sort(recencies);
        int evictedCount = Math.min(recencies.length - MIN_SHARD_RECORDS, recencies.length / EVICTION_DIVISOR);
        return recencies[evictedCount];
    }

    /** Returns an upper bound of one segment's part of the shard's latest {@link #MIN_SHARD_RECORDS} users. */
    private static double computeMinSegmentRecords(SkipStore store) {
        double meanCount = (double) MIN_SHARD_RECORDS / store.getSegmentCount();
        return Math.ceil(meanCount + SEGMENT_DEVIATIONS * Math.sqrt(meanCount));
    }

    private static double computeMinSegmentLimit(SkipStore store) {
        return computeMinSegmentRecords(store) * (1 + 1.0 / (2 * EVICTION_DIVISOR));
    }

    /** Returns the number of segment scans that are due from a clock of 0 on. */
    private long countScans(long clockMillis, SkipStore store) {
        return (long) ((double) clockMillis * store.getSegmentCount() / Math.max(1, ttlMillis / SCANS_PER_TTL));
    }

    private static long getClockMillis(RecordMap segment, int slot) {
        return SkipHistory.decodeClockMillis(segment.getFirstWord(slot));
    }

    /**
     * Orders the histories by their clocks, and those of one second by the times of their latest swipes. Some bits of the key divide the
     * users of one batch or one restore, so that a cutoff always evicts some.
     */
    private static long getRecency(RecordMap segment, int slot) {
        long clockSeconds = Math.floorDiv(getClockMillis(segment, slot), 1000);
        long tieBreaker = KeyBatch.hashForIndex(segment.getKey(slot)) >>> (Long.SIZE - TIE_BITS);
        return clockSeconds << Integer.SIZE
                | Integer.toUnsignedLong((int) segment.getFirstWord(slot) << TIE_BITS)
                | tieBreaker;
    }
}
