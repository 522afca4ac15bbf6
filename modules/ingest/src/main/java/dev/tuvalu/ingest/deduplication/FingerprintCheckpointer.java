package dev.tuvalu.ingest.deduplication;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.Scope;
import dev.tuvalu.ingest.partition.CommittedState;
import dev.tuvalu.ingest.partition.PartitionContext;
import dev.tuvalu.ingest.proto.FingerprintChunk;
import dev.tuvalu.log.CheckpointWriter;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a leader's committed state to checkpoints, one chunk at a time and beside the appends. The header fixes the
 * checkpoint's offset; segments are copied later, and so contain every unexpired batch below it. A failed checkpoint
 * only delays truncation.
 */
public final class FingerprintCheckpointer {
    private static final Logger LOGGER = LoggerFactory.getLogger(FingerprintCheckpointer.class);

    /** Trades the events that a takeover replays against the share of storage bandwidth that checkpoints use. */
    private static final int REPLAY_BYTES_PER_CHECKPOINT_BYTE = 3;

    private static final long MIN_REPLAY_BYTES = 8 << 20;

    /** Limits checkpoints of a large set to 0.5 MB/s while there is little traffic. */
    private static final long NANOS_PER_CHECKPOINT_BYTE = 2000;

    private final PartitionContext context;
    private final EventLoop loop;
    private final Scope leadership;
    private final CommittedState state;
    private long checkpointOffset;
    private long previousAttemptNanos;
    private long previousAttemptEndBytes;
    /** Keeps partitions with equal traffic from writing their checkpoints at the same time. */
    private double thresholdScale;

    private boolean writing;

    public FingerprintCheckpointer(
            PartitionContext context, Scope leadership, CommittedState state, long checkpointOffset) {
        this.context = context;
        this.loop = context.loop();
        this.leadership = leadership;
        this.state = state;
        this.checkpointOffset = checkpointOffset;
        resetThresholds();
    }

    /** Returns an offset at or below that of the committed checkpoint. */
    public long getCheckpointOffset() {
        return checkpointOffset;
    }

    public void startCheckpointIfDue() {
        if (!writing && isDue()) {
            writing = true;
            resetThresholds();
            loop.onComplete(context.checkpoints().begin(), this::writeHeader, this::handleFailure);
        }
    }

    private void resetThresholds() {
        previousAttemptNanos = loop.getNanos();
        previousAttemptEndBytes = state.backlog().getEnd().getSizeBytes();
        thresholdScale = loop.getRandom().nextDouble(0.75, 1);
    }

    private boolean isDue() {
        long checkpointBytes = state.fingerprints().getSize() * FingerprintSet.RECORD_BYTES;
        long maxReplayBytes = Math.max(MIN_REPLAY_BYTES, checkpointBytes * REPLAY_BYTES_PER_CHECKPOINT_BYTE);
        long maxIntervalNanos = Math.max(
                context.settings().checkpointInterval().toNanos(), checkpointBytes * NANOS_PER_CHECKPOINT_BYTE);
        return state.backlog().getEnd().getSizeBytes() - previousAttemptEndBytes >= maxReplayBytes * thresholdScale
                || loop.getNanos() - previousAttemptNanos >= maxIntervalNanos * thresholdScale;
    }

    private void writeHeader(CheckpointWriter writer) {
        ByteString header = FingerprintCheckpointCodec.encodeHeader(state).toByteString();
        writeSegmentsAfter(writer.append(header), writer, state.getEndOffset(), 0);
    }

    private void writeSegmentsAfter(
            CompletableFuture<Void> append, CheckpointWriter writer, long offset, int firstSegment) {
        loop.onComplete(append, _ -> writeSegments(writer, offset, firstSegment), error -> {
            writer.abort();
            handleFailure(error);
        });
    }

    private void writeSegments(CheckpointWriter writer, long offset, int firstSegment) {
        if (leadership.isCancelled()) {
            writer.abort();
        } else if (firstSegment == FingerprintSet.SEGMENT_COUNT) {
            loop.onComplete(writer.commit(offset, offset), _ -> handleCommit(offset), this::handleFailure);
        } else {
            FingerprintChunk chunk =
                    FingerprintCheckpointCodec.encodeChunk(state.fingerprints().getSet(), firstSegment);
            writeSegmentsAfter(
                    writer.append(chunk.toByteString()), writer, offset, firstSegment + chunk.getSegmentsCount());
        }
    }

    private void handleCommit(long offset) {
        checkpointOffset = offset;
        writing = false;
    }

    private void handleFailure(Throwable error) {
        LOGGER.warn("Fingerprint checkpoint failed: partition={}: {}", context.partition(), error.getMessage());
        writing = false;
    }
}
