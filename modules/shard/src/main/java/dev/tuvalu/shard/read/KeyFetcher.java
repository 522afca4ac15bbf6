package dev.tuvalu.shard.read;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Multiset;
import com.google.protobuf.UnsafeByteOperations;
import dev.tuvalu.api.ErrorCode;
import dev.tuvalu.api.TuvaluException;
import dev.tuvalu.api.v1.RowKeys;
import dev.tuvalu.core.cluster.Cluster;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.proto.Member;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.shard.PeerPenalties;
import dev.tuvalu.shard.ShardMethods;
import dev.tuvalu.shard.proto.ReadKeysRequest;
import dev.tuvalu.shard.proto.ReadKeysResponse;
import dev.tuvalu.shard.proto.ReadKeysResponse.Outcome;
import java.nio.ByteOrder;
import java.nio.ShortBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/**
 * Reads dormant keys from the holders, in rounds of one call per holder: a scorer's, and those for which a replica's own disk is late.
 *
 * <p>A holder's cost is mostly that of its calls, so more load must not cause more calls. Rounds are therefore spaced by the number of
 * calls that they and the other scorers' rounds make, and a holder with eight open calls is skipped, which lengthens a busy holder's rounds.
 * The holders' refusals shrink the number of keys that may be open, beyond which requests are refused before they cost a holder anything.
 *
 * <p>Confined to its loop, except for {@link #fetchKeys}.
 */
final class KeyFetcher {
    /** Allows a scorer 1,600 calls per second. See journal/dormant-rows.md. */
    private static final long NANOS_PER_CALL = 625_000;

    /** Allows a holder 4,000 calls per second. */
    private static final long NANOS_PER_SCORER = 250_000;

    /** Also a call's timeout, which outlasts a full disk queue. Keys avoid a paused holder for as long as its calls are open. */
    private static final Duration PENALTY_DURATION = Duration.ofSeconds(1);

    private static final int MAX_OPEN_CALLS_PER_HOLDER = 8;
    private static final int MAX_ATTEMPTS_PER_KEY = 4;
    private static final int MIN_KEY_LIMIT = 128;
    private static final int MAX_KEY_LIMIT = 1 << 15;
    private static final int KEY_LIMIT_GROWTH_PER_ROUND = 4;

    private final EventLoop loop;
    private final Cluster cluster;
    private final IntFunction<List<String>> holdersByShard;
    private final Duration hedgeDelay;
    private final PeerPenalties penalties;
    private final DiskHedgeScheduler hedges;
    private final Multiset<String> openCalls = HashMultiset.create();
    private final AtomicInteger openKeyCount = new AtomicInteger();
    private final Queue<Fetch> arrivedFetches = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean isRoundScheduled = new AtomicBoolean();
    private List<KeyRead> queuedKeys = new ArrayList<>();
    private volatile int keyLimit = MAX_KEY_LIMIT;
    private volatile long nextRoundNanos;
    private volatile long scorerCount;
    private boolean wasRefused;

    KeyFetcher(
            EventLoop loop,
            Cluster cluster,
            IntFunction<List<String>> holdersByShard,
            Duration hedgeDelay,
            DiskHedgeScheduler hedges) {
        this.loop = loop;
        this.cluster = cluster;
        this.holdersByShard = holdersByShard;
        this.hedgeDelay = hedgeDelay;
        this.penalties = new PeerPenalties(loop::getNanos, PENALTY_DURATION);
        this.hedges = hedges;
        this.nextRoundNanos = loop.getNanos();
        cluster.addListener(() -> scorerCount = cluster.getView().getPlacement().getMembersList().stream()
                .filter(Member::getScorer)
                .count());
    }

    /**
     * Resolves each pinned shard of {@code read} whose keys the holders supply, and then calls {@code onFinished} on any thread. Its
     * argument tells whether the read was refused because of an overload.
     */
    void fetchKeys(RowRead read, Consumer<Boolean> onFinished) {
        if (openKeyCount.get() >= keyLimit) {
            onFinished.accept(true);
            return;
        }
        var fetch = new Fetch(read, onFinished);
        openKeyCount.addAndGet(fetch.keys.size());
        arrivedFetches.add(fetch);
        scheduleRound();
    }

    private void scheduleRound() {
        if (isRoundScheduled.compareAndSet(false, true)) {
            loop.scheduleAt(nextRoundNanos, this::sendRound);
        }
    }

    private void sendRound() {
        List<KeyRead> keys = queuedKeys;
        queuedKeys = new ArrayList<>();
        for (Fetch fetch = arrivedFetches.poll(); fetch != null; fetch = arrivedFetches.poll()) {
            keys.addAll(fetch.keys);
        }
        Map<Integer, Optional<String>> firstHolders = new HashMap<>();
        Map<String, List<KeyRead>> keysByHolder = new LinkedHashMap<>();
        for (KeyRead key : keys) {
            Optional<String> holder = key.calledHolders.isEmpty()
                    ? firstHolders.computeIfAbsent(key.shard, _ -> selectHolder(key))
                    : selectHolder(key);
            if (key.isFinished || holder.isEmpty()) {
                key.endAttempt();
            } else if (openCalls.count(holder.get()) >= MAX_OPEN_CALLS_PER_HOLDER) {
                queuedKeys.add(key);
            } else {
                keysByHolder
                        .computeIfAbsent(holder.get(), _ -> new ArrayList<>())
                        .add(key);
            }
        }
        long scorersPerHolder =
                scorerCount / Math.max(1, holdersByShard.apply(0).size());
        nextRoundNanos = loop.getNanos()
                + Math.max(Math.max(1, keysByHolder.size()) * NANOS_PER_CALL, scorersPerHolder * NANOS_PER_SCORER);
        keysByHolder.forEach((holder, holderKeys) -> new Call(holder, holderKeys).sendRequest());
        updateKeyLimit();
        isRoundScheduled.set(false);
        if (!arrivedFetches.isEmpty()) {
            scheduleRound();
        }
    }

    private void updateKeyLimit() {
        int nextLimit =
                wasRefused ? Math.min(keyLimit, openKeyCount.get()) * 3 / 4 : keyLimit + KEY_LIMIT_GROWTH_PER_ROUND;
        keyLimit = Math.clamp(nextLimit, MIN_KEY_LIMIT, MAX_KEY_LIMIT);
        wasRefused = false;
    }

    private Optional<String> selectHolder(KeyRead key) {
        List<String> holders = new ArrayList<>(
                key.calledHolders.size() == MAX_ATTEMPTS_PER_KEY ? List.of() : holdersByShard.apply(key.shard));
        holders.removeAll(key.calledHolders);
        return Optional.ofNullable(penalties.selectPeer(holders));
    }

    /** The dormant keys of one read. */
    private final class Fetch {
        final RowRead read;
        final Consumer<Boolean> onFinished;
        final List<KeyRead> keys = new ArrayList<>();
        final BitSet suppliedShards = new BitSet();
        int finishedCount;
        boolean isRefused;

        Fetch(RowRead read, Consumer<Boolean> onFinished) {
            this.read = read;
            this.onFinished = onFinished;
            BitSet indexes = read.getDormantKeys();
            for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
                int shard = read.getKeyShard(index);
                if (read.getPendingShards().get(shard)) {
                    keys.add(new KeyRead(this, index, shard));
                    suppliedShards.set(shard);
                }
            }
        }

        void finishKey(KeyRead key) {
            key.isFinished = true;
            if (++finishedCount == keys.size()) {
                openKeyCount.addAndGet(-keys.size());
                suppliedShards.stream().forEach(read::resolvePinnedShard);
                onFinished.accept(isRefused);
            }
        }
    }

    /** One key, whose read must not be touched once the key is finished. */
    private static final class KeyRead {
        final Fetch fetch;
        final int index;
        final int shard;
        List<String> calledHolders = List.of();

        /** The attempts that are queued or sent. */
        int attemptCount = 1;

        boolean isRefused;
        boolean isFinished;

        KeyRead(Fetch fetch, int index, int shard) {
            this.fetch = fetch;
            this.index = index;
            this.shard = shard;
        }

        void endAttempt() {
            if (--attemptCount == 0 && !isFinished) {
                fetch.suppliedShards.clear(shard);
                fetch.isRefused |= isRefused;
                fetch.finishKey(this);
            }
        }
    }

    private final class Call {
        private final String holder;
        private final List<KeyRead> keys;
        private final DiskHedgeScheduler.Hedge hedge;
        private boolean hasNextAttempt;

        Call(String holder, List<KeyRead> keys) {
            this.holder = holder;
            this.keys = keys;
            this.hedge = hedges.createHedge(keys.size());
        }

        void sendRequest() {
            var request = ReadKeysRequest.newBuilder();
            var encodedKeys = RowKeys.newBuilder();
            var features = new byte[keys.size()];
            for (int position = 0; position < features.length; position++) {
                KeyRead key = keys.get(position);
                RowRead read = key.fetch.read;
                features[position] = (byte) read.getKeys().getFeature(key.index);
                encodedKeys.addIds(read.getKeys().getId(key.index));
                request.addMinVersions(read.getUnchangedSinceVersion(key.shard))
                        .addMaxVersions(read.getPinnedVersion(key.shard));
            }
            request.setKeys(encodedKeys.setFeatures(UnsafeByteOperations.unsafeWrap(features)));
            openCalls.add(holder);
            hedge.scheduleStart(loop, hedgeDelay, () -> cluster.getView().isSlow(holder), this::hedgeCall);
            loop.onComplete(
                    cluster.call(holder, ShardMethods.READ_KEYS, request.build(), PENALTY_DURATION),
                    this::handleResponse,
                    this::handleFailure);
        }

        /** Later keys avoid the holder until it responds, so a paused holder needs few hedges. */
        private void hedgeCall() {
            penalties.penalizePeer(holder);
            queueNextAttempt();
            scheduleQueuedKeys();
        }

        private void handleResponse(ReadKeysResponse response) {
            finishHedgedRead();
            ShortBuffer weights = response.getWeights()
                    .asReadOnlyByteBuffer()
                    .order(ByteOrder.LITTLE_ENDIAN)
                    .asShortBuffer();
            boolean isSupplied = true;
            for (int position = 0; position < keys.size(); position++) {
                KeyRead key = keys.get(position);
                byte outcome = response.getOutcomes().byteAt(position);
                isSupplied &= outcome != Outcome.NOT_SUPPLIED_VALUE;
                if (outcome != Outcome.NOT_SUPPLIED_VALUE && !key.isFinished) {
                    RowBatch rows = key.fetch.read.getRows();
                    int rowLength = rows.getRowLength();
                    rows.getPresence()[key.index] = outcome == Outcome.PRESENT_VALUE;
                    weights.get(position * rowLength, rows.getWeights(), key.index * rowLength, rowLength);
                    key.fetch.finishKey(key);
                }
            }
            finishCall(isSupplied);
        }

        private void handleFailure(Throwable error) {
            finishHedgedRead();
            if (error instanceof TuvaluException failure && failure.getCode() == ErrorCode.OVERLOADED) {
                // One slow disk is no overload while another copy supplies its keys.
                wasRefused |= keys.stream()
                        .anyMatch(key -> !key.calledHolders.isEmpty()
                                || holdersByShard.apply(key.shard).size() == 1);
                keys.forEach(key -> key.isRefused = true);
            }
            finishCall(false);
        }

        /** Only a supplied key finishes while one of its attempts is open. */
        private void finishHedgedRead() {
            hedge.finishRead(keys.stream().allMatch(key -> key.isFinished));
        }

        private void finishCall(boolean isSupplied) {
            openCalls.remove(holder);
            if (isSupplied) {
                penalties.clearPenalty(holder);
            } else {
                penalties.penalizePeer(holder);
                queueNextAttempt();
            }
            keys.forEach(KeyRead::endAttempt);
            scheduleQueuedKeys();
        }

        private void queueNextAttempt() {
            for (KeyRead key : keys) {
                if (!hasNextAttempt && !key.isFinished) {
                    key.calledHolders = ImmutableList.<String>builder()
                            .addAll(key.calledHolders)
                            .add(holder)
                            .build();
                    key.attemptCount++;
                    queuedKeys.add(key);
                }
            }
            hasNextAttempt = true;
        }

        private void scheduleQueuedKeys() {
            if (!queuedKeys.isEmpty()) {
                scheduleRound();
            }
        }
    }
}
