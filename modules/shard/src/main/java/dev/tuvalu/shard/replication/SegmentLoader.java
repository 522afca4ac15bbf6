package dev.tuvalu.shard.replication;

import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.shard.DormantChunks;
import dev.tuvalu.shard.PeerPenalties;
import dev.tuvalu.shard.ShardCopy;
import dev.tuvalu.shard.ShardMethods;
import dev.tuvalu.shard.proto.FetchSegmentsRequest;
import dev.tuvalu.shard.proto.SegmentChunk;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills a loading copy from donors while its follower applies live steps, so no backlog builds up however long the
 * transfer takes. The segments are split into ranges; each range has one request in flight and keeps its donor until
 * that donor fails. Chunks shrink while they are slow, so that they do not queue in front of the live steps. Confined to the copy's loop.
 */
final class SegmentLoader {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentLoader.class);
    private static final int RANGE_COUNT = 3;
    private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration RETRY_DELAY = Duration.ofMillis(100);

    /** After this many failures in a row, a range retries less often, because each refusal costs a donor CPU time. */
    private static final int FAST_RETRY_COUNT = 12;

    private static final Duration SLOW_RETRY_DELAY = Duration.ofMillis(400);
    private static final int FAILURES_PER_TIER = 3;

    /** After a minute of failures, a copy no longer waits for the {@linkplain FollowRoute#isFirstLoader first loader}. */
    private static final int MAX_WAITING_FAILURE_COUNT = 150;

    private static final Duration TARGET_CHUNK_LATENCY = Duration.ofMillis(250);

    /** On a node that trains or whose scoring is overloaded, importing takes at most this part of the loop's time. */
    private static final double MAX_IMPORT_UTILIZATION = 0.25;

    private final ShardCopy copy;
    private final EventLoop scope;
    private final Cluster cluster;
    private final String receiver;
    private final Supplier<FollowRoute> route;
    private final BooleanSupplier isOverloaded;
    private final PeerPenalties penalties;
    private final DutyCycle importCycle;
    private int maxChunkSegments = 1;

    /** Creates a loader that runs until the copy is complete or {@code scope} is cancelled. */
    SegmentLoader(
            ShardCopy copy,
            EventLoop scope,
            Cluster cluster,
            String receiver,
            Supplier<FollowRoute> route,
            BooleanSupplier isOverloaded) {
        this.copy = copy;
        this.scope = scope;
        this.cluster = cluster;
        this.receiver = receiver;
        this.route = route;
        this.isOverloaded = isOverloaded;
        this.importCycle = new DutyCycle(MAX_IMPORT_UTILIZATION, scope.getNanos());
        this.penalties = new PeerPenalties(copy.getLoop()::getNanos, Duration.ofSeconds(1));
    }

    void start() {
        LOGGER.info("Loading a snapshot: shard={}, version={}", copy.getShard(), copy.getVersion());
        int segmentCount = copy.getState().getSegmentCount();
        for (int range = 0; range < RANGE_COUNT; range++) {
            fetchSegments(
                    segmentCount * range / RANGE_COUNT, segmentCount * (range + 1) / RANGE_COUNT, selectDonor(0), 0);
        }
    }

    private void fetchSegments(int firstSegment, int endSegment, String donor, int failureCount) {
        if (!isLoading() || firstSegment == endSegment) {
            return;
        }
        if (!copy.getMemoryGuard().permitsCopy()) {
            // The follower discards the copy at its next step, unless memory has been freed by then.
            scope.schedule(RETRY_DELAY, () -> fetchSegments(firstSegment, endSegment, donor, failureCount));
            return;
        }
        var request = FetchSegmentsRequest.newBuilder()
                .setShard(copy.getShard())
                .setFirstSegment(firstSegment)
                .setEndSegment(endSegment)
                .setMaxSegments(maxChunkSegments)
                .setWithOptimizer(copy.hasOptimizerState())
                .setActiveRowLimit(copy.getActiveRowLimit())
                .setReceiver(receiver)
                .addAllLocalGenerations(new DormantChunks(copy)
                        .listLocalGenerations(firstSegment, Math.min(endSegment, firstSegment + maxChunkSegments)))
                .build();
        Runnable retry = () -> {
            penalties.penalizePeer(donor);
            scope.schedule(
                    failureCount < FAST_RETRY_COUNT ? RETRY_DELAY : SLOW_RETRY_DELAY,
                    () -> fetchSegments(firstSegment, endSegment, selectDonor(failureCount + 1), failureCount + 1));
        };
        long sentNanos = scope.getNanos();
        ShardCopy.Transfer transfer = copy.beginTransfer();
        Consumer<Throwable> onFailure = _ -> {
            transfer.close();
            retry.run();
        };
        Consumer<SegmentChunk> importChunk = chunk -> {
            transfer.close();
            boolean isSlow = scope.getNanos() - sentNanos > TARGET_CHUNK_LATENCY.toNanos();
            maxChunkSegments = isSlow
                    ? Math.max(1, maxChunkSegments / 2)
                    : Math.max(maxChunkSegments, 2 * chunk.getSegmentsCount());
            long startCpuNanos = scope.getCpuNanos();
            if (isLoading() && transfer.importChunk(chunk)) {
                boolean isLimited = cluster.getView().isWriterOrWorker(receiver) || isOverloaded.getAsBoolean();
                long busyNanos = isLimited ? scope.getCpuNanos() - startCpuNanos : 0;
                scope.scheduleAt(
                        importCycle.recordWork(busyNanos, scope.getNanos()),
                        () -> fetchSegments(firstSegment + chunk.getSegmentsCount(), endSegment, donor, 0));
            } else {
                retry.run();
            }
        };
        scope.onComplete(
                cluster.call(donor, ShardMethods.FETCH_SEGMENTS, request, FETCH_TIMEOUT),
                chunk -> scope.onComplete(new DormantChunks(copy).stageRows(chunk), importChunk, onFailure),
                onFailure);
    }

    /** The steps of one range's transfer can also bring forward a chunk that another range has rejected as too old. */
    private boolean isLoading() {
        return !copy.isComplete();
    }

    /**
     * Picks at random within the best tier that has a donor without a penalty; the empty name when none exists. Penalties
     * expire before all of many overloaded replicas have refused, so the first loader skips tiers to reach the trainers.
     */
    private String selectDonor(int failureCount) {
        List<List<String>> tiers = route.get().donors();
        boolean skipsTiers = route.get().isFirstLoader() || failureCount > MAX_WAITING_FAILURE_COUNT;
        int firstTier = skipsTiers && !tiers.isEmpty() ? failureCount / FAILURES_PER_TIER % tiers.size() : 0;
        var ordered = new ArrayList<String>();
        for (List<String> tier : tiers.subList(firstTier, tiers.size())) {
            var shuffled = new ArrayList<>(tier);
            Collections.shuffle(shuffled, copy.getLoop().getRandom());
            ordered.addAll(shuffled);
        }
        return Objects.requireNonNullElse(penalties.selectPeer(ordered), "");
    }
}
