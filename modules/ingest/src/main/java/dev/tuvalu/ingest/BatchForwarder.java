package dev.tuvalu.ingest;

import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.ingest.proto.AppendBatchRequest;
import dev.tuvalu.ingest.proto.AppendBatchResponse;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Sends batches to other nodes' leaders, with their deadlines converted to the receiver's clock. That clock is taken from the
 * latest response, so a delay only moves a deadline earlier. Confined to one loop.
 */
final class BatchForwarder {
    static final Duration TIMEOUT = Duration.ofSeconds(2);

    private final EventLoop loop;
    private final Cluster cluster;
    private final RequestDeadlines deadlines;
    private final Map<String, Long> clockOffsetsByNode = new HashMap<>();

    BatchForwarder(EventLoop loop, Cluster cluster, RequestDeadlines deadlines) {
        this.loop = loop;
        this.cluster = cluster;
        this.deadlines = deadlines;
    }

    /** The first expiry may only show that the leader's clock was unknown. */
    CompletableFuture<AppendBatchResponse> forwardBatch(String leader, AppendBatchRequest request) {
        return callLeader(leader, request)
                .thenCompose(response -> response.getExpired() && !deadlines.isExpired(request)
                        ? callLeader(leader, request)
                        : CompletableFuture.completedFuture(response));
    }

    private CompletableFuture<AppendBatchResponse> callLeader(String leader, AppendBatchRequest request) {
        AppendBatchRequest converted = request.hasDeadlineNanos()
                ? request.toBuilder()
                        .setDeadlineNanos(request.getDeadlineNanos() + clockOffsetsByNode.getOrDefault(leader, 0L))
                        .build()
                : request;
        var result = new CompletableFuture<AppendBatchResponse>();
        loop.onComplete(
                cluster.call(leader, LeaderMethods.APPEND_BATCH, converted, TIMEOUT),
                response -> {
                    clockOffsetsByNode.put(leader, response.getClockNanos() - loop.getNanos());
                    result.complete(response);
                },
                error -> {
                    cluster.reportFailure(leader);
                    result.completeExceptionally(error);
                });
        return result;
    }
}
