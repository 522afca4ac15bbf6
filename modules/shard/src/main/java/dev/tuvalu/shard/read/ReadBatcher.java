package dev.tuvalu.shard.read;

import com.google.common.collect.Lists;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.shard.ShardMethods;
import dev.tuvalu.shard.proto.ReadBatchRequest;
import dev.tuvalu.shard.proto.ReadRowsRequest;
import dev.tuvalu.shard.proto.ReadRowsResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Sends the reads that are waiting for one peer in one call. Each round of calls delays the next round in proportion to its
 * size, so a read is sent at once under light load, and the call rate is bounded whatever the numbers of requests and peers.
 * Confined to its loop.
 */
final class ReadBatcher {
    /** A larger read gains nothing from sharing a call, and would delay the others. */
    static final int MAX_BATCHED_KEYS = 1024;

    private record QueuedRead(
            ReadRowsRequest request, Consumer<ReadRowsResponse> onResponse, Consumer<Throwable> onFailure) {}

    private final EventLoop loop;
    private final Cluster cluster;
    private final Duration callTimeout;
    private final Duration timeoutPerKey;
    private final Duration intervalPerCall;
    private final Map<String, List<QueuedRead>> readsByPeer = new LinkedHashMap<>();
    private long nextRoundNanos;

    ReadBatcher(
            EventLoop loop, Cluster cluster, Duration callTimeout, Duration timeoutPerKey, Duration intervalPerCall) {
        this.loop = loop;
        this.cluster = cluster;
        this.callTimeout = callTimeout;
        this.timeoutPerKey = timeoutPerKey;
        this.intervalPerCall = intervalPerCall;
        this.nextRoundNanos = loop.getNanos();
    }

    static boolean hasFailed(ClusterView view, String peer) {
        return view.findMember(peer) == null || view.isSlow(peer);
    }

    /**
     * Calls one of the callbacks in a later task of the loop, and returns the delay until the read is sent.
     *
     * @param totalKeyCount the keys of the request and of the other parts of its read, which hedges may send to the same disk
     */
    Duration sendRead(
            String peer,
            ReadRowsRequest request,
            int totalKeyCount,
            Consumer<ReadRowsResponse> onResponse,
            Consumer<Throwable> onFailure) {
        var read = new QueuedRead(request, onResponse, onFailure);
        boolean isLarge = totalKeyCount > MAX_BATCHED_KEYS;
        if (intervalPerCall.isZero() || request.getMaxWaitMillis() > 0 || isLarge) {
            sendSingleRead(peer, read, timeoutPerKey.multipliedBy(isLarge ? totalKeyCount : 0));
            return Duration.ZERO;
        }
        Duration delay = Duration.ofNanos(Math.max(0, nextRoundNanos - loop.getNanos()));
        if (readsByPeer.isEmpty()) {
            loop.schedule(delay, this::sendRound);
        }
        readsByPeer.computeIfAbsent(peer, _ -> new ArrayList<>()).add(read);
        return delay;
    }

    private void sendRound() {
        nextRoundNanos = loop.getNanos() + readsByPeer.size() * intervalPerCall.toNanos();
        readsByPeer.forEach((peer, reads) -> {
            if (reads.size() == 1) {
                sendSingleRead(peer, reads.getFirst(), Duration.ZERO);
            } else {
                sendBatch(peer, reads);
            }
        });
        readsByPeer.clear();
    }

    private void sendSingleRead(String peer, QueuedRead read, Duration timeoutExtension) {
        Duration timeout = callTimeout.plusMillis(read.request().getMaxWaitMillis());
        CompletableFuture<ReadRowsResponse> response =
                cluster.call(peer, ShardMethods.READ_ROWS, read.request(), timeout.plus(timeoutExtension));
        loop.onComplete(response, read.onResponse(), read.onFailure());
        if (timeoutExtension.isPositive()) {
            schedulePeerCheck(peer, response, timeout);
        }
    }

    /** Ends a call within its timeout's extension once the placement shows that the peer has failed. */
    private void schedulePeerCheck(String peer, CompletableFuture<?> response, Duration delay) {
        loop.schedule(delay, () -> {
            if (hasFailed(cluster.getView(), peer)) {
                response.completeExceptionally(new TuvaluException(
                        ErrorCode.UNAVAILABLE, "Node %s is slow or has left the placement".formatted(peer)));
            } else if (!response.isDone()) {
                schedulePeerCheck(peer, response, callTimeout);
            }
        });
    }

    private void sendBatch(String peer, List<QueuedRead> reads) {
        var request = ReadBatchRequest.newBuilder().addAllReads(Lists.transform(reads, QueuedRead::request));
        loop.onComplete(
                cluster.call(peer, ShardMethods.READ_BATCH, request.build(), callTimeout),
                response -> {
                    for (int index = 0; index < reads.size(); index++) {
                        reads.get(index).onResponse().accept(response.getReads(index));
                    }
                },
                error -> reads.forEach(read -> read.onFailure().accept(error)));
    }
}
