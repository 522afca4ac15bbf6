package dev.tuvalu.shard.replication;

import com.google.common.collect.ImmutableList;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.cluster.StreamClient;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.runtime.Scope;
import dev.tuvalu.shard.MemoryGuard;
import dev.tuvalu.shard.ShardCopy;
import dev.tuvalu.shard.ShardMethods;
import dev.tuvalu.shard.proto.FollowRequest;
import dev.tuvalu.shard.proto.ReadStepsRequest;
import dev.tuvalu.shard.proto.ReadStepsResponse;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.shard.proto.StepMessage;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a copy current from other nodes' committed steps. Confined to the copy's loop.
 *
 * <ul>
 *   <li><em>Following:</em> a stream from the selected source is open. An unset copy joins at the source's latest step and
 *       loads its segments afterwards. A source that fails or lacks the next step is left for the next one, and a late
 *       one for the source that the {@link SourceProber} finds. Until then a {@link StepHedge} supplies the late steps.
 *   <li><em>Replaying:</em> not even the owner holds the next step in memory, so it reads steps from the delta log. If they
 *       are too old for that, or the owner stays too busy, the copy is discarded and loaded again.
 *   <li><em>Waiting:</em> for a retry, for the disk to write dormant rows, or for memory after the copy was discarded.
 * </ul>
 *
 * <p>A step is relayed when it is received. A replica's complete copy applies it when its {@link ApplyScheduler} permits.
 *
 * <p>Each state's work runs in the {@link StreamClient}'s attempt, which the next state cancels.
 */
public final class ShardFollower {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardFollower.class);
    private static final int WINDOW_BYTES = 2 * ShardMethods.MAX_FETCH_BYTES;
    private static final int CREDITS_PER_WINDOW = 4;
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(8);
    private static final Duration MAX_REPLAY_WAIT = Duration.ofSeconds(5);

    /** A step that has not arrived this long after the owner confirmed it is late. */
    private static final Duration MAX_STEP_DELAY = Duration.ofMillis(200);

    /** A new copy's source may receive the same placement this much later, and refuses streams until then. */
    private static final Duration PLACEMENT_SKEW = Duration.ofMillis(50);

    private static final Duration LATE_WARNING_INTERVAL = Duration.ofSeconds(5);

    private final String name;
    private final Cluster cluster;
    private final ShardCopy copy;
    private final Scope scope;
    private final SourceSelector selector;
    private final StreamClient<FollowRequest, StepMessage> stream;
    private final StepTimers timers;
    private final Counter reloads;
    private final Counter sourceChanges;
    private final StepDeadline deadline;
    private final LagReporter reporter;
    private final @Nullable ApplyScheduler scheduler;
    private Scope loading;
    private StepHedge hedge;
    private SourceProber prober;
    private long nextWarningNanos;
    private int consumedBytes;
    private OptionalLong gapSinceNanos = OptionalLong.empty();
    private boolean isWaiting;
    private boolean isStopped;

    /** Creates a follower that applies each step at once. */
    public ShardFollower(NodeContext context, Cluster cluster, ShardCopy copy) {
        this(context, cluster, copy, null);
    }

    public ShardFollower(NodeContext context, Cluster cluster, ShardCopy copy, @Nullable ApplyScheduler scheduler) {
        this.scheduler = scheduler;
        this.name = context.name();
        this.cluster = cluster;
        this.copy = copy;
        this.scope = new Scope(copy.getLoop());
        this.loading = new Scope(scope);
        this.selector = new SourceSelector(scope::getNanos);
        this.reporter = new LagReporter(name, cluster, copy, selector::getRoute);
        this.stream =
                new StreamClient<>(scope, cluster, ShardMethods.FOLLOW_STEPS, this::handleMessage, this::leaveSource);
        this.timers = new StepTimers(context.metrics());
        this.sourceChanges = Counter.builder("tuvalu.follower.source.changes")
                .description("Times that a copy left a source of steps that failed or was slow")
                .register(context.metrics());
        this.reloads = Counter.builder("tuvalu.catch.up.reloads")
                .description("Shard copies discarded because they were too far behind to replay")
                .register(context.metrics());
        this.deadline = new StepDeadline(scope, this::probeOtherSources);
        this.hedge = createHedge();
        this.prober = createProber();
        this.nextWarningNanos = scope.getNanos();
    }

    /** Starts following, or continues under a new placement. */
    public void updateRoute(FollowRoute route) {
        boolean hasNewOwner = !route.owner().equals(selector.getRoute().owner());
        boolean followedOwner = selector.isOwnerSelected();
        selector.updateRoute(route);
        String best = selector.findBestSource();
        if (selector.isSelected(best) || isWaiting) {
            return;
        }
        if (copy.isUnset()) {
            selector.selectSource(best);
            stream.close();
            stream.getAttempt().schedule(PLACEMENT_SKEW, this::followSource);
        } else if (!canProbe() || (hasNewOwner && (followedOwner || best.equals(route.owner())))) {
            followSource();
        } else {
            prober.probeBetterSource(this::followNode);
        }
    }

    /** Reports that the owner has just confirmed version {@code head}, which the source must therefore deliver soon. */
    public void expectVersion(long head) {
        if (copy.getVersion() >= head) {
            checkDelivery(head);
        } else {
            scope.schedule(MAX_STEP_DELAY, () -> checkDelivery(head));
        }
    }

    /** Stops for good. A copy that is still loading is discarded. */
    public void stop() {
        isStopped = true;
        scope.cancel();
        stream.close();
        if (!copy.isComplete()) {
            copy.discardState();
        }
    }

    private void followSource() {
        followNode(selector.findBestSource());
    }

    private void followNode(String node) {
        selector.selectSource(node);
        var request = FollowRequest.newBuilder()
                .setShard(copy.getShard())
                .setWithOptimizer(copy.hasOptimizerState())
                .setIsFallback(selector.isFallback())
                .setCreditBytes(WINDOW_BYTES)
                .setSentNanos(scope.getNanos());
        if (!copy.isUnset()) {
            request.setAfterVersion(copy.getReceivedVersion());
        }
        consumedBytes = 0;
        timers.resetRoundTrip();
        stream.open(node, request.build());
        hedge = createHedge();
        prober = createProber();
        deadline.restartTimeout();
    }

    private StepHedge createHedge() {
        return new StepHedge(cluster, copy, stream.getAttempt(), steps -> {
            receiveSteps(steps);
            var _ = tryContinueFollowing();
        });
    }

    private SourceProber createProber() {
        return new SourceProber(name, cluster, copy, selector, hedge, stream.getAttempt(), this::isOverloaded, node -> {
            sourceChanges.increment();
            followNode(node);
        });
    }

    private boolean isOverloaded() {
        return scheduler != null && scheduler.getOverloadDetector().wasRecentlyOverloaded();
    }

    /** A loading copy does not probe, because its sources may be loading too, and only complete copies respond. */
    private boolean canProbe() {
        return copy.isComplete() && !stream.getNode().isEmpty();
    }

    private void probeOtherSources() {
        if (canProbe()) {
            prober.probeOtherSources();
        }
    }

    private void leaveSource() {
        sourceChanges.increment();
        if (selector.penalizeSource()) {
            followSource();
        } else {
            stream.scheduleRetry(this::followSource);
        }
    }

    private void handleMessage(StepMessage message) {
        if (message.getNotInMemory()) {
            handleGap();
            return;
        }
        if (copy.isUnset()) {
            copy.beginLoading(message.getSteps(0).getVersion() - 1);
            new SegmentLoader(copy, loading, cluster, name, selector::getRoute, this::isOverloaded).start();
        }
        copy.getPublisher()
                .setRelayPath(ImmutableList.<String>builder()
                        .addAll(message.getRelayPathList())
                        .add(name)
                        .build());
        receiveSteps(message);
        Step lastStep = message.getStepsList().getLast();
        hedge.setStreamVersion(lastStep.getVersion());
        deadline.recordSteps(message.getStepsCount(), lastStep.getClockMillis());
        if (!recordProgress()) {
            return;
        }
        consumedBytes += message.getSerializedSize();
        if (consumedBytes >= WINDOW_BYTES / CREDITS_PER_WINDOW) {
            stream.send(FollowRequest.newBuilder()
                    .setCreditBytes(consumedBytes)
                    .setSentNanos(scope.getNanos())
                    .build());
            consumedBytes = 0;
        }
        if (canProbe()) {
            prober.probeBetterSource(this::followNode);
        } else {
            selector.findBetterSource().ifPresent(this::followNode);
        }
    }

    private void receiveSteps(StepMessage message) {
        long arrivalNanos = scope.getNanos();
        timers.recordEcho(message, arrivalNanos);
        for (int index = 0; index < message.getStepsCount(); index++) {
            Step step = message.getSteps(index);
            long ageNanos = timers.estimateAgeNanos(message, index);
            boolean hasRows = !step.getRows().isEmpty();
            receiveStep(step, arrivalNanos - ageNanos, () -> {
                if (hasRows && copy.isComplete()) {
                    timers.recordStep(ageNanos, scope.getNanos() - arrivalNanos);
                }
            });
        }
        if (scheduler != null && copy.isComplete()) {
            reporter.sampleLoad(scheduler);
        }
    }

    private void receiveSteps(List<Step> steps) {
        steps.forEach(step -> receiveStep(step, scope.getNanos(), () -> {}));
    }

    /** Skips a step that the stream or its {@link StepHedge} has already supplied. */
    private void receiveStep(Step step, long commitNanos, Runnable onApplied) {
        if (step.getVersion() <= copy.getReceivedVersion()) {
            return;
        }
        copy.receiveStep(step, commitNanos);
        if (scheduler == null || !copy.isComplete()) {
            copy.applyNextStep();
            onApplied.run();
            return;
        }
        copy.notifyWaiters();
        scheduleApply(scheduler, step.getVersion(), onApplied);
        while (copy.hasTooManyPendingSteps()) {
            copy.applyNextStep();
        }
    }

    private void scheduleApply(ApplyScheduler applyScheduler, long version, Runnable onApplied) {
        applyScheduler.addTask(copy.hasVersionDemand(), () -> {
            // The copy may have been discarded since, which also drops its received steps.
            while (!isStopped && !isWaiting && copy.getVersion() < Math.min(version, copy.getReceivedVersion())) {
                copy.applyNextStep();
                var _ = tryContinueFollowing();
            }
            if (copy.getVersion() >= version) {
                onApplied.run();
            }
        });
    }

    /** Called after steps were added. Returns false if the copy cannot take further steps now. */
    private boolean recordProgress() {
        gapSinceNanos = OptionalLong.empty();
        selector.clearPenalty();
        stream.resetBackoff();
        return tryContinueFollowing();
    }

    /** Pauses, and returns false, if the copy's disk or memory cannot take further steps now. */
    private boolean tryContinueFollowing() {
        if (copy.isDamaged() || !copy.getMemoryGuard().permitsCopy()) {
            Duration delay = copy.isDamaged() ? MemoryGuard.DISK_POLL_INTERVAL : MemoryGuard.RELOAD_DELAY;
            discardCopy();
            pauseFollowing(delay);
        } else if (copy.isDiskBacklogged()) {
            pauseFollowing(MemoryGuard.DISK_POLL_INTERVAL);
        }
        return !isWaiting;
    }

    private void pauseFollowing(Duration delay) {
        stream.close();
        isWaiting = true;
        scope.schedule(delay, () -> {
            isWaiting = false;
            if (copy.isDiskBacklogged()) {
                pauseFollowing(MemoryGuard.DISK_POLL_INTERVAL);
                return;
            }
            if (scheduler != null) {
                LongStream.rangeClosed(copy.getVersion() + 1, copy.getReceivedVersion())
                        .forEach(version -> scheduleApply(scheduler, version, () -> {}));
            }
            followSource();
        });
    }

    private void handleGap() {
        if (copy.isUnset()) {
            leaveSource();
            return;
        }
        gapSinceNanos = OptionalLong.of(gapSinceNanos.orElse(scope.getNanos()));
        if (selector.isOwnerSelected()) {
            replaySteps();
        } else {
            leaveSource();
        }
    }

    private void replaySteps() {
        stream.close();
        var request = ReadStepsRequest.newBuilder()
                .setShard(copy.getShard())
                .setAfterVersion(copy.getReceivedVersion())
                .setWithOptimizer(copy.hasOptimizerState())
                .build();
        stream.getAttempt()
                .onComplete(
                        cluster.call(selector.getSource(), ShardMethods.READ_STEPS, request, CALL_TIMEOUT),
                        this::handleReplay,
                        this::handleReplayFailure);
    }

    private void handleReplay(ReadStepsResponse response) {
        if (response.getSnapshotRequired()) {
            reloadCopy();
        } else if (response.getStepsCount() == 0) {
            gapSinceNanos = OptionalLong.empty();
            leaveSource();
        } else {
            receiveSteps(response.getStepsList());
            if (recordProgress()) {
                followSource();
            }
        }
    }

    /** When many followers have a gap, most would wait long for the owner's few replays, while peers can donate at once. */
    private void handleReplayFailure(Throwable error) {
        boolean isRefused = error instanceof TuvaluException failure && failure.getCode() == ErrorCode.OVERLOADED;
        if (isRefused && scope.getNanos() - gapSinceNanos.orElseThrow() > MAX_REPLAY_WAIT.toNanos()) {
            reloadCopy();
        } else {
            leaveSource();
        }
    }

    private void checkDelivery(long head) {
        if (!copy.isComplete()) {
            return;
        }
        reporter.checkVersion(head);
        if (copy.getReceivedVersion() >= head) {
            selector.recordTimelyStep();
            return;
        }
        logLateCopy(head);
        if (canProbe()) {
            prober.probeOtherSources();
            prober.compareVersion(selector.getRoute().owner(), head);
        }
    }

    private void logLateCopy(long head) {
        if (scope.getNanos() - nextWarningNanos >= 0) {
            nextWarningNanos = scope.getNanos() + LATE_WARNING_INTERVAL.toNanos();
            LOGGER.warn(
                    "A copy is over {} ms late: shard={}, version={}, head={}, source={}, relayPath={}, waitsForDisk={}",
                    MAX_STEP_DELAY.toMillis(),
                    copy.getShard(),
                    copy.getVersion(),
                    head,
                    selector.getSource(),
                    copy.getPublisher().getRelayPath(),
                    isWaiting);
        }
    }

    private void reloadCopy() {
        LOGGER.warn(
                "Too far behind to replay; loading a snapshot: shard={}, version={}",
                copy.getShard(),
                copy.getVersion());
        reloads.increment();
        gapSinceNanos = OptionalLong.empty();
        discardCopy();
        followSource();
    }

    /** A complete copy can still have a segment request in flight, whose response must not reach a later state. */
    private void discardCopy() {
        loading.cancel();
        loading = new Scope(scope);
        copy.discardState();
    }
}
