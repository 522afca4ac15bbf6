package dev.tuvalu.table.skip;

import dev.tuvalu.core.data.KeyBatch;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Selects the users whose skip records one step removes: those without a swipe for {@code ttlMillis}, and the idlest ones of a full segment or shard.
 * Users with and without demotions have separate limits, so the latter displace the former only when the memory is full. The expiry scan's position follows from the clock, so a new owner continues it without any state.
 *
 * @param ttlMillis the TTL of the users' rows
 * @param previousExpiryMillis the clock of the previous step's {@code ExpiryScan}
 * @param expiryMillis that of this step
 * @param rowCapacity the rows that the shard may have in memory
 * @param rowCount the rows that it has
 * @param maxMemoryBytes the limit of this node's rows and skip records together; 0 is unlimited
 */
public record SkipRetention(
        long ttlMillis,
        long previousExpiryMillis,
        long expiryMillis,
        long rowCapacity,
        long rowCount,
        long maxMemoryBytes) {
    public static final SkipRetention UNLIMITED = new SkipRetention(Long.MAX_VALUE, 0, 0, Long.MAX_VALUE, 0, 0);

    static final int MAX_REMOVALS_PER_STEP = 1 << 15;

    private static final int SCANS_PER_TTL = 50;

    /** With the default rule and one category per swipe, a shard keeps one user per ten rows. */
    private static final double SLOT_BYTES_PER_ROW = (1 + SkipHistory.DEFAULT_LENGTH) * Long.BYTES / 10.0;

    /** A shard keeps a further user with demotions per four rows of its unused capacity, in whose memory a replica can hold her demotions. */
    private static final double SLOT_BYTES_PER_UNUSED_ROW = (1 + SkipHistory.DEFAULT_LENGTH) * Long.BYTES / 4.0;

    /** The users of each {@link UserSet} that a shard keeps with any capacity. */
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

    /** The users that one limit applies to. */
    private enum UserSet {
        ALL,
        WITH_DEMOTIONS,
        WITHOUT_DEMOTIONS;

        int countUsers(SkipStore store, int number) {
            return switch (this) {
                case ALL -> store.selectHistories(number).getSize();
                case WITH_DEMOTIONS ->
                    store.getDemotions().selectSegment(number).getSize();
                case WITHOUT_DEMOTIONS -> ALL.countUsers(store, number) - WITH_DEMOTIONS.countUsers(store, number);
            };
        }

        IntStream streamSlots(SkipStore store, int number) {
            RecordMap segment = store.selectHistories(number);
            return segment.streamSlots()
                    .filter(slot ->
                            this == ALL || hasDemotions(store, segment.getKey(slot)) == (this == WITH_DEMOTIONS));
        }
    }

    /** The sums over a shard's segments of histories. */
    private record ShardSize(long recordCount, long usedSlotBytes, long slotCount) {
        static ShardSize measureShard(SkipStore store, UserSet users) {
            long recordCount = 0;
            long usedSlotBytes = 0;
            long slotCount = 0;
            for (int number = 0; number < store.getSegmentCount(); number++) {
                RecordMap segment = store.selectHistories(number);
                long userCount = users.countUsers(store, number);
                recordCount += userCount;
                usedSlotBytes += userCount * segment.getSlotBytes();
                slotCount += segment.getBlock().capacity();
            }
            return new ShardSize(recordCount, usedSlotBytes, slotCount);
        }
    }

    /** The removals of one step. */
    private record Removals(SkipStore store, SwipeGroups groups, Set<Long> keys) {
        boolean isFull() {
            return keys.size() >= MAX_REMOVALS_PER_STEP;
        }

        /** Returns the keys of those {@code slots} whose users have no swipe in the step, the idlest first. */
        Stream<Long> sortKeys(int number, IntStream slots) {
            RecordMap segment = store.selectHistories(number);
            return slots.filter(slot -> !groups.containsUser(segment.getKey(slot)))
                    .boxed()
                    .sorted(Comparator.<Integer>comparingLong(slot -> getRecency(segment, slot))
                            .thenComparingLong(segment::getKey))
                    .map(segment::getKey);
        }

        void addKeys(Stream<Long> removedKeys) {
            removedKeys.limit(MAX_REMOVALS_PER_STEP - keys.size()).forEachOrdered(keys::add);
        }

        /**
         * Adds {@code count} users of a segment's idler half, first those without demotions. The other half stays in any case, because idle users with
         * demotions would otherwise displace the histories that lead to new ones.
         */
        void addIdlestUsers(int number, UserSet users, int count) {
            int userCount = users.countUsers(store, number);
            int idleCount = Math.min(userCount / 2, userCount - (int) computeMinSegmentRecords(store));
            addKeys(sortKeys(number, users.streamSlots(store, number))
                    .limit(users == UserSet.ALL ? Math.max(count, idleCount) : count)
                    .sorted(Comparator.comparing(key -> hasDemotions(store, key)))
                    .limit(count));
        }
    }

    /** Passes distinct keys to {@code removeUser}, in an order that is equal in all processes. No user of {@code groups} is among them. */
    void selectUsers(SkipStore store, SwipeGroups groups, BitSet growingSegments, LongConsumer removeUser) {
        var removals = new Removals(store, groups, new LinkedHashSet<>());
        long firstScan = countScans(previousExpiryMillis, store);
        long scanCount = Math.min(store.getSegmentCount(), countScans(expiryMillis, store) - firstScan);
        for (long scan = firstScan; scan < firstScan + scanCount && !removals.isFull(); scan++) {
            int number = Math.floorMod(scan, store.getSegmentCount());
            RecordMap segment = store.selectHistories(number);
            removals.addKeys(removals.sortKeys(
                    number,
                    segment.streamSlots().filter(slot -> expiryMillis - getClockMillis(segment, slot) > ttlMillis)));
        }
        long excessBytes = store.getMemory().computeExcessBytes(maxMemoryBytes);
        if (excessBytes >= 0) {
            selectShrinkingSegments(store, excessBytes).stream()
                    .takeWhile(_ -> !removals.isFull())
                    .forEach(number -> {
                        RecordMap segment = store.selectHistories(number);
                        removals.addIdlestUsers(
                                number, UserSet.ALL, Math.max(0, segment.getSize() - computeShrinkTarget(segment)));
                    });
            selectExcessUsers(removals, UserSet.ALL, /* maxSlotBytes= */ 0, growingSegments::get);
        }
        double slotBytes = rowCapacity * SLOT_BYTES_PER_ROW;
        selectExcessUsers(removals, UserSet.WITHOUT_DEMOTIONS, slotBytes, growingSegments::get);
        // This limit falls as the rows grow, and users reach it without a new history.
        double unusedRowBytes = Math.max(0, rowCapacity - rowCount) * SLOT_BYTES_PER_UNUSED_ROW;
        selectExcessUsers(removals, UserSet.WITH_DEMOTIONS, slotBytes + unusedRowBytes, _ -> true);
        removals.keys().forEach(removeUser::accept);
    }

    /** Selects the idlest {@code users} beyond {@code maxSlotBytes} of the shard. For all users, the limit is instead what fits without growth. */
    private static void selectExcessUsers(Removals removals, UserSet users, double maxSlotBytes, IntPredicate canGrow) {
        SkipStore store = removals.store();
        ShardSize size = ShardSize.measureShard(store, users);
        if (size.recordCount() <= MIN_SHARD_RECORDS) {
            return;
        }
        long cutoffRecency = size.usedSlotBytes() > maxSlotBytes ? selectShardCutoff(store, users, size) : NO_CUTOFF;
        for (int number = 0; number < store.getSegmentCount() && !removals.isFull(); number++) {
            RecordMap segment = store.selectHistories(number);
            int excessCount = canGrow.test(number) ? countExcessRecords(store, users, number, maxSlotBytes) : 0;
            if (excessCount > 0) {
                removals.addIdlestUsers(number, users, excessCount);
            } else if (cutoffRecency != NO_CUTOFF) {
                removals.addKeys(removals.sortKeys(
                        number,
                        users.streamSlots(store, number).filter(slot -> getRecency(segment, slot) < cutoffRecency)));
            }
        }
    }

    private static int countExcessRecords(SkipStore store, UserSet users, int number, double maxSlotBytes) {
        RecordMap segment = store.selectHistories(number);
        double limit = users == UserSet.ALL
                ? segment.getMaxSize() - (double) segment.getMaxSize() / (2 * EVICTION_DIVISOR)
                : maxSlotBytes / store.getSegmentCount() / segment.getSlotBytes();
        int userCount = users.countUsers(store, number);
        if (userCount <= limit || userCount <= computeMinSegmentLimit(store)) {
            return 0;
        }
        return userCount - (int) Math.max(limit - limit / EVICTION_DIVISOR, computeMinSegmentRecords(store));
    }

    private static boolean hasDemotions(SkipStore store, long key) {
        return store.getDemotions().selectSegment(key).containsKey(key);
    }

    /** Returns the largest segments if the rows need the records' memory, as many as free {@code excessBytes}. */
    private static BitSet selectShrinkingSegments(SkipStore store, long excessBytes) {
        var segments = new BitSet();
        long remainingBytes =
                excessBytes - Math.min(MAX_EXCESS_BYTES, store.getMemory().getSkipRecordBytes() / EXCESS_DIVISOR);
        if (remainingBytes <= 0) {
            return segments;
        }
        long meanSlotCount = ShardSize.measureShard(store, UserSet.ALL).slotCount() / store.getSegmentCount();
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
     * Returns the recency below which a full shard evicts its {@code users}, if it is too small for the segments' own limits.
     * Those must allow for the uneven division of the latest users, which at thousands of segments multiplies their number.
     */
    private static long selectShardCutoff(SkipStore store, UserSet users, ShardSize size) {
        if (size.recordCount() <= MIN_SHARD_RECORDS + MIN_SHARD_RECORDS / EVICTION_DIVISOR
                || size.recordCount() > computeMinSegmentLimit(store) * store.getSegmentCount()) {
            return NO_CUTOFF;
        }
        long[] recencies = IntStream.range(0, store.getSegmentCount())
                .mapToObj(store::selectHistories)
                .flatMapToLong(segment ->
                        users.streamSlots(store, segment.number()).mapToLong(slot -> getRecency(segment, slot)))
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
