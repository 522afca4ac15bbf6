package dev.tuvalu.trainer.owner;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Comparators;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.RestoreRowsResponse;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.FreshnessStage;
import dev.tuvalu.core.runtime.Scope;
import dev.tuvalu.core.runtime.Timing;
import dev.tuvalu.log.LogWriter;
import dev.tuvalu.shard.DenseState;
import dev.tuvalu.shard.LogPosition;
import dev.tuvalu.shard.ShardCopy;
import dev.tuvalu.shard.ShardFormat;
import dev.tuvalu.shard.proto.LagReport;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.trainer.TrainerContext;
import dev.tuvalu.trainer.owner.GradientInbox.Progress;
import dev.tuvalu.trainer.proto.AlignRequest;
import dev.tuvalu.trainer.proto.AlignResponse;
import dev.tuvalu.trainer.proto.Push;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The writer of one shard's delta log, from a takeover until its first failed append.
 *
 * <p>Invariants:
 *
 * <ul>
 *   <li>The watermarks of the {@link GradientInbox} are committed in the same entry as the rows. Each event therefore
 *       changes the shard once.
 *   <li>A row operation has steps without gradients, and the watermark passes it in the last of them.
 *   <li>A step that the {@link DenseSchedule} defers repeats the committed watermarks, so the workers keep its pushes.
 *   <li>At most one append is in flight, and the copy changes only after the commit, so every step is computed from
 *       committed state and nothing is ever rolled back.
 *   <li>Accepted pushes live only in this object, which is never used again after a failure.
 * </ul>
 */
final class ShardOwner {
    private record HeadRead(long version, CompletableFuture<Long> result) {
        void fail() {
            result.completeExceptionally(new TuvaluException(
                    ErrorCode.UNAVAILABLE, "The owner stopped before it confirmed version " + version));
        }
    }

    /** An idle owner steps this often while a digest, which advances with each version, or a first proof waits for it. */
    private static final Duration EARLY_STEP_INTERVAL = Duration.ofMillis(20);

    private final TrainerContext context;
    private final ShardCopy copy;
    private final Scope scope;
    private final LogWriter writer;
    private final Consumer<Throwable> onFailure;
    private final Supplier<StepBuilder> currentBuilder;
    private final GradientInbox inbox;
    private final long[] takeoverWatermarks;
    private final StepTrigger trigger;
    private final DenseSchedule denseSchedule;
    private final ShardClock clock;
    private final Checkpointer checkpointer;
    private final FanOutThrottle throttle;
    private final StepPacer pacer = new StepPacer();
    private final Supplier<Duration> maxApplyWait;
    private final long maxPacedBytes;
    private final CutHold cutHold;
    private final RestoredRows restoredRows;
    private final Supplier<Duration> heartbeatInterval;
    private final Counter throttledPushes;
    private final Timer pushStage;
    private final Timer stepStage;
    private final Timer commitStage;
    private final List<Long> eventPushNanos = new ArrayList<>();
    private final Deque<HeadRead> headReads = new ArrayDeque<>();
    private EventLoop.Timer stepTimer = () -> {};
    private StepBuilder builder;
    private long stepDueNanos;
    private long lastStepNanos;
    private boolean appending;

    /** The step's rows are being read from the disk, so the builder takes no gradients. */
    private boolean preparing;

    private volatile boolean waitingForDisk;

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
        this.scope = new Scope(copy.getLoop());
        this.writer = writer;
        this.onFailure = onFailure;
        this.currentBuilder = StepBuilder.followSettings(context, copy);
        this.builder = currentBuilder.get();
        Step lastStep = copy.getLastStep();
        int partitionCount = context.getSchema().partitionCount();
        long windowBytes = context.computeBudget().resendBufferBytes();
        this.inbox = new GradientInbox(
                scope,
                LogPosition.readWatermarks(lastStep, partitionCount),
                lastStep,
                writer.getRepairTimestamp(),
                windowBytes);
        this.denseSchedule = new DenseSchedule(context.settings().denseBytesPerSecond(), windowBytes, scope.getNanos());
        this.takeoverWatermarks = inbox.getAddedOffsets();
        this.trigger = new StepTrigger(partitionCount, context.settings().stepInterval());
        this.clock = new ShardClock(lastStep.getClockMillis(), inbox.getAddedOffsets(), scope.getNanos());
        this.checkpointer = new Checkpointer(context, copy, writer, scope);
        this.throttle = new FanOutThrottle(copy.getWindowBytes());
        this.maxApplyWait = context.node().liveConfig().followConfig(Timing::getMaxApplyWait);
        this.maxPacedBytes = windowBytes / 4;
        this.cutHold = new CutHold(scope, inbox, this::isBuilderBusy, this::resumeDraining);
        this.restoredRows = new RestoredRows(context, copy, inbox);
        this.heartbeatInterval = context.node().liveConfig().followConfig(Timing::getHeartbeatInterval);
        this.throttledPushes = Counter.builder("tuvalu.owner.throttled.pushes")
                .description("Pushes deferred by a full step or lagging replicas")
                .register(context.getMetrics());
        this.pushStage = FreshnessStage.PUSH.createTimer(context.getMetrics());
        this.stepStage = FreshnessStage.STEP.createTimer(context.getMetrics());
        this.commitStage = FreshnessStage.COMMIT.createTimer(context.getMetrics());
    }

    void start() {
        appendStep();
    }

    void stop() {
        scope.cancel();
        inbox.closeSessions();
        checkpointer.abortCheckpoint();
        headReads.forEach(HeadRead::fail);
        cutHold.stop();
        restoredRows.stop();
    }

    GradientInbox getInbox() {
        return inbox;
    }

    void acceptPush(PushSession session, Push push) {
        if (inbox.acceptPush(session, push)) {
            if (builder.isFull() || inbox.isThrottled()) {
                throttledPushes.increment();
            }
            if (push.getBatchBytes() > 0) {
                // Outside these bounds, the worker's estimate of the cluster's clock differs from this node's.
                long transitNanos =
                        context.cluster().getClock().convertNanos(scope.getNanos()) - push.getReleasedNanos();
                pushStage.record(
                        Math.clamp(transitNanos, 0, Timing.MIN_STREAM_TIMEOUT.toNanos()), TimeUnit.NANOSECONDS);
            }
            trigger.recordPush(session.getPartition(), push, scope.getNanos());
            drainInbox();
            scheduleStep();
        }
    }

    CompletableFuture<AlignResponse> alignShard(AlignRequest request) {
        return cutHold.handleRequest(request, copy.getLastStep());
    }

    CompletableFuture<RestoreRowsResponse> restoreRows(RowOperation operation) {
        CompletableFuture<RestoreRowsResponse> result = restoredRows.acceptOperation(operation);
        resumeDraining();
        return result;
    }

    void recordLag(LagReport report) {
        // Replicas begin to apply steps at the expense of scoring at half of maxApplyWait.
        if (report.getOverloadWaitMillis() > maxApplyWait.get().toMillis() / 3) {
            throttle.recordLongWait(report.getReplica(), report.getVersion(), scope.getNanos());
        } else {
            throttle.recordReport(report.getReplica(), report.getVersion(), scope.getNanos());
        }
        // The dense network's steps are small, and it learns less from fewer of them.
        if (report.hasOverloadWaitMillis()
                && copy.getShard() != context.getSchema().getDenseShard()) {
            pacer.recordOverload(report.getReplica(), countReplicas(), scope.getNanos());
        }
        updateThrottle();
        scheduleStep();
    }

    /** Thread-safe. */
    boolean isWaitingForDisk() {
        return waitingForDisk;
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
        headReads.add(read);
        return read.result();
    }

    private int countReplicas() {
        return context.cluster().getView().getShard(copy.getShard()).getReplicasCount();
    }

    private void updateThrottle() {
        boolean isDiskBacklogged = copy.isDiskBacklogged();
        waitingForDisk = preparing || isDiskBacklogged;
        inbox.setThrottled(throttle.isThrottling(countReplicas(), scope.getNanos())
                || isDiskBacklogged
                || builder.isAtGrowthLimit());
        drainInbox();
    }

    private boolean isBuilderBusy() {
        return preparing || builder.isFull() || inbox.hasDueOperation() || inbox.isThrottled();
    }

    private void resumeDraining() {
        drainInbox();
        scheduleStep();
    }

    private void drainInbox() {
        if (preparing) {
            return;
        }
        eventPushNanos.addAll(Collections.nCopies(inbox.drainInto(builder), scope.getNanos()));
    }

    private void scheduleStep() {
        if (appending) {
            return;
        }
        long dueNanos = denseSchedule.limitDueNanos(computeDueNanos());
        if (dueNanos != stepDueNanos) {
            stepDueNanos = dueNanos;
            stepTimer.cancel();
            stepTimer = scope.scheduleAt(dueNanos, this::appendStep);
        }
    }

    private long computeDueNanos() {
        if (cutHold.isStepDue()) {
            return lastStepNanos;
        }
        boolean hasOperation = inbox.hasDueOperation();
        if (!eventPushNanos.isEmpty() || hasOperation) {
            boolean isFull = builder.isFull() || hasOperation;
            long dueNanos = trigger.getDueNanos(context.getTickInterval(), isFull);
            return isFull ? dueNanos : paceStep(dueNanos);
        }
        if (waitingForDisk || copy.isComputingDigest() || hasUncommittedFirstPush()) {
            return lastStepNanos + EARLY_STEP_INTERVAL.toNanos();
        }
        // All idle logs append at the same tick, so that each storage node syncs its journal once for them.
        return context.cluster()
                .getClock()
                .getNextTickNanos(lastStepNanos + heartbeatInterval.get().toNanos() / 4, heartbeatInterval.get());
    }

    /** Delays a step for the {@link StepPacer}, unless workers would pause. Each shard has its own phase, so replicas get no burst. */
    private long paceStep(long dueNanos) {
        Duration interval = Comparators.min(pacer.getInterval(scope.getNanos()), heartbeatInterval.get());
        if (interval.compareTo(context.getTickInterval()) <= 0 || inbox.findMaxUncommittedBytes() > maxPacedBytes) {
            return dueNanos;
        }
        long phaseNanos =
                interval.toNanos() * copy.getShard() / context.getSchema().shardCount();
        long pacedNanos = context.cluster()
                        .getClock()
                        .getNextTickNanos(lastStepNanos + interval.toNanos() / 4 - phaseNanos, interval)
                + phaseNanos;
        // Each push postpones the trigger's time, which therefore applies only after an idle period.
        return eventPushNanos.getFirst() - pacedNanos > 0 ? dueNanos : pacedNanos;
    }

    /** After an outage, no copy reaches a barrier until every partition's watermark has advanced. */
    private boolean hasUncommittedFirstPush() {
        Step lastStep = copy.getLastStep();
        return IntStream.range(0, takeoverWatermarks.length)
                .anyMatch(partition -> lastStep.getWatermarks(partition) == takeoverWatermarks[partition]
                        && inbox.getAddedOffsets()[partition] > takeoverWatermarks[partition]);
    }

    private void appendStep() {
        appending = true;
        lastStepNanos = scope.getNanos();
        stepDueNanos = lastStepNanos - 1;
        trigger.recordStep(lastStepNanos);
        if (copy.isDamaged()) {
            onFailure.accept(new TuvaluException(ErrorCode.UNAVAILABLE, "A file of dormant rows is unreadable"));
            return;
        }
        // A due operation follows the drained gradients, so those get their step first.
        RowOperation operation = inbox.hasDueOperation() && !hasGradients() ? inbox.decodeDueOperation() : null;
        CompletableFuture<?> preparation = builder.prepareStep(operation, copy.getLastStep());
        if (preparation.state() == Future.State.SUCCESS) {
            appendPreparedStep(operation);
        } else {
            preparing = true;
            waitingForDisk = true;
            // A read also fails if its file is replaced while it waits. The next attempt detects damage.
            scope.onComplete(
                    preparation,
                    _ -> appendPreparedStep(operation),
                    _ -> scope.schedule(EARLY_STEP_INTERVAL, this::appendStep));
        }
    }

    private void appendPreparedStep(@Nullable RowOperation operation) {
        preparing = false;
        waitingForDisk = copy.isDiskBacklogged();

        Step.Builder next = Step.newBuilder()
                .setFormatVersion(ShardFormat.VERSION)
                .setVersion(copy.getVersion() + 1)
                .setClockMillis(clock.advanceClock(inbox.getAddedOffsets(), lastStepNanos));
        if (copy.getLastStep().hasExpiryScan()) {
            next.setExpiryScan(copy.getLastStep().getExpiryScan());
        }
        boolean isDeferred = tryDeferGradients();
        if (isDeferred) {
            builder.buildDeferringStep(next);
        } else if (operation == null) {
            builder.buildStep(next);
        } else if (builder.buildOperationStep(operation, next)) {
            inbox.completeOperation();
        }
        Progress progress = isDeferred ? inbox.getCommittedProgress() : inbox.getAddedProgress();
        LogPosition.writeWatermarks(next, Arrays.asList(progress.watermarks()));
        if (isDeferred) {
            // The offsets of a previous owner are not repeated, because its gradients may never arrive again.
            LogPosition.writeDeferredOffsets(next, inbox.getAddedOffsets());
        } else {
            // New settings apply from the next step, because a builder is empty only now.
            builder = currentBuilder.get();
        }
        Step step = next.build();
        cutHold.recordBuiltStep();
        int headReadCount = headReads.size();
        boolean hasEvents = !eventPushNanos.isEmpty();
        long appendNanos = scope.getNanos();
        scope.onComplete(
                writer.append(step.toByteString()),
                _ -> {
                    if (hasEvents) {
                        commitStage.record(scope.getNanos() - appendNanos, TimeUnit.NANOSECONDS);
                    }
                    commitStep(step, progress, headReadCount);
                },
                onFailure);
        eventPushNanos.forEach(pushNanos -> stepStage.record(appendNanos - pushNanos, TimeUnit.NANOSECONDS));
        eventPushNanos.clear();
        drainInbox();
    }

    private boolean hasGradients() {
        return !eventPushNanos.isEmpty() || denseSchedule.isDeferring();
    }

    private boolean tryDeferGradients() {
        if (copy.getState() instanceof DenseState dense
                && hasGradients()
                && !inbox.hasDueOperation()
                && !cutHold.isStepDue()
                && !builder.isFull()) {
            return denseSchedule.tryDeferStep(
                    dense.getEncodedNetwork().size(),
                    context.getTickInterval(),
                    inbox.getAddedOtherShardBytes(),
                    inbox.findMaxUncommittedBytes(),
                    scope.getNanos());
        }
        denseSchedule.endDeferral();
        return false;
    }

    private void commitStep(Step step, Progress progress, int headReadCount) {
        appending = false;
        copy.addStep(step);
        for (int index = 0; index < headReadCount; index++) {
            HeadRead read = headReads.remove();
            read.result().complete(read.version());
        }
        inbox.recordCommit(progress, step);
        cutHold.recordCommit(step);
        restoredRows.recordCommit(inbox.getCompletedUnloggedCount(), step);
        throttle.recordStep(step.getVersion(), step.getRows().size());
        checkpointer.recordStep(step.getSerializedSize());
        updateThrottle();
        scheduleStep();
    }
}
