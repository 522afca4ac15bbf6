package dev.tuvalu.shard.read;

import dev.tuvalu.api.Token;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.UndoneRanges;
import dev.tuvalu.core.runtime.EventLoop;
import dev.tuvalu.core.runtime.NodeContext;
import dev.tuvalu.shard.ShardCopy;
import dev.tuvalu.shard.ShardReadView;
import dev.tuvalu.shard.ShardStore;
import dev.tuvalu.table.RowReader;
import dev.tuvalu.table.ShardTable;
import dev.tuvalu.table.dormant.DormantRead;
import dev.tuvalu.table.dormant.DormantTier;
import dev.tuvalu.table.skip.DemotionStore;
import java.time.Duration;
import java.util.BitSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the pending shards of a {@link RowRead} from this node's copies, where they qualify. Thread-safe. */
public final class LocalRowReader {
    /**
     * A fresh copy that is just below a minimum version is about to reach it; waiting is cheaper than calling a peer.
     */
    static final Duration MAX_VERSION_WAIT = Duration.ofMillis(15);

    private static final int MAX_WAITING_READS = 4096;

    /** Such a read also holds one of the permits of {@link RowCollector}, so this leaves half of them to other reads. */
    private static final int MAX_WAITING_FALLBACK_READS = PeerReadPermits.MAX_WAITING_PEER_READS / 2;

    /** One thread's reusable buffers. */
    private static final class Scratch {
        final RowReader reader = new RowReader();
        final @Nullable ShardTable[] tables;
        final long[] versions;
        final long[] ageNanos;
        final boolean[] reflectsToken;

        Scratch(int shardCount) {
            tables = new ShardTable[shardCount];
            versions = new long[shardCount];
            ageNanos = new long[shardCount];
            reflectsToken = new boolean[shardCount];
        }
    }

    private final NodeContext context;
    private final ShardStore store;
    private final IntFunction<FreshnessProof> proofs;
    private final Supplier<Duration> maxLag;
    private final DormantRowCache dormantRows = new DormantRowCache();
    private final AtomicInteger waitingReadCount = new AtomicInteger();

    @SuppressWarnings("ThreadLocalUsage") // The buffers depend on this node's schema.
    private final ThreadLocal<Scratch> scratches;

    public LocalRowReader(
            NodeContext context, ShardStore store, IntFunction<FreshnessProof> proofs, Supplier<Duration> maxLag) {
        this.context = context;
        this.store = store;
        this.proofs = proofs;
        this.maxLag = maxLag;
        this.scratches =
                ThreadLocal.withInitial(() -> new Scratch(context.schema().shardCount()));
    }

    /**
     * Runs {@code continuation} once the fresh local copies have reached the read's token and minimum versions or the
     * wait has expired: on the calling thread when there is nothing to wait for, and on {@code loop} otherwise. When
     * too many reads are waiting already, the read does not wait for its token.
     */
    public void awaitCopies(RowRead read, Executor loop, Runnable continuation) {
        if (waitingReadCount.get() >= MAX_WAITING_READS) {
            read.endTokenWait();
        }
        CompletableFuture<Boolean> wait = findWait(read, /* allowLag= */ false);
        if (wait == null) {
            continuation.run();
        } else {
            waitingReadCount.incrementAndGet();
            continueAfter(wait, read, /* allowLag= */ false, loop, continuation);
        }
    }

    /**
     * Like {@link #awaitCopies}, for a read that no fresh copy has supplied. With {@code allowLag}, it also waits for the token on
     * lagging copies. It never fails a read: when too many are waiting, it does not wait.
     */
    void awaitFallbackCopies(RowRead read, boolean allowLag, EventLoop loop, Runnable continuation) {
        CompletableFuture<Boolean> wait =
                waitingReadCount.get() < MAX_WAITING_FALLBACK_READS ? findWait(read, allowLag) : null;
        if (wait == null) {
            continuation.run();
        } else {
            waitingReadCount.incrementAndGet();
            continueAfter(wait, read, allowLag, loop, continuation);
        }
    }

    /** Reads each pending shard whose copy is complete, at its minimum version and, unless {@code allowLag}, fresh. Returns the part that needs the disk, or null. */
    @Nullable
    DiskReads readShards(RowRead read, boolean allowLag) {
        Scratch scratch = scratches.get();
        long nowNanos = context.getNanos();
        BitSet pending = read.getPendingShards();
        boolean hasTables = false;
        for (int shard = pending.nextSetBit(0); shard >= 0; shard = pending.nextSetBit(shard + 1)) {
            FreshnessProof proof = proofs.apply(shard);
            ShardReadView readView = store.findReadView(shard);
            if (readView == null
                    || readView.version() < Math.max(proof.version(), read.getMinVersion(shard))
                    || (!allowLag && isLagging(proof, nowNanos))) {
                continue;
            }
            long ageNanos = nowNanos - proof.ageProvedNanos();
            Token token = read.getOptions().minToken();
            boolean reflectsToken = readView.reflectsToken(token, nowNanos)
                    && !UndoneRanges.containsToken(readView.undoneRanges(), token);
            if (readView.table() == null) {
                read.setNetwork(readView.network(), readView.encodedNetwork());
                read.resolveShard(shard, readView.version(), ageNanos, reflectsToken);
            } else {
                scratch.tables[shard] = readView.table();
                scratch.ageNanos[shard] = ageNanos;
                scratch.reflectsToken[shard] = reflectsToken;
                hasTables = true;
            }
        }
        return hasTables ? readTables(read, scratch) : null;
    }

    /** Returns whether the node has a complete copy of the shard that is not used because of its lag. */
    public boolean hasLaggingCopy(int shard) {
        return store.findReadView(shard) != null && isLagging(proofs.apply(shard), context.getNanos());
    }

    ShardStore getStore() {
        return store;
    }

    DormantRowCache getDormantRows() {
        return dormantRows;
    }

    private @Nullable DiskReads readTables(RowRead read, Scratch scratch) {
        int userShard = read.findUserShard();
        ShardTable userTable = userShard < 0 ? null : scratch.tables[userShard];
        DemotionStore.Read demotionRead = userTable == null
                ? null
                : userTable.getSkipStore().getDemotions().startRead();
        scratch.reader.readRows(
                scratch.tables,
                read.getKeys(),
                read.getRows(),
                scratch.versions,
                read.getOptions().withEventCounts());
        if (demotionRead != null && scratch.versions[userShard] >= 0) {
            long[] demotions = demotionRead.findDemotions(read.getUserHash(), scratch.versions[userShard]);
            if (demotions == null) {
                scratch.versions[userShard] = ShardTable.NO_VERSION;
            } else {
                read.setDemotions(demotions);
            }
        }
        DiskReads diskReads = findDiskRows(read, scratch);
        boolean hasDormantRows = false;
        for (int shard = 0; shard < scratch.tables.length; shard++) {
            ShardTable table = scratch.tables[shard];
            // A negative version means that the table was closed, or has replaced the dormant rows of that version.
            if (table == null || scratch.versions[shard] < 0) {
                scratch.tables[shard] = null;
            } else if (table.hasDormantRows()) {
                hasDormantRows = true;
            } else if (diskReads != null && diskReads.isWaiting(shard)) {
                read.pinShard(shard, scratch.versions[shard], scratch.ageNanos[shard], scratch.reflectsToken[shard]);
                scratch.tables[shard] = null;
            } else {
                resolveShard(read, scratch, shard);
            }
        }
        if (hasDormantRows) {
            findDormantKeys(read, scratch);
        }
        return diskReads;
    }

    /** Looks up the keys that are not in memory among the dormant rows, at the versions at which the memory was read. */
    private static @Nullable DiskReads findDiskRows(RowRead read, Scratch scratch) {
        boolean hasUsedDisk = false;
        for (ShardTable table : scratch.tables) {
            hasUsedDisk |= table != null && table.hasUsedDisk() && table.getDormantTier() != null;
        }
        DiskReads diskReads = null;
        boolean[] presence = read.getRows().getPresence();
        KeyBatch keys = read.getKeys();
        for (int index = 0; hasUsedDisk && index < keys.getSize(); index++) {
            int shard = read.getKeyShard(index);
            ShardTable table = presence[index] || scratch.versions[shard] < 0 ? null : scratch.tables[shard];
            DormantTier tier = table == null ? null : table.getDormantTier();
            if (tier == null) {
                continue;
            }
            DormantRead lookup = tier.findRow(keys.getHash(index), keys.getFeature(index), scratch.versions[shard]);
            if (lookup.needsDisk()) {
                diskReads = diskReads == null ? new DiskReads(read, tier.getDisk()) : diskReads;
                diskReads.addKey(index, lookup);
            } else if (!DiskReads.copyRow(lookup, read.getRows(), index)) {
                scratch.versions[shard] = ShardTable.NO_VERSION;
            }
        }
        return diskReads;
    }

    /** Resolves the shards of the remaining tables, or pins those that have a key that is neither active nor cached. */
    private void findDormantKeys(RowRead read, Scratch scratch) {
        boolean[] presence = read.getRows().getPresence();
        for (int index = 0; index < read.getKeys().getSize(); index++) {
            int shard = read.getKeyShard(index);
            ShardTable table = presence[index] ? null : scratch.tables[shard];
            if (table == null) {
                continue;
            }
            long version = scratch.versions[shard];
            long unchangedSince = table.findUnchangedSince(read.getKeys().getHash(index), version);
            if (!dormantRows.tryReadRow(read, index, unchangedSince, version)) {
                if (!read.isPinned(shard)) {
                    read.pinShard(shard, version, scratch.ageNanos[shard], scratch.reflectsToken[shard]);
                }
                read.addDormantKey(index, unchangedSince);
            }
        }
        for (int shard = 0; shard < scratch.tables.length; shard++) {
            if (scratch.tables[shard] != null && !read.isPinned(shard)) {
                resolveShard(read, scratch, shard);
            }
            scratch.tables[shard] = null;
        }
    }

    private static void resolveShard(RowRead read, Scratch scratch, int shard) {
        read.resolveShard(shard, scratch.versions[shard], scratch.ageNanos[shard], scratch.reflectsToken[shard]);
        scratch.tables[shard] = null;
    }

    /** Each hand-over between threads costs milliseconds on a busy machine, so only the continuation moves to {@code loop}. */
    private void continueAfter(
            CompletableFuture<Boolean> wait, RowRead read, boolean allowLag, Executor loop, Runnable continuation) {
        var _ = wait.thenRun(() -> {
            CompletableFuture<Boolean> next = findWait(read, allowLag);
            if (next == null) {
                waitingReadCount.decrementAndGet();
                loop.execute(continuation);
            } else {
                continueAfter(next, read, allowLag, loop, continuation);
            }
        });
    }

    /** Starts waiting for the first copy that is behind the read and, unless {@code allowLag}, fresh; returns null when no wait is left. */
    private @Nullable CompletableFuture<Boolean> findWait(RowRead read, boolean allowLag) {
        long nowNanos = context.getNanos();
        Token token = read.getOptions().minToken();
        BitSet pending = read.getPendingShards();
        for (int shard = pending.nextSetBit(0); shard >= 0; shard = pending.nextSetBit(shard + 1)) {
            ShardCopy copy = store.findCopy(shard);
            ShardReadView readView = copy == null ? null : copy.getReadView();
            if (copy == null || readView == null) {
                continue;
            }
            long minVersion = read.getMinVersion(shard);
            boolean reflectsToken = readView.reflectsToken(token, nowNanos);
            boolean hasMinVersion = readView.version() >= minVersion;
            boolean isEligible = (allowLag && hasMinVersion) || !isLagging(proofs.apply(shard), nowNanos);
            if ((reflectsToken && hasMinVersion) || !isEligible) {
                continue;
            }
            if (!hasMinVersion) {
                copy.recordVersionDemand();
            }
            Duration tokenWait = read.getRemainingWait(read.getOptions().maxWait(), nowNanos);
            if (!reflectsToken && tokenWait.isPositive()) {
                return copy.awaitReadView(next -> next.reflectsToken(token, context.getNanos()), tokenWait);
            }
            Duration versionWait = read.getRemainingWait(MAX_VERSION_WAIT, nowNanos);
            if (!hasMinVersion && versionWait.isPositive()) {
                return copy.awaitReadView(next -> next.version() >= minVersion, versionWait);
            }
        }
        return null;
    }

    private boolean isLagging(FreshnessProof proof, long nowNanos) {
        return nowNanos - proof.lagProvedNanos() > maxLag.get().toNanos();
    }
}
