package dev.tuvalu.model.learning;

import dev.tuvalu.core.data.KeyBatch;
import java.util.Arrays;

/** Numbers distinct keys in the order of their first occurrence. A linear-probing table, at most a quarter full. */
final class KeyIndex {
    private static final int MIN_CAPACITY = 16;
    private static final int SLOTS_PER_KEY = 4;

    private final KeyBatch keys = new KeyBatch();
    /** A key's index plus one, or 0. Only the first {@code capacity} slots are in use, so small batches stay cheap. */
    private int[] slots = new int[MIN_CAPACITY];

    private int capacity = MIN_CAPACITY;
    /** The capacity that the reservations since the last {@link #clear} needed. */
    private int requiredCapacity = MIN_CAPACITY;

    /** Receives the prefetching loads, which the compiler would otherwise remove. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSink;

    /** Adds the keys of {@code batch} that are new, and writes each key's index to {@code indexes}. */
    void addKeys(KeyBatch batch, int[] indexes) {
        int count = batch.getSize();
        reserveKeys(count);
        for (int entry = 0; entry < count; entry++) {
            indexes[entry] = getHomeSlot(batch.getHash(entry));
        }
        // The probing loop mispredicts branches, which would keep its cache misses from overlapping.
        int sink = 0;
        for (int entry = 0; entry < count; entry++) {
            sink += slots[indexes[entry]];
        }
        prefetchSink = sink;
        for (int entry = 0; entry < count; entry++) {
            indexes[entry] = addKey(batch.getFeature(entry), batch.getId(entry), batch.getHash(entry));
        }
    }

    /** Reserves capacity for {@code keyCount} more keys. */
    void reserveKeys(int keyCount) {
        int required = Math.multiplyExact(keys.getSize() + keyCount, SLOTS_PER_KEY);
        requiredCapacity = Math.max(requiredCapacity, Integer.highestOneBit(Math.max(1, required - 1)) * 2);
        if (requiredCapacity <= capacity) {
            return;
        }
        Arrays.fill(slots, 0, capacity, 0);
        capacity = requiredCapacity;
        if (capacity > slots.length) {
            slots = new int[capacity];
        }
        for (int index = 0; index < keys.getSize(); index++) {
            int feature = keys.getFeature(index);
            long id = keys.getId(index);
            slots[findSlot(getHomeSlot(keys.getHash(index)), feature, id)] = index + 1;
        }
    }

    /** Returns the key's index, after adding the key to the reserved capacity if it is new. */
    int addKey(int feature, long id) {
        return addKey(feature, id, KeyBatch.hashKey(feature, id));
    }

    private int addKey(int feature, long id, long hash) {
        int slot = findSlot(getHomeSlot(hash), feature, id);
        if (slots[slot] == 0) {
            keys.add(feature, id, hash);
            slots[slot] = keys.getSize();
        }
        return slots[slot] - 1;
    }

    KeyBatch getKeys() {
        return keys;
    }

    /** Keeps the capacity that was just needed, so that a similar step does not rehash its keys. */
    void clear() {
        Arrays.fill(slots, 0, capacity, 0);
        capacity = requiredCapacity;
        requiredCapacity = MIN_CAPACITY;
        keys.clear();
    }

    int getHomeSlot(long hash) {
        return (int) KeyBatch.hashForIndex(hash) & (capacity - 1);
    }

    private int findSlot(int homeSlot, int feature, long id) {
        int slot = homeSlot;
        while (slots[slot] != 0 && (keys.getId(slots[slot] - 1) != id || keys.getFeature(slots[slot] - 1) != feature)) {
            slot = (slot + 1) & (capacity - 1);
        }
        return slot;
    }
}
