package dev.tuvalu.ingest.operation;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.proto.GetBarrierResponse;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.LoopFutures;
import dev.tuvalu.core.runtime.Timing;
import dev.tuvalu.ingest.LeaderMethods;
import dev.tuvalu.ingest.LeaderRouter;
import dev.tuvalu.ingest.proto.GetHeadsRequest;
import dev.tuvalu.ingest.proto.GetHeadsResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the head of every partition, with one call per leading node. One round runs at a time, and every caller gets
 * the next round that starts, never the running one, whose heads may precede the caller's request. So the cost does not
 * depend on the number of callers. Confined to one loop.
 */
public final class BarrierRounds {
    private static final Duration MIN_ROUND_INTERVAL = Duration.ofMillis(50);
    private static final Duration GET_HEADS_TIMEOUT = Timing.MAX_HEARTBEAT_INTERVAL.plusSeconds(1);

    private final EventLoop loop;
    private final Cluster cluster;
    private final LeaderRouter router;
    private final int partitionCount;
    private final GetHeadsRequest request;
    private @Nullable CompletableFuture<GetBarrierResponse> nextRound;
    private boolean busy;

    public BarrierRounds(EventLoop loop, Cluster cluster, LeaderRouter router, int partitionCount, boolean isUrgent) {
        this.request = GetHeadsRequest.newBuilder().setUrgent(isUrgent).build();
        this.loop = loop;
        this.cluster = cluster;
        this.router = router;
        this.partitionCount = partitionCount;
    }

    public CompletableFuture<GetBarrierResponse> requestBarrier() {
        CompletableFuture<GetBarrierResponse> round = nextRound != null ? nextRound : new CompletableFuture<>();
        nextRound = round;
        startRoundIfRequested();
        return round;
    }

    private void startRoundIfRequested() {
        CompletableFuture<GetBarrierResponse> round = nextRound;
        if (busy || round == null) {
            return;
        }
        nextRound = null;
        busy = true;
        var callsByLeader = new HashMap<String, CompletableFuture<GetHeadsResponse>>();
        List<CompletableFuture<Long>> heads = IntStream.range(0, partitionCount)
                .mapToObj(
                        partition -> router.callLeader(partition, leader -> readHead(callsByLeader, leader, partition)))
                .toList();
        loop.onComplete(
                LoopFutures.collectValues(heads),
                offsets -> round.complete(
                        GetBarrierResponse.newBuilder().addAllOffsets(offsets).build()),
                round::completeExceptionally);
        loop.schedule(MIN_ROUND_INTERVAL, () -> loop.onComplete(round, _ -> endRound(), _ -> endRound()));
    }

    private void endRound() {
        busy = false;
        startRoundIfRequested();
    }

    /** Shares this round's pending call to {@code leader}, if there is one. */
    private CompletableFuture<Long> readHead(
            Map<String, CompletableFuture<GetHeadsResponse>> callsByLeader, String leader, int partition) {
        CompletableFuture<GetHeadsResponse> call = callsByLeader.get(leader);
        if (call == null || call.isDone()) {
            call = cluster.call(leader, LeaderMethods.GET_HEADS, request, GET_HEADS_TIMEOUT);
            callsByLeader.put(leader, call);
        }
        return call.thenApply(response -> {
            if (!response.containsOffsets(partition)) {
                throw new TuvaluException(
                        ErrorCode.UNAVAILABLE, "Node %s does not lead partition=%d".formatted(leader, partition));
            }
            return response.getOffsetsOrThrow(partition);
        });
    }
}
