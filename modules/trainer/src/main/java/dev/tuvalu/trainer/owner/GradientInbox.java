package dev.tuvalu.trainer.owner;

import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.trainer.proto.Push;
import dev.tuvalu.trainer.proto.PushProgress;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * The pushes of one ownership, from their acceptance to their commit. A push is accepted only when it starts at its
 * partition's accepted watermark. It then waits in a queue, which the workers' windows bound, until the next step has
 * capacity for it. Confined to the shard's loop.
 */
final class GradientInbox {
    /** A worker learns of a commit before this fraction of its window is committed but unreported. */
    private static final int REPORTS_PER_WINDOW = 8;

    /** For each partition, an offset and the total size of the batches that this owner has taken below it. */
    @SuppressWarnings("ArrayRecordComponent") // Positions are never compared.
    record Position(long[] watermarks, long[] batchBytes) {
        Position copyPosition() {
            return new Position(watermarks.clone(), batchBytes.clone());
        }
    }

    private record QueuedPush(int partition, Push push) {}

    private final EventLoop loop;
    private final long maxUnreportedBytes;
    private final long[] acceptedWatermarks;
    private final Deque<QueuedPush> queue = new ArrayDeque<>();
    private final List<PushSession> sessions = new ArrayList<>();
    private final Position added;
    private Position committed;
    private long committedVersion;
    private boolean throttled;

    GradientInbox(EventLoop loop, long[] watermarks, long version, long windowBytes) {
        this.loop = loop;
        this.maxUnreportedBytes = windowBytes / REPORTS_PER_WINDOW;
        this.acceptedWatermarks = watermarks.clone();
        this.committed = new Position(watermarks, new long[watermarks.length]);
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
        if (push.getFromOffset() != acceptedWatermarks[partition]) {
            session.close(
                    "from_offset is %d; expected %d".formatted(push.getFromOffset(), acceptedWatermarks[partition]));
            removeSession(session);
            return false;
        }
        acceptedWatermarks[partition] = push.getToOffset();
        queue.add(new QueuedPush(partition, push));
        return true;
    }

    /** Moves queued pushes into the next step while it has capacity, and returns how many of them have events. */
    int drainInto(StepBuilder builder) {
        int eventPushCount = 0;
        while (!throttled && !queue.isEmpty() && !builder.isFull()) {
            QueuedPush queued = queue.remove();
            Push push = queued.push();
            if (!push.getGradients().isEmpty()) {
                builder.addGradients(push.getGradients());
            }
            added.watermarks()[queued.partition()] = push.getToOffset();
            added.batchBytes()[queued.partition()] += push.getBatchBytes();
            eventPushCount += push.getBatchBytes() > 0 ? 1 : 0;
        }
        return eventPushCount;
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
                .setAcceptedOffset(acceptedWatermarks[partition])
                .setCommittedOffset(committed.watermarks()[partition])
                .setVersion(committedVersion)
                .setThrottled(throttled);
        session.reportProgress(progress.build(), committed.batchBytes()[partition], loop.getNanos());
    }
}
