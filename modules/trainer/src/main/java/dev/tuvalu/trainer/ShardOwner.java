package dev.tuvalu.trainer;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Longs;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.FreshnessStage;
import dev.tuvalu.log.LogWriter;
import dev.tuvalu.shard.ShardCopy;
import dev.tuvalu.shard.ShardFormat;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.trainer.proto.GradientRange;
import dev.tuvalu.trainer.proto.ShardProgress;
import dev.tuvalu.trainer.proto.ShardPush;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The writer of one shard's delta log, from a takeover until its first failed append.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>A range is accepted only when it starts at the partition's accepted watermark, and the watermarks are committed
 *       in the same entry as the rows. Each event therefore changes the shard once.
 *   <li>At most one append is in flight, and the copy changes only after the commit, so every step is computed from
 *       committed state and nothing is ever rolled back.
 *   <li>Accepted pushes live only in this object, which is never used again after a failure.
 * </ul>
 */
final class ShardOwner {
    static final Duration HEARTBEAT_INTERVAL = Duration.ofMillis(200);

    private record HeadRead(long version, CompletableFuture<Long> result) {
        void fail() {
            result.completeExceptionally(new TuvaluException(
                    ErrorCode.UNAVAILABLE, "The owner stopped before it confirmed version " + version));
        }
    }

    private final TrainerContext context;
    private final ShardCopy copy;
    private final EventLoop loop;
    private final LogWriter writer;
    private final Consumer<Throwable> onFailure;
    private final Supplier<StepBuilder> currentBuilder;
    private final ShardClock clock;
    private final Checkpointer checkpointer;
    private final FanOutThrottle throttle;
    private final Counter throttledPushes;
    private final Timer stepStage;
    private final Timer commitStage;
    private final long[] acceptedWatermarks;
    private StepBuilder builder;
    private long[] committedWatermarks;
    private final List<Long> eventPushNanos = new ArrayList<>();
    private List<HeadRead> waitingHeadReads = new ArrayList<>();
    private EventLoop.Timer stepTimer = () -> {};
    private long lastStepNanos;
    private boolean appending;
    private boolean stopped;

    /** Creates the owner of a copy that is at the end of the writer's log. */
    ShardOwner(TrainerContext context, ShardCopy copy, LogWriter writer, Consumer<Throwable> onFailure) {
        checkState(
                copy.getVersion() == writer.getNextOffset(),
                "The copy is not at the log's end: shard=%s, version=%s, nextOffset=%s",
                copy.getShard(),
                copy.getVersion(),
                writer.getNextOffset());
        this.context = context;
        this.copy = copy;
        this.loop = copy.getLoop();
        this.writer = writer;
        this.onFailure = onFailure;
        this.currentBuilder = context.node().liveConfig().followConfig(_ -> StepBuilder.createBuilder(context, copy));
        this.builder = currentBuilder.get();
        Step lastStep = copy.getLastStep();
        this.committedWatermarks = Arrays.copyOf(
                Longs.toArray(lastStep.getWatermarksList()), context.getSchema().partitionCount());
        this.acceptedWatermarks = committedWatermarks.clone();
        this.clock = new ShardClock(lastStep.getClockMillis(), committedWatermarks, loop.getNanos());
        this.checkpointer = new Checkpointer(context, copy, writer);
        this.throttle = new FanOutThrottle(copy.getWindowBytes());
        this.throttledPushes = Counter.builder("tuvalu.owner.throttled.pushes")
                .description("Pushes deferred by a full step or lagging replicas")
                .register(context.getMetrics());
        this.stepStage = FreshnessStage.STEP.createTimer(context.getMetrics());
        this.commitStage = FreshnessStage.COMMIT.createTimer(context.getMetrics());
    }

    void start() {
        appendStep();
    }

    void stop() {
        stopped = true;
        stepTimer.cancel();
        checkpointer.stop();
        waitingHeadReads.forEach(HeadRead::fail);
    }

    /** Accepts the ranges that continue the partition's watermark; returns null while it takes none. */
    @Nullable
    ShardProgress acceptPush(int partition, ShardPush push) {
        if (builder.isFull() || throttle.isThrottling(loop.getNanos())) {
            throttledPushes.increment();
            return null;
        }
        for (GradientRange range : push.getRangesList()) {
            if (range.getFromOffset() == acceptedWatermarks[partition] && !builder.isFull()) {
                acceptRange(partition, range);
            }
        }
        return ShardProgress.newBuilder()
                .setShard(copy.getShard())
                .setAcceptedOffset(acceptedWatermarks[partition])
                .setCommittedOffset(committedWatermarks[partition])
                .build();
    }

    void recordReplicaVersion(String replica, long version) {
        throttle.recordReport(replica, version, loop.getNanos());
    }

    long getCommittedVersion() {
        return copy.getVersion();
    }

    /**
     * Returns the current version once an append that starts after this call has succeeded. Memory alone proves
     * nothing, because another owner may have fenced this one and committed more steps.
     */
    CompletableFuture<Long> readHead() {
        var read = new HeadRead(copy.getVersion(), new CompletableFuture<>());
        waitingHeadReads.add(read);
        return read.result();
    }

    private void acceptRange(int partition, GradientRange range) {
        if (!range.getGradients().isEmpty()) {
            builder.addGradients(range.getGradients());
        }
        acceptedWatermarks[partition] = range.getToOffset();
        if (range.getHasEvents()) {
            eventPushNanos.add(loop.getNanos());
            if (eventPushNanos.size() == 1 && !appending) {
                scheduleStep();
            }
        }
    }

    private void scheduleStep() {
        Duration interval = eventPushNanos.isEmpty()
                ? HEARTBEAT_INTERVAL
                : context.settings().stepInterval();
        stepTimer.cancel();
        stepTimer = loop.scheduleAt(lastStepNanos + interval.toNanos(), this::appendStep);
    }

    private void appendStep() {
        appending = true;
        lastStepNanos = loop.getNanos();
        long[] watermarks = acceptedWatermarks.clone();
        Step.Builder next = Step.newBuilder()
                .setFormatVersion(ShardFormat.VERSION)
                .setVersion(copy.getVersion() + 1)
                .setClockMillis(clock.advanceClock(watermarks, lastStepNanos))
                .addAllWatermarks(Longs.asList(watermarks));
        builder.buildStep(next);
        // New settings apply from the next step, because a builder is empty only now.
        builder = currentBuilder.get();
        Step step = next.build();
        List<HeadRead> headReads = waitingHeadReads;
        waitingHeadReads = new ArrayList<>();
        boolean hasEvents = !eventPushNanos.isEmpty();
        long appendNanos = loop.getNanos();
        eventPushNanos.forEach(pushNanos -> stepStage.record(appendNanos - pushNanos, TimeUnit.NANOSECONDS));
        eventPushNanos.clear();
        loop.onComplete(
                writer.append(step.toByteString()),
                offset -> {
                    headReads.forEach(read -> read.result().complete(read.version()));
                    if (hasEvents) {
                        commitStage.record(loop.getNanos() - appendNanos, TimeUnit.NANOSECONDS);
                    }
                    if (!stopped) {
                        commitStep(step, watermarks);
                    }
                },
                error -> {
                    headReads.forEach(HeadRead::fail);
                    if (!stopped) {
                        onFailure.accept(error);
                    }
                });
    }

    private void commitStep(Step step, long[] watermarks) {
        appending = false;
        committedWatermarks = watermarks;
        copy.addStep(step);
        throttle.recordStep(step.getVersion(), step.getRows().size());
        checkpointer.recordStep(step.getSerializedSize());
        scheduleStep();
    }
}
