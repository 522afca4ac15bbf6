package dev.tuvalu.trainer.worker;

import static dev.tuvalu.shard.LogPosition.decodePosition;

import dev.tuvalu.core.cluster.StreamClient;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.Timing;
import dev.tuvalu.shard.LogPosition;
import dev.tuvalu.trainer.TrainerBudget;
import dev.tuvalu.trainer.TrainerContext;
import dev.tuvalu.trainer.proto.Push;
import dev.tuvalu.trainer.proto.PushProgress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import java.util.function.Supplier;

/**
 * Delivers one partition's gradients to one shard.
 *
 * <p>Acceptance is not commit, so a push is kept until the owner reports its commit. Each new stream starts at the
 * watermark that its owner reports. If no kept push starts there, another worker has cut the log differently, and this
 * worker must start again. So must one that outlives a repair, which may have declared the events of its pushes lost and
 * untrained, so that their retries are logged again. Sizes are those of whole batches, so that they are equal for all shards. Confined to its loop.
 */
final class PushChannel {

    static final LogPosition UNKNOWN = LogPosition.fromOffset(-1);

    /** The memory of a kept push apart from its gradients. */
    private static final long PUSH_OVERHEAD_BYTES = 96;

    private static final Duration MAX_ACCEPTANCE_DELAY = Timing.MIN_STREAM_TIMEOUT.multipliedBy(2);

    private final TrainerContext context;
    private final int shard;
    private final Push firstMessage;
    private final EventLoop loop;
    private final Supplier<TrainerBudget> budget;
    private final Runnable onProgress;
    private final Runnable onMismatch;
    private final StreamClient<Push, PushProgress> stream;
    private final Deque<Push> sent = new ArrayDeque<>();
    private final Deque<Push> unsent = new ArrayDeque<>();
    private PushProgress progress = PushProgress.getDefaultInstance();

    /** The position that the owner accepts after the sent pushes; unknown until the stream's first message. */
    private LogPosition nextPosition = UNKNOWN;

    /** The latest reported watermark, and the last time at which it rose or had reached the sent pushes. */
    private LogPosition acceptedPosition = LogPosition.fromOffset(0);

    /** That of the first report. */
    private OptionalLong repairTimestamp = OptionalLong.empty();

    private long acceptedNanos;
    private long sentBytes;
    private long keptBytes;
    private long heapBytes;
    private long waitingSinceNanos;

    PushChannel(
            TrainerContext context,
            int shard,
            int partition,
            EventLoop loop,
            Supplier<TrainerBudget> budget,
            Runnable onProgress,
            Runnable onMismatch) {
        this.context = context;
        this.shard = shard;
        this.firstMessage =
                Push.newBuilder().setShard(shard).setPartition(partition).build();
        this.loop = loop;
        this.budget = budget;
        this.onProgress = onProgress;
        this.onMismatch = onMismatch;
        this.stream = new StreamClient<>(
                loop, context.cluster(), TrainerContext.PUSH, this::handleProgress, this::retryStream);
    }

    /** Opens a stream unless one to the placement's owner is open. */
    void applyPlacement() {
        // A new owner refuses streams until it has the same placement.
        stream.resetBackoff();
        openStream();
    }

    private void openStream() {
        String owner = context.cluster().getView().getShard(shard).getOwner();
        if (!stream.getNode().equals(owner)) {
            rewindPushes();
            stream.open(owner, firstMessage);
        }
    }

    void stop() {
        stream.close();
    }

    LogPosition getNextPosition() {
        return nextPosition;
    }

    LogPosition getCommittedPosition() {
        return decodePosition(progress.getCommittedPosition());
    }

    /** Returns the latest progress that any owner has reported. */
    PushProgress getProgress() {
        return progress;
    }

    /** Returns the size of the batches that the shard has not committed. */
    long getKeptBytes() {
        return keptBytes;
    }

    long getHeapBytes() {
        return heapBytes;
    }

    /** Returns for how long the kept pushes have seen no commit, apart from the owner's throttling. */
    long getStallNanos() {
        return keptBytes == 0 || progress.getThrottled() ? 0 : loop.getNanos() - waitingSinceNanos;
    }

    void addPush(Push push) {
        if (push.getFromPosition() == push.getToPosition()) {
            if (unsent.isEmpty() && decodePosition(push.getFromPosition()).equals(nextPosition)) {
                stream.send(push);
            }
            return;
        }
        if (sent.isEmpty() && unsent.isEmpty()) {
            waitingSinceNanos = loop.getNanos();
        }
        unsent.add(push);
        keptBytes += push.getBatchBytes();
        heapBytes += countHeapBytes(push);
        // A shard that is ahead of a recomputed range would otherwise hold the worker until its next idle report.
        removeCommitted(unsent);
        sendPushes();
    }

    private void retryStream() {
        rewindPushes();
        stream.scheduleRetry(this::openStream);
    }

    private void rewindPushes() {
        nextPosition = UNKNOWN;
        sentBytes = 0;
        while (!sent.isEmpty()) {
            unsent.addFirst(sent.removeLast());
        }
    }

    private void handleProgress(PushProgress reported) {
        if (repairTimestamp.isEmpty()) {
            repairTimestamp = OptionalLong.of(reported.getRepairTimestamp());
        } else if (repairTimestamp.getAsLong() != reported.getRepairTimestamp()) {
            onMismatch.run();
            return;
        }
        LogPosition reportedPosition = decodePosition(reported.getAcceptedPosition());
        boolean isFirstReport = nextPosition.equals(UNKNOWN);
        if (isFirstReport) {
            nextPosition = reportedPosition;
        }
        if (!nextPosition.isAfter(reportedPosition) || !reportedPosition.equals(acceptedPosition)) {
            acceptedPosition = reportedPosition;
            acceptedNanos = loop.getNanos();
        } else if (loop.getNanos() - acceptedNanos > MAX_ACCEPTANCE_DELAY.toNanos()) {
            // The stream delivers the owner's messages, but not the pushes.
            retryStream();
            return;
        }
        if (decodePosition(reported.getCommittedPosition()).isAfter(getCommittedPosition())
                || progress.getThrottled()) {
            // A stream's first report may be that of a commit before the stall.
            waitingSinceNanos = isFirstReport ? waitingSinceNanos : loop.getNanos();
            stream.resetBackoff();
        }
        // A deposed owner can report an earlier version than its successor has.
        if (reported.getVersion() >= progress.getVersion()) {
            progress = reported;
        }
        sentBytes -= removeCommitted(sent);
        removeCommitted(unsent);
        sendPushes();
        onProgress.run();
    }

    private long removeCommitted(Deque<Push> pushes) {
        long removedBytes = 0;
        while (!pushes.isEmpty()
                && !decodePosition(pushes.element().getToPosition()).isAfter(getCommittedPosition())) {
            Push push = pushes.remove();
            removedBytes += push.getBatchBytes();
            heapBytes -= countHeapBytes(push);
        }
        keptBytes -= removedBytes;
        return removedBytes;
    }

    /** The window bounds what the owner holds for this partition. */
    private void sendPushes() {
        while (!nextPosition.equals(UNKNOWN)
                && !unsent.isEmpty()
                && sentBytes < budget.get().resendBufferBytes()) {
            Push push = unsent.element();
            if (decodePosition(push.getFromPosition()).equals(nextPosition)) {
                stream.send(push);
                nextPosition = decodePosition(push.getToPosition());
            } else if (decodePosition(push.getToPosition()).isAfter(nextPosition)) {
                onMismatch.run();
                return;
            }
            sent.add(unsent.remove());
            sentBytes += push.getBatchBytes();
        }
    }

    private static long countHeapBytes(Push push) {
        return PUSH_OVERHEAD_BYTES
                + push.getGradients().size()
                + push.getOperation().size();
    }
}
