package dev.tuvalu.trainer.owner;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Lists;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.Token;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.Cut;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.runtime.RpcMethod;
import dev.tuvalu.shard.LogPosition;
import dev.tuvalu.trainer.proto.AlignRequest;
import dev.tuvalu.trainer.proto.AlignResponse;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Creates a <em>cut</em>: one step per shard, the dense shard included, all of which have the same watermarks.
 *
 * <ol>
 *   <li>Probe: every shard has an active owner that has committed the required token. Nothing is held for a cut that cannot succeed.
 *   <li>Hold: each owner stops adding pushes to its steps, and reports its positions.
 *   <li>Align: the target is each partition's highest position. Each owner adds exactly the pushes below it, makes a step, and continues.
 * </ol>
 *
 * <p>Some shard has already taken every push below the target, so the workers have sent it to all. That shard had also taken the
 * push's {@code after_offsets}, so those are below the target too. An owner therefore waits only for pushes that were
 * sent, and never in a cycle. Nothing is stored, and the {@link CutHold} of each owner times out by itself, so a coordinator may fail at any time.
 */
public record CutCoordinator(NodeContext context, Cluster cluster) {
    static final RpcMethod<AlignRequest, AlignResponse> ALIGN_SHARD = new RpcMethod<>(
            "AlignShard", AlignRequest.parser(), AlignResponse.parser(), RpcMethod.TrafficClass.CONTROL);

    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
    private static final Duration ALIGN_RETRY_DELAY = Duration.ofMillis(10);

    /** Returns a cut that covers {@code minToken}, or fails with {@code UNAVAILABLE}. Thread-safe. */
    public CompletableFuture<Cut> createCut(Token minToken) {
        var futures = new LoopFutures(context.controlLoop());
        return futures.chainStage(
                callOwners(AlignRequest.newBuilder().setPhase(AlignRequest.Phase.PROBE), PROBE_TIMEOUT), probes -> {
                    for (int shard = 0; shard < probes.size(); shard++) {
                        if (!minToken.isCoveredBy(decodeOffsets(probes.get(shard)))) {
                            throw new TuvaluException(
                                    ErrorCode.UNAVAILABLE,
                                    "Shard %d has not trained the events before min_token yet".formatted(shard));
                        }
                    }
                    return alignShards(
                            futures, context.controlLoop().getRandom().nextLong());
                });
    }

    private CompletableFuture<Cut> alignShards(LoopFutures futures, long cutId) {
        var request = AlignRequest.newBuilder().setCutId(cutId);
        CompletableFuture<List<AlignResponse>> holds = futures.handleFailure(
                callOwners(request.clone().setPhase(AlignRequest.Phase.HOLD), CutHold.TIMEOUT), error -> {
                    futures.ignoreOutcome(
                            callOwners(request.clone().setPhase(AlignRequest.Phase.RELEASE), CutHold.TIMEOUT));
                    return failedFuture(error);
                });
        return futures.mapValue(
                futures.chainStage(
                        holds,
                        held -> alignOwners(
                                futures,
                                request.clone()
                                        .setPhase(AlignRequest.Phase.ALIGN)
                                        .addAllTargetPositions(findMaxPositions(held)))),
                this::buildCut);
    }

    /** Waits for the shards that have a backlog, until one shard has failed. The others continue as soon as they are aligned. */
    private CompletableFuture<List<AlignResponse>> alignOwners(LoopFutures futures, AlignRequest.Builder request) {
        var failure = new AtomicReference<@Nullable Throwable>();
        return LoopFutures.collectValues(IntStream.rangeClosed(
                        0, context.schema().getDenseShard())
                .mapToObj(shard -> alignOwner(futures, request.setShard(shard).build(), failure))
                .toList());
    }

    private CompletableFuture<AlignResponse> alignOwner(
            LoopFutures futures, AlignRequest request, AtomicReference<@Nullable Throwable> failure) {
        return futures.handleFailure(callOwner(request, CutHold.MAX_ALIGNMENT_TIME), error -> {
            if (!(error instanceof TuvaluException refusal && refusal.getCode() == ErrorCode.OVERLOADED)) {
                failure.set(error);
            }
            Throwable cause = failure.get();
            return cause == null
                    ? futures.delayStage(ALIGN_RETRY_DELAY, () -> alignOwner(futures, request, failure))
                    : failedFuture(cause);
        });
    }

    private List<Long> findMaxPositions(List<AlignResponse> responses) {
        return IntStream.range(0, context.schema().partitionCount())
                .mapToObj(partition ->
                        Collections.max(Lists.transform(responses, response -> response.getPositions(partition))))
                .toList();
    }

    /** The positions can differ if a worker was replaced, and its successor ends its ranges elsewhere. */
    private Cut buildCut(List<AlignResponse> steps) {
        if (steps.stream().map(AlignResponse::getPositionsList).distinct().count() > 1) {
            throw new TuvaluException(
                    ErrorCode.UNAVAILABLE, "The shards stopped at different offsets, because a worker was replaced");
        }
        return Cut.newBuilder()
                .setToken(cluster.requireTokenIssuer().encodeToken(Token.ofOffsets(decodeOffsets(steps.getFirst()))))
                .addAllVersions(Lists.transform(steps, AlignResponse::getVersion))
                .build();
    }

    private CompletableFuture<List<AlignResponse>> callOwners(AlignRequest.Builder request, Duration timeout) {
        return LoopFutures.collectValues(
                IntStream.rangeClosed(0, context.schema().getDenseShard())
                        .mapToObj(shard -> callOwner(request.setShard(shard).build(), timeout))
                        .toList());
    }

    private CompletableFuture<AlignResponse> callOwner(AlignRequest request, Duration timeout) {
        return cluster.call(cluster.getView().getShard(request.getShard()).getOwner(), ALIGN_SHARD, request, timeout);
    }

    private static long[] decodeOffsets(AlignResponse response) {
        return response.getPositionsList().stream()
                .mapToLong(position -> LogPosition.decodePosition(position).offset())
                .toArray();
    }
}
