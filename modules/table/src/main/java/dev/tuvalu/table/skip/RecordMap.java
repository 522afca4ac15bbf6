package dev.tuvalu.table.skip;

import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.table.memory.NativeMemory;
import dev.tuvalu.table.memory.TableAllocator;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The records of one segment: an off-heap map from a 64-bit key to words that are not 0, with linear probing. One block has all
 * keys, and then each slot's words, which a 0 follows unless the record has the slot's whole width. A free slot has the key 0, so that key has a
 * further slot of its own, whose key field is 1 while it is used. One thread writes.
 */
final class RecordMap {
    static final int NO_SLOT = -1;

    private static final int MIN_CAPACITY = 7;
    /** A smaller map grows and shrinks in larger steps, because an allocation then costs more than its unused slots. */
    private static final int MIN_DENSE_SIZE = 256;

    private static final int BLOCK_ALIGNMENT = 64;

    /** Slots of this width, the usual one of histories, are copied in whole vectors. */
    private static final int VECTOR_WIDTH = 16;

    /** The fields that a reader on another thread must have validated before it accesses their memory. */
    record Block(long address, int capacity, int width) {
        static final Block EMPTY = new Block(0, 0, 0);

        /** Returns the key's slot, or the complement of the free slot at which it would be inserted. */
        int probeSlots(long key) {
            if (key == 0) {
                return getKeyField(capacity) == 0 ? ~capacity : capacity;
            }
            int slot = getHomeSlot(key);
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

        int findSlot(long key) {
            return capacity == 0 ? NO_SLOT : Math.max(NO_SLOT, probeSlots(key));
        }

        int readRecord(int slot, long[] target) {
            if (slot == NO_SLOT) {
                return 0;
            }
            if (width == VECTOR_WIDTH) {
                return WordVectors.loadWords(getWordAddress(slot, 0), target, VECTOR_WIDTH);
            }
            int length = 0;
            for (long word; length < width && (word = getWord(slot, length)) != 0; ) {
                target[length++] = word;
            }
            return length;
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

        long getKeyField(int slot) {
            return NativeMemory.getLong(address + (long) slot * Long.BYTES);
        }

        void setKeyField(int slot, long value) {
            NativeMemory.putLong(address + (long) slot * Long.BYTES, value);
        }

        long getWord(int slot, int index) {
            return NativeMemory.getLong(getWordAddress(slot, index));
        }

        long getWordAddress(int slot, int index) {
            return address + (capacity + 1 + (long) slot * width + index) * Long.BYTES;
        }

        long getSizeBytes() {
            return Math.ceilDiv((capacity + 1L) * (1 + width) * Long.BYTES, BLOCK_ALIGNMENT) * BLOCK_ALIGNMENT;
        }
    }

    private final TableAllocator allocator;
    private final int minWidth;
    private Block block = Block.EMPTY;
    private int size;

    /** Records of up to {@code minWidth} words never widen the slots. */
    RecordMap(TableAllocator allocator, int minWidth) {
        this.minWidth = minWidth;
        this.allocator = allocator;
    }

    Block getBlock() {
        return block;
    }

    int getSize() {
        return size;
    }

    /** Returns the number of records that fit without growth. */
    int getMaxSize() {
        return (int) (block.capacity * 4L / 5);
    }

    /** Returns the memory of one slot. */
    int getSlotBytes() {
        return (1 + block.width) * Long.BYTES;
    }

    /** Returns the key's slot, or {@link #NO_SLOT}. A slot is valid until the next change. */
    int findSlot(long key) {
        return size == 0 ? NO_SLOT : block.findSlot(key);
    }

    /** Copies the record at {@code slot} and returns its length, which is 0 for {@link #NO_SLOT}. {@code target} needs a slot's width. */
    int readRecord(int slot, long[] target) {
        return block.readRecord(slot, target);
    }

    /** Returns the key's slot, or the one that it would get, or {@link #NO_SLOT} if the map is empty. */
    int predictSlot(long key) {
        if (size == 0) {
            return NO_SLOT;
        }
        int probed = block.probeSlots(key);
        return Math.max(probed, ~probed);
    }

    /** Equals {@link #findSlot(long)}, and is faster if {@code predictedSlot} is right. */
    int findSlot(long key, int predictedSlot) {
        boolean isRight = predictedSlot >= 0
                && predictedSlot < block.capacity
                && key != 0
                && block.getKeyField(predictedSlot) == key;
        return isRight ? predictedSlot : findSlot(key);
    }

    /** Returns the address of the first key field that a lookup reads, or {@code fallback} if the map is empty. */
    long locateKey(long key, long fallback) {
        return size == 0 ? fallback : block.address + (long) block.getHomeSlot(key) * Long.BYTES;
    }

    /** Returns the address of the words of a predicted slot, or {@code fallback} for {@link #NO_SLOT}. */
    long locateWords(int slot, long fallback) {
        return slot == NO_SLOT ? fallback : block.getWordAddress(slot, 0);
    }

    /** Replaces the key's record by {@code length} words from {@code offset}. A length of 0 removes it. */
    void writeRecord(long key, long[] words, int offset, int length) {
        int slot = block.capacity == 0 ? NO_SLOT : block.probeSlots(key);
        if (length == 0) {
            if (slot >= 0) {
                removeSlot(slot);
            }
            return;
        }
        boolean isFull = slot < 0 && size >= getMaxSize();
        if (isFull || length > block.width) {
            replaceBlock(
                    isFull ? computeCapacity(size + 1) : block.capacity,
                    Math.max(length, Math.max(minWidth, block.width)));
            slot = block.probeSlots(key);
        }
        if (slot < 0) {
            slot = ~slot;
            block.setKeyField(slot, key == 0 ? 1 : key);
            size++;
        }
        writeWords(slot, words, offset, length);
    }

    /** Equals {@link #writeRecord} for a record that is not empty. {@code slot} is the result of {@link #findSlot}, and {@code words} has a slot's width. */
    void replaceRecord(long key, int slot, long[] words, int length) {
        if (slot == NO_SLOT || length > block.width) {
            writeRecord(key, words, 0, length);
        } else if (block.width == VECTOR_WIDTH) {
            WordVectors.storeWords(words, length, block.getWordAddress(slot, 0), VECTOR_WIDTH);
        } else {
            writeWords(slot, words, 0, length);
        }
    }

    private void writeWords(int slot, long[] words, int offset, int length) {
        long address = block.getWordAddress(slot, 0);
        for (int index = 0; index != length; index++) {
            NativeMemory.putLong(address + (long) index * Long.BYTES, words[offset + index]);
        }
        if (length < block.width) {
            NativeMemory.putLong(address + (long) length * Long.BYTES, 0);
        }
    }

    /** Makes an empty map hold {@code count} records of up to {@code width} words without growth. */
    void reserveRecords(int count, int width) {
        replaceBlock(computeCapacity(count), Math.max(minWidth, width));
    }

    /** Returns the used slots, in an order that differs between processes. */
    IntStream streamSlots() {
        return IntStream.range(0, size == 0 ? 0 : block.capacity + 1).filter(slot -> block.getKeyField(slot) != 0);
    }

    long getKey(int slot) {
        return slot == block.capacity ? 0 : block.getKeyField(slot);
    }

    long getFirstWord(int slot) {
        return block.getWord(slot, 0);
    }

    /** Adds all records to a list of records, ordered by their keys. */
    void exportRecords(WordList target) {
        long[] keys = streamSlots().mapToLong(this::getKey).toArray();
        Arrays.sort(keys);
        var record = new long[block.width];
        for (long key : keys) {
            target.addRecord(key, record, readRecord(findSlot(key), record));
        }
    }

    /** Returns a sum over the records, which depends on neither their slots nor their padding. */
    long computeDigest() {
        var record = new long[block.width];
        return streamSlots()
                .mapToLong(slot -> {
                    long hash = getKey(slot);
                    for (int index = 0, length = readRecord(slot, record); index < length; index++) {
                        hash = KeyBatch.hashKey(index, hash) + record[index];
                    }
                    return KeyBatch.hashKey(0, hash);
                })
                .sum();
    }

    void clear() {
        freeBlock(block);
        block = Block.EMPTY;
        size = 0;
    }

    /** Gives a large map a load of 0.67. Each grows at 0.8. The keys fill whole cache lines. */
    private static int computeCapacity(int count) {
        return (count < MIN_DENSE_SIZE ? 2 * count : count + count / 2) | MIN_CAPACITY;
    }

    /** Moves the later records of the probe sequence into the gap, so that no tombstone is needed. */
    private void removeSlot(int removedSlot) {
        int gap = removedSlot;
        if (removedSlot != block.capacity) {
            for (int slot = block.getNextSlot(gap); block.getKeyField(slot) != 0; slot = block.getNextSlot(slot)) {
                int homeSlot = block.getHomeSlot(block.getKeyField(slot));
                if (block.computeDistance(homeSlot, slot) >= block.computeDistance(gap, slot)) {
                    copySlot(block, slot, gap);
                    gap = slot;
                }
            }
        }
        block.setKeyField(gap, 0);
        if (computeCapacity(--size) < block.capacity / (size < MIN_DENSE_SIZE ? 4 : 2)) {
            replaceBlock(computeCapacity(size), block.width);
        }
    }

    private void replaceBlock(int capacity, int width) {
        Block previous = block;
        block = new Block(allocator.allocateBlock(new Block(0, capacity, width).getSizeBytes()), capacity, width);
        for (int slot = 0; size > 0 && slot <= previous.capacity; slot++) {
            long keyField = previous.getKeyField(slot);
            if (keyField != 0) {
                copySlot(previous, slot, ~block.probeSlots(slot == previous.capacity ? 0 : keyField));
            }
        }
        freeBlock(previous);
    }

    private void copySlot(Block source, int sourceSlot, int targetSlot) {
        block.setKeyField(targetSlot, source.getKeyField(sourceSlot));
        NativeMemory.copyBytes(
                source.getWordAddress(sourceSlot, 0),
                block.getWordAddress(targetSlot, 0),
                (long) source.width * Long.BYTES);
    }

    private void freeBlock(Block freed) {
        if (freed.capacity > 0) {
            allocator.freeBlock(freed.address, freed.getSizeBytes());
        }
    }
}
