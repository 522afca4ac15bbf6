package dev.tuvalu.node.recovery;

import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.DeletionRecord;
import dev.tuvalu.log.CheckpointWriter;
import dev.tuvalu.log.LogEditor;
import dev.tuvalu.log.StoredNames;
import dev.tuvalu.model.DenseNetwork;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.node.recovery.ShardDiagnosis.Source;
import dev.tuvalu.shard.DenseState;
import dev.tuvalu.shard.LogPosition;
import dev.tuvalu.shard.ShardCopy;
import dev.tuvalu.shard.ShardFormat;
import dev.tuvalu.shard.ShardState;
import dev.tuvalu.shard.SparseState;
import dev.tuvalu.shard.proto.SegmentChunk;
import dev.tuvalu.shard.proto.Step;
import java.util.List;

/**
 * Replaces a shard's checkpoint and delta log by its best remaining state, at a version far above any that the lost
 * steps can have had. No version is reused, so responses never roll back, and every copy in memory finds its next step
 * truncated and loads the shard again.
 */
final class ShardRepair {
    /** Over 100 days of steps at 100 a second. */
    private static final long VERSION_GAP = 1_000_000_000;

    private final RecoveryContext context;
    private final ShardDiagnosis diagnosis;
    private final ShardCopy copy;

    /** {@code copy} is unset, keeps optimizer state, and is used by the calling thread only. */
    ShardRepair(RecoveryContext context, ShardDiagnosis diagnosis, ShardCopy copy) {
        this.context = context;
        this.diagnosis = diagnosis;
        this.copy = copy;
    }

    /** Requires that the log is locked. Returns a sentence about the result. */
    String replaceShard(List<LogPosition> watermarks, long clockMillis, boolean mayLackDeletions) throws Exception {
        long highestVersion = Math.max(
                Math.max(
                        diagnosis.getLog().getEndOffset(),
                        diagnosis.getLatestStep().getVersion()),
                diagnosis.getCheckpoint().getNewestVersion());
        Step.Builder builder = Step.newBuilder()
                .setFormatVersion(ShardFormat.VERSION)
                .setVersion(highestVersion + VERSION_GAP)
                .setClockMillis(clockMillis)
                .setOperationState(diagnosis
                        .getBaseStep()
                        .orElse(diagnosis.getLatestStep())
                        .getOperationState());
        LogPosition.writeWatermarks(builder, watermarks);
        Step step = builder.build();
        loadState();
        if (mayLackDeletions && copy.getState() instanceof SparseState sparse) {
            // Restores and Kafka replays of older data then fail, instead of bringing deleted rows back.
            long timestamp = Math.max(
                    context.node().controlLoop().getUnixMillis(),
                    sparse.getDeletions().getLatestTimestamp() + 1);
            sparse.addDeletions(DeletionRecord.newBuilder()
                    .setLatestTimestamp(timestamp)
                    .setTruncatedTimestamp(timestamp)
                    .build());
        }
        copy.getState().skipToVersion(step.getVersion());
        LogEditor log = context.openLog(StoredNames.getDeltaLogName(copy.getShard()));
        // Without it, an interruption after the checkpoint's commit would leave rows whose watermarks are unknown.
        context.runOnLoop(() -> log.setPendingEntry(step.toByteString()));
        writeCheckpoint(step.getVersion());
        LogEditor.Replacement replacement = context.runOnLoop(log::beginReplacement);
        context.runOnLoop(() -> replacement.appendEntries(List.of(step.toByteString())));
        context.runOnLoop(() -> replacement.commitLedger(step.getVersion() - 1, List.of()));
        return copy.getState() instanceof DenseState
                ? "Stored the dense network at version %d.".formatted(step.getVersion())
                : "Stored %d rows at version %d.".formatted(copy.getState().getRowCount(), step.getVersion());
    }

    private void loadState() throws Exception {
        Source source = diagnosis.getSource();
        if (source == Source.DELTA_LOG) {
            copy.beginEmpty();
        } else {
            copy.beginLoading(0);
        }
        ShardState state = copy.getState();
        if (source == Source.TRAINER) {
            TrainerCopy trainer = diagnosis.getTrainerCopy().orElseThrow();
            for (int segment = 0; segment < state.getSegmentCount(); ) {
                SegmentChunk chunk = trainer.fetchSegments(segment, state.getSegmentCount());
                copy.installSegments(chunk);
                segment += chunk.getSegmentsCount();
            }
        } else {
            if (source != Source.DELTA_LOG) {
                diagnosis.getCheckpoint().readChunks(this::installChunk);
            }
            LogScan log = diagnosis.getLog();
            log.readEntries(
                    0,
                    log.getEndOffset(),
                    (_, entry) -> entry.map(ShardFormat::parseStep).ifPresent(this::applyStep));
        }
        if (source == Source.REMAINS) {
            initializeMissingNetwork();
            return;
        }
        long expectedVersion = diagnosis.getBaseStep().orElseThrow().getVersion();
        if (state.getMinVersion() != expectedVersion || state.getMaxVersion() != expectedVersion) {
            throw new TuvaluException(
                    ErrorCode.UNAVAILABLE,
                    "Shard %d changed while it was read: versions %d to %d, expected %d. Run the command again"
                            .formatted(copy.getShard(), state.getMinVersion(), state.getMaxVersion(), expectedVersion));
        }
    }

    private void installChunk(ByteString chunk) {
        try {
            copy.installSegments(ShardFormat.parseChunk(chunk));
        } catch (TuvaluException e) {
            if (diagnosis.getCheckpoint().getLostFragmentCount() == 0) {
                throw e;
            }
        }
    }

    /** A step applies to exactly the segments at the version before it, so none passes a lost step. */
    private void applyStep(Step step) {
        ShardState state = copy.getState();
        boolean isWholeNetwork = state instanceof DenseState && !step.getRows().isEmpty();
        if (isWholeNetwork && diagnosis.getSource() == Source.REMAINS && step.getVersion() > state.getMaxVersion()) {
            state.skipToVersion(step.getVersion() - 1);
        }
        state.applyStep(step);
    }

    private void initializeMissingNetwork() {
        if (copy.getState() instanceof DenseState dense && dense.getNetwork() == null) {
            DenseNetwork initial = DenseNetwork.createInitial(
                    context.node().schema(),
                    ModelSettings.fromConfig(context.node().config()));
            applyStep(Step.newBuilder().setVersion(1).setRows(initial.encode()).build());
        }
    }

    private void writeCheckpoint(long version) throws Exception {
        CheckpointWriter writer =
                context.runOnLoop(context.openCheckpoints(StoredNames.getShardCheckpointName(copy.getShard()))::begin);
        int segmentCount = copy.getState().getSegmentCount();
        for (int segment = 0; segment < segmentCount; ) {
            SegmentChunk chunk = copy.exportChunk(segment, segmentCount, true);
            context.runOnLoop(() -> writer.append(chunk.toByteString()));
            segment += chunk.getSegmentsCount();
        }
        context.runOnLoop(() -> writer.commit(version, version));
    }
}
