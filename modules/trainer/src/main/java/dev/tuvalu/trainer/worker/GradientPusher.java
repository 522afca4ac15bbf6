package dev.tuvalu.trainer.worker;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.Timing;
import dev.tuvalu.shard.LogPosition;
import dev.tuvalu.shard.read.RowRead;
import dev.tuvalu.trainer.TrainerBudget;
import dev.tuvalu.trainer.TrainerContext;
import dev.tuvalu.trainer.proto.Push;
import dev.tuvalu.trainer.proto.RestoreState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Delivers one partition's ranges to every shard, and limits how far the worker runs ahead of their commits.
 *
 * <p>Gradients that are applied long after they were computed make hot rows oscillate, so the worker normally pauses
 * while any shard has the {@link TrainerBudget}'s resend buffer of batches to commit. A <em>stalled</em> shard, which commits
 * nothing while another does, is exempt: its gradients are kept, within a share of the heap and twice {@code
 * serving.max_lag}. When it resumes, its excess must shrink by half of what it commits, so the other shards continue at
 * no less than half of its speed. Confined to its loop.
 */
final class GradientPusher {
    private static final Duration MIN_STALL = Duration.ofMillis(500);

    private final TrainerContext context;
    private final Runnable onProgress;

    private final List<PushChannel> channels = new ArrayList<>();

    /** For each shard, the kept bytes that do not count, and its kept bytes after its latest change. */
    private final long[] exemptBytes;

    private final long[] previousKeptBytes;

    private TrainerBudget budget;
    private LogPosition endPosition = PushChannel.UNKNOWN;

    GradientPusher(TrainerContext context, int partition, EventLoop loop, Runnable onProgress, Runnable onMismatch) {
        this.context = context;
        this.onProgress = onProgress;
        this.budget = context.computeBudget();

        IntStream.rangeClosed(0, context.getSchema().getDenseShard())
                .forEach(shard -> channels.add(new PushChannel(
                        context, shard, partition, loop, this::getBudget, () -> handleProgress(shard), onMismatch)));
        this.exemptBytes = new long[channels.size()];
        this.previousKeptBytes = new long[channels.size()];
    }

    void applyPlacement() {
        budget = context.computeBudget();
        channels.forEach(PushChannel::applyPlacement);
    }

    TrainerBudget getBudget() {
        return budget;
    }

    void stop() {
        channels.forEach(PushChannel::stop);
    }

    /** Returns the position at which the next range must start; empty until every shard has reported its watermark. */
    Optional<LogPosition> getEndPosition() {
        return endPosition.equals(PushChannel.UNKNOWN) ? Optional.empty() : Optional.of(endPosition);
    }

    long getTrainedOffset() {
        return findMinimum(channel -> channel.getCommittedPosition().offset());
    }

    /** Returns the lowest watermark above {@code position}, at which a range must end for its shard to continue. */
    LogPosition findNextWatermark(LogPosition position) {
        LogPosition lowest = LogPosition.fromOffset(Long.MAX_VALUE);
        for (PushChannel channel : channels) {
            if (channel.getNextPosition().isAfter(position)) {
                lowest = Comparators.min(lowest, channel.getNextPosition());
            }
        }
        return lowest;
    }

    /** Returns the state that the dense shard's owner has last reported. */
    RestoreState getRestoreState() {
        return channels.getLast().getProgress().getRestore();
    }

    /** Requires each shard of {@code read} at the latest version that its owner has reported. */
    void setMinVersions(RowRead read) {
        for (int shard = 0; shard < channels.size(); shard++) {
            read.setMinVersion(shard, channels.get(shard).getProgress().getVersion());
        }
    }

    boolean isFull() {
        long limitBytes = budget.resendBufferBytes();
        for (int shard = 0; shard < channels.size(); shard++) {
            PushChannel channel = channels.get(shard);
            if (channel.getKeptBytes() - exemptBytes[shard] >= limitBytes) {
                if (!isExempt(channel)) {
                    return true;
                }
                exemptBytes[shard] = channel.getKeptBytes();
            }
        }
        return findMinimum(PushChannel::getKeptBytes) >= limitBytes;
    }

    void addRange(ComputedRange range) {
        checkState(
                range.fromPosition().equals(endPosition),
                "Gap between ranges: fromPosition=%s, endPosition=%s",
                range.fromPosition(),
                endPosition);
        endPosition = range.toPosition();
        Push.Builder push = Push.newBuilder()
                .setFromPosition(range.fromPosition().encodePosition())
                .setToPosition(range.toPosition().encodePosition())
                .setReleasedNanos(
                        context.cluster().getClock().convertNanos(context.node().getNanos()))
                .setBatchBytes(
                        range.parts().stream().mapToLong(ByteString::size).sum());
        range.tick().ifPresent(push::setTick);
        if (!range.predecessors().isEmpty()) {
            IntStream.range(0, context.getSchema().partitionCount())
                    .forEach(partition ->
                            push.addAfterOffsets(range.predecessors().getOffset(partition)));
        }
        for (int shard = 0; shard < channels.size(); shard++) {
            ByteString part =
                    range.parts().isEmpty() ? ByteString.EMPTY : range.parts().get(shard);
            if (range.isOperation()) {
                push.setOperation(part);
            } else {
                push.setGradients(part);
            }
            channels.get(shard).addPush(push.build());
            previousKeptBytes[shard] = channels.get(shard).getKeptBytes();
        }
    }

    private boolean isExempt(PushChannel channel) {
        long stallNanos = channel.getStallNanos();
        return stallNanos >= MIN_STALL.toNanos()
                && stallNanos < 2 * Timing.getMaxLag(context.node().config()).toNanos()
                && findMinimum(PushChannel::getKeptBytes) < budget.resendBufferBytes()
                && channels.stream().mapToLong(PushChannel::getHeapBytes).sum() < budget.stallBufferBytes();
    }

    private void handleProgress(int shard) {
        long keptBytes = channels.get(shard).getKeptBytes();
        exemptBytes[shard] = Math.clamp(exemptBytes[shard] - (previousKeptBytes[shard] - keptBytes) / 2, 0, keptBytes);
        previousKeptBytes[shard] = keptBytes;
        if (endPosition.equals(PushChannel.UNKNOWN)) {
            endPosition = Collections.min(Lists.transform(channels, PushChannel::getNextPosition));
        }
        onProgress.run();
    }

    private long findMinimum(ToLongFunction<PushChannel> getValue) {
        long minimum = Long.MAX_VALUE;
        for (PushChannel channel : channels) {
            minimum = Math.min(minimum, getValue.applyAsLong(channel));
        }
        return minimum;
    }
}
