package dev.tuvalu.ingest;

import dev.tuvalu.core.proto.StoredBatch;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.ingest.proto.PartitionHeader;
import dev.tuvalu.ingest.proto.PartitionHeader.SecondCount;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;

/**
 * The committed batches of one partition that are within the retry horizon.
 *
 * <p>Age is measured on the partition's clock. A leader continues it from the value in the checkpoint, at the rate of
 * its own monotonic clock, so it never runs faster than real time and no fingerprint expires early.
 */
final class FingerprintIndex {
    private static final long NANOS_PER_MILLI = 1_000_000;
    private static final long MILLIS_PER_SECOND = 1000;

    private final FingerprintSet set = new FingerprintSet();
    private final ArrayDeque<SecondCount.Builder> counts = new ArrayDeque<>();
    private final EventLoop loop;
    private final long horizonSeconds;
    private final long clockOriginNanos;
    private long size;

    /** Restores the clock and the counts; the caller loads the segments of {@link #getSet}. */
    FingerprintIndex(EventLoop loop, Duration retryHorizon, PartitionHeader header) {
        this.loop = loop;
        this.horizonSeconds = Math.ceilDiv(retryHorizon.toMillis(), MILLIS_PER_SECOND);
        this.clockOriginNanos = loop.getNanos() - header.getClockMillis() * NANOS_PER_MILLI;
        for (SecondCount count : header.getCountsList()) {
            counts.add(count.toBuilder());
            size += count.getFingerprintCount();
        }
    }

    FingerprintSet getSet() {
        return set;
    }

    long getSize() {
        return size;
    }

    boolean contains(StoredBatch batch) {
        return set.contains(batch.getFingerprintHigh(), batch.getFingerprintLow());
    }

    /** Adds the batches of one committed entry. Heartbeats have none, but keep expiry running. */
    void addBatches(List<StoredBatch> batches) {
        int second = Math.toIntExact(1 + getClockMillis() / MILLIS_PER_SECOND);
        expireBefore((int) Math.max(0, second - horizonSeconds));
        if (batches.isEmpty()) {
            return;
        }
        for (StoredBatch batch : batches) {
            set.add(batch.getFingerprintHigh(), batch.getFingerprintLow(), second);
        }
        if (counts.isEmpty() || counts.getLast().getSecond() != second) {
            counts.add(SecondCount.newBuilder().setSecond(second));
        }
        counts.getLast().setFingerprintCount(counts.getLast().getFingerprintCount() + batches.size());
        size += batches.size();
    }

    void writeHeader(PartitionHeader.Builder header) {
        header.setClockMillis(getClockMillis());
        counts.forEach(header::addCounts);
    }

    private long getClockMillis() {
        return (loop.getNanos() - clockOriginNanos) / NANOS_PER_MILLI;
    }

    private void expireBefore(int second) {
        set.expireBefore(second);
        while (!counts.isEmpty() && counts.getFirst().getSecond() < second) {
            size -= counts.removeFirst().getFingerprintCount();
        }
    }
}
