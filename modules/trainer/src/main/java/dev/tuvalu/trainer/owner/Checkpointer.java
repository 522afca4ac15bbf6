package dev.tuvalu.trainer.owner;

import dev.tuvalu.core.runtime.Scope;
import dev.tuvalu.core.storage.LedgerStore;
import dev.tuvalu.log.CheckpointStore;
import dev.tuvalu.log.CheckpointWriter;
import dev.tuvalu.log.DiskBudget;
import dev.tuvalu.log.LogWriter;
import dev.tuvalu.log.StoredNames;
import dev.tuvalu.shard.CheckpointChunks;
import dev.tuvalu.shard.ShardCopy;
import dev.tuvalu.shard.SparseState;
import dev.tuvalu.trainer.TrainerContext;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes an owner's checkpoints and truncates its delta log. Segments are copied between steps, one chunk at a time, so
 * training never pauses. A checkpoint competes with steps for the network and the disks, so it is written only as fast
 * as the log grows, or as fast as finishing within half of the interval requires. Each takeover aborts it, so it is
 * faster by the factor by which the log has outgrown its limit. Confined to the copy's loop.
 */
final class Checkpointer {
    private static final Logger LOGGER = LoggerFactory.getLogger(Checkpointer.class);
    private static final long MIN_TRIGGER_BYTES = 256L << 20;
    private static final long MIN_EARLY_TRIGGER_BYTES = 1L << 20;
    private static final long MIN_BYTES_PER_SECOND = 4L << 20;
    private static final Duration RETRY_DELAY = Duration.ofSeconds(2);
    /** Computing the disk budget at every step took 1% of a busy trainer. */
    private static final Duration DISK_CHECK_INTERVAL = Duration.ofMillis(200);

    private final ShardCopy copy;
    private final Scope loop;
    private final LogWriter logWriter;
    private final CheckpointStore store;
    private final long intervalNanos;
    private final Counter committedCheckpoints;
    private final Counter failedCheckpoints;
    private final LedgerStore ledgers;
    private final int shardCount;
    private long previousSizeBytes;
    private long startNanos;
    private long dueNanos;
    private long diskCheckNanos;
    private long logBytes;
    private long triggerBytes;
    private double speedup = 1;
    private boolean running;

    /** The checkpoint that is being written, until its commit begins. */
    private @Nullable CheckpointWriter openWriter;

    /** Creates a checkpointer that runs until {@code scope} is cancelled.  */
    Checkpointer(TrainerContext context, ShardCopy copy, LogWriter logWriter, Scope scope) {
        this.copy = copy;
        this.loop = scope;
        this.logWriter = logWriter;
        this.ledgers = context.storage().ledgers();
        this.shardCount = context.getSchema().shardCount();
        this.store = createStore(context, copy);
        this.committedCheckpoints = createCounter(context, "committed");
        this.failedCheckpoints = createCounter(context, "failed");
        this.intervalNanos = context.settings().checkpointInterval().toNanos();
        // A random first delay keeps the shards' checkpoints apart.
        this.dueNanos = loop.getNanos() + loop.getRandom().nextLong(intervalNanos);
        this.diskCheckNanos = loop.getNanos();
        this.logBytes = logWriter.getRetainedBytes(logWriter.getStartOffset());
        // The table's memory approximates the previous checkpoint. A lower limit would start one at every takeover.
        this.triggerBytes = Math.max(
                MIN_TRIGGER_BYTES,
                copy.getState() instanceof SparseState sparse
                        ? 2 * sparse.getTable().getSizeBytes()
                        : 0);
    }

    static CheckpointStore createStore(TrainerContext context, ShardCopy copy) {
        return new CheckpointStore(
                StoredNames.getShardCheckpointName(copy.getShard()), context.storage(), copy.getLoop());
    }

    /** Counts a committed step, and starts a checkpoint if one is due. */
    void recordStep(int sizeBytes) {
        logBytes += sizeBytes;
        // A restore writes each row once, so a checkpoint during it would copy the log and replace nothing.
        boolean isLogLarge = logBytes >= triggerBytes
                && !copy.getLastStep().getOperationState().hasIncompleteRestore();
        if (!running && (loop.getNanos() - dueNanos >= 0 || isLogLarge || isDiskShort())) {
            running = true;
            speedup = Math.max(1, (double) logBytes / triggerBytes);
            logBytes = 0;
            startNanos = loop.getNanos();
            dueNanos = startNanos + intervalNanos;
            loop.onComplete(store.begin(), writer -> writeChunk(writer, 0, copy.getVersion(), 0), this::handleFailure);
        }
    }

    void abortCheckpoint() {
        if (openWriter != null) {
            openWriter.abort();
            openWriter = null;
        }
    }

    /** Returns whether the delta logs have outgrown the free space, which ingest's refusals would not return. */
    private boolean isDiskShort() {
        if (logBytes < Math.max(MIN_EARLY_TRIGGER_BYTES, previousSizeBytes / 2)
                || loop.getNanos() - diskCheckNanos < 0) {
            return false;
        }
        diskCheckNanos = loop.getNanos() + DISK_CHECK_INTERVAL.toNanos();
        return DiskBudget.fromStatus(ledgers.getStatus())
                .filter(budget -> budget.availableBytes() < (logBytes + previousSizeBytes) * shardCount)
                .isPresent();
    }

    private static Counter createCounter(TrainerContext context, String result) {
        return Counter.builder("tuvalu.checkpoints")
                .description("Finished checkpoints of the shards that this node owns")
                .tag("result", result)
                .register(context.getMetrics());
    }

    private void writeChunk(CheckpointWriter writer, int firstSegment, long oldestVersion, long writtenBytes) {

        openWriter = writer;
        int segmentCount = copy.getState().getSegmentCount();
        long newestVersion = copy.getVersion();
        long chunkStartNanos = loop.getNanos();
        loop.onComplete(
                new CheckpointChunks(copy, loop).writeChunk(writer, firstSegment),
                chunk -> {
                    int nextSegment = firstSegment + chunk.segmentCount();
                    long totalBytes = writtenBytes + chunk.writtenBytes();
                    long nextChunkNanos = chunkStartNanos + (long) (computeChunkNanos(chunk, segmentCount) / speedup);
                    if (nextSegment == segmentCount) {
                        commitCheckpoint(writer, oldestVersion, newestVersion, totalBytes);
                    } else {
                        loop.scheduleAt(
                                nextChunkNanos, () -> writeChunk(writer, nextSegment, oldestVersion, totalBytes));
                    }
                },
                error -> {
                    abortCheckpoint();
                    handleFailure(error);
                });
    }

    private long computeChunkNanos(CheckpointChunks.WrittenChunk chunk, int segmentCount) {
        double elapsedSeconds = Math.max(1, (loop.getNanos() - startNanos) / 1e9);
        double bytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, logBytes / elapsedSeconds);
        return Math.min(
                (long) (1e9 * chunk.writtenBytes() / bytesPerSecond),
                intervalNanos / 2 / segmentCount * chunk.segmentCount());
    }

    private void commitCheckpoint(CheckpointWriter writer, long oldestVersion, long newestVersion, long sizeBytes) {
        openWriter = null;
        loop.onComplete(
                writer.commit(oldestVersion, newestVersion),
                committed -> {
                    // The step of oldestVersion stays, because a restore takes the watermarks from it.
                    logWriter.truncate(oldestVersion - 1);
                    previousSizeBytes = sizeBytes;
                    triggerBytes = Math.max(MIN_TRIGGER_BYTES, 2 * sizeBytes);
                    running = false;
                    committedCheckpoints.increment();
                },
                this::handleFailure);
    }

    private void handleFailure(Throwable error) {
        LOGGER.warn("Checkpoint failed: shard={}: {}", copy.getShard(), error.getMessage());
        failedCheckpoints.increment();
        dueNanos = loop.getNanos() + Math.min(intervalNanos, RETRY_DELAY.toNanos());
        running = false;
    }
}
