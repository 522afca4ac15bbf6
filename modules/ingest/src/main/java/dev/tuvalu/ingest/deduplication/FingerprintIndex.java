package dev.tuvalu.ingest.deduplication;

import dev.tuvalu.core.proto.RestoredFingerprints;
import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.ingest.proto.AppendBatchRequest;
import dev.tuvalu.ingest.proto.PartitionHeader;
import dev.tuvalu.ingest.proto.PartitionHeader.SecondCount;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * The committed batches of one partition that are within the retry horizon.
 *
 * <p>Age is measured on the partition's clock. A leader continues it from the value in the checkpoint, at the rate of
 * its own monotonic clock, so it never runs faster than real time and no fingerprint expires early.
 *
 * <p>A batch in an entry of format version 1 has no fingerprint, so the set lists its routing hash. Routing hashes are
 * looked up only until the last of those batches has expired.
 */
public final class FingerprintIndex {
    private static final long NANOS_PER_MILLI = 1_000_000;
    private static final long MILLIS_PER_SECOND = 1000;

    private final FingerprintSet set = new FingerprintSet();
    private final TreeMap<Integer, Long> countsBySecond = new TreeMap<>();
    private final TreeSet<Integer> uncertainSeconds;
    private final EventLoop loop;
    private final Supplier<Duration> retryHorizon;
    private long clockOriginNanos;
    private long size;
    private int latestSecond;
    private int lastRoutingHashSecond;
    private int lostFingerprintsSecond;

    /** Restores the clock and the counts; the caller loads the segments of {@link #getSet}. */
    public FingerprintIndex(EventLoop loop, Supplier<Duration> retryHorizon, PartitionHeader header) {
        this.loop = loop;
        this.retryHorizon = retryHorizon;
        this.clockOriginNanos = loop.getNanos() - header.getClockMillis() * NANOS_PER_MILLI;
        this.lastRoutingHashSecond = header.getLastRoutingHashSecond();
        this.lostFingerprintsSecond = header.getLostFingerprintsSecond();
        this.uncertainSeconds = new TreeSet<>(header.getUncertainSecondsList());
        for (SecondCount count : header.getCountsList()) {
            addCount(count.getSecond(), count.getFingerprintCount());
        }
    }

    /** Returns the positive number of the second that contains a time of the partition's clock. */
    static int convertToSecond(long clockMillis) {
        return Math.toIntExact(1 + clockMillis / MILLIS_PER_SECOND);
    }

    /** Returns the first time of the partition's clock after {@code second}. */
    static long getEndMillis(int second) {
        return second * MILLIS_PER_SECOND;
    }

    public FingerprintSet getSet() {
        return set;
    }

    public long getSize() {
        return size;
    }

    public boolean contains(AppendBatchRequest request) {
        return set.contains(
                        request.getBatch().getFingerprintHigh(),
                        request.getBatch().getFingerprintLow())
                || (!set.isExpired(lastRoutingHashSecond)
                        && set.contains(request.getRoutingHashHigh(), request.getRoutingHashLow()));
    }

    /** Returns whether the batch was committed, but a loss of entries may have kept it from some shard. */
    public boolean isUncertain(StoredBatch batch) {
        return !uncertainSeconds.isEmpty()
                && uncertainSeconds.contains(set.getSecond(batch.getFingerprintHigh(), batch.getFingerprintLow()));
    }

    /** Returns whether the set may lack a trained batch that is within the retry horizon. */
    public boolean hasLostFingerprints() {
        return !set.isExpired(lostFingerprintsSecond);
    }

    /** Adds the batches of one committed entry. Heartbeats have none, but keep expiry running. */
    public void addBatches(List<StoredBatch> batches) {
        // A standby's clock can be set back, and a fingerprint must not get a second that has expired.
        latestSecond = Math.max(latestSecond, convertToSecond(getClockMillis()));
        int second = latestSecond;
        expireBefore((int) Math.max(0, second - getHorizonSeconds()));
        if (batches.isEmpty()) {
            return;
        }
        for (StoredBatch batch : batches) {
            if (batch.hasFingerprintLossAcceptance()) {
                lostFingerprintsSecond = 0;
            } else if (batch.hasRestoredFingerprints()) {
                addRestoredFingerprints(batch.getRestoredFingerprints());
            }
            set.add(batch.getFingerprintHigh(), batch.getFingerprintLow(), second);
            if (batch.getHasRoutingHashAsFingerprint()) {
                lastRoutingHashSecond = second;
            }
        }
        addCount(second, batches.size());
    }

    int getLatestSecond() {
        return latestSecond;
    }

    boolean isUncertainSecond(int second) {
        return uncertainSeconds.contains(second);
    }

    /** Returns the latest unexpired second whose batches a repair has left uncertain or without fingerprints. */
    Optional<Integer> findLastIncompleteSecond() {
        int second = Math.max(lostFingerprintsSecond, uncertainSeconds.isEmpty() ? 0 : uncertainSeconds.last());
        return set.isExpired(second) ? Optional.empty() : Optional.of(second);
    }

    /** Returns a lower bound of the age of the batches of {@code second}. */
    int computeAgeSeconds(int second) {
        return Math.max(0, latestSecond - second - 1);
    }

    boolean isExpiredAge(int ageSeconds) {
        return ageSeconds > getHorizonSeconds();
    }

    void writeHeader(PartitionHeader.Builder header) {
        header.setClockMillis(getClockMillis()).setLastRoutingHashSecond(lastRoutingHashSecond);
        countsBySecond.forEach((second, count) ->
                header.addCounts(SecondCount.newBuilder().setSecond(second).setFingerprintCount(count)));
        header.addAllUncertainSeconds(uncertainSeconds)
                .setLostFingerprintsSecond(hasLostFingerprints() ? lostFingerprintsSecond : 0);
    }

    /** Sets the clock back to {@code maxClockMillis} if it is later. */
    public void limitClock(long maxClockMillis) {
        clockOriginNanos += Math.max(0, getClockMillis() - maxClockMillis) * NANOS_PER_MILLI;
    }

    public long getClockMillis() {
        return (loop.getNanos() - clockOriginNanos) / NANOS_PER_MILLI;
    }

    private void addRestoredFingerprints(RestoredFingerprints restored) {
        FingerprintRecords.visitRecords(restored.getRecords(), (high, low, ageSeconds) -> {
            int second = convertAgeToSecond(ageSeconds);
            while (uncertainSeconds.contains(second)) {
                second++;
            }
            set.add(high, low, Math.max(second, set.getSecond(high, low)));
            addCount(second, 1);
        });
        if (restored.hasMissingAgeSeconds() && !isExpiredAge(restored.getMissingAgeSeconds())) {
            lostFingerprintsSecond =
                    Math.max(lostFingerprintsSecond, convertAgeToSecond(restored.getMissingAgeSeconds()));
        }
    }

    private int convertAgeToSecond(int ageSeconds) {
        return Math.max(convertToSecond(0), latestSecond - ageSeconds);
    }

    private void addCount(int second, long count) {
        countsBySecond.merge(second, count, Long::sum);
        size += count;
    }

    private long getHorizonSeconds() {
        return Math.ceilDiv(retryHorizon.get().toMillis(), MILLIS_PER_SECOND);
    }

    private void expireBefore(int second) {
        set.expireBefore(second);
        while (!uncertainSeconds.isEmpty() && uncertainSeconds.first() < second) {
            uncertainSeconds.removeFirst();
        }
        while (!countsBySecond.isEmpty() && countsBySecond.firstKey() < second) {
            size -= countsBySecond.pollFirstEntry().getValue();
        }
    }
}
