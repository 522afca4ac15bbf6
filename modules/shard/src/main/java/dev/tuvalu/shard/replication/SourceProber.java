package dev.tuvalu.shard.replication;

import com.google.common.collect.Comparators;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.Timing;
import dev.tuvalu.shard.ShardCopy;
import dev.tuvalu.shard.ShardMethods;
import dev.tuvalu.shard.proto.AwaitVersionRequest;
import dev.tuvalu.shard.proto.AwaitVersionResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a copy with the other sources of its route while one stream is open. The stream is replaced only by one from a
 * node that has proved to be ahead of the copy, or to be both preferred and current. A stalled owner therefore changes no
 * stream, and a relay that is catching up gets no follower. Confined to the stream's scope.
 */
final class SourceProber {
    private static final Logger LOGGER = LoggerFactory.getLogger(SourceProber.class);

    /** A node that reaches a version this long after another is behind it. */
    private static final Duration MAX_LAG = Duration.ofMillis(50);

    /** The same on an overloaded replica, whose own queues delay steps, and for which a hedge or a change is further load. */
    private static final Duration MAX_OVERLOADED_LAG = Duration.ofMillis(400);

    /** Added for each preceding source of the route, so that the preferred one of several is selected. */
    private static final Duration DELAY_PER_RANK = Duration.ofMillis(4);

    /** A node that runs only intermittently passes a single probe too often. */
    private static final int REQUIRED_PROBE_COUNT = 4;

    private static final Duration PROBE_INTERVAL = Duration.ofMillis(110);

    private static final Duration LOOP_CHECK_INTERVAL = Duration.ofMillis(10);
    private static final Duration MAX_TIMER_DELAY = Duration.ofMillis(20);
    /** A busy replica can have a late source too, and must leave it before the copy is lagging. */
    private static final int MAX_RESTART_COUNT = 16;

    private final String name;
    private final Cluster cluster;
    private final ShardCopy copy;
    private final SourceSelector selector;
    private final StepHedge hedge;
    private final EventLoop scope;
    private final BooleanSupplier isOverloaded;
    private final Consumer<String> changeSource;
    private boolean isProbingBetterSource;

    /** Creates a prober whose {@code scope} ends with the stream, which {@code changeSource} replaces. */
    SourceProber(
            String name,
            Cluster cluster,
            ShardCopy copy,
            SourceSelector selector,
            StepHedge hedge,
            EventLoop scope,
            BooleanSupplier isOverloaded,
            Consumer<String> changeSource) {
        this.name = name;
        this.cluster = cluster;
        this.copy = copy;
        this.selector = selector;
        this.hedge = hedge;
        this.scope = scope;
        this.isOverloaded = isOverloaded;
        this.changeSource = changeSource;
    }

    /** Requests a response from each other source as soon as it has the copy's next step. */
    void probeOtherSources() {
        FollowRoute route = selector.getRoute();
        for (String node : route.sources()) {
            if (!node.equals(selector.getSource()) && !route.isFallback(node)) {
                scope.onComplete(
                        awaitVersion(node, copy.getReceivedVersion() + 1, Timing.MIN_STREAM_TIMEOUT),
                        response -> compareVersion(node, response.getVersion()),
                        _ -> {});
            }
        }
    }

    /** Changes to {@code node}, which has {@code version}, unless the selected source delivers that version in time. Meanwhile it hedges. */
    void compareVersion(String node, long version) {
        int rank = selector.getRoute().sources().indexOf(node);
        if (hedge.getStreamVersion() >= version || rank < 0 || node.equals(selector.getSource())) {
            return;
        }
        boolean isBusy = isOverloaded.getAsBoolean();
        // After a change that has not helped, the copy's own link is the likelier cause.
        if (!isBusy
                && selector.getChangeDelay().isZero()
                && !selector.getRoute().isFallback(node)
                && !copy.hasOptimizerState()) {
            hedge.startPolling(node);
        }
        Duration delay = (isBusy ? MAX_OVERLOADED_LAG : MAX_LAG).plus(DELAY_PER_RANK.multipliedBy(rank));
        scope.schedule(
                Comparators.max(Duration.ZERO, selector.getChangeDelay().minus(MAX_LAG)),
                () -> awaitDelivery(node, version, delay, scope.getNanos(), 0));
    }

    /** A blocked loop neither applies steps nor grants credit, so {@code delay} starts again after a late timer. */
    private void awaitDelivery(String node, long version, Duration delay, long startNanos, int restartCount) {
        if (hedge.getStreamVersion() >= version) {
            return;
        }
        long remainingNanos = startNanos + delay.toNanos() - scope.getNanos();
        if (remainingNanos > 0) {
            long dueNanos = scope.getNanos() + Math.min(remainingNanos, LOOP_CHECK_INTERVAL.toNanos());
            scope.scheduleAt(dueNanos, () -> {
                if (scope.getNanos() - dueNanos > MAX_TIMER_DELAY.toNanos() && restartCount < MAX_RESTART_COUNT) {
                    awaitDelivery(node, version, delay, scope.getNanos(), restartCount + 1);
                } else {
                    awaitDelivery(node, version, delay, startNanos, restartCount);
                }
            });
            return;
        }
        LOGGER.info(
                "Leaving a late source: shard={}, version={}, source={}, newSource={}",
                copy.getShard(),
                copy.getReceivedVersion(),
                selector.getSource(),
                node);
        selector.recordLateStep();
        changeSource.accept(node);
    }

    /** Passes a more preferred source to {@code onCurrent} if it is current and does not get its steps from this copy. */
    void probeBetterSource(Consumer<String> onCurrent) {
        if (!isProbingBetterSource) {
            selector.findBetterSource().ifPresent(node -> probeRepeatedly(node, REQUIRED_PROBE_COUNT, onCurrent));
        }
    }

    private void probeRepeatedly(String node, int probeCount, Consumer<String> onCurrent) {
        long version = copy.getReceivedVersion();
        isProbingBetterSource = true;
        scope.onComplete(
                awaitVersion(node, version, MAX_LAG),
                response -> {
                    if (response.getVersion() < version) {
                        rejectNode(node);
                    } else if (probeCount > 1) {
                        scope.schedule(PROBE_INTERVAL, () -> probeRepeatedly(node, probeCount - 1, onCurrent));
                    } else if (response.getRelayPathList().contains(name)) {
                        rejectNode(node);
                    } else {
                        onCurrent.accept(node);
                    }
                },
                _ -> rejectNode(node));
    }

    private void rejectNode(String node) {
        isProbingBetterSource = false;
        selector.penalizeNode(node);
    }

    private CompletableFuture<AwaitVersionResponse> awaitVersion(String node, long minVersion, Duration timeout) {
        var request = AwaitVersionRequest.newBuilder().setShard(copy.getShard()).setMinVersion(minVersion);
        return cluster.call(node, ShardMethods.AWAIT_VERSION, request.build(), timeout);
    }
}
