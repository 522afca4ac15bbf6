package dev.tuvalu.node.recovery;

import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.DeletionRecord;
import dev.tuvalu.log.CheckpointWriter;
import dev.tuvalu.log.LogEditor;
import dev.tuvalu.log.StoredNames;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.dense.DenseNetwork;
import dev.tuvalu.node.recovery.ShardDiagnosis.Source;
import dev.tuvalu.shard.CheckpointChunks;
import dev.tuvalu.shard.DenseState;
import dev.tuvalu.shard.DormantChunks;
import dev.tuvalu.shard.LogPosition;
import dev.tuvalu.shard.MemoryGuard;
import dev.tuvalu.shard.ShardCopy;
import dev.tuvalu.shard.ShardFormat;
import dev.tuvalu.shard.ShardState;
import dev.tuvalu.shard.SparseState;
import dev.tuvalu.shard.proto.SegmentChunk;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.table.dormant.DormantTier;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;

/**
 * Replaces a shard's checkpoint and delta log by its best remaining state, at a version far above any that the lost
 * steps can have had. No version is reused, so responses never roll back, and every copy in memory finds its next step
 * truncated and loads the shard again.
 */
final class ShardRepair {
    /** Over 100 days of steps at 100 a second. */
    private static final long VERSION_GAP = 1_000_000_000;

    /** Far above any rate of steps, and low enough for versions to stay below 2^53. */
    private static final long VERSIONS_PER_SECOND = 1_000_000;

    private final RecoveryContext context;
    private final ShardDiagnosis diagnosis;
    private final ShardCopy copy;

    /** The chunks whose dormant rows are lost. No step applies to them, so they are installed after the replay. */
    private final List<SegmentChunk> partialChunks = new ArrayList<>();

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
                .setVersion(computeVersion(highestVersion, ClusterRecovery.computeClockEpoch()))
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
        // The log has room for one pending step, and the committed checkpoint still needs that of an earlier repair.
        Optional<Step> earlierStep = diagnosis.findPendingStep();
        if (earlierStep.isPresent()) {
            replaceLog(log, earlierStep.get());
        }
        // Without it, an interruption after the checkpoint's commit would leave rows whose watermarks are unknown.
        context.runOnLoop(() -> log.setPendingEntry(step.toByteString()));
        writeCheckpoint(step.getVersion());
        replaceLog(log, step);
        return copy.getState() instanceof DenseState
                ? "Stored the dense network at version %d.".formatted(step.getVersion())
                : "Stored %d rows at version %d.".formatted(copy.getState().getRowCount(), step.getVersion());
    }

    /** Restored metadata can lack earlier repairs, so the result derives from the clock unless that is behind {@code highestVersion}. */
    static long computeVersion(long highestVersion, long clockEpoch) {
        long clockVersion = clockEpoch * VERSIONS_PER_SECOND;
        return clockVersion > highestVersion ? clockVersion : highestVersion + VERSION_GAP;
    }

    private void replaceLog(LogEditor log, Step step) throws Exception {
        LogEditor.Replacement replacement = context.runOnLoop(log::beginReplacement);
        context.runOnLoop(() -> replacement.appendEntries(List.of(step.toByteString())));
        context.runOnLoop(() -> replacement.commitLedger(step.getVersion() - 1, List.of()));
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
                installSegments(chunk);
                segment += chunk.getSegmentsCount();
            }
        } else {
            if (source != Source.DELTA_LOG) {
                diagnosis.getCheckpoint().readChunks(this::installChunk);
            }
            LogScan log = diagnosis.getLog();
            log.readEntries(0, log.getEndOffset(), (_, entry) -> {
                entry.map(ShardFormat::parseStep).ifPresent(this::applyStep);
                waitForDisk();
            });
            partialChunks.forEach(copy::installSegments);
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

    private void installChunk(ByteString bytes) throws Exception {
        try {
            SegmentChunk chunk = ShardFormat.parseChunk(bytes);
            if (chunk.getDormantCount() == 0) {
                copy.installSegments(chunk);
            } else {
                installWithAttachment(chunk);
            }
        } catch (TuvaluException e) {
            if (diagnosis.getCheckpoint().getLostFragmentCount() == 0 || e.getCode() == ErrorCode.UNAVAILABLE) {
                throw e;
            }
        }
    }

    private void installWithAttachment(SegmentChunk chunk) throws Exception {
        Optional<ByteString> rows = diagnosis.getCheckpoint().readAttachment(DormantChunks.computeAttachmentKey(chunk));
        if (rows.isPresent()) {
            installSegments(new CheckpointChunks(copy, context.node().controlLoop()).splitRows(chunk, rows.get()));
        } else if (diagnosis.getSource() == Source.REMAINS) {
            partialChunks.add(chunk.toBuilder().clearDormant().build());
        }
    }

    private void installSegments(SegmentChunk chunk) throws IOException {
        try {
            copy.installSegments(new DormantChunks(copy).stageRows(chunk).join());
        } catch (CompletionException e) {
            throw new IOException(Throwables.getRootCause(e).getMessage() + ". " + TemporaryDisk.ADVICE, e);
        }
    }

    private void waitForDisk() throws IOException, InterruptedException {
        DormantTier tier = copy.getDormantTier();
        while (tier != null && (tier.isBacklogged() || tier.isDamaged())) {
            if (!tier.getError().isEmpty()) {
                throw new IOException(tier.getError() + ". " + TemporaryDisk.ADVICE);
            }
            Thread.sleep(MemoryGuard.DISK_POLL_INTERVAL);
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
        writer.disableRetention();
        var chunks = new CheckpointChunks(copy, context.node().controlLoop());
        int segmentCount = copy.getState().getSegmentCount();
        for (int segment = 0; segment < segmentCount; ) {
            int firstSegment = segment;
            segment += context.runOnLoop(() -> chunks.writeChunk(writer, firstSegment))
                    .segmentCount();
        }
        context.runOnLoop(() -> writer.commit(version, version));
    }
}
