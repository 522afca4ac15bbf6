package dev.tuvalu.shard;

import dev.tuvalu.table.dormant.DormantDisk;
import java.time.Duration;

/**
 * Detects a disk that stores no dormant rows: a write has failed recently, or none of the pending files is completed. Not
 * thread-safe.
 */
public final class DiskFailureMonitor {
    /** Exceeds the intervals at which a failed write, restore or catch-up is repeated. */
    private static final Duration FAILURE_RETENTION = Duration.ofSeconds(10);

    /** Far exceeds the time in which a working disk writes its largest file. */
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);

    /** A longer interval is a pause of the whole process, which shows no fault of the disk. */
    private static final Duration MAX_SAMPLE_INTERVAL = WRITE_TIMEOUT.dividedBy(2);

    private static final String STALL_ERROR = "Cannot write the dormant rows: the disk has completed no file for %d s"
            .formatted(WRITE_TIMEOUT.toSeconds());

    private long failedWriteCount;
    private long openedFileCount;
    private long failureEndNanos;
    private long sampledNanos;
    private long stallNanos;
    private boolean isFailing;

    public DiskFailureMonitor(long nowNanos) {
        failureEndNanos = nowNanos;
        sampledNanos = nowNanos;
    }

    /** Also sets or clears the stall error of {@code disk}. */
    public void recordSample(DormantDisk disk, long nowNanos) {
        long latestFailedCount = disk.getFailedWriteCount();
        long latestOpenedCount = disk.getOpenedFileCount();
        if (latestFailedCount > failedWriteCount) {
            failureEndNanos = nowNanos + FAILURE_RETENTION.toNanos();
        }
        stallNanos = latestOpenedCount == openedFileCount && disk.hasPendingFile()
                ? stallNanos + Math.min(nowNanos - sampledNanos, MAX_SAMPLE_INTERVAL.toNanos())
                : 0;
        sampledNanos = nowNanos;
        failedWriteCount = latestFailedCount;
        openedFileCount = latestOpenedCount;
        disk.setStallError(isStalled() ? STALL_ERROR : "");
        isFailing = failureEndNanos - nowNanos > 0 || isStalled();
    }

    /** Returns whether the disk has completed none of its pending files within {@link #WRITE_TIMEOUT}. */
    public boolean isStalled() {
        return stallNanos > WRITE_TIMEOUT.toNanos();
    }

    public boolean isFailing() {
        return isFailing;
    }
}
