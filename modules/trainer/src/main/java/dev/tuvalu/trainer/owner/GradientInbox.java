package dev.tuvalu.trainer.owner;

import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.storage.EventEntryCodec;
import dev.tuvalu.shard.LogPosition;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.trainer.owner.PushQueue.QueuedPush;
import dev.tuvalu.trainer.proto.Push;
import dev.tuvalu.trainer.proto.PushProgress;
import dev.tuvalu.trainer.proto.RestoreState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The pushes of one ownership, from their acceptance to their commit. A push is accepted only when it starts at its
 * partition's accepted watermark. It then waits in a queue, which the workers' windows bound, until the next step has
 * capacity for it. Confined to the shard's loop.
 */
final class GradientInbox {
    /** A worker learns of a commit before this fraction of its window is committed but unreported. */
    private static final int REPORTS_PER_WINDOW = 8;

    /** For each partition, a watermark, and the total size of the batches that this owner has taken below it. */
    @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
    record Progress(LogPosition[] watermarks, long[] batchBytes) {
        Progress copyProgress() {
            return new Progress(watermarks.clone(), batchBytes.clone());
        }
    }

    private final EventLoop loop;
    private final long maxUnreportedBytes;
    private final long repairTimestamp;
    private final LogPosition[] acceptedPositions;
    private final PushQueue queue = new PushQueue();
    private final List<PushSession> sessions = new ArrayList<>();
    private final Progress added;
    private Progress committed;
    private long committedVersion;
    private long addedOtherShardBytes;
    private RestoreState restoreState;
    private boolean throttled;

    /** The push of a row operation that follows the drained pushes. No further push is drained before it. */
    private @Nullable QueuedPush dueOperation;

    /** By partition, the position at which a cut stops the draining; empty without one. */
    private List<LogPosition> limit = List.of();

    private long completedUnloggedCount;

    GradientInbox(EventLoop loop, List<LogPosition> watermarks, Step lastStep, long repairTimestamp, long windowBytes) {
        this.loop = loop;
        this.maxUnreportedBytes = windowBytes / REPORTS_PER_WINDOW;
        this.acceptedPositions = watermarks.toArray(LogPosition[]::new);
        this.committed = new Progress(acceptedPositions.clone(), new long[watermarks.size()]);
        this.added = committed.copyProgress();
        this.committedVersion = lastStep.getVersion();
        this.restoreState = extractRestoreState(lastStep);
        this.repairTimestamp = repairTimestamp;
    }

    void addSession(PushSession session) {
        sessions.add(session);
        reportProgress(session);
    }

    void removeSession(PushSession session) {
        sessions.remove(session);
    }

    void closeSessions() {
        sessions.forEach(session -> session.close("the ownership has ended"));
        sessions.clear();
    }

    /** Returns whether the push is accepted. If it is not, the session closes, and its worker learns the watermark anew. */
    boolean acceptPush(PushSession session, Push push) {
        int partition = session.getPartition();
        LogPosition fromPosition = LogPosition.decodePosition(push.getFromPosition());
        if (!fromPosition.equals(acceptedPositions[partition])) {
            session.close("The push starts at %s; expected %s".formatted(fromPosition, acceptedPositions[partition]));
            removeSession(session);
            return false;
        }
        acceptedPositions[partition] = LogPosition.decodePosition(push.getToPosition());
        queue.addPush(partition, push);
        return true;
    }

    /** Moves queued pushes into the next step while it has capacity, and returns how many of them have events. */
    int drainInto(StepBuilder builder) {
        int eventPushCount = 0;
        while (!throttled && dueOperation == null && !builder.isFull()) {
            QueuedPush queued = queue.pollPush(added.watermarks(), this::isHeld);
            if (queued == null || queued.isOperation()) {
                dueOperation = queued;
                break;
            }
            Push push = queued.push();
            if (!push.getGradients().isEmpty()) {
                builder.addGradients(push.getGradients());
            }
            advancePosition(queued);
            addedOtherShardBytes += push.getBatchBytes() - push.getGradients().size();
            eventPushCount += push.getBatchBytes() > 0 ? 1 : 0;
        }
        return eventPushCount;
    }

    /** Queues an operation that is in no event log, behind the accepted pushes. */
    void addUnloggedOperation(RowOperation operation) {
        queue.addUnloggedOperation(operation);
    }

    boolean hasDueOperation() {
        return dueOperation != null;
    }

    /** Returns the operation at which draining has stopped. */
    RowOperation decodeDueOperation() {
        QueuedPush due = Objects.requireNonNull(dueOperation);
        return Objects.requireNonNullElseGet(
                due.unloggedOperation(),
                () -> EventEntryCodec.decodeOperation(due.push().getOperation()));
    }

    /** Adds the due operation to the position, because the next step completes it. */
    void completeOperation() {
        QueuedPush due = Objects.requireNonNull(dueOperation);
        if (due.partition() == PushQueue.NO_PARTITION) {
            completedUnloggedCount++;
        } else {
            advancePosition(due);
        }
        dueOperation = null;
    }

    long getCompletedUnloggedCount() {
        return completedUnloggedCount;
    }

    /** Returns the positions after the drained pushes and the due operation, which the shard reaches in any case. */
    List<LogPosition> getDrainedPositions() {
        LogPosition[] positions = added.watermarks().clone();
        if (dueOperation != null && dueOperation.partition() != PushQueue.NO_PARTITION) {
            positions[dueOperation.partition()] =
                    LogPosition.decodePosition(dueOperation.push().getToPosition());
        }
        return List.of(positions);
    }

    /** Stops each partition at the first boundary between two entries at or after its position. An empty list ends the limit. */
    void setLimit(List<LogPosition> positions) {
        limit = positions;
    }

    boolean hasReachedLimit() {
        return dueOperation == null
                && IntStream.range(0, acceptedPositions.length).allMatch(this::isHeld);
    }

    /** Returns the progress of a step that has every push that was drained. */
    Progress getAddedProgress() {
        return added.copyProgress();
    }

    Progress getCommittedProgress() {
        return committed;
    }

    /** Returns the total size of the other shards' gradients in the batches that were drained. */
    long getAddedOtherShardBytes() {
        return addedOtherShardBytes;
    }

    /** Returns the largest size of one partition's batches that are drained but not committed. */
    long findMaxUncommittedBytes() {
        return IntStream.range(0, acceptedPositions.length)
                .mapToLong(
                        partition -> added.batchBytes()[partition] - committed.batchBytes()[partition])
                .max()
                .orElse(0);
    }

    long[] getAddedOffsets() {
        var offsets = new long[acceptedPositions.length];
        Arrays.setAll(offsets, partition -> added.watermarks()[partition].offset());
        return offsets;
    }

    void recordCommit(Progress progress, Step step) {
        committed = progress;
        committedVersion = step.getVersion();
        RestoreState previousState = restoreState;
        restoreState = extractRestoreState(step);
        if (restoreState.equals(previousState)) {
            sendDueReports();
        } else {
            sessions.forEach(this::reportProgress);
        }
    }

    boolean isThrottled() {
        return throttled;
    }

    void setThrottled(boolean newThrottled) {
        if (throttled != newThrottled) {
            throttled = newThrottled;
            sendDueReports();
        }
    }

    private static RestoreState extractRestoreState(Step step) {
        return RestoreState.newBuilder()
                .setRestoreId(step.getOperationState().getRestoreId())
                .setIncomplete(step.getOperationState().hasIncompleteRestore())
                .build();
    }

    private boolean isHeld(int partition) {
        if (limit.isEmpty() || partition == PushQueue.NO_PARTITION) {
            return !limit.isEmpty();
        }
        LogPosition position = added.watermarks()[partition];
        return position.eventIndex() == 0 && !limit.get(partition).isAfter(position);
    }

    private void advancePosition(QueuedPush queued) {
        added.watermarks()[queued.partition()] =
                LogPosition.decodePosition(queued.push().getToPosition());
        added.batchBytes()[queued.partition()] += queued.push().getBatchBytes();
    }

    private void sendDueReports() {
        long nowNanos = loop.getNanos();
        for (PushSession session : sessions) {
            if (session.isReportDue(
                    throttled, committed.batchBytes()[session.getPartition()], maxUnreportedBytes, nowNanos)) {
                reportProgress(session);
            }
        }
    }

    private void reportProgress(PushSession session) {
        int partition = session.getPartition();
        var progress = PushProgress.newBuilder()
                .setAcceptedPosition(acceptedPositions[partition].encodePosition())
                .setCommittedPosition(committed.watermarks()[partition].encodePosition())
                .setVersion(committedVersion)
                .setRepairTimestamp(repairTimestamp)
                .setRestore(restoreState)
                .setThrottled(throttled);
        session.reportProgress(progress.build(), committed.batchBytes()[partition], loop.getNanos());
    }
}
