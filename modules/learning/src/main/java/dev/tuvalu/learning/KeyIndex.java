package dev.tuvalu.learning;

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

    /** Makes room for {@code keyCount} more keys. */
    void reserveKeys(int keyCount) {
        int required = Math.multiplyExact(keys.getSize() + keyCount, SLOTS_PER_KEY);
        if (required <= capacity) {
            return;
        }
        Arrays.fill(slots, 0, capacity, 0);
        capacity = Integer.highestOneBit(required - 1) * 2;
        if (capacity > slots.length) {
            slots = new int[capacity];
        }
        for (int index = 0; index < keys.getSize(); index++) {
            slots[findSlot(keys.getFeature(index), keys.getId(index))] = index + 1;
        }
    }

    /** Returns the key's index, after adding the key to the reserved room if it is new. */
    int addKey(int feature, long id) {
        int slot = findSlot(feature, id);
        if (slots[slot] == 0) {
            keys.add(feature, id);
            slots[slot] = keys.getSize();
        }
        return slots[slot] - 1;
    }

    KeyBatch getKeys() {
        return keys;
    }

    void clear() {
        Arrays.fill(slots, 0, capacity, 0);
        capacity = MIN_CAPACITY;
        keys.clear();
    }

    private int findSlot(int feature, long id) {
        int slot = (int) KeyBatch.hashKey(feature, id) & (capacity - 1);
        while (slots[slot] != 0 && (keys.getId(slots[slot] - 1) != id || keys.getFeature(slots[slot] - 1) != feature)) {
            slot = (slot + 1) & (capacity - 1);
        }
        return slot;
    }
}
