package dev.tuvalu.ingest;

import static com.google.common.base.Preconditions.checkArgument;

import com.typesafe.config.Config;
import dev.tuvalu.core.data.RequestLimits;
import dev.tuvalu.core.data.Schema;
import java.time.Duration;

/**
 * The {@code ingest} section of the configuration, with the cluster-wide budgets divided among the partitions.
 *
 * @param maxEntryEvents the most events of an entry that has more than one batch
 * @param maxEntryIds the same for IDs
 * @param partitionHeapBytes the heap divided by the partitions, all of which one node may have to lead
 */
public record IngestSettings(
        int partitionCount,
        long maxPartitionFingerprints,
        Duration checkpointInterval,
        long maxPartitionBacklogBytes,
        long maxPendingBytes,
        Duration requestTimeout,
        int maxEntryEvents,
        int maxEntryIds,
        long partitionHeapBytes) {
    static final int FINGERPRINTS_PER_RESERVE = 20;

    private static final int MAX_ENTRY_EVENTS = 8000;
    private static final int MIN_LARGE_BATCH_EVENTS = 100;

    private static final long MAX_WINDOW_BYTES = 16 << 20;
    private static final long MAX_SUMMARY_BYTES = 4 << 20;
    private static final int HEAP_PER_WINDOWS = 8;
    private static final int HEAP_PER_SUMMARIES = 16;
    private static final int HEAP_PER_FINGERPRINT_HISTORIES = 32;

    static IngestSettings fromConfig(Config config, Schema schema) {
        int partitionCount = schema.partitionCount();
        return new IngestSettings(
                partitionCount,
                Math.ceilDiv(readSize(config, "ingest.max_fingerprints"), partitionCount),
                readDuration(config, "ingest.checkpoint_interval"),
                Math.ceilDiv(readSize(config, "ingest.max_backlog"), partitionCount),
                readSize(config, "ingest.max_pending"),
                readDuration(config, "ingest.request_timeout"),
                Math.min(MAX_ENTRY_EVENTS, RequestLimits.fromSchema(schema).maxEvents()),
                RequestLimits.fromSchema(schema).maxIds(),
                Runtime.getRuntime().maxMemory() / partitionCount);
    }

    /** Returns the size of a partition's latest entries that its leader keeps for the worker. */
    public long getWindowBytes() {
        return Math.min(MAX_WINDOW_BYTES, partitionHeapBytes / HEAP_PER_WINDOWS);
    }

    /** Returns the size of the summaries of a partition's latest entries that are kept for standbys. */
    public long getSummaryBytes() {
        return Math.min(MAX_SUMMARY_BYTES, partitionHeapBytes / HEAP_PER_SUMMARIES);
    }

    /** Returns the size of a partition's undo log of fingerprints, which takes 16 bytes per batch of the backlog. */
    public long getFingerprintHistoryBytes() {
        return partitionHeapBytes / HEAP_PER_FINGERPRINT_HISTORIES;
    }

    /** Separate from the record, because the value in effect can change while the node runs. */
    static Duration readRetryHorizon(Config config) {
        return readDuration(config, "ingest.retry_horizon");
    }

    /** Keeps the last tenth of a partition's fingerprints for large batches, so that small ones cannot lock them out. */
    public long getMaxFingerprints(int eventCount) {
        if (eventCount == 0) {
            // Deletions, operations and updates of sources are rare, and no flood of events may block them.
            return maxPartitionFingerprints + getReserveFingerprints() + Math.ceilDiv(maxPartitionFingerprints, 100);
        }
        return maxPartitionFingerprints - (eventCount < MIN_LARGE_BATCH_EVENTS ? maxPartitionFingerprints / 10 : 0);
    }

    /**
     * Returns the size up to which a restore fills a partition's set. A complete set may be as large as batches can make it. An
     * incomplete one leaves a tenth of the limit for the small batches that follow the acceptance of its loss.
     */
    public long getMaxRestoredFingerprints(boolean isComplete) {
        return isComplete
                ? maxPartitionFingerprints + getReserveFingerprints()
                : getMaxFingerprints(1) - maxPartitionFingerprints / 10;
    }

    /** Returns the further fingerprints for batches beyond {@link #getMaxFingerprints}, which are admitted at a limited rate. */
    public long getReserveFingerprints() {
        return maxPartitionFingerprints / FINGERPRINTS_PER_RESERVE;
    }

    private static Duration readDuration(Config config, String key) {
        Duration duration = config.getDuration(key);
        checkArgument(duration.toMillis() > 0, "%s is %s; expected at least 1ms", key, config.getString(key));
        return duration;
    }

    private static long readSize(Config config, String key) {
        long size = config.getBytes(key);
        checkArgument(size > 0, "%s is %s; expected at least 1", key, size);
        return size;
    }
}
