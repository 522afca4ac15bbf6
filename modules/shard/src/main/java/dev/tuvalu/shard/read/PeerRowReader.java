package dev.tuvalu.shard.read;

import com.google.common.collect.Comparators;
import com.google.common.collect.ImmutableList;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.cluster.ClusterView;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.shard.PeerPenalties;
import dev.tuvalu.shard.proto.ReadRowsResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads the pending shards of a {@link RowRead} from other nodes, with one call per peer, which it shares with other reads.
 *
 * <p>When a call fails or outlasts the hedge delay, its shards are requested from their next peers as well, and the
 * first response supplies each shard. Peers that failed recently or lost to a hedge are tried last. While a call is
 * open to a peer that the placement marks as slow or omits, the other peers are called repeatedly. Confined to its loop.
 */
public final class PeerRowReader {
    private static final int MAX_ATTEMPTS_PER_SHARD = 4;

    /** A paused peer looks like one that waits for a token, but a token is normally reflected within this time. */
    private static final Duration MAX_UNHEDGED_WAIT = Duration.ofMillis(500);

    private static final Duration RETRY_INTERVAL = Duration.ofMillis(25);

    /** The peers that a read may call, and the copies that it accepts. */
    public enum Mode {
        /** Fresh copies, on any peer. */
        FRESH,
        /** Fresh copies, on ready peers that have not failed recently; for a read that has a fallback. */
        FRESH_IF_HEALTHY,
        /** Lagging copies too. */
        ANY
    }

    private final EventLoop loop;
    private final Cluster cluster;
    private final IntFunction<List<String>> peersByShard;
    private final Duration hedgeDelay;
    private final ReadBatcher batcher;
    private final PeerPenalties penalties;
    private final HedgeScheduler hedges;

    /**
     * Creates a reader.
     *
     * @param peersByShard lists the holders of a shard, the preferred one first
     * @param timeoutPerKey extends {@code callTimeout} for each key of a large read, unless the peer fails
     * @param intervalPerCall the shortest mean time between calls; with zero, no read waits for others
     */
    public PeerRowReader(
            EventLoop loop,
            Cluster cluster,
            IntFunction<List<String>> peersByShard,
            Duration hedgeDelay,
            Duration callTimeout,
            Duration timeoutPerKey,
            Duration intervalPerCall) {
        this.loop = loop;
        this.cluster = cluster;
        this.peersByShard = peersByShard;
        this.hedgeDelay = hedgeDelay;
        this.batcher = new ReadBatcher(loop, cluster, callTimeout, timeoutPerKey, intervalPerCall);
        this.penalties = new PeerPenalties(loop::getNanos, Duration.ofSeconds(1));
        this.hedges = new HedgeScheduler(loop, cluster);
    }

    /**
     * Calls {@code onFinished} once, when no shard is pending or no peer is left to call. Its argument is the error of an
     * incomplete read: {@code OVERLOADED} if a peer was, else {@code STALE} if a copy lags. The read is not touched afterwards.
     */
    public void readShards(RowRead read, Mode mode, Consumer<ErrorCode> onFinished) {
        readShards(read, mode, Duration.ZERO, onFinished);
    }

    /** Adds {@code diskDelay} to the hedge delay, for a read that is known to occupy a peer's disk for that long. */
    void readShards(RowRead read, Mode mode, Duration diskDelay, Consumer<ErrorCode> onFinished) {
        var operation = new Operation(read, mode, diskDelay, onFinished);
        operation.requestShards(read.getPendingShards(), List.of());
        operation.finishIfDone();
    }

    private final class Operation {
        private final RowRead read;
        private final Mode mode;
        private final Duration diskDelay;
        private final Consumer<ErrorCode> onFinished;
        private final List<Call> openCalls = new ArrayList<>();
        private EventLoop.@Nullable Timer retryTimer;
        private ErrorCode cause = ErrorCode.UNAVAILABLE;
        private boolean finished;

        Operation(RowRead read, Mode mode, Duration diskDelay, Consumer<ErrorCode> onFinished) {
            this.read = read;
            this.mode = mode;
            this.diskDelay = diskDelay;
            this.onFinished = onFinished;
        }

        void requestShards(BitSet shards, List<String> calledPeers) {
            if (finished || calledPeers.size() >= MAX_ATTEMPTS_PER_SHARD) {
                return;
            }
            var shardsByPeer = new LinkedHashMap<String, BitSet>();
            for (int shard = shards.nextSetBit(0); shard >= 0; shard = shards.nextSetBit(shard + 1)) {
                String peer = read.getPendingShards().get(shard) ? selectPeer(shard, calledPeers) : null;
                if (peer != null) {
                    shardsByPeer.computeIfAbsent(peer, name -> new BitSet()).set(shard);
                }
            }
            shardsByPeer.forEach((peer, peerShards) -> new Call(peer, peerShards, calledPeers).sendRequest());
        }

        void finishIfDone() {
            if (!finished && (openCalls.isEmpty() || read.isComplete())) {
                finished = true;
                for (Call call : openCalls) {
                    call.hedgeTimer.cancel();
                    if (call.isLate) {
                        // Later reads avoid the peer until it responds, so a paused peer needs few hedges.
                        penalties.penalizePeer(call.peer);
                    }
                }
                if (retryTimer != null) {
                    retryTimer.cancel();
                }
                onFinished.accept(cause);
            }
        }

        private void scheduleRetry() {
            if (!finished && retryTimer == null) {
                retryTimer = loop.schedule(RETRY_INTERVAL, this::bypassFailedPeers);
            }
        }

        /** A standby refuses a read until it has its failed owner's last steps, which it gets during the takeover. */
        private void bypassFailedPeers() {
            ClusterView view = cluster.getView();
            var shards = (BitSet) read.getPendingShards().clone();
            var failedPeers = new LinkedHashSet<String>();
            for (Call call : openCalls) {
                if (ReadBatcher.hasFailed(view, call.peer)) {
                    failedPeers.add(call.peer);
                } else {
                    shards.andNot(call.shards);
                }
            }
            if (!failedPeers.isEmpty()) {
                requestShards(shards, List.copyOf(failedPeers));
            }
            retryTimer = null;
            scheduleRetry();
        }

        private @Nullable String selectPeer(int shard, List<String> calledPeers) {
            List<String> peers = peersByShard.apply(shard);
            if (!calledPeers.isEmpty() || mode == Mode.FRESH_IF_HEALTHY) {
                peers = peers.stream()
                        .filter(peer ->
                                !calledPeers.contains(peer) && (mode != Mode.FRESH_IF_HEALTHY || isHealthy(peer)))
                        .toList();
            }
            return penalties.selectPeer(peers);
        }

        private boolean isHealthy(String peer) {
            Member member = cluster.getView().findMember(peer);
            return member != null && member.getReady() && !penalties.isPenalized(peer);
        }

        /** The request for some shards to one peer. */
        private final class Call {
            private final String peer;
            private final BitSet shards;
            private final List<String> calledPeers;
            private EventLoop.Timer hedgeTimer = () -> {};
            private boolean hasNextAttempt;
            private boolean isLate;

            Call(String peer, BitSet shards, List<String> calledPeers) {
                this.peer = peer;
                this.shards = shards;
                this.calledPeers = calledPeers;
            }

            void sendRequest() {
                Duration maxWait = read.getOptions().maxWait();
                Duration wait = read.getRemainingWait(maxWait, loop.getNanos());
                int[] keyIndexes = ReadRowsCodec.selectKeys(read, shards);
                Duration sendDelay = batcher.sendRead(
                        peer,
                        ReadRowsCodec.encodeRequest(read, shards, keyIndexes, wait, mode == Mode.ANY),
                        read.getKeys().getSize(),
                        response -> handleResponse(response, keyIndexes),
                        this::handleFailure);
                Duration unhedgedWait = Comparators.min(wait, MAX_UNHEDGED_WAIT);
                hedgeTimer = hedges.scheduleHedge(
                        peer, sendDelay.plus(unhedgedWait).plus(hedgeDelay).plus(diskDelay), () -> {
                            isLate = unhedgedWait.equals(wait);
                            callNextPeers();
                        });
                openCalls.add(this);
            }

            private void handleResponse(ReadRowsResponse response, int[] keyIndexes) {
                if (!finished) {
                    ReadRowsCodec.decodeResponse(response, read, shards, keyIndexes);
                }
                if (response.getHasLaggingCopy() && cause != ErrorCode.OVERLOADED) {
                    cause = ErrorCode.STALE;
                }
                finishCall(!response.getVersionsList().contains(ReadRowsCodec.NOT_SUPPLIED));
            }

            private void handleFailure(Throwable error) {
                if (error instanceof TuvaluException failure && failure.getCode() == ErrorCode.OVERLOADED) {
                    cause = ErrorCode.OVERLOADED;
                    // One slow disk is no overload while another copy supplies its shards.
                    if (!calledPeers.isEmpty()) {
                        hedges.recordOverload();
                    }
                }
                finishCall(false);
            }

            private void finishCall(boolean isSupplied) {
                hedgeTimer.cancel();
                openCalls.remove(this);
                if (isSupplied) {
                    penalties.clearPenalty(peer);
                } else {
                    penalties.penalizePeer(peer);
                    callNextPeers();
                }
                finishIfDone();
            }

            private void callNextPeers() {
                if (!hasNextAttempt) {
                    hasNextAttempt = true;
                    scheduleRetry();
                    requestShards(
                            shards,
                            ImmutableList.<String>builder()
                                    .addAll(calledPeers)
                                    .add(peer)
                                    .build());
                }
            }
        }
    }
}
