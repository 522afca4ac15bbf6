package dev.tuvalu.snapshot.rollback;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.Limits;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.api.v1.SnapshotPart;
import dev.tuvalu.shard.CheckpointChunks;
import dev.tuvalu.shard.DormantChunks;
import dev.tuvalu.shard.ShardFormat;
import dev.tuvalu.shard.ShardReplay;
import dev.tuvalu.shard.proto.SegmentChunk;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.snapshot.ShardWriter;
import dev.tuvalu.table.TableLayout;
import java.io.Closeable;
import java.io.IOException;

/**
 * Returns one sparse shard to its <em>base</em> step. It copies a checkpoint and the later steps to temporary files, replays them
 * both to the base and to the step at which the shard has paused, and writes the rows that differ. Used by one thread at a time.
 */
final class ShardRewinder implements Closeable {
    private static final int MAX_CHECKPOINT_ATTEMPTS = 5;

    private final RetainedShard source;
    private final TableLayout layout;
    private final Step base;
    private final RecordFile parts = new RecordFile();
    private final RecordFile steps = new RecordFile();
    private long checkpointVersion;

    ShardRewinder(RetainedShard source, TableLayout layout, Step base) throws IOException {
        this.source = source;
        this.layout = layout;
        this.base = base;
    }

    /** A shard that writes many checkpoints retains only some, so the latest one may be deleted while it is read. */
    void copyCheckpoint() throws IOException {
        for (int attempt = 1; ; attempt++) {
            try {
                copyChunks(source.openCheckpoint(base.getVersion()));
                return;
            } catch (TuvaluException error) {
                if (error.getCode() != ErrorCode.DATA_LOSS || attempt == MAX_CHECKPOINT_ATTEMPTS) {
                    throw error;
                }
                parts.clearRecords();
            }
        }
    }

    /** Continues the copy of the steps up to at least {@code endVersion}. */
    void copySteps(long endVersion) throws IOException {
        while (checkpointVersion + steps.getCount() < endVersion) {
            for (ByteString step : source.readSteps(checkpointVersion + steps.getCount(), Limits.MAX_OPERATION_BYTES)) {
                steps.addRecord(step);
            }
        }
    }

    /**
     * Sends the operations, and returns the number of rows that they remove or write. All removals come first, which makes room in a full
     * table. {@code maxMemoryBytes} bounds the off-heap memory, apart from one chunk.
     */
    long rewindRows(Step paused, LoggedDeletions deletions, long maxMemoryBytes, ShardWriter writer)
            throws IOException {
        copySteps(paused.getVersion());
        int shardCount = source.cluster().getTopology().getShardCount();
        try (var writes = new RecordFile()) {
            var difference = new RowDifference(
                    layout.dimension() + 1,
                    (feature, id) -> deletions.isDeletedAfter(feature, id, base::getWatermarks),
                    writer::sendOperation,
                    operation -> writes.addRecord(operation.toByteString()));
            for (int partIndex = 0, segment = 0; partIndex < parts.getCount(); ) {
                try (var before = new ShardReplay(layout, source.shard(), shardCount, segment);
                        var after = new ShardReplay(layout, source.shard(), shardCount, segment)) {
                    long sizeBytes = 0;
                    do {
                        SnapshotPart part = SnapshotPart.parseFrom(parts.readRecord(partIndex++));
                        before.addPart(part);
                        after.addPart(part);
                        sizeBytes += 2L * part.getSerializedSize();
                    } while (partIndex < parts.getCount() && sizeBytes < maxMemoryBytes / 2);
                    applySteps(before, after, paused.getVersion());
                    for (; segment < after.getEndSegment(); segment++) {
                        difference.addRows(
                                before.readRows(segment, base.getVersion(), paused.getClockMillis()),
                                after.readRows(segment, paused.getVersion(), paused.getClockMillis()));
                    }
                }
            }
            difference.flushOperations();
            for (int index = 0; index < writes.getCount(); index++) {
                writer.sendOperation(RowOperation.parseFrom(writes.readRecord(index)));
            }
            return difference.getRowCount();
        }
    }

    @Override
    public void close() throws IOException {
        try (parts) {
            steps.close();
        }
    }

    private void copyChunks(RetainedShard.CheckpointCursor checkpoint) throws IOException {
        checkpointVersion = checkpoint.getOldestVersion();
        if (checkpointVersion == 0) {
            addPart(CheckpointChunks.createEmptyChunk(layout), ByteString.EMPTY);
            return;
        }
        int segmentCount = 0;
        while (segmentCount < layout.segmentCount()) {
            SegmentChunk chunk = ShardFormat.parseChunk(checkpoint
                    .readChunk()
                    .orElseThrow(() -> new TuvaluException(
                            ErrorCode.DATA_LOSS,
                            "The checkpoint of shard %d lacks segments".formatted(source.shard()))));
            addPart(
                    chunk,
                    chunk.getDormantCount() == 0
                            ? ByteString.EMPTY
                            : checkpoint.readAttachment(DormantChunks.computeAttachmentKey(chunk)));
            segmentCount += chunk.getSegmentsCount();
        }
    }

    private void addPart(SegmentChunk chunk, ByteString attachment) throws IOException {
        parts.addRecord(CheckpointChunks.convertChunk(chunk, attachment, layout, checkpointVersion)
                .toByteString());
    }

    private void applySteps(ShardReplay before, ShardReplay after, long endVersion) throws IOException {
        for (int index = 0; index < endVersion - checkpointVersion; index++) {
            Step step = ShardFormat.parseStep(steps.readRecord(index));
            if (step.getVersion() <= base.getVersion()) {
                before.applyStep(step);
            }
            after.applyStep(step);
        }
    }
}
