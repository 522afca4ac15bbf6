package dev.tuvalu.trainer;

import dev.tuvalu.core.proto.NodeReport;

/**
 * Estimates for how much of the time a trainer's owners wait for its disk, and the disk's busy time per operation. Unlike
 * latency, the second does not grow with a queue. Not thread-safe.
 */
final class DiskSampler {
    /** Each sample has this weight in the moving averages, which therefore span about 20 heartbeats. */
    private static final double SAMPLE_WEIGHT = 0.05;

    /** A solid-state disk writes this much in about the time of one random read. */
    private static final int WRITTEN_BYTES_PER_OPERATION = 32 << 10;

    private long sampledNanos;
    private long operationCount;
    private double waitShare;
    private double meanBusyMicros;
    private double meanIntervalMicros;
    private double meanOperationCount;

    DiskSampler(long nowNanos) {
        sampledNanos = nowNanos;
    }

    /** Records the disk's state; {@code readCount} and {@code writtenBytes} are totals. */
    void recordSample(boolean isOwnerWaiting, boolean isBusy, long readCount, long writtenBytes, long nowNanos) {
        long totalCount = readCount + writtenBytes / WRITTEN_BYTES_PER_OPERATION;
        double intervalMicros = (nowNanos - sampledNanos) / 1e3;
        waitShare += SAMPLE_WEIGHT * ((isOwnerWaiting ? 1 : 0) - waitShare);
        meanIntervalMicros += SAMPLE_WEIGHT * (intervalMicros - meanIntervalMicros);
        meanBusyMicros += SAMPLE_WEIGHT * ((isBusy || isOwnerWaiting ? intervalMicros : 0) - meanBusyMicros);
        meanOperationCount += SAMPLE_WEIGHT * ((double) (totalCount - operationCount) - meanOperationCount);
        operationCount = totalCount;
        sampledNanos = nowNanos;
    }

    /** One busy sample is added, so that a disk whose work fell between the samples does not look infinitely fast. */
    NodeReport.Builder addEstimates(NodeReport.Builder report) {
        return report.setDiskWaitPercent((int) (100 * waitShare)).setDiskServiceMicros((long)
                ((meanBusyMicros + SAMPLE_WEIGHT * meanIntervalMicros) / (meanOperationCount + 1)));
    }
}
