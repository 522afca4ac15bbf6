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
import dev.tuvalu.shard.proto.LagReport;
import dev.tuvalu.shard.proto.ReadStepsRequest;
import dev.tuvalu.shard.proto.ReadStepsResponse;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.shard.proto.StepMessage;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.OptionalLong;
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
    private Scope loading;
    private StepHedge hedge;
    private SourceProber prober;
    private long nextWarningNanos;
    private int consumedBytes;
    private OptionalLong gapSinceNanos = OptionalLong.empty();
    private boolean reportedLate;
    private boolean isWaiting;

    public ShardFollower(NodeContext context, Cluster cluster, ShardCopy copy) {
        this.name = context.name();
        this.cluster = cluster;
        this.copy = copy;
        this.scope = new Scope(copy.getLoop());
        this.loading = new Scope(scope);
        this.selector = new SourceSelector(scope::getNanos);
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
            request.setAfterVersion(copy.getVersion());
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
            steps.stream().filter(step -> step.getVersion() > copy.getVersion()).forEach(copy::addStep);
            var _ = tryContinueFollowing();
        });
    }

    private SourceProber createProber() {
        return new SourceProber(name, cluster, copy, selector, hedge, stream.getAttempt(), node -> {
            sourceChanges.increment();
            followNode(node);
        });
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
            new SegmentLoader(copy, loading, cluster, name, selector::getRoute).start();
        }
        copy.getPublisher()
                .setRelayPath(ImmutableList.<String>builder()
                        .addAll(message.getRelayPathList())
                        .add(name)
                        .build());
        timers.addSteps(message, copy);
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
            } else {
                followSource();
            }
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
                .setAfterVersion(copy.getVersion())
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
            response.getStepsList().forEach(copy::addStep);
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
        boolean isLate = copy.getVersion() < head;
        if (isLate || reportedLate) {
            var report = LagReport.newBuilder()
                    .setShard(copy.getShard())
                    .setReplica(name)
                    .setVersion(copy.getVersion());
            var _ = cluster.call(selector.getRoute().owner(), ShardMethods.REPORT_LAG, report.build(), CALL_TIMEOUT);
        }
        reportedLate = isLate;
        if (!isLate) {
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
