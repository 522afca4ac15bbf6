package dev.tuvalu.model;

import static dev.tuvalu.model.SkipRecords.HASH_COUNT;
import static dev.tuvalu.model.SkipRecords.JACOBIAN_LENGTH;

import dev.tuvalu.core.data.KeyBatch;
import java.util.Arrays;
import java.util.List;

/**
 * The <i>penalties</i> of one user: for each category with an {@link ActiveRun}, the value that scoring subtracts from its logit.
 *
 * <p>They replace the lowest bits of the user's embedding, so that every copy of the row has them at no further size. With
 * {@code n = min(dimension, 16)}, bit {@code i} of the encoding is bit {@code i / n} of weight {@code i % n}. The encoding
 * has, from its lowest bit: the count less 1 in 3 bits, a checksum in 29 bits, and for each penalty 14 bits of the category's
 * hash and a 3-bit index into {@code LEVELS}. A row with any other checksum has no penalties.
 */
final class SkipPenalties {
    private static final float[] LEVELS = {0.5f, 1, 2, 3.25f, 4.5f, 6.5f, 9, 14};

    /** Seeds the checksum, so that the bits of another version are read as no penalties. */
    private static final int FORMAT_VERSION = 1;

    private static final int COUNT_BITS = 3;
    private static final int HEADER_BITS = Integer.SIZE;
    private static final int ENTRY_BITS = 17;

    /** Limits the rounding error of a weight to 0.25. One penalty in 16 weights has an error of at most 0.002. */
    private static final int MAX_BITS_PER_WEIGHT = 11;

    private final int weightCount;
    private final int[] entries;
    private int size;

    SkipPenalties(int dimension) {
        weightCount = Math.min(dimension, JACOBIAN_LENGTH);
        entries =
                new int[Math.clamp((weightCount * MAX_BITS_PER_WEIGHT - HEADER_BITS) / ENTRY_BITS, 0, 1 << COUNT_BITS)];
    }

    int getCapacity() {
        return entries.length;
    }

    int getSize() {
        return size;
    }

    int getCategoryHash(int index) {
        return entries[index] % HASH_COUNT;
    }

    /** Returns 0 for a category without a penalty. */
    float getPenalty(int categoryHash) {
        for (int index = 0; index < size; index++) {
            if (getCategoryHash(index) == categoryHash) {
                return LEVELS[entries[index] / HASH_COUNT];
            }
        }
        return 0;
    }

    void clear() {
        size = 0;
    }

    /** Returns 0 unless {@code minPenalty} is positive, and otherwise the lowest level of at least that, or the highest. */
    static float roundPenalty(float minPenalty) {
        int level = 0;
        while (level < LEVELS.length - 1 && LEVELS[level] < minPenalty) {
            level++;
        }
        return minPenalty > 0 ? LEVELS[level] : 0;
    }

    /** Adds a result of {@link #roundPenalty}, unless it is 0 or the capacity is reached. */
    void addPenalty(int categoryHash, float penalty) {
        if (penalty > 0 && size < entries.length) {
            entries[size++] = Arrays.binarySearch(LEVELS, penalty) * HASH_COUNT + categoryHash;
        }
    }

    /** Raises the penalty of each category of {@code runs} to at least that in {@code minPenalties}, within the capacity. */
    void raisePenalties(SkipPenalties minPenalties, List<ActiveRun> runs) {
        var raised = new float[runs.size()];
        for (int index = 0; index < raised.length; index++) {
            int hash = runs.get(index).categoryHash();
            raised[index] = Math.max(getPenalty(hash), minPenalties.getPenalty(hash));
        }
        clear();
        for (int index = 0; index < raised.length; index++) {
            addPenalty(runs.get(index).categoryHash(), raised[index]);
        }
    }

    /** Replaces the penalties by those of the row at {@code offset}. */
    void decodeRow(short[] weights, int offset) {
        int header = readBits(weights, offset, 0, HEADER_BITS);
        size = Math.min(entries.length, 1 + (header & ((1 << COUNT_BITS) - 1)));
        for (int index = 0; index < size; index++) {
            entries[index] = readBits(weights, offset, HEADER_BITS + index * ENTRY_BITS, ENTRY_BITS);
        }
        if (header != computeHeader()) {
            size = 0;
        }
    }

    /** Returns the nearest value to {@code weight} that has the encoding's bits of {@code column}, from {@code min} to {@code max}. */
    int encodeWeight(int column, int weight, int min, int max) {
        int header = computeHeader();
        int bits = 0;
        int modulus = 1;
        for (int position = column; position < HEADER_BITS + size * ENTRY_BITS; position += weightCount) {
            int entryPosition = position - HEADER_BITS;
            int field = entryPosition < 0
                    ? header >>> position
                    : entries[entryPosition / ENTRY_BITS] >>> (entryPosition % ENTRY_BITS);
            bits += (field & 1) * modulus;
            modulus *= 2;
        }
        int lowest = Math.clamp(weight - modulus / 2, min, max - modulus + 1);
        return lowest + Math.floorMod(bits - lowest, modulus);
    }

    private int computeHeader() {
        long checksum = FORMAT_VERSION;
        for (int index = 0; index < size; index++) {
            checksum = KeyBatch.hashKey(entries[index], checksum);
        }
        return ((int) checksum << COUNT_BITS) + size - 1;
    }

    private int readBits(short[] weights, int offset, int start, int bitCount) {
        int value = 0;
        int bit = 0;
        for (int shift = start / weightCount, column = start % weightCount; bit < bitCount; shift++, column = 0) {
            for (; column < weightCount && bit < bitCount; column++, bit++) {
                value |= ((weights[offset + column] >> shift) & 1) << bit;
            }
        }
        return value;
    }
}
