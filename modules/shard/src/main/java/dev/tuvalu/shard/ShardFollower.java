package dev.tuvalu.shard;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.FreshnessStage;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.runtime.RpcMethod;
import dev.tuvalu.shard.proto.FetchStepsRequest;
import dev.tuvalu.shard.proto.FetchStepsResponse;
import dev.tuvalu.shard.proto.FetchStepsResponse.Outcome;
import dev.tuvalu.shard.proto.Step;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a copy current from other nodes' committed steps.
 *
 * <p>An unset copy joins the live stream first and loads its segments afterwards. A source that fails, stalls or is
 * reported slow is left for the next one of the {@link SourceSelector}. Steps that no source holds in memory are
 * read from the delta log through the owner; when they are too old for that, or the owner is too busy, the copy is
 * loaded again.
 *
 * <p>Only the latest request drives the next one, but steps from any response are used, so a slow link still makes
 * progress. Confined to the copy's loop.
 */
public final class ShardFollower {
    private static final Logger LOGGER = LoggerFactory.getLogger(ShardFollower.class);
    private static final Duration FETCH_TIMEOUT = SourceSelector.MAX_STALL_TIMEOUT;
    private static final Duration MAX_REPLAY_WAIT = Duration.ofSeconds(5);
    private static final Duration RETRY_DELAY = Duration.ofMillis(50);

    /**
     * The preferred source may be starting too; if every unset copy left it at once, they would flood the fallbacks.
     */
    private static final int MAX_JOIN_ATTEMPTS = 40;

    private final NodeContext context;
    private final Cluster cluster;
    private final ShardCopy copy;
    private final EventLoop loop;
    private final SourceSelector selector;
    private final Timer relayTimer;
    private final Timer applyTimer;
    private final Counter reloads;
    private final Counter sourceChanges;
    private long requestNumber;
    private int joinAttemptCount;
    private boolean hasStalledAgain;
    private OptionalLong gapSinceNanos = OptionalLong.empty();
    private @Nullable SegmentLoader loader;
    private boolean awaitsMemory;
    private boolean stopped;

    public ShardFollower(NodeContext context, Cluster cluster, ShardCopy copy) {
        this.context = context;
        this.cluster = cluster;
        this.copy = copy;
        this.loop = copy.getLoop();
        this.selector = new SourceSelector(loop::getNanos);
        this.sourceChanges = Counter.builder("tuvalu.follower.source.changes")
                .description("Times that a copy left a source of steps that failed or was slow")
                .register(context.metrics());
        this.relayTimer = FreshnessStage.RELAY.createTimer(context.metrics());
        this.applyTimer = FreshnessStage.APPLY.createTimer(context.metrics());
        this.reloads = Counter.builder("tuvalu.catch.up.reloads")
                .description("Shard copies discarded because they were too far behind to replay")
                .register(context.metrics());
    }

    /** Starts following, or continues under a new placement. */
    public void updateRoute(FollowRoute route) {
        if (selector.updateRoute(route)) {
            fetchSteps();
        }
    }

    /** Reports that the current source delivers steps late. */
    public void reportSlowSource() {
        if (selector.recordSlowSource()) {
            abandonSource();
        }
    }

    /** Stops for good. A copy that is still loading is discarded. */
    public void stop() {
        stopped = true;
        stopLoader();
        if (!copy.isComplete()) {
            copy.discardState();
        }
    }

    private void fetchSteps() {
        requestNumber++;
        selector.selectSource();
        if (!stopped && !awaitsMemory && !selector.getSource().isEmpty()) {
            sendRequest(ShardMethods.FETCH_STEPS, selector.getStallTimeout());
        }
    }

    private void sendRequest(RpcMethod<FetchStepsRequest, FetchStepsResponse> method, Duration timeout) {
        var request = FetchStepsRequest.newBuilder()
                .setShard(copy.getShard())
                .setWithOptimizer(copy.hasOptimizerState())
                .setOneStepOnly(hasStalledAgain);
        hasStalledAgain = false;
        if (!copy.isUnset()) {
            request.setAfterVersion(copy.getVersion());
        }
        if (selector.isOwnerSelected() && !selector.getRoute().isOwnerChild()) {
            request.setFallbackFollower(context.name());
        }
        long number = ++requestNumber;
        long sentNanos = loop.getNanos();
        EventLoop.Timer stallTimer = loop.schedule(timeout, () -> {
            if (number == requestNumber) {
                // A large response on a slow link looks like a stall; repeating it at once would slow it further.
                hasStalledAgain = selector.recordStall();
                abandonSource();
            }
        });
        loop.onComplete(
                cluster.call(selector.getSource(), method, request.build(), FETCH_TIMEOUT),
                response -> {
                    stallTimer.cancel();
                    selector.recordResponse(loop.getNanos() - sentNanos);
                    if (!stopped) {
                        handleResponse(method, response, sentNanos, number == requestNumber);
                    }
                },
                error -> {
                    stallTimer.cancel();
                    if (number == requestNumber && !stopped) {
                        handleFailure(error);
                    }
                });
    }

    private void handleResponse(RpcMethod<?, ?> method, FetchStepsResponse response, long sentNanos, boolean isLatest) {
        if (isLatest && copy.isUnset() && response.getStepsCount() > 0) {
            beginLoading(response.getSteps(0));
        }
        if (!copy.isUnset()) {
            addSteps(response, sentNanos);
            if (!copy.getMemoryGuard().permitsCopy()) {
                releaseMemory();
                return;
            }
        }
        if (!isLatest) {
            return;
        }
        if (response.getOutcome() == Outcome.STEPS || copy.isUnset()) {
            gapSinceNanos = OptionalLong.empty();
        } else if (gapSinceNanos.isEmpty()) {
            gapSinceNanos = OptionalLong.of(loop.getNanos());
        }
        boolean isFromLog = method.equals(ShardMethods.READ_STEPS);
        if (response.getOutcome() == Outcome.SNAPSHOT_REQUIRED) {
            reloadCopy();
        } else if (copy.isUnset()
                && selector.isPreferredSourceSelected()
                && ++joinAttemptCount % MAX_JOIN_ATTEMPTS != 0) {
            fetchStepsAfter(RETRY_DELAY);
        } else if (response.getOutcome() == Outcome.NOT_IN_MEMORY && selector.isOwnerSelected() && !copy.isUnset()) {
            sendRequest(ShardMethods.READ_STEPS, FETCH_TIMEOUT);
        } else if (response.getOutcome() == Outcome.NOT_IN_MEMORY || (isFromLog && response.getStepsCount() == 0)) {
            abandonSource();
        } else {
            selector.clearPenalty();
            fetchSteps();
        }
    }

    /**
     * When many followers have a gap, most would wait long for the owner's few replays, while peers can donate at once.
     */
    private void handleFailure(Throwable error) {
        boolean isRefused = error instanceof TuvaluException failure && failure.getCode() == ErrorCode.OVERLOADED;
        if (isRefused
                && gapSinceNanos.isPresent()
                && loop.getNanos() - gapSinceNanos.getAsLong() > MAX_REPLAY_WAIT.toNanos()) {
            reloadCopy();
        } else {
            abandonSource();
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
        fetchSteps();
    }

    /** Step ages are sums of durations on single clocks, so the offsets between machines' clocks do not affect them. */
    private void addSteps(FetchStepsResponse response, long sentNanos) {
        long arrivalNanos = loop.getNanos();
        long roundTripNanos = arrivalNanos - sentNanos - TimeUnit.MICROSECONDS.toNanos(response.getWaitMicros());
        long transitNanos = Math.max(0, roundTripNanos / 2);
        for (int index = 0; index < response.getStepsCount(); index++) {
            Step step = response.getSteps(index);
            if (step.getVersion() != copy.getVersion() + 1) {
                continue;
            }
            ShardFormat.checkStepVersion(step);
            boolean hasAge = index < response.getStepAgeMicrosCount();
            long ageNanos = hasAge ? transitNanos + TimeUnit.MICROSECONDS.toNanos(response.getStepAgeMicros(index)) : 0;
            copy.addStep(step, arrivalNanos - ageNanos);
            if (hasAge && copy.isComplete() && !step.getRows().isEmpty()) {
                relayTimer.record(ageNanos, TimeUnit.NANOSECONDS);
                applyTimer.record(loop.getNanos() - arrivalNanos, TimeUnit.NANOSECONDS);
            }
        }
    }

    private void beginLoading(Step firstStep) {
        copy.beginLoading(firstStep.getVersion() - 1);
        loader = new SegmentLoader(copy, cluster, context.name(), selector::getRoute);
        loader.start();
    }

    private void discardCopy() {
        stopLoader();
        copy.discardState();
    }

    /** A complete copy can still have a segment request in flight, whose response must not reach a later state. */
    private void stopLoader() {
        if (loader != null) {
            loader.stop();
        }
    }

    private void releaseMemory() {
        discardCopy();
        requestNumber++;
        awaitsMemory = true;
        loop.schedule(MemoryGuard.RELOAD_DELAY, () -> {
            awaitsMemory = false;
            fetchSteps();
        });
    }

    private void abandonSource() {
        sourceChanges.increment();
        boolean hasAlternative = selector.penalizeSource();
        fetchStepsAfter(hasAlternative ? Duration.ZERO : RETRY_DELAY);
    }

    private void fetchStepsAfter(Duration delay) {
        long number = ++requestNumber;
        loop.schedule(delay, () -> {
            if (number == requestNumber) {
                fetchSteps();
            }
        });
    }
}
