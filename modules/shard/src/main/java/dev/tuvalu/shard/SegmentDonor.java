package dev.tuvalu.shard;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.shard.proto.FetchSegmentsRequest;
import dev.tuvalu.shard.proto.SegmentChunk;
import io.micrometer.core.instrument.Counter;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/**
 * Serves snapshot segments at a limited rate. A shard admits few receivers at a time, so a mass restart proceeds in
 * waves in which each finished receiver becomes a donor.
 */
public final class SegmentDonor {
    private static final int MAX_RECEIVERS_PER_SHARD = 2;
    private static final long LEASE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final ShardStore store;
    private final long bytesPerSecond;
    private final Counter sentBytes;

    /** For each shard, when each admitted receiver's lease ends. */
    private final List<Map<String, Long>> leaseEndNanos;

    private final AtomicLong nextSendNanos;

    private SegmentDonor(NodeContext context, ShardStore store) {
        this.store = store;
        this.bytesPerSecond = ShardSettings.fromConfig(context.config()).donorBytesPerSecond();
        this.sentBytes = Counter.builder("tuvalu.catch.up.sent")
                .description("Size of the snapshot segments sent to loading peers")
                .baseUnit("bytes")
                .register(context.metrics());
        this.leaseEndNanos = Stream.<Map<String, Long>>generate(ConcurrentHashMap::new)
                .limit(context.schema().shardCount() + 1)
                .toList();
        this.nextSendNanos = new AtomicLong(context.getNanos());
    }

    public static void registerHandler(NodeContext context, ShardStore store) {
        var donor = new SegmentDonor(context, store);
        context.transport().register(ShardMethods.FETCH_SEGMENTS, donor::fetchSegments);
    }

    private CompletableFuture<SegmentChunk> fetchSegments(FetchSegmentsRequest request) {
        return store.runOnCopy(request.getShard(), (copy, result) -> {
            long nowNanos = copy.getLoop().getNanos();
            Map<String, Long> leases = leaseEndNanos.get(request.getShard());
            leases.values().removeIf(endNanos -> endNanos - nowNanos < 0);
            if (!copy.isComplete() || (request.getWithOptimizer() && !copy.hasOptimizerState())) {
                result.completeExceptionally(
                        new TuvaluException(ErrorCode.UNAVAILABLE, "No complete copy: shard=" + request.getShard()));
            } else if (leases.size() >= MAX_RECEIVERS_PER_SHARD
                    && !leases.containsKey(request.getReceiver())
                    // A standby has no other donor, and it protects the shard's availability.
                    && !request.getWithOptimizer()) {
                result.completeExceptionally(new TuvaluException(
                        ErrorCode.OVERLOADED,
                        "Shard %d has %d receivers".formatted(request.getShard(), leases.size())));
            } else {
                SegmentChunk chunk = copy.exportChunk(
                        request.getFirstSegment(), request.getEndSegment(), request.getWithOptimizer());
                long sendNanos = reserveSendTime(nowNanos, chunk.getSerializedSize());
                if (chunk.getSegmentsCount() < request.getEndSegment() - request.getFirstSegment()) {
                    leases.put(request.getReceiver(), sendNanos + LEASE_NANOS);
                }
                sentBytes.increment(chunk.getSerializedSize());
                copy.getLoop().scheduleAt(sendNanos, () -> result.complete(chunk));
            }
        });
    }

    private long reserveSendTime(long nowNanos, int sizeBytes) {
        long durationNanos = TimeUnit.SECONDS.toNanos(sizeBytes) / bytesPerSecond;
        return nextSendNanos.updateAndGet(next -> (next - nowNanos > 0 ? next : nowNanos) + durationNanos)
                - durationNanos;
    }
}
