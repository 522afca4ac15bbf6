package dev.tuvalu.ingest.clock;

import dev.tuvalu.core.cluster.SwipeTime;
import dev.tuvalu.ingest.proto.ClockSample;
import dev.tuvalu.ingest.proto.ClockSample.Leadership;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;

/**
 * One process's clock, and a lower bound of the clock of each partition's leader. A clock runs at the rate of its process's monotonic
 * clock, and advances to any higher reading of a peer. A reading that has arrived is therefore a lower bound after any delay, and so is
 * its extrapolation at a rate that no clock falls below. Thread-safe.
 */
final class SwipeClock {
    /** Two monotonic clocks are assumed to differ in rate by at most 200 ppm. */
    private static final int DRIFT_DIVISOR = 5000;

    /** Far below any reading, and far from an overflow. */
    private static final long UNKNOWN_BOUND = Long.MIN_VALUE / 2;

    /** The clock of this process is read directly. */
    private static final long OWN_BOUND = Long.MAX_VALUE / 2;

    private static final Comparator<Leadership> LEADERSHIP_ORDER =
            Comparator.comparingLong(Leadership::getRepairTimestamp).thenComparingLong(Leadership::getStartOffset);

    private final LongSupplier monotonicClock;
    private final long startNanos;

    /** By partition, the latest known leadership. */
    private final Map<Integer, Leadership> leaderships = new HashMap<>();

    /** By partition, this process's latest leadership. It may have ended. */
    private final Map<Integer, Leadership> ownLeaderships = new TreeMap<>();

    /** By partition, the value that {@link #getMinElapsedNanos} is added to for the bound of the latest known leadership. */
    private final long[] boundOffsets;

    private volatile long minBoundOffset = UNKNOWN_BOUND;
    private volatile long offsetNanos;

    SwipeClock(LongSupplier monotonicClock, int partitionCount) {
        this.monotonicClock = monotonicClock;
        this.startNanos = monotonicClock.getAsLong();
        this.boundOffsets = new long[partitionCount];
        Arrays.fill(boundOffsets, UNKNOWN_BOUND);
    }

    long readNanos() {
        return getElapsedNanos() + offsetNanos;
    }

    synchronized void advanceTo(long clockNanos) {
        offsetNanos = Math.max(offsetNanos, clockNanos - getElapsedNanos());
    }

    /** Returns how long it takes, without a further sample, until every leader's time is proved to be above {@code time}. */
    long computeDelayNanos(long time) {
        long minClockNanos = Math.min(readNanos(), getMinElapsedNanos() + minBoundOffset);
        return Math.max(0, SwipeTime.computeEndNanos(time) - minClockNanos);
    }

    /** Returns the partition that determines {@link #computeDelayNanos}. */
    synchronized int findLowestPartition() {
        return IntStream.range(0, boundOffsets.length)
                .filter(partition -> boundOffsets[partition] == minBoundOffset)
                .findFirst()
                .orElseThrow();
    }

    /** {@code leadership} has committed an entry, so a later one has a higher start offset. */
    synchronized void addOwnLeadership(Leadership leadership) {
        ownLeaderships.put(leadership.getPartition(), leadership);
        recordBound(leadership, OWN_BOUND);
    }

    synchronized ClockSample createSample() {
        return ClockSample.newBuilder()
                .setClockNanos(readNanos())
                .addAllLeaderships(ownLeaderships.values())
                .build();
    }

    synchronized void recordSample(ClockSample sample) {
        advanceTo(sample.getClockNanos());
        long boundOffset = sample.getClockNanos() - getMinElapsedNanos();
        sample.getLeadershipsList().forEach(leadership -> recordBound(leadership, boundOffset));
    }

    private void recordBound(Leadership leadership, long boundOffset) {
        int partition = leadership.getPartition();
        Leadership known = leaderships.get(partition);
        int order = known == null ? 1 : LEADERSHIP_ORDER.compare(leadership, known);
        if (order > 0 || (order == 0 && boundOffset > boundOffsets[partition])) {
            leaderships.put(partition, leadership);
            boundOffsets[partition] = boundOffset;
            minBoundOffset = Arrays.stream(boundOffsets).min().orElseThrow();
        }
    }

    private long getElapsedNanos() {
        return monotonicClock.getAsLong() - startNanos;
    }

    /** Advances no faster than the clock of any process. */
    private long getMinElapsedNanos() {
        long elapsedNanos = getElapsedNanos();
        return elapsedNanos - elapsedNanos / DRIFT_DIVISOR;
    }
}
