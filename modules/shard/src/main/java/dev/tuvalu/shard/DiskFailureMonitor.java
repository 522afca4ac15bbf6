package dev.tuvalu.shard;

import dev.tuvalu.table.dormant.DormantDisk;
import java.time.Duration;

/**
 * Detects a disk that stores no dormant rows: a write has failed recently, or a backlog has seen no write complete. Not
 * thread-safe.
 */
public final class DiskFailureMonitor {
    /** Exceeds the intervals at which a failed write, restore or catch-up is repeated. */
    private static final Duration FAILURE_RETENTION = Duration.ofSeconds(10);

    /** Far exceeds the time in which a working disk writes its largest file. */
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(10);

    private long failedWriteCount;
    private long writtenBytes;
    private long failureEndNanos;
    private long progressNanos;
    private boolean isFailing;

    public DiskFailureMonitor(long nowNanos) {
        failureEndNanos = nowNanos;
        progressNanos = nowNanos;
    }

    public void recordSample(DormantDisk disk, long nowNanos) {
        long latestFailedCount = disk.getFailedWriteCount();
        long latestWrittenBytes = disk.getWrittenBytes();
        if (latestFailedCount > failedWriteCount) {
            failureEndNanos = nowNanos + FAILURE_RETENTION.toNanos();
        }
        if (latestWrittenBytes > writtenBytes || !disk.isBacklogged()) {
            progressNanos = nowNanos;
        }
        failedWriteCount = latestFailedCount;
        writtenBytes = latestWrittenBytes;
        isFailing = failureEndNanos - nowNanos > 0 || nowNanos - progressNanos > WRITE_TIMEOUT.toNanos();
    }

    public boolean isFailing() {
        return isFailing;
    }
}
