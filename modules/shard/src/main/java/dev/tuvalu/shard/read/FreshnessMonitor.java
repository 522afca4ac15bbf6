package dev.tuvalu.shard.read;

import com.google.common.primitives.Longs;
import dev.tuvalu.api.Token;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.cluster.IngestMethods;
import dev.tuvalu.core.proto.GetBarrierRequest;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.proto.Role;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.runtime.Timing;
import dev.tuvalu.shard.ShardMethods;
import dev.tuvalu.shard.ShardReadView;
import dev.tuvalu.shard.ShardStore;
import dev.tuvalu.shard.proto.GetShardHeadsRequest;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Requests barriers from ingest and heads from the owners, and turns them into the proofs of the local copies and the
 * initial version floors. Runs on the control loop; {@link #getProof} is thread-safe.
 */
final class FreshnessMonitor {
    /** Proofs are checked after each response, and this long afterwards for copies that had not yet reached it. */
    private static final Duration CHECK_DELAY = Duration.ofMillis(100);

    private static final int REQUESTS_PER_MAX_LAG = 8;

    /** Each holder of a shard with more holders than this skips rounds, which bounds the head reads at its owner. */
    private static final int MAX_HEAD_READS_PER_ROUND = 256;

    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(3);

    /** A node that has waited this long for heads probes their owner, which it may have no stream from. */
    private static final Duration LATE_HEADS_DELAY = Duration.ofMillis(400);

    private final EventLoop loop;
    private final Cluster cluster;
    private final ShardStore store;
    private final VersionFloors floors;
    private final ShardReader.HeadListener headListener;
    private final Supplier<Duration> requestInterval;
    private final List<ShardProofs> proofs;
    private final Supplier<Duration> maxLag;

    private long round;

    FreshnessMonitor(
            NodeContext context,
            Cluster cluster,
            ShardStore store,
            VersionFloors floors,
            ShardReader.HeadListener headListener) {

        this.loop = context.controlLoop();
        this.cluster = cluster;
        this.store = store;
        this.floors = floors;
        this.headListener = headListener;
        this.requestInterval = context.liveConfig().followConfig(Timing::getHeartbeatInterval);
        this.maxLag = context.liveConfig().followConfig(Timing::getMaxLag);
        this.proofs = Stream.generate(() -> new ShardProofs(loop.getNanos()))
                .limit(context.schema().getDenseShard() + 1)
                .toList();
    }

    void start() {
        loop.execute(this::startRound);
        cluster.addListener(() -> loop.execute(this::handlePlacement));
    }

    FreshnessProof getProof(int shard) {
        return proofs.get(shard).getProof();
    }

    private void startRound() {
        loop.schedule(requestInterval.get(), this::startRound);
        round++;
        checkShards();
        requestBarrier();
        requestHeads();
    }

    /** A placement follows the loading of each copy, and may name the nodes that a starting node's last round lacked. */
    private void handlePlacement() {
        checkShards();
        if (IntStream.range(0, proofs.size()).anyMatch(shard -> floors.getFloor(shard) == VersionFloors.UNKNOWN)) {
            requestBarrier();
            requestHeads();
        }
    }

    private void checkShards() {
        for (int shard = 0; shard < proofs.size(); shard++) {
            checkShard(shard);
        }
    }

    private void checkShard(int shard) {
        ShardReadView readView = store.findReadView(shard);
        if (readView != null) {
            proofs.get(shard).checkReadView(readView, loop.getNanos());
        }
    }

    private void requestBarrier() {
        List<Member> ingestNodes = cluster.getView().listMembers(Role.INGEST).stream()
                .filter(member -> !member.getSlow())
                .toList();
        if (ingestNodes.isEmpty()) {
            return;
        }
        String node =
                ingestNodes.get(loop.getRandom().nextInt(ingestNodes.size())).getName();
        long requestedNanos = loop.getNanos();
        loop.onComplete(
                cluster.call(node, IngestMethods.GET_BARRIER, GetBarrierRequest.getDefaultInstance(), REQUEST_TIMEOUT),
                response -> {
                    Token barrier = Token.ofOffsets(Longs.toArray(response.getOffsetsList()));
                    // Also for shards without a copy, so that one that moves here has a proof of its age at once.
                    proofs.forEach(shardProofs -> shardProofs.addBarrier(barrier, requestedNanos));
                    checkShards();
                    loop.schedule(CHECK_DELAY, this::checkShards);
                },
                FreshnessMonitor::ignoreFailure);
    }

    private void requestHeads() {
        var requests = new LinkedHashMap<String, GetShardHeadsRequest.Builder>();
        for (int shard = 0; shard < proofs.size(); shard++) {
            if (isHeadDue(shard)) {
                requests.computeIfAbsent(
                                cluster.getView().getShard(shard).getOwner(), _ -> GetShardHeadsRequest.newBuilder())
                        .addShards(shard);
            }
        }
        requests.forEach((owner, request) -> requestHeads(owner, request.build()));
    }

    private void requestHeads(String owner, GetShardHeadsRequest request) {
        long requestedNanos = loop.getNanos();
        EventLoop.Timer lateTimer = loop.schedule(LATE_HEADS_DELAY, () -> reportLateHeads(owner, request));
        loop.onComplete(
                cluster.call(owner, ShardMethods.GET_HEADS, request, REQUEST_TIMEOUT),
                response -> {
                    lateTimer.cancel();
                    response.getVersionsMap().forEach((shard, head) -> {
                        floors.initializeFloor(shard, head);
                        proofs.get(shard).addHead(head, requestedNanos);
                        checkShard(shard);
                        headListener.expectVersion(shard, head);
                    });
                },
                FreshnessMonitor::ignoreFailure);
    }

    /** The links to the standbys tell the controller whether a failover would help this node. */
    private void reportLateHeads(String owner, GetShardHeadsRequest request) {
        cluster.reportFailure(owner);
        request.getShardsList()
                .forEach(shard ->
                        cluster.getView().getShard(shard).getStandbysList().forEach(cluster::reportFailure));
    }

    private boolean isHeadDue(int shard) {
        int holderCount = cluster.getView().getShard(shard).getReplicasCount();
        long maxRoundsPerHead = maxLag.get().toNanos()
                / REQUESTS_PER_MAX_LAG
                / requestInterval.get().toNanos();
        long roundsPerHead = Math.clamp(Math.ceilDiv(holderCount, MAX_HEAD_READS_PER_ROUND), 1, maxRoundsPerHead);
        return floors.getFloor(shard) == VersionFloors.UNKNOWN
                || (store.findCopy(shard) != null && round % roundsPerHead == 0);
    }

    /** A failed request proves nothing, so lag or age grows until a later one succeeds. */
    private static void ignoreFailure(Throwable unused) {}
}
