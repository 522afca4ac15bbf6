package dev.tuvalu.table.skip;

import static dev.tuvalu.table.skip.RecordBlock.NO_SLOT;

import dev.tuvalu.core.data.KeyBatch;
import java.util.Arrays;
import java.util.stream.IntStream;

/** A view of the records of one segment: a map from a 64-bit key to words that are not 0, with linear probing. One thread writes. */
record RecordMap(RecordMaps maps, int number) {
    private static final int MIN_CAPACITY = 7;
    /** A smaller map grows and shrinks in larger steps, because an allocation then costs more than its unused slots. */
    private static final int MIN_DENSE_SIZE = 256;

    /** Returns the current block, which any change of the map may replace. */
    RecordBlock getBlock() {
        return maps.getBlock(number);
    }

    int getSize() {
        return maps.getSize(number);
    }

    /** Returns the number of records that fit without growth. */
    int getMaxSize() {
        return (int) (getBlock().capacity() * 4L / 5);
    }

    /** Returns the number of records at which a removal frees a quarter of the block, or 0 for a small map. */
    int getShrinkSize() {
        int size = getBlock().capacity() / 2;
        return size < MIN_DENSE_SIZE ? 0 : size;
    }

    /** Returns the memory of one slot. */
    int getSlotBytes() {
        return (1 + getBlock().width()) * Long.BYTES;
    }

    boolean containsKey(long key) {
        return getBlock().findSlot(key) != NO_SLOT;
    }

    /** Replaces the key's record by {@code length} words from {@code offset}. A length of 0 removes it. */
    void writeRecord(long key, long[] words, int offset, int length) {
        RecordBlock block = getBlock();
        int slot = block.capacity() == 0 ? NO_SLOT : block.probeSlots(key);
        if (length == 0) {
            if (slot >= 0) {
                removeSlot(slot);
            }
            return;
        }
        boolean isFull = slot < 0 && getSize() >= getMaxSize();
        if (isFull || length > block.width()) {
            replaceBlock(isFull ? computeCapacity(getSize() + 1) : block.capacity(), Math.max(length, block.width()));
            writeRecord(key, words, offset, length);
            return;
        }
        if (slot < 0) {
            slot = ~slot;
            block.setKeyField(slot, key == 0 ? 1 : key);
            maps.addToSize(number, 1);
        }
        block.tryWriteRecord(slot, words, offset, length);
    }

    /** Makes an empty map hold {@code count} records of up to {@code width} words without growth. */
    void reserveRecords(int count, int width) {
        replaceBlock(computeCapacity(count), width);
    }

    /** Returns the used slots, in an order that differs between processes. */
    IntStream streamSlots() {
        RecordBlock block = getBlock();
        return IntStream.range(0, getSize() == 0 ? 0 : block.capacity() + 1)
                .filter(slot -> block.getKeyField(slot) != 0);
    }

    long getKey(int slot) {
        return getBlock().getKey(slot);
    }

    long getFirstWord(int slot) {
        return getBlock().getWord(slot, 0);
    }

    /** Adds all records to a list of records, ordered by their keys. */
    void exportRecords(WordList target) {
        RecordBlock block = getBlock();
        long[] keys = streamSlots().mapToLong(block::getKey).toArray();
        Arrays.sort(keys);
        var record = new long[block.width()];
        for (long key : keys) {
            target.addRecord(key, record, block.readRecord(block.findSlot(key), record));
        }
    }

    /** Returns a sum over the records, which depends on neither their slots nor their padding. */
    long computeDigest() {
        RecordBlock block = getBlock();
        var record = new long[block.width()];
        return streamSlots()
                .mapToLong(slot -> {
                    long hash = block.getKey(slot);
                    for (int index = 0, length = block.readRecord(slot, record); index < length; index++) {
                        hash = KeyBatch.hashKey(index, hash) + record[index];
                    }
                    return KeyBatch.hashKey(0, hash);
                })
                .sum();
    }

    void clear() {
        freeBlock(getBlock());
        maps.setBlock(number, RecordBlock.EMPTY);
        maps.addToSize(number, -getSize());
    }

    /** Gives a large map a load of 0.67. Each grows at 0.8. The keys fill whole cache lines. */
    private static int computeCapacity(int count) {
        return (count < MIN_DENSE_SIZE ? 2 * count : count + count / 2) | MIN_CAPACITY;
    }

    /** Moves the later records of the probe sequence into the gap, so that no tombstone is needed. */
    private void removeSlot(int removedSlot) {
        RecordBlock block = getBlock();
        int gap = removedSlot;
        if (removedSlot != block.capacity()) {
            for (int slot = block.getNextSlot(gap); block.getKeyField(slot) != 0; slot = block.getNextSlot(slot)) {
                int homeSlot = block.getHomeSlot(block.getKeyField(slot));
                if (block.computeDistance(homeSlot, slot) >= block.computeDistance(gap, slot)) {
                    block.copySlot(block, slot, gap);
                    gap = slot;
                }
            }
        }
        block.setKeyField(gap, 0);
        maps.addToSize(number, -1);
        if (getSize() < MIN_DENSE_SIZE
                ? computeCapacity(getSize()) < block.capacity() / 4
                : getSize() <= getShrinkSize()) {
            replaceBlock(computeCapacity(getSize()), block.width());
        }
    }

    private void replaceBlock(int capacity, int recordWidth) {
        int width = Math.max(maps.getMinWidth(), recordWidth);
        RecordBlock previous = getBlock();
        var block = new RecordBlock(
                maps.getAllocator().allocateBlock(new RecordBlock(0, capacity, width).getSizeBytes()), capacity, width);
        for (int slot = 0; previous.capacity() > 0 && slot <= previous.capacity(); slot++) {
            if (previous.getKeyField(slot) != 0) {
                block.copySlot(previous, slot, ~block.probeSlots(previous.getKey(slot)));
            }
        }
        maps.setBlock(number, block);
        freeBlock(previous);
    }

    private void freeBlock(RecordBlock freed) {
        if (freed.capacity() > 0) {
            maps.getAllocator().freeBlock(freed.address(), freed.getSizeBytes());
        }
    }
}
