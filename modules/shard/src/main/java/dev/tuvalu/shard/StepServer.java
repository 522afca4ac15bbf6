package dev.tuvalu.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Lists;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.log.EntryWindow;
import dev.tuvalu.shard.ShardCopy.TimedStep;
import dev.tuvalu.shard.proto.FetchStepsRequest;
import dev.tuvalu.shard.proto.FetchStepsResponse;
import dev.tuvalu.shard.proto.FetchStepsResponse.Outcome;
import dev.tuvalu.shard.proto.Step;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Serves steps from the windows of a node's copies. Each follower pulls at its own pace with one request at a time, so
 * a slow follower holds no memory here and delays no other.
 */
public final class StepServer {
    /** Longer than the owner's heartbeat interval, so that an empty response means that the stream has stalled. */
    static final Duration MAX_WAIT = Duration.ofMillis(250);

    /** If every replica could fall back to the owner, they would starve its children, and with them the whole tree. */
    private static final int MAX_FALLBACK_FOLLOWERS = 2;

    private static final FetchStepsResponse NOT_IN_MEMORY =
            FetchStepsResponse.newBuilder().setOutcome(Outcome.NOT_IN_MEMORY).build();

    private StepServer() {}

    public static void registerHandler(NodeContext context, ShardStore store) {
        var leases = new ShardLeases(MAX_FALLBACK_FOLLOWERS);
        context.transport().register(ShardMethods.FETCH_STEPS, request -> {
            long arrivalNanos = context.getNanos();
            int shard = request.getShard();
            if (store.findCopy(shard) == null) {
                return completedFuture(NOT_IN_MEMORY);
            }
            if (request.hasFallbackFollower()
                    && !leases.tryAcquireLease(shard, request.getFallbackFollower(), arrivalNanos)) {
                return failedFuture(leases.createRefusal(shard, "followers from outside its relay tree"));
            }
            return store.runOnCopy(shard, (copy, result) -> fetchSteps(copy, request, arrivalNanos, result));
        });
    }

    /** Registers the handler of an owner that holds no copies. Its response sends followers to the delta log. */
    public static void registerEmptyHandler(NodeContext context) {
        context.transport().register(ShardMethods.FETCH_STEPS, _ -> completedFuture(NOT_IN_MEMORY));
    }

    /** Returns the response that carries {@code steps}, without optimizer state unless it was requested. */
    public static FetchStepsResponse.Builder buildResponse(FetchStepsRequest request, List<Step> steps) {
        var response = FetchStepsResponse.newBuilder();
        for (Step step : steps) {
            boolean isUnchanged =
                    request.getWithOptimizer() || step.getOptimizer().isEmpty();
            response.addSteps(
                    isUnchanged ? step : step.toBuilder().clearOptimizer().build());
        }
        return response;
    }

    // The response is completed without a hop through the loop, so that it leaves before the step is applied.
    @SuppressWarnings("FutureReturnValueIgnored")
    private static void fetchSteps(
            ShardCopy copy,
            FetchStepsRequest request,
            long arrivalNanos,
            CompletableFuture<FetchStepsResponse> result) {
        EntryWindow<TimedStep> window = copy.getWindow();
        long fromOffset = request.hasAfterVersion() ? request.getAfterVersion() : window.getEndOffset() - 1;
        if (copy.isUnset() || fromOffset < window.getStartOffset()) {
            result.complete(NOT_IN_MEMORY);
            return;
        }
        int maxBytes = request.getOneStepOnly() ? 1 : ShardMethods.MAX_FETCH_BYTES;
        window.awaitEntries(fromOffset, maxBytes, MAX_WAIT).whenComplete((steps, error) -> {
            if (error != null) {
                result.complete(NOT_IN_MEMORY);
                return;
            }
            long nowNanos = copy.getLoop().getNanos();
            result.complete(buildResponse(request, Lists.transform(steps, TimedStep::step))
                    .addAllStepAgeMicros(Lists.transform(
                            steps, timed -> TimeUnit.NANOSECONDS.toMicros(nowNanos - timed.commitNanos())))
                    .setWaitMicros(TimeUnit.NANOSECONDS.toMicros(nowNanos - arrivalNanos))
                    .build());
        });
    }
}
