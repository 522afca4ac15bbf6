package dev.tuvalu.shard.read;

import com.google.protobuf.ByteString;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.ModelSettings;
import dev.tuvalu.model.dense.DenseNetwork;
import dev.tuvalu.model.row.RowIndexes;
import dev.tuvalu.model.row.RowQuantizer;
import dev.tuvalu.table.skip.DemotionStore;
import java.time.Duration;
import java.util.Arrays;
import java.util.BitSet;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One read of rows from several shards, each at one version: the query, its progress and its result. A shard is pending
 * until one copy, local or remote, has supplied all of its rows. Reusable; used by one thread at a time.
 *
 * <p>A pending shard is <em>pinned</em> once its rows in local memory are read: its version, age and token are then those of
 * the local copy, and only its <em>dormant</em> keys remain to be read.
 */
public final class RowRead {
    private static final long NOT_PINNED = Long.MAX_VALUE;

    private final Schema schema;
    private final int shardCount;
    private final KeyBatch keys;
    private final RowBatch rows;
    private final RowIndexes rowIndexes;
    private final RowQuantizer quantizer;
    private final BitSet selectedShards = new BitSet();
    private final BitSet pendingShards = new BitSet();
    private final long[] minVersions;
    private final long[] versions;
    private final long[] pinnedVersions;

    /** For each pinned shard, the lowest version at which its dormant keys have the values of the pinned version. */
    private final long[] unchangedSinceVersions;

    private final BitSet dormantKeys = new BitSet();
    private int[] keyShards = new int[0];
    private ReadOptions options = ReadOptions.DEFAULT;
    private OptionalLong userHash = OptionalLong.empty();
    private long[] demotions = DemotionStore.NO_DEMOTIONS;
    private long startNanos;
    private long ageNanos;
    private boolean tokenReflected;
    private @Nullable DenseNetwork network;
    private ByteString encodedNetwork = ByteString.EMPTY;
    private FetchedNetworkCache.@Nullable Entry cachedNetwork;

    public RowRead(Schema schema) {
        this(schema, new KeyBatch(), new RowBatch(schema));
    }

    public RowRead(Schema schema, KeyBatch keys, RowBatch rows) {
        this.schema = schema;
        this.shardCount = schema.shardCount();
        this.keys = keys;
        this.rows = rows;
        this.rowIndexes = new RowIndexes(schema.getFeatureCount(), 0);
        this.quantizer = new RowQuantizer(schema);
        this.minVersions = new long[shardCount + 1];
        this.versions = new long[shardCount + 1];
        this.pinnedVersions = new long[shardCount + 1];
        this.unchangedSinceVersions = new long[shardCount + 1];
    }

    /** Starts a read of the current keys: each of their shards becomes pending, with no minimum version. */
    public void begin(ReadOptions newOptions, boolean withDenseNetwork, long nowNanos) {
        int keyCount = keys.getSize();
        rows.reserveRows(keyCount);
        if (keyShards.length < keyCount) {
            keyShards = new int[Math.max(keyCount, keyShards.length * 2)];
        }
        Arrays.fill(minVersions, 0);
        Arrays.fill(versions, 0);
        Arrays.fill(pinnedVersions, NOT_PINNED);
        dormantKeys.clear();
        for (int index = 0; index < keyCount; index++) {
            int shard = keys.getShard(index, shardCount);
            keyShards[index] = shard;
            versions[shard] = 1;
        }
        selectedShards.clear();
        for (int shard = 0; shard < shardCount; shard++) {
            selectedShards.set(shard, versions[shard] != 0);
        }
        selectedShards.set(shardCount, withDenseNetwork);
        pendingShards.clear();
        pendingShards.or(selectedShards);
        options = newOptions;
        userHash = OptionalLong.empty();
        demotions = DemotionStore.NO_DEMOTIONS;
        startNanos = nowNanos;
        ageNanos = 0;
        tokenReflected = true;
        network = null;
        cachedNetwork = null;
    }

    /** Starts a worker's read, for which a peer omits the dense network if it is that of the previous one. */
    public void beginPull(boolean withEventCounts, long nowNanos) {
        DenseNetwork heldNetwork = network;
        begin(
                withEventCounts ? ReadOptions.QUANTIZED_WITH_COUNTS : ReadOptions.QUANTIZED,
                /* withDenseNetwork= */ true,
                nowNanos);
        network = heldNetwork;
    }

    /** Makes a read that has begun also read the demotions of the user whose key, one of this read's, has {@code hash}. */
    public void requestDemotions(long hash) {
        userHash = OptionalLong.of(hash);
    }

    /** Returns the requested demotions, at the version of the user's shard. */
    public long[] getDemotions() {
        return demotions;
    }

    public KeyBatch getKeys() {
        return keys;
    }

    public RowBatch getRows() {
        return rows;
    }

    /** Returns a buffer in which a scoring request maps its IDs to the keys. The read itself does not use it. */
    public RowIndexes getRowIndexes() {
        return rowIndexes;
    }

    public ReadOptions getOptions() {
        return options;
    }

    /** Returns the shards of this read. The caller must not modify the set. */
    public BitSet getSelectedShards() {
        return selectedShards;
    }

    /** Returns the shards that have not been read. The caller must not modify the set. */
    public BitSet getPendingShards() {
        return pendingShards;
    }

    public boolean isComplete() {
        return pendingShards.isEmpty();
    }

    public long getStartNanos() {
        return startNanos;
    }

    public int getKeyShard(int index) {
        return keyShards[index];
    }

    public void setMinVersion(int shard, long version) {
        minVersions[shard] = version;
    }

    public long getVersion(int shard) {
        return versions[shard];
    }

    /** Returns the highest age of any copy that was read. */
    public long getAgeNanos() {
        return ageNanos;
    }

    public boolean isTokenReflected() {
        return tokenReflected;
    }

    public DenseNetwork getNetwork(ModelSettings settings) {
        if (network == null) {
            network = DenseNetwork.decode(schema, settings, encodedNetwork);
        }
        return network;
    }

    long getUserHash() {
        return userHash.orElseThrow();
    }

    /** Returns -1 unless demotions are requested. */
    int findUserShard() {
        return userHash.isEmpty() ? -1 : KeyBatch.selectShard(userHash.getAsLong(), shardCount);
    }

    void setDemotions(long[] demotions) {
        this.demotions = demotions;
    }

    RowQuantizer getQuantizer() {
        return quantizer;
    }

    boolean hasDecodedNetwork() {
        return network != null;
    }

    ByteString getEncodedNetwork() {
        return encodedNetwork;
    }

    void setNetwork(@Nullable DenseNetwork decoded, ByteString encoded) {
        network = decoded;
        encodedNetwork = encoded;
    }

    /** Makes a peer omit the dense network if it equals {@code entry}, which the read then uses. */
    void setCachedNetwork(FetchedNetworkCache.@Nullable Entry entry) {
        cachedNetwork = entry;
    }

    FetchedNetworkCache.@Nullable Entry getCachedNetwork() {
        return cachedNetwork;
    }

    long getMinVersion(int shard) {
        return minVersions[shard];
    }

    long getUnchangedSinceVersion(int shard) {
        return unchangedSinceVersions[shard];
    }

    long getPinnedVersion(int shard) {
        return pinnedVersions[shard];
    }

    boolean isPinned(int shard) {
        return pinnedVersions[shard] != NOT_PINNED;
    }

    boolean hasPendingDormantKeys() {
        for (int index = dormantKeys.nextSetBit(0); index >= 0; index = dormantKeys.nextSetBit(index + 1)) {
            if (pendingShards.get(keyShards[index])) {
                return true;
            }
        }
        return false;
    }

    void pinShard(int shard, long version, long shardAgeNanos, boolean reflectsToken) {
        pinnedVersions[shard] = version;
        unchangedSinceVersions[shard] = 0;
        addFreshness(shardAgeNanos, reflectsToken);
    }

    /** Adds a key of a pinned shard. */
    void addDormantKey(int index, long unchangedSinceVersion) {
        int shard = keyShards[index];
        dormantKeys.set(index);
        unchangedSinceVersions[shard] = Math.max(unchangedSinceVersions[shard], unchangedSinceVersion);
    }

    /** Returns the dormant keys of the pinned shards. The caller must not modify the set. */
    BitSet getDormantKeys() {
        return dormantKeys;
    }

    /** Makes all keys of the pending shards pending again. */
    void unpinShards() {
        for (int index = dormantKeys.nextSetBit(0); index >= 0; index = dormantKeys.nextSetBit(index + 1)) {
            if (pendingShards.get(keyShards[index])) {
                dormantKeys.clear(index);
            }
        }
        pendingShards.stream().forEach(shard -> pinnedVersions[shard] = NOT_PINNED);
    }

    void resolvePinnedShard(int shard) {
        resolveShard(shard, pinnedVersions[shard], 0, true);
    }

    /** Accepts copies that do not reflect the token yet, here and on every peer. */
    void endTokenWait() {
        options = options.withoutWait();
    }

    /** Returns what is left of {@code limit}, counted from the start of the read. */
    Duration getRemainingWait(Duration limit, long nowNanos) {
        return Duration.ofNanos(Math.max(0, limit.toNanos() - (nowNanos - startNanos)));
    }

    void resolveShard(int shard, long version, long shardAgeNanos, boolean reflectsToken) {
        // checkState would box the three numbers, for every shard of every read.
        if (version < minVersions[shard]) {
            throw new IllegalStateException("Version regression: shard=%d, version=%d, minVersion=%d"
                    .formatted(shard, version, minVersions[shard]));
        }
        pendingShards.clear(shard);
        versions[shard] = version;
        addFreshness(shardAgeNanos, reflectsToken);
    }

    private void addFreshness(long shardAgeNanos, boolean reflectsToken) {
        ageNanos = Math.max(ageNanos, shardAgeNanos);
        tokenReflected &= reflectsToken;
    }
}
