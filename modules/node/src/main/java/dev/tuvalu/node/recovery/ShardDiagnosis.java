package dev.tuvalu.node.recovery;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.protobuf.ByteString;
import dev.tuvalu.log.StoredNames;
import dev.tuvalu.shard.ShardFormat;
import dev.tuvalu.shard.proto.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The damage of one shard's checkpoint and delta log, and the best state that remains of the shard.
 *
 * <p>Rows and watermarks of one version belong together, so a shard that returns to an earlier version loses nothing as
 * long as the event logs retain the events after that version's watermarks: they are trained again, once.
 */
final class ShardDiagnosis {
    /** Where the shard's state comes from, in order of preference at equal versions. */
    enum Source {
        /** A running trainer's copy. */
        TRAINER,
        /** The checkpoint, and the steps up to the first lost one. */
        CHECKPOINT,
        /** The steps from version 1 up to the first lost one. */
        DELTA_LOG,
        /** What is left of the checkpoint's segments, each advanced as far as its steps go. */
        REMAINS
    }

    private final RecoveryContext context;
    private final int shard;
    private final CheckpointScan checkpoint;
    private final Optional<TrainerCopy> trainerCopy;
    private final LogScan log;
    private final List<String> findings = new ArrayList<>();
    private final Optional<Step> lastStoredStep;
    private Source source = Source.REMAINS;
    private Optional<Step> baseStep = Optional.empty();

    /** Reads the log's start before the checkpoint and its end last, so that a running owner causes no finding. */
    ShardDiagnosis(RecoveryContext context, int shard, CopyHolders trainers) throws Exception {
        this.context = context;
        this.shard = shard;
        var editor = context.openLog(StoredNames.getDeltaLogName(shard));
        long startOffset = context.runOnLoop(editor::readMetadata).getStartOffset();
        checkpoint = new CheckpointScan(context, context.openCheckpoints(StoredNames.getShardCheckpointName(shard)));
        trainerCopy = TrainerCopy.findNewestCopy(context, trainers, shard);
        log = new LogScan(context, editor);
        lastStoredStep = log.readLastEntry().map(ShardFormat::parseStep);
        findDamage(startOffset);
        selectSource();
    }

    int getShard() {
        return shard;
    }

    Source getSource() {
        return source;
    }

    CheckpointScan getCheckpoint() {
        return checkpoint;
    }

    LogScan getLog() {
        return log;
    }

    Optional<TrainerCopy> getTrainerCopy() {
        return trainerCopy;
    }

    /** Returns one sentence per kind of damage; none when the stored shard is whole. */
    List<String> getFindings() {
        return List.copyOf(findings);
    }

    /**
     * Returns the step whose watermarks the remaining state has. Empty means that they are unknown, and the default
     * instance that the state is that of a new shard.
     */
    Optional<Step> getBaseStep() {
        return baseStep;
    }

    boolean hasRowsWithUnknownWatermarks() {
        return baseStep.isEmpty() && !isCheckpointGone();
    }

    /** Returns the latest step that survives anywhere, or the default instance. */
    Step getLatestStep() {
        Step stored = lastStoredStep.orElse(Step.getDefaultInstance());
        return trainerCopy
                .map(TrainerCopy::lastStep)
                .filter(step -> step.getVersion() > stored.getVersion())
                .orElse(stored);
    }

    boolean mayLackLatestStep() {
        return getLatestStep().getVersion() < log.getEndOffset() || (trainerCopy.isEmpty() && !log.isEndCertain());
    }

    /** A restarted trainer can have a complete copy at version 0, which says nothing about later steps. */
    boolean hasCurrentTrainerCopy() {
        return trainerCopy
                .filter(copy -> copy.getVersion() >= Math.max(1, log.getEndOffset()))
                .isPresent();
    }

    /** Returns the step of an interrupted repair that had committed the checkpoint, but not yet the log of that step. */
    Optional<Step> findPendingStep() {
        return Optional.of(log.getPendingEntry())
                .filter(entry -> !entry.isEmpty())
                .map(ShardFormat::parseStep)
                .filter(step -> step.getVersion() == checkpoint.getOldestVersion());
    }

    Finding describeSource() {
        long version = baseStep.map(Step::getVersion).orElse(0L);
        return switch (source) {
            case TRAINER ->
                new Finding("It continues from version %d, in the memory of %s."
                        .formatted(
                                version,
                                trainerCopy.orElseThrow().trainers().getFirst().getName()));
            case CHECKPOINT, DELTA_LOG -> new Finding("It continues from version %d.".formatted(version));
            case REMAINS ->
                new Finding(
                        isCheckpointGone()
                                ? "LOST: its parameters and its record of deletions, except what the retained steps or events restore."
                                : "LOST: the rows and recorded deletions in lost fragments, and the updates and deletions"
                                        + " of each row from the first lost step on.",
                        Loss.SHARD_UPDATES,
                        Loss.ROW_OPERATIONS);
        };
    }

    private void findDamage(long startOffset) {
        long firstNeededOffset = getFirstNeededOffset();
        if (checkpoint.getLostFragmentCount() > 0) {
            findings.add("%d of the %d fragments of its checkpoint have no intact copy."
                    .formatted(checkpoint.getLostFragmentCount(), checkpoint.getFragmentCount()));
        }
        RangeSet<Long> lostSteps = log.copyLostOffsets();
        lostSteps.add(Range.closedOpen(Math.min(firstNeededOffset, startOffset), startOffset));
        long knownVersion = Math.max(
                checkpoint.getNewestVersion(),
                trainerCopy.map(TrainerCopy::getVersion).orElse(0L));
        lostSteps.add(Range.closedOpen(log.getEndOffset(), Math.max(log.getEndOffset(), knownVersion)));
        lostSteps.remove(Range.lessThan(firstNeededOffset));
        if (!lostSteps.isEmpty()) {
            findings.add("Its delta log has no intact copy of the versions %s."
                    .formatted(LogScan.formatOffsets(lostSteps, 1)));
        }
        if (!log.isEndCertain()) {
            findings.add("Its delta log may have continued after version %d.".formatted(log.getEndOffset()));
        }
    }

    private void selectSource() throws Exception {
        if (checkpoint.getLostFragmentCount() == 0) {
            offerSource(Source.CHECKPOINT, findPendingStep());
        }
        trainerCopy.ifPresent(copy -> offerSource(Source.TRAINER, Optional.of(copy.lastStep())));
        long replayedVersion = log.findReadableEnd(getFirstNeededOffset());
        if (checkpoint.getFragmentCount() > 0
                && checkpoint.getLostFragmentCount() == 0
                && replayedVersion >= checkpoint.getNewestVersion()) {
            offerSource(Source.CHECKPOINT, readStepFrom(replayedVersion));
        }
        long versionFromEmpty = log.findReadableEnd(0);
        if (versionFromEmpty > 0) {
            offerSource(Source.DELTA_LOG, readStepFrom(versionFromEmpty));
        }
        if (baseStep.isEmpty()) {
            baseStep = findBaseOfRemains();
        }
    }

    private void offerSource(Source candidate, Optional<Step> step) {
        if (step.map(Step::getVersion).orElse(0L)
                > baseStep.map(Step::getVersion).orElse(0L)) {
            source = candidate;
            baseStep = step;
        }
    }

    /** No segment may be newer than the result, or its events would be trained twice. */
    private Optional<Step> findBaseOfRemains() throws Exception {
        if (shard == context.node().schema().getDenseShard()) {
            // Each of its steps is a whole network.
            return lastStoredStep.filter(step -> step.getVersion() >= checkpoint.getNewestVersion());
        }
        if (isCheckpointGone()) {
            return Optional.of(Step.getDefaultInstance());
        }
        return readStepFrom(log.findReadableEnd(checkpoint.getNewestVersion()));
    }

    private boolean isCheckpointGone() {
        return checkpoint.getLostFragmentCount() == checkpoint.getFragmentCount();
    }

    /** A restore takes the watermarks from the step of the checkpoint's oldest version. */
    private long getFirstNeededOffset() {
        return Math.max(0, checkpoint.getOldestVersion() - 1);
    }

    private Optional<Step> readStepFrom(long version) throws Exception {
        Optional<ByteString> entry = log.readEntryFrom(version - 1);
        return entry.map(ShardFormat::parseStep);
    }
}
