package dev.tuvalu.trainer.owner;

import dev.tuvalu.core.runtime.MessageStream;
import dev.tuvalu.trainer.proto.PushProgress;
import java.util.concurrent.TimeUnit;

/** The owner's end of one worker's stream. Confined to the shard's loop. */
final class PushSession {
    private static final long MAX_REPORT_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final int partition;
    private final MessageStream<PushProgress> stream;
    private PushProgress reported = PushProgress.getDefaultInstance();
    private long reportedNanos;
    private long reportedBytes;

    PushSession(int partition, MessageStream<PushProgress> stream) {
        this.partition = partition;
        this.stream = stream;
    }

    int getPartition() {
        return partition;
    }

    /**
     * Returns whether a report is worth its packet.
     *
     * @param committedBytes the total size of the partition's batches that this owner has committed
     */
    boolean isReportDue(boolean throttled, long committedBytes, long maxUnreportedBytes, long nowNanos) {
        return throttled != reported.getThrottled()
                || committedBytes - reportedBytes > maxUnreportedBytes
                || nowNanos - reportedNanos >= MAX_REPORT_INTERVAL_NANOS;
    }

    void reportProgress(PushProgress progress, long committedBytes, long nowNanos) {
        reported = progress;
        reportedBytes = committedBytes;
        reportedNanos = nowNanos;
        stream.send(progress);
    }

    void close(String reason) {
        stream.close(reason);
    }
}
