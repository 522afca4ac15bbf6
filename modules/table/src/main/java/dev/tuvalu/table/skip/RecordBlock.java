package dev.tuvalu.table.skip;

import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.table.memory.NativeMemory;

/**
 * The off-heap slots of one {@link RecordMap}: all keys, and then each slot's words, which a 0 follows unless the record has the slot's whole
 * width. A free slot has the key 0, so that key has a further slot of its own, whose key field is 1 while it is used.
 */
record RecordBlock(long address, int capacity, int width) {
    static final int NO_SLOT = -1;
    static final RecordBlock EMPTY = new RecordBlock(0, 0, 0);

    private static final int ALIGNMENT = 64;

    /** Returns the key's slot, or the complement of the free slot at which it would be inserted. The block is not empty. */
    int probeSlots(long key) {
        return probeSlots(key, getHomeSlot(key));
    }

    int probeSlots(long key, int homeSlot) {
        if (key == 0) {
            return getKeyField(capacity) == 0 ? ~capacity : capacity;
        }
        int slot = homeSlot;
        // Only a reader that overlaps with the writer can find no free slot.
        for (int remaining = capacity; remaining > 0; remaining--) {
            long storedKey = getKeyField(slot);
            if (storedKey == key || storedKey == 0) {
                return storedKey == key ? slot : ~slot;
            }
            slot = getNextSlot(slot);
        }
        return ~slot;
    }

    /** Returns the key's slot, or {@link #NO_SLOT}. A slot is valid until the map's next change. */
    int findSlot(long key) {
        return capacity == 0 ? NO_SLOT : Math.max(NO_SLOT, probeSlots(key));
    }

    /** Returns whether {@code slot}, which is not negative, has a key that is not 0. */
    boolean hasKey(int slot, long key) {
        return slot < capacity && key != 0 && getKeyField(slot) == key;
    }

    /** Copies the record at {@code slot} and returns its length, which is 0 for {@link #NO_SLOT}. {@code target} needs a slot's width. */
    int readRecord(int slot, long[] target) {
        return slot == NO_SLOT ? 0 : WordVectors.readWords(getWordAddress(slot, 0), width, target);
    }

    /** Overwrites the record at {@code slot}, and returns true, unless that is {@link #NO_SLOT} or too narrow. */
    boolean tryWriteRecord(int slot, long[] words, int offset, int length) {
        if (slot == NO_SLOT || length > width) {
            return false;
        }
        WordVectors.writeWords(words, offset, length, getWordAddress(slot, 0), width);
        return true;
    }

    void copySlot(RecordBlock source, int sourceSlot, int targetSlot) {
        setKeyField(targetSlot, source.getKeyField(sourceSlot));
        long sourceAddress = source.getWordAddress(sourceSlot, 0);
        long targetAddress = getWordAddress(targetSlot, 0);
        // For so few words, MemorySegment.copy takes several times as long.
        for (long offset = 0; offset != (long) source.width * Long.BYTES; offset += Long.BYTES) {
            NativeMemory.putLong(targetAddress + offset, NativeMemory.getLong(sourceAddress + offset));
        }
    }

    int getHomeSlot(long key) {
        return (int) (((KeyBatch.hashForIndex(key) >>> Integer.SIZE) * capacity) >>> Integer.SIZE);
    }

    int getNextSlot(int slot) {
        return slot + 1 == capacity ? 0 : slot + 1;
    }

    /** Returns the number of probes from {@code start} to {@code end}. */
    int computeDistance(int start, int end) {
        return end - start + (capacity & ((end - start) >> 31));
    }

    /** Returns the key of a used slot. */
    long getKey(int slot) {
        return slot == capacity ? 0 : getKeyField(slot);
    }

    long getKeyField(int slot) {
        return NativeMemory.getLong(getKeyAddress(slot));
    }

    void setKeyField(int slot, long value) {
        NativeMemory.putLong(getKeyAddress(slot), value);
    }

    long getKeyAddress(int slot) {
        return address + (long) slot * Long.BYTES;
    }

    long getWord(int slot, int index) {
        return NativeMemory.getLong(getWordAddress(slot, index));
    }

    long getWordAddress(int slot, int index) {
        return address + (capacity + 1 + (long) slot * width + index) * Long.BYTES;
    }

    long getSizeBytes() {
        return Math.ceilDiv((capacity + 1L) * (1 + width) * Long.BYTES, ALIGNMENT) * ALIGNMENT;
    }
}
