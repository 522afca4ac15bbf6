package dev.tuvalu.core.runtime;

import java.time.Duration;
import java.util.Arrays;

/**
 * The operations that have ended within about the last second. Their root mean square rises with occasional stalls, which few
 * operations overlap and which a mean would therefore hide. Not thread-safe.
 */
public final class RecentDurations {
    private static final int BUCKET_COUNT = 4;
    private static final long BUCKET_NANOS = Duration.ofSeconds(1).toNanos() / BUCKET_COUNT;

    private final long[] counts = new long[BUCKET_COUNT];
    private final long[] byteCounts = new long[BUCKET_COUNT];
    private final double[] squareSums = new double[BUCKET_COUNT];
    private long bucketStartNanos;
    private int bucketIndex;

    public RecentDurations(long nowNanos) {
        bucketStartNanos = nowNanos;
    }

    public void recordOperation(long startNanos, long nowNanos, long byteCount) {
        expireBuckets(nowNanos);
        counts[bucketIndex]++;
        byteCounts[bucketIndex] += byteCount;
        squareSums[bucketIndex] += square(nowNanos - startNanos);
    }

    /** Returns 0 without operations. Those that began at {@code pendingStartNanos} count with their age. */
    public int computeRootMeanSquareMicros(long nowNanos, long... pendingStartNanos) {
        expireBuckets(nowNanos);
        long count = Arrays.stream(counts).sum() + pendingStartNanos.length;
        double squareSum = Arrays.stream(squareSums).sum();
        for (long startNanos : pendingStartNanos) {
            squareSum += square(nowNanos - startNanos);
        }
        return count == 0 ? 0 : (int) Math.ceil(Math.sqrt(squareSum / (double) count) / 1e3);
    }

    public long computeBytesPerSecond(long nowNanos) {
        expireBuckets(nowNanos);
        long windowNanos = (BUCKET_COUNT - 1) * BUCKET_NANOS + nowNanos - bucketStartNanos;
        return (long) (1e9 * (double) Arrays.stream(byteCounts).sum() / (double) windowNanos);
    }

    private void expireBuckets(long nowNanos) {
        long elapsedCount = (nowNanos - bucketStartNanos) / BUCKET_NANOS;
        bucketStartNanos += elapsedCount * BUCKET_NANOS;
        for (long step = 0; step < Math.min(elapsedCount, BUCKET_COUNT); step++) {
            bucketIndex = (bucketIndex + 1) % BUCKET_COUNT;
            counts[bucketIndex] = 0;
            byteCounts[bucketIndex] = 0;
            squareSums[bucketIndex] = 0;
        }
    }

    private static double square(long nanos) {
        return (double) nanos * (double) nanos;
    }
}
