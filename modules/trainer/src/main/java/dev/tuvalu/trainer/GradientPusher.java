package dev.tuvalu.trainer;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.FreshnessStage;
import dev.tuvalu.core.runtime.RpcMethod;
import dev.tuvalu.trainer.proto.GradientRange;
import dev.tuvalu.trainer.proto.PushRequest;
import dev.tuvalu.trainer.proto.PushResponse;
import dev.tuvalu.trainer.proto.ShardProgress;
import dev.tuvalu.trainer.proto.ShardPush;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;

/**
 * Delivers one partition's gradients to every shard, with one call in flight per owning trainer.
 *
 * <p>Acceptance is not commit, so a range is kept, and its shards are asked for their progress, until every shard has
 * committed it. Each shard is sent the ranges from the watermark that its owner last reported. If no kept range starts
 * there, another worker has cut the log differently, and this worker must start again. Confined to its loop.
 */
final class GradientPusher {
    static final RpcMethod<PushRequest, PushResponse> PUSH =
            new RpcMethod<>("Push", PushRequest.parser(), PushResponse.parser(), RpcMethod.TrafficClass.STREAM);

    private static final long UNKNOWN = -1;
    private static final int MAX_PUSH_BYTES_PER_SHARD = 1 << 20;
    private static final int RANGE_OVERHEAD_BYTES = 32;
    private static final Duration PUSH_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration PROBE_INTERVAL = Duration.ofMillis(25);
    private static final long COMMIT_PROBE_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** The gradients of the entries in {@code [fromOffset, toOffset)}, by shard; the list is empty without events. */
    record ComputedRange(long fromOffset, long toOffset, List<ByteString> gradients, long computedNanos) {}

    private final TrainerContext context;
    private final int partition;
    private final EventLoop loop;
    private final Reachability reachability;
    private final Runnable onProgress;
    private final Runnable onMismatch;
    private final Timer pushStage;
    private final long[] acceptedOffsets;
    private final long[] committedOffsets;
    private final NavigableMap<Long, ComputedRange> ranges = new TreeMap<>();
    private final Set<String> busyOwners = new HashSet<>();
    private long endOffset = UNKNOWN;
    private long bufferedBytes;
    private long lastRangeNanos;
    private boolean probeScheduled;
    private boolean stopped;

    GradientPusher(
            TrainerContext context,
            int partition,
            EventLoop loop,
            Reachability reachability,
            Runnable onProgress,
            Runnable onMismatch) {
        this.context = context;
        this.partition = partition;
        this.loop = loop;
        this.reachability = reachability;
        this.onProgress = onProgress;
        this.onMismatch = onMismatch;
        this.pushStage = FreshnessStage.PUSH.createTimer(context.getMetrics());
        this.acceptedOffsets = new long[context.getSchema().getDenseShard() + 1];
        this.committedOffsets = new long[acceptedOffsets.length];
        Arrays.fill(acceptedOffsets, UNKNOWN);
    }

    /** Asks every shard for its progress, and sends the ranges that it lacks. */
    void probeShards() {
        sendPushes(true);
    }

    void stop() {
        stopped = true;
    }

    /** Returns the offset at which the next range must start; empty until every shard has reported its watermark. */
    OptionalLong getEndOffset() {
        return endOffset == UNKNOWN ? OptionalLong.empty() : OptionalLong.of(endOffset);
    }

    long getTrainedOffset() {
        return Longs.min(committedOffsets);
    }

    /** Returns the lowest watermark above {@code offset}, at which a range must end for its shard to continue. */
    long findNextWatermark(long offset) {
        long next = Long.MAX_VALUE;
        for (long accepted : acceptedOffsets) {
            next = accepted > offset ? Math.min(next, accepted) : next;
        }
        return next;
    }

    boolean isFull() {
        return bufferedBytes >= context.settings().resendBufferBytes();
    }

    void addRange(ComputedRange range) {
        checkState(
                range.fromOffset() == endOffset,
                "Gap between ranges: fromOffset=%s, endOffset=%s",
                range.fromOffset(),
                endOffset);
        ranges.put(range.fromOffset(), range);
        endOffset = range.toOffset();
        bufferedBytes += countBytes(range);
        lastRangeNanos = loop.getNanos();
        sendPushes(false);
    }

    private void sendPushes(boolean includeIdleOwners) {
        ClusterView view = context.cluster().getView();
        var requests = new LinkedHashMap<String, PushRequest.Builder>();
        var ownersWithRanges = new HashSet<String>();
        for (int shard = 0; shard < acceptedOffsets.length && !stopped; shard++) {
            String owner = view.getShard(shard).getOwner();
            long accepted = acceptedOffsets[shard];
            boolean lacksRanges = accepted != UNKNOWN && accepted < endOffset;
            if (lacksRanges && !ranges.containsKey(accepted)) {
                onMismatch.run();
            } else if (!busyOwners.contains(owner)) {
                requests.computeIfAbsent(owner, name -> PushRequest.newBuilder().setPartition(partition))
                        .addShards(
                                lacksRanges
                                        ? buildPush(shard)
                                        : ShardPush.newBuilder().setShard(shard));
                if (lacksRanges) {
                    ownersWithRanges.add(owner);
                }
            }
        }
        requests.forEach((owner, request) -> {
            if (!stopped && (includeIdleOwners || ownersWithRanges.contains(owner))) {
                sendPush(owner, request.build());
            }
        });
        scheduleProbe();
    }

    private ShardPush.Builder buildPush(int shard) {
        var push = ShardPush.newBuilder().setShard(shard);
        int sizeBytes = 0;
        for (ComputedRange range : ranges.tailMap(acceptedOffsets[shard]).values()) {
            if (sizeBytes >= MAX_PUSH_BYTES_PER_SHARD) {
                break;
            }
            boolean hasEvents = !range.gradients().isEmpty();
            ByteString gradients = hasEvents ? range.gradients().get(shard) : ByteString.EMPTY;
            push.addRanges(GradientRange.newBuilder()
                    .setFromOffset(range.fromOffset())
                    .setToOffset(range.toOffset())
                    .setGradients(gradients)
                    .setHasEvents(hasEvents));
            sizeBytes += gradients.size() + RANGE_OVERHEAD_BYTES;
        }
        return push;
    }

    private void sendPush(String owner, PushRequest request) {
        busyOwners.add(owner);
        loop.onComplete(
                context.cluster().call(owner, PUSH, request, PUSH_TIMEOUT),
                response -> {
                    recordLatency(request.getShards(0));
                    recordProgress(owner, request, response);
                },
                error -> {
                    reachability.suspectNode(owner);
                    recordProgress(owner, request, PushResponse.getDefaultInstance());
                });
    }

    private void recordLatency(ShardPush push) {
        for (GradientRange sent : push.getRangesList()) {
            ComputedRange range = ranges.get(sent.getFromOffset());
            if (range != null && sent.getHasEvents()) {
                pushStage.record(loop.getNanos() - range.computedNanos(), TimeUnit.NANOSECONDS);
            }
        }
    }

    private void recordProgress(String owner, PushRequest request, PushResponse response) {
        busyOwners.remove(owner);
        if (stopped) {
            return;
        }
        ClusterView view = context.cluster().getView();
        IntPredicate isStillOwner = shard -> view.getShard(shard).getOwner().equals(owner);
        for (ShardPush push : request.getShardsList()) {
            if (isStillOwner.test(push.getShard())) {
                acceptedOffsets[push.getShard()] = UNKNOWN;
            }
        }
        for (ShardProgress progress : response.getShardsList()) {
            int shard = progress.getShard();
            committedOffsets[shard] = Math.max(committedOffsets[shard], progress.getCommittedOffset());
            if (isStillOwner.test(shard)) {
                acceptedOffsets[shard] = progress.getAcceptedOffset();
            }
        }
        if (endOffset == UNKNOWN) {
            endOffset = Longs.min(acceptedOffsets);
        }
        long trainedOffset = getTrainedOffset();
        while (!ranges.isEmpty() && ranges.firstEntry().getValue().toOffset() <= trainedOffset) {
            bufferedBytes -= countBytes(ranges.pollFirstEntry().getValue());
        }
        sendPushes(false);
        onProgress.run();
    }

    /** Keeps asking while a shard's watermark is unknown, or while no new range would reveal an uncommitted one. */
    private void scheduleProbe() {
        boolean isUrgent = isFull() || Longs.min(acceptedOffsets) == UNKNOWN;
        boolean isUncommitted = getTrainedOffset() < Math.max(endOffset, Longs.max(acceptedOffsets));
        if (stopped || probeScheduled || !(isUrgent || isUncommitted)) {
            return;
        }
        probeScheduled = true;
        loop.schedule(PROBE_INTERVAL, () -> {
            probeScheduled = false;
            sendPushes(isUrgent || loop.getNanos() - lastRangeNanos > COMMIT_PROBE_NANOS);
        });
    }

    private static long countBytes(ComputedRange range) {
        long sizeBytes = RANGE_OVERHEAD_BYTES;
        for (ByteString gradients : range.gradients()) {
            sizeBytes += gradients.size() + RANGE_OVERHEAD_BYTES;
        }
        return sizeBytes;
    }
}
