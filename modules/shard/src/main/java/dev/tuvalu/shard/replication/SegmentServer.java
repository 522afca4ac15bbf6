package dev.tuvalu.shard.replication;

import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.shard.DormantChunks;
import dev.tuvalu.shard.ShardCopy;
import dev.tuvalu.shard.ShardMethods;
import dev.tuvalu.shard.ShardSettings;
import dev.tuvalu.shard.ShardStore;
import dev.tuvalu.shard.proto.FetchSegmentsRequest;
import dev.tuvalu.shard.proto.SegmentChunk;
import dev.tuvalu.shard.proto.Step;
import dev.tuvalu.table.ShardTable;
import io.micrometer.core.instrument.Counter;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.DoubleSupplier;

/**
 * Serves snapshot segments at a limited rate. A shard admits few receivers at a time, so a mass restart proceeds in
 * waves in which each finished receiver becomes a donor.
 */
public final class SegmentServer {
    private static final int MAX_RECEIVERS_PER_SHARD = 2;

    /** A longer queue could outlast the receivers' timeout, whose retries would lengthen it further. Standbys get twice this. */
    private static final long MAX_QUEUE_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Costs a few percent of each core, the kernel included. A node has one data loop per core. */
    private static final long BYTES_PER_SECOND_PER_LOOP = 24 << 20;

    /** A chunk takes no further segment once its dormant rows have this size. */
    private static final long DORMANT_CHUNK_BYTES = 2 << 20;

    private final ShardStore store;
    private final long bytesPerSecond;
    private final DoubleSupplier rateFraction;
    private final Counter sentBytes;
    private final ShardLeases leases = new ShardLeases(MAX_RECEIVERS_PER_SHARD);
    private final AtomicLong nextSendNanos;

    private SegmentServer(NodeContext context, ShardStore store, DoubleSupplier rateFraction) {
        this.rateFraction = rateFraction;
        this.store = store;
        long configured = ShardSettings.fromConfig(context.config()).donorBytesPerSecond();
        this.bytesPerSecond = configured > 0
                ? configured
                : BYTES_PER_SECOND_PER_LOOP * context.dataLoops().size();
        this.sentBytes = Counter.builder("tuvalu.catch.up.sent")
                .description("Size of the snapshot segments sent to loading peers")
                .baseUnit("bytes")
                .register(context.metrics());
        this.nextSendNanos = new AtomicLong(context.getNanos());
    }

    public static void registerHandler(NodeContext context, ShardStore store) {
        registerHandler(context, store, () -> 1);
    }

    /** Registers a server that sends at {@code rateFraction} of its rate, and refuses requests while that is 0. */
    public static void registerHandler(NodeContext context, ShardStore store, DoubleSupplier rateFraction) {
        var server = new SegmentServer(context, store, rateFraction);
        context.transport().register(ShardMethods.FETCH_SEGMENTS, server::fetchSegments);
        context.transport().register(ShardMethods.GET_LAST_STEP, shard -> server.getLastStep(shard.getValue()));
    }

    private CompletableFuture<Step> getLastStep(int shard) {
        return store.runOnCopy(shard, (copy, result) -> {
            if (copy.isComplete()) {
                result.complete(copy.getLastStep().toBuilder()
                        .clearRows()
                        .clearOptimizer()
                        .build());
            } else {
                result.completeExceptionally(
                        new TuvaluException(ErrorCode.UNAVAILABLE, "No complete copy: shard=" + shard));
            }
        });
    }

    private CompletableFuture<SegmentChunk> fetchSegments(FetchSegmentsRequest request) {
        return store.runOnCopy(request.getShard(), (copy, result) -> {
            long nowNanos = copy.getLoop().getNanos();
            int activeRowLimit = ShardTable.decodeActiveRowLimit(request.getActiveRowLimit());
            double fraction = rateFraction.getAsDouble();
            if (!copy.coversRows(activeRowLimit) || (request.getWithOptimizer() && !copy.hasOptimizerState())) {
                result.completeExceptionally(
                        new TuvaluException(ErrorCode.UNAVAILABLE, "No complete copy: shard=" + request.getShard()));
            } else if (fraction == 0) {
                result.completeExceptionally(
                        new TuvaluException(ErrorCode.OVERLOADED, "Scoring requests are waiting for a thread"));
            } else if (nextSendNanos.get() - nowNanos > (request.getWithOptimizer() ? 2 : 1) * MAX_QUEUE_NANOS) {
                result.completeExceptionally(
                        new TuvaluException(ErrorCode.OVERLOADED, "Earlier requests use all of catch_up.donor_rate"));
            } else if (!leases.tryAcquireLease(request.getShard(), request.getReceiver(), nowNanos)
                    // A standby has no other donor, and it protects the shard's availability.
                    && !request.getWithOptimizer()) {
                result.completeExceptionally(leases.createRefusal(request.getShard()));
            } else {
                sendChunk(copy, request, fraction, result);
            }
        });
    }

    private void sendChunk(
            ShardCopy copy, FetchSegmentsRequest request, double fraction, CompletableFuture<SegmentChunk> result) {
        var dormant = new DormantChunks(copy);
        Set<Long> localGenerations = Set.copyOf(request.getLocalGenerationsList());
        int activeRowLimit = ShardTable.decodeActiveRowLimit(request.getActiveRowLimit());
        int endSegment = Math.min(request.getEndSegment(), request.getFirstSegment() + request.getMaxSegments());
        if (activeRowLimit == ShardTable.ALL_ROWS) {
            endSegment = dormant.findEndSegment(
                    request.getFirstSegment(), endSegment, localGenerations, DORMANT_CHUNK_BYTES);
        }
        SegmentChunk exported =
                copy.exportChunk(request.getFirstSegment(), endSegment, request.getWithOptimizer(), activeRowLimit);
        // Precedes the disk read, so that the requests that arrive during the read see this chunk in the queue.
        long sendNanos = reserveSendTime(
                copy.getLoop().getNanos(),
                fraction,
                exported.getSerializedSize()
                        + dormant.computeRowBytes(exported, localGenerations, request.getWithOptimizer()));
        copy.getLoop()
                .onComplete(
                        dormant.addRows(exported, localGenerations, request.getWithOptimizer()),
                        chunk -> {
                            if (chunk.getSegmentsCount() == request.getEndSegment() - request.getFirstSegment()) {
                                leases.releaseLease(request.getShard(), request.getReceiver());
                            }
                            sentBytes.increment(chunk.getSerializedSize());
                            copy.getLoop().scheduleAt(sendNanos, () -> result.complete(chunk));
                        },
                        result::completeExceptionally);
    }

    private long reserveSendTime(long nowNanos, double fraction, long sizeBytes) {
        long durationNanos = (long) (TimeUnit.SECONDS.toNanos(sizeBytes) / (fraction * bytesPerSecond));
        return nextSendNanos.updateAndGet(next -> (next - nowNanos > 0 ? next : nowNanos) + durationNanos)
                - durationNanos;
    }
}
