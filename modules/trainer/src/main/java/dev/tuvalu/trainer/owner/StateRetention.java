package dev.tuvalu.trainer.owner;

import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.log.CheckpointLists;
import dev.tuvalu.log.CheckpointWriter;
import dev.tuvalu.log.DiskBudget;
import dev.tuvalu.log.LogWriter;
import dev.tuvalu.log.proto.CheckpointMetadata;
import java.time.Duration;

/**
 * Truncates a delta log so that a rollback can reproduce the versions of the last {@code log.retention}. The shards together retain
 * no more bytes than remain free beside their next checkpoints, so retention yields before ingest refuses events. Ages are
 * measured by the durations of the log's ledgers, so the owners' wall clocks do not matter. Confined to the copy's loop.
 */
final class StateRetention {
    /** Bounds the retained checkpoints of a shard that writes many. */
    private static final int CHECKPOINTS_PER_RETENTION = 4;

    private final LogWriter logWriter;
    private final LedgerStore ledgers;
    private final Duration retention;
    private final int shardCount;

    /** Omits the retained checkpoints that have been released. */
    private CheckpointMetadata committed = CheckpointMetadata.getDefaultInstance();

    private long storedFirstVersion;
    private long retainedCheckpointBytes;

    StateRetention(LogWriter logWriter, LedgerStore ledgers, Duration retention, int shardCount) {
        this.logWriter = logWriter;
        this.ledgers = ledgers;
        this.retention = retention;
        this.shardCount = shardCount;
    }

    void retainReplacedCheckpoint(CheckpointWriter writer) {
        if (retention.isPositive()) {
            writer.retainReplaced(getFirstVersion(), findVersionAtAge(retention.dividedBy(CHECKPOINTS_PER_RETENTION)));
        }
    }

    /**
     * Returns whether the committed checkpoint began more than {@code interval} ago, under any owner. The retention of a deleted ID
     * starts at the next checkpoint, so a takeover must not restart the interval. Without retention, the erasure has time for that.
     */
    boolean isCheckpointOverdue(Duration interval) {
        return retention.isPositive() && committed.getOldestVersion() < findVersionAtAge(interval);
    }

    long getFirstVersion() {
        return CheckpointLists.getFirstVersion(committed);
    }

    /** Returns whether the metadata store still lists a released checkpoint. */
    boolean hasReleasedCheckpoint() {
        return storedFirstVersion < getFirstVersion();
    }

    void recordRelease(long firstVersion) {
        storedFirstVersion = firstVersion;
    }

    void recordCheckpoint(CheckpointMetadata stored) {
        storedFirstVersion = CheckpointLists.getFirstVersion(stored);
        setCommitted(stored);
    }

    void releaseCheckpoints() {
        while (committed.getRetainedCount() > 0
                && (CheckpointLists.isOldestExpired(committed, findVersionAtAge(retention)) || isDiskShort())) {
            setCommitted(committed.toBuilder().removeRetained(0).build());
        }
    }

    /** Returns a version that is at least {@code age} old, unless the log is shorter. */
    private long findVersionAtAge(Duration age) {
        return logWriter.findRetainedOffset(age, Long.MAX_VALUE);
    }

    private void setCommitted(CheckpointMetadata metadata) {
        committed = metadata;
        retainedCheckpointBytes = CheckpointLists.countRetainedBytes(metadata);
        logWriter.truncate(getFirstOffset());
    }

    /** The step of the first version stays, because a copy that loads the checkpoint takes the watermarks from it. */
    private long getFirstOffset() {
        return Math.max(0, getFirstVersion() - 1);
    }

    /** The other shards are assumed to resemble this one. */
    private boolean isDiskShort() {
        long maxLogBytes = DiskBudget.fromStatus(ledgers.getStatus())
                .map(budget ->
                        budget.availableBytes() / shardCount - committed.getByteCount() - retainedCheckpointBytes)
                .orElse(Long.MAX_VALUE);
        return logWriter.findRetainedOffset(maxLogBytes) > getFirstOffset();
    }
}
