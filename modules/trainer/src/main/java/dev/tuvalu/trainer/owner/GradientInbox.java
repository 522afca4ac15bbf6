package dev.tuvalu.trainer.owner;

import static dev.tuvalu.trainer.EventPositions.createPosition;
import static dev.tuvalu.trainer.EventPositions.getEventIndex;
import static dev.tuvalu.trainer.EventPositions.getFromPosition;
import static dev.tuvalu.trainer.EventPositions.getOffset;
import static dev.tuvalu.trainer.EventPositions.getToPosition;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.trainer.owner.PushQueue.QueuedPush;
import dev.tuvalu.trainer.proto.Push;
import dev.tuvalu.trainer.proto.PushProgress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The pushes of one ownership, from their acceptance to their commit. A push is accepted only when it starts at its
 * partition's accepted watermark. It then waits in a queue, which the workers' windows bound, until the next step has
 * capacity for it. Confined to the shard's loop.
 */
final class GradientInbox {
    /** A worker learns of a commit before this fraction of its window is committed but unreported. */
    private static final int REPORTS_PER_WINDOW = 8;

    /** For each partition, an offset, an event index, and the total size of the batches that this owner has taken below them. */
    @SuppressWarnings("ArrayRecordComponent") // Positions are never compared.
    record Position(long[] watermarks, int[] eventIndexes, long[] batchBytes) {
        Position copyPosition() {
            return new Position(watermarks.clone(), eventIndexes.clone(), batchBytes.clone());
        }
    }

    private final EventLoop loop;
    private final long maxUnreportedBytes;
    private final long[] acceptedPositions;
    private final PushQueue queue = new PushQueue();
    private final List<PushSession> sessions = new ArrayList<>();
    private final Position added;
    private Position committed;
    private long committedVersion;
    private boolean throttled;

    /** The push of a row operation that follows the drained pushes. No further push is drained before it. */
    private @Nullable QueuedPush dueOperation;

    GradientInbox(EventLoop loop, long[] watermarks, int[] eventIndexes, long version, long windowBytes) {
        this.loop = loop;
        this.maxUnreportedBytes = windowBytes / REPORTS_PER_WINDOW;
        this.acceptedPositions = new long[watermarks.length];
        Arrays.setAll(acceptedPositions, index -> createPosition(watermarks[index], eventIndexes[index]));
        this.committed = new Position(watermarks, eventIndexes, new long[watermarks.length]);
        this.added = committed.copyPosition();
        this.committedVersion = version;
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
        if (getFromPosition(push) != acceptedPositions[partition]) {
            session.close("The push starts at position %d; expected %d"
                    .formatted(getFromPosition(push), acceptedPositions[partition]));
            removeSession(session);
            return false;
        }
        acceptedPositions[partition] = getToPosition(push);
        queue.addPush(partition, push);
        return true;
    }

    /** Moves queued pushes into the next step while it has capacity, and returns how many of them have events. */
    int drainInto(StepBuilder builder) {
        int eventPushCount = 0;
        while (!throttled && dueOperation == null && !builder.isFull()) {
            QueuedPush queued = queue.pollPush(added.watermarks());
            if (queued == null || !queued.push().getOperation().isEmpty()) {
                dueOperation = queued;
                break;
            }
            Push push = queued.push();
            if (!push.getGradients().isEmpty()) {
                builder.addGradients(push.getGradients());
            }
            advancePosition(queued);
            eventPushCount += push.getBatchBytes() > 0 ? 1 : 0;
        }
        return eventPushCount;
    }

    /** Returns the serialized operation at which draining has stopped, or null. */
    @Nullable
    ByteString getDueOperation() {
        return dueOperation == null ? null : dueOperation.push().getOperation();
    }

    /** Adds the due operation to the position, because the next step completes it. */
    void completeOperation() {
        advancePosition(Objects.requireNonNull(dueOperation));
        dueOperation = null;
    }

    /** Returns the position of a step that has every push that was drained. */
    Position getAddedPosition() {
        return added.copyPosition();
    }

    void recordCommit(Position position, long version) {
        committed = position;
        committedVersion = version;
        sendDueReports();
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

    private void advancePosition(QueuedPush queued) {
        added.watermarks()[queued.partition()] = queued.push().getToOffset();
        added.eventIndexes()[queued.partition()] = queued.push().getToEventIndex();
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
                .setAcceptedOffset(getOffset(acceptedPositions[partition]))
                .setAcceptedEventIndex(getEventIndex(acceptedPositions[partition]))
                .setCommittedOffset(committed.watermarks()[partition])
                .setCommittedEventIndex(committed.eventIndexes()[partition])
                .setVersion(committedVersion)
                .setThrottled(throttled);
        session.reportProgress(progress.build(), committed.batchBytes()[partition], loop.getNanos());
    }
}
