package dev.tuvalu.ingest.partition;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.tuvalu.ingest.IngestSettings;

/**
 * Decides whether a partition stores another fingerprint. No fingerprint leaves before the retry horizon, so a flood can use
 * the whole limit for that long. Batches beyond it draw on a reserve, at a rate that spreads it over the horizon.
 */
final class FingerprintQuota {
    /** Fingerprints expire once per second. The reserve opens after that long, and permits a burst of that length. */
    private static final long EXPIRY_INTERVAL_NANOS = SECONDS.toNanos(1);

    /** Before it, a successor may be of a release that refuses deletions from 1% above the limit. */
    private static final int EXCESS_CLUSTER_VERSION = 2;

    private final PartitionContext context;
    private long reserveAvailableNanos;

    FingerprintQuota(PartitionContext context) {
        this.context = context;
        reserveAvailableNanos = context.loop().getNanos();
    }

    /** Returns whether a batch of {@code eventCount} events may join the partition's {@code fingerprintCount}. */
    boolean tryAdmitBatch(int eventCount, long fingerprintCount) {
        IngestSettings settings = context.settings();
        long nowNanos = context.loop().getNanos();
        if (fingerprintCount < settings.getMaxFingerprints(1)) {
            reserveAvailableNanos = nowNanos + EXPIRY_INTERVAL_NANOS;
            return true;
        }
        if (fingerprintCount < settings.getMaxFingerprints(eventCount)) {
            return true;
        }
        long reserveCount = settings.getReserveFingerprints();
        long maxExcessCount = context.clusterVersion().getAsInt() >= EXCESS_CLUSTER_VERSION ? reserveCount : 0;
        // The rate alone is no bound, because it starts anew with each leader and each change of the horizon.
        if (reserveCount == 0
                || fingerprintCount >= settings.maxPartitionFingerprints() + maxExcessCount
                || nowNanos - reserveAvailableNanos < 0) {
            return false;
        }
        long retentionNanos = context.deadlines().getFingerprintRetention().toNanos();
        long unusedNanos = Math.min(nowNanos - reserveAvailableNanos, EXPIRY_INTERVAL_NANOS);
        reserveAvailableNanos = nowNanos - unusedNanos + (retentionNanos + 2 * EXPIRY_INTERVAL_NANOS) / reserveCount;
        return true;
    }
}
