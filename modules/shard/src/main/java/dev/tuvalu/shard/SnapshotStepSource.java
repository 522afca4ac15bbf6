package dev.tuvalu.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.SnapshotSteps;
import dev.tuvalu.api.v1.SnapshotStepsRequest;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.core.runtime.Timing;
import dev.tuvalu.shard.proto.ReadStepsRequest;
import dev.tuvalu.shard.proto.Step;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Serves a trainer's committed steps to a caller outside the cluster: from the copy's window, or else from the delta log. */
public final class SnapshotStepSource {
    /** An idle shard steps twice in this time, so a copy without a further step is cut off or stalled. */
    private static final Duration STEP_TIMEOUT = Timing.MAX_HEARTBEAT_INTERVAL.multipliedBy(2);

    private static final Duration LOG_READ_TIMEOUT = Duration.ofSeconds(3);

    private SnapshotStepSource() {}

    public static CompletableFuture<SnapshotSteps> readSteps(
            Cluster cluster, ShardStore store, SnapshotStepsRequest request) {
        return store.runOnCopy(
                request.getShard(),
                (copy, result) -> copy.getLoop()
                        .onComplete(
                                new LoopFutures(copy.getLoop())
                                        .chainStage(
                                                copy.awaitReadView(
                                                        readView -> readView.version() > request.getAfterVersion(),
                                                        STEP_TIMEOUT),
                                                _ -> readCommittedSteps(cluster, copy, request)),
                                result::complete,
                                result::completeExceptionally));
    }

    private static CompletableFuture<SnapshotSteps> readCommittedSteps(
            Cluster cluster, ShardCopy copy, SnapshotStepsRequest request) {
        long afterVersion = request.getAfterVersion();
        if (afterVersion >= copy.getWindow().getStartOffset()) {
            List<Step> steps = Lists.transform(
                    copy.getWindow().readEntries(afterVersion, request.getMaxBytes()), ShardCopy.TimedStep::step);
            return completedFuture(encodeSteps(request, steps, afterVersion + steps.size() < copy.getVersion()));
        }
        var logRequest = ReadStepsRequest.newBuilder()
                .setShard(request.getShard())
                .setAfterVersion(afterVersion)
                .setWithOptimizer(true)
                .build();
        String owner = cluster.getView().getShard(request.getShard()).getOwner();
        return new LoopFutures(copy.getLoop())
                .mapValue(cluster.call(owner, ShardMethods.READ_STEPS, logRequest, LOG_READ_TIMEOUT), response -> {
                    if (response.getSnapshotRequired()) {
                        throw new TuvaluException(
                                ErrorCode.DATA_LOSS,
                                "The snapshot has fallen behind: shard %d no longer retains the steps after version %d. Run the command again"
                                        .formatted(request.getShard(), afterVersion));
                    }
                    return encodeSteps(request, response.getStepsList(), /* hasMore= */ true);
                });
    }

    private static SnapshotSteps encodeSteps(SnapshotStepsRequest request, List<Step> steps, boolean hasMore) {
        if (steps.isEmpty()) {
            throw new TuvaluException(
                    ErrorCode.UNAVAILABLE,
                    "Shard %d has no step after version %d".formatted(request.getShard(), request.getAfterVersion()));
        }
        return SnapshotSteps.newBuilder()
                .addAllSteps(Lists.transform(steps, Step::toByteString))
                .setHasMore(hasMore)
                .build();
    }
}
