package dev.tuvalu.core.data;

import java.security.SecureRandom;
import java.util.Arrays;

/** A growable list of row keys and their hashes. A key is the ID of the feature that owns the table, and a 64-bit ID. */
public final class KeyBatch {
    private static final long INDEX_SEED = new SecureRandom().nextLong();

    private byte[] features = new byte[64];
    private long[] ids = new long[64];
    private long[] hashes = new long[64];
    private int size;

    /** Hashes a key. The upper 32 bits select the shard. Stored data depends on this function. */
    public static long hashKey(int feature, long id) {
        long hash = id + (feature + 1) * 0x9E3779B97F4A7C15L;
        hash = (hash ^ (hash >>> 30)) * 0xBF58476D1CE4E5B9L;
        hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
        return hash ^ (hash >>> 31);
    }

    /**
     * Mixes {@code value} with a secret of this process. {@link #hashKey} is invertible, so a client could otherwise choose IDs
     * that share a slot of an index. No result, order or stored byte may depend on the returned value.
     */
    public static long hashForIndex(long value) {
        return hashKey(0, value ^ INDEX_SEED);
    }

    public static int selectShard(long keyHash, int shardCount) {
        return (int) (((keyHash >>> 32) * shardCount) >>> 32);
    }

    public void add(int feature, long id) {
        add(feature, id, hashKey(feature, id));
    }

    /** Adds a key whose {@link #hashKey} the caller already has. */
    public void add(int feature, long id, long hash) {
        reserveKeys(size + 1);
        features[size] = (byte) feature;
        hashes[size] = hash;
        ids[size++] = id;
    }

    /** Adds the first {@code count} of {@code newIds}. */
    public void addAll(int feature, long[] newIds, int count) {
        reserveKeys(size + count);
        Arrays.fill(features, size, size + count, (byte) feature);
        System.arraycopy(newIds, 0, ids, size, count);
        for (int index = 0; index < count; index++) {
            hashes[size + index] = hashKey(feature, newIds[index]);
        }
        size += count;
    }

    public void clear() {
        size = 0;
    }

    public int getSize() {
        return size;
    }

    public int getFeature(int index) {
        return features[index];
    }

    public long getId(int index) {
        return ids[index];
    }

    public long getHash(int index) {
        return hashes[index];
    }

    public int getShard(int index, int shardCount) {
        return selectShard(hashes[index], shardCount);
    }

    private void reserveKeys(int keyCount) {
        if (keyCount > ids.length) {
            int capacity = Math.max(keyCount, 2 * ids.length);
            features = Arrays.copyOf(features, capacity);
            ids = Arrays.copyOf(ids, capacity);
            hashes = Arrays.copyOf(hashes, capacity);
        }
    }
}
