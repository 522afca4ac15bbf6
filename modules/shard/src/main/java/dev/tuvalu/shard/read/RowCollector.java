package dev.tuvalu.shard.read;

import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Comparators;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.core.runtime.Timing;
import dev.tuvalu.shard.read.PeerRowReader.Mode;
import io.micrometer.core.instrument.Counter;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/**
 * Completes a node's public reads. Each shard comes from the first of these that can supply it at or above its version
 * floor: the fresh local copy, a fresh peer and, only with {@code allow_stale}, the lagging local copy or a lagging
 * peer. A read that is entirely local and does not wait finishes on the calling thread. Thread-safe.
 */
final class RowCollector {
    private static final Duration PEER_TIMEOUT = Duration.ofMillis(500);

    /** Allows for a disk with 1,000 reads per second. */
    private static final Duration TIMEOUT_PER_KEY = Duration.ofMillis(1);

    /** The time after its hedge delay at which a read leaves the local disk without a budget for hedges. */
    private static final Duration MAX_HEDGE_WAIT = Duration.ofSeconds(2);

    /** Allows a loop 8,000 calls per second. See journal/active-set.md. */
    private static final Duration INTERVAL_PER_CALL = Duration.ofNanos(125_000);

    /** Only the reads of one loop share calls, so a loop receives this many before the next one is used. */
    private static final int TARGET_PEER_READS_PER_LOOP = 24;

    /** Added to the hedge delay of the local disk for each key, so that a large read is not taken for a slow one. */
    private static final Duration DISK_DELAY_PER_KEY = Duration.ofNanos(200_000);

    private static final Duration MAX_PEER_DISK_DELAY = Duration.ofMillis(30);

    private record PeerLoop(
            EventLoop loop, PeerRowReader reader, AtomicInteger readCount, ResumedReadQueue resumedReads) {}

    private final NodeContext context;
    private final LocalRowReader localReader;
    private final VersionFloors floors;
    private final Supplier<Duration> maxLag;
    private final Duration hedgeDelay;
    private final List<PeerLoop> peerLoops;
    private final DiskHedgeScheduler diskHedges;
    private final KeyFetcher keyFetcher;
    private final Counter peerReads;
    private final Counter dormantKeys;
    private final PeerReadPermits peerReadPermits;
    private final FetchedNetworkCache fetchedNetworks;

    RowCollector(
            NodeContext context,
            Cluster cluster,
            LocalRowReader localReader,
            VersionFloors floors,
            IntFunction<List<String>> peersByShard) {
        this.context = context;
        this.localReader = localReader;
        this.floors = floors;
        this.maxLag = context.liveConfig().followConfig(Timing::getMaxLag);
        this.hedgeDelay = context.config().getDuration("serving.hedge_delay");
        this.peerLoops = context.getModelLoops().stream()
                .map(loop -> new PeerLoop(
                        loop,
                        new PeerRowReader(
                                loop,
                                cluster,
                                peersByShard,
                                hedgeDelay,
                                PEER_TIMEOUT,
                                TIMEOUT_PER_KEY,
                                INTERVAL_PER_CALL),
                        new AtomicInteger(),
                        new ResumedReadQueue(loop, context::getNanos)))
                .toList();
        this.diskHedges = new DiskHedgeScheduler(context::getNanos);
        this.keyFetcher =
                new KeyFetcher(context.getModelLoops().getLast(), cluster, peersByShard, hedgeDelay, diskHedges);
        this.peerReadPermits = new PeerReadPermits(context, peerLoops.size());
        this.fetchedNetworks = new FetchedNetworkCache(context, cluster);
        this.dormantKeys = Counter.builder("tuvalu.serving.dormant.keys")
                .description("Dormant keys that a scorer, or a replica with a late disk, read from its peers")
                .register(context.metrics());
        this.peerReads = Counter.builder("tuvalu.serving.peer.reads")
                .description("Requests that needed rows from other nodes")
                .register(context.metrics());
    }

    /** Returns the timeout of a read of {@code keyCount} keys from one disk. */
    static Duration computeTimeout(int keyCount) {
        return PEER_TIMEOUT.plus(TIMEOUT_PER_KEY.multipliedBy(keyCount));
    }

    /** Performs a read that has begun, and returns the response that {@code buildResponse} makes of it. */
    <T> CompletableFuture<T> readRows(RowRead read, Supplier<T> buildResponse) {
        BitSet shards = read.getSelectedShards();
        for (int shard = shards.nextSetBit(0); shard >= 0; shard = shards.nextSetBit(shard + 1)) {
            long floor = floors.getFloor(shard);
            if (floor == VersionFloors.UNKNOWN) {
                return failedFuture(new TuvaluException(
                        ErrorCode.UNAVAILABLE,
                        "Node %s is starting and has not read the head of shard %d".formatted(context.name(), shard)));
            }
            read.setMinVersion(shard, floor);
        }
        var result = new CompletableFuture<T>();
        Runnable respond = () -> {
            for (int shard = shards.nextSetBit(0); shard >= 0; shard = shards.nextSetBit(shard + 1)) {
                floors.raiseFloor(shard, read.getVersion(shard));
            }
            result.complete(buildResponse.get());
        };
        PeerLoop selected = peerLoops.get(Math.floorMod(read.getStartNanos() >> 10, peerLoops.size()));
        if (!selected.resumedReads().tryAdmitRead(result)) {
            return result;
        }
        Runnable continueRead = () -> {
            if (read.isComplete()) {
                respond.run();
            } else {
                admitPeerRead(read, respond, result);
            }
        };
        localReader.awaitCopies(read, continuation -> selected.resumedReads().resumeRead(continuation, result), () -> {
            if (!tryReadLocally(read, selected.loop(), result, continueRead)) {
                result.completeExceptionally(DiskReads.createRefusal(context.name()));
            }
        });
        return result;
    }

    boolean isStale(RowRead read) {
        return read.getAgeNanos() > maxLag.get().toNanos();
    }

    /**
     * Reads the fresh local copies, and runs {@code continuation} on any thread. The shards stay pending if their disk is late
     * and the read may be hedged. Returns false instead if the disk is overloaded and it may not.
     */
    private boolean tryReadLocally(RowRead read, EventLoop loop, CompletableFuture<?> result, Runnable continuation) {
        DiskReads diskReads = localReader.readShards(read, /* allowLag= */ false);
        if (diskReads == null) {
            continuation.run();
            return true;
        }
        DiskHedgeScheduler.Hedge hedge = diskHedges.createHedge(diskReads.getKeyCount());
        boolean isStarted = diskReads.tryStartReads(() -> {
            hedge.finishRead(result.state() == Future.State.SUCCESS);
            diskReads.finishOnce(continuation);
        });
        if (isStarted) {
            Duration delay = hedgeDelay.plus(DISK_DELAY_PER_KEY.multipliedBy(diskReads.getKeyCount()));
            long deadlineNanos = context.getNanos() + delay.plus(MAX_HEDGE_WAIT).toNanos();
            hedge.scheduleStart(
                    loop,
                    delay,
                    () -> context.getNanos() - deadlineNanos >= 0,
                    () -> diskReads.abandonOnce(continuation));
        } else if (hedge.tryBypassDisk()) {
            // One slow disk is no overload while a peer supplies its keys.
            var _ = result.whenComplete((_, error) -> hedge.finishRead(error == null));
            diskReads.abandonOnce(continuation);
            return true;
        }
        return isStarted;
    }

    private void admitPeerRead(RowRead read, Runnable respond, CompletableFuture<?> result) {
        Semaphore permits = peerReadPermits.acquirePermit(read);
        if (permits == null) {
            result.completeExceptionally(new TuvaluException(
                    ErrorCode.OVERLOADED,
                    "Node %s has too many requests waiting for its peers".formatted(context.name())));
            return;
        }
        peerReads.increment();
        dormantKeys.increment(read.getDormantKeys().cardinality());
        if (read.getPendingShards().get(context.schema().getDenseShard())) {
            read.setCachedNetwork(fetchedNetworks.findEntry());
        }
        PeerLoop peers = selectPeerLoop();
        peers.readCount().incrementAndGet();
        readFromPeers(peers, read, cause -> {
            peers.readCount().decrementAndGet();
            permits.release();
            if (read.isComplete()) {
                localReader.getDormantRows().addRows(read);
                fetchedNetworks.addNetwork(read);
                respond.run();
            } else {
                result.completeExceptionally(createFailure(read, cause));
            }
        });
    }

    private PeerLoop selectPeerLoop() {
        PeerLoop selected = peerLoops.getFirst();
        for (PeerLoop candidate : peerLoops) {
            int selectedCount = selected.readCount().get();
            if (selectedCount >= TARGET_PEER_READS_PER_LOOP
                    && candidate.readCount().get() < selectedCount) {
                selected = candidate;
            }
        }
        return selected;
    }

    /** After the fresh peers, the local copies get a second attempt: with more time for their disk, or despite their lag. */
    private void readFromPeers(PeerLoop peers, RowRead read, Consumer<ErrorCode> finishRead) {
        boolean allowStale = read.getOptions().allowStale();
        callPeers(peers, read, allowStale ? Mode.FRESH_IF_HEALTHY : Mode.FRESH, finishRead, cause -> {
            Consumer<Boolean> continuation = isDiskOverloaded -> {
                Consumer<ErrorCode> finish =
                        error -> finishRead.accept(isDiskOverloaded ? ErrorCode.OVERLOADED : error);
                if (allowStale) {
                    callPeers(peers, read, Mode.ANY, finish, finish);
                } else {
                    finish.accept(cause);
                }
            };
            localReader.awaitFallbackCopies(
                    read, allowStale, peers.loop(), () -> readFallbackCopies(read, peers.loop(), continuation));
        });
    }

    /** Tells {@code continuation} whether the disk has refused the read or has exceeded its timeout. */
    private void readFallbackCopies(RowRead read, EventLoop loop, Consumer<Boolean> continuation) {
        DiskReads diskReads = localReader.readShards(read, read.getOptions().allowStale());
        if (diskReads != null
                && diskReads.tryStartReads(() -> diskReads.finishOnce(() -> continuation.accept(false)))) {
            loop.schedule(
                    computeTimeout(diskReads.getKeyCount()),
                    () -> diskReads.abandonOnce(() -> continuation.accept(true)));
        } else {
            continuation.accept(diskReads != null);
        }
    }

    /** Passes the peers' error, on the peer loop, to {@code finishRead} if the read is complete or its dormant keys were refused, and otherwise to {@code fallback}. */
    private void callPeers(
            PeerLoop peers, RowRead read, Mode mode, Consumer<ErrorCode> finishRead, Consumer<ErrorCode> fallback) {
        int dormantKeyCount = read.getDormantKeys().cardinality();
        // A large fetch would outlast the timeout of the calls that it shares with other reads.
        boolean isLarge = dormantKeyCount > ReadBatcher.MAX_BATCHED_KEYS;
        Duration diskDelay = isLarge ? TIMEOUT_PER_KEY.multipliedBy(dormantKeyCount) : estimatePeerDiskDelay(read);
        Consumer<Boolean> readWholeShards = isRefused -> peers.loop().execute(() -> {
            if (isRefused || read.isComplete()) {
                finishRead.accept(ErrorCode.OVERLOADED);
                return;
            }
            // A holder must supply the whole shard, at its own version.
            read.unpinShards();
            peers.reader()
                    .readShards(
                            read, mode, diskDelay, cause -> (read.isComplete() ? finishRead : fallback).accept(cause));
        });
        if (read.hasPendingDormantKeys() && !isLarge) {
            keyFetcher.fetchKeys(read, readWholeShards);
        } else {
            readWholeShards.accept(false);
        }
    }

    /** A peer whose disk is as slow as this node's is not late, and a hedge would repeat its page reads. A token's wait hides that time. */
    private Duration estimatePeerDiskDelay(RowRead read) {
        return read.getOptions().maxWait().isPositive()
                ? Duration.ZERO
                : Comparators.min(
                        Duration.ofNanos(context.getNanos() - read.getStartNanos())
                                .multipliedBy(2),
                        MAX_PEER_DISK_DELAY);
    }

    private TuvaluException createFailure(RowRead read, ErrorCode cause) {
        if (cause == ErrorCode.OVERLOADED) {
            return new TuvaluException(
                    cause, "The nodes that have the rows have too many reads waiting for them or for their disks");
        }
        int shard = read.getPendingShards().nextSetBit(0);
        if (!read.getOptions().allowStale() && (cause == ErrorCode.STALE || localReader.hasLaggingCopy(shard))) {
            return new TuvaluException(
                    ErrorCode.STALE,
                    "No reachable copy of shard %d is proved to be within serving.max_lag (%d ms); set allow_stale to read a lagging one"
                            .formatted(shard, maxLag.get().toMillis()));
        }
        return new TuvaluException(
                ErrorCode.UNAVAILABLE,
                "No reachable copy has shard %d at version %d or later".formatted(shard, floors.getFloor(shard)));
    }
}
