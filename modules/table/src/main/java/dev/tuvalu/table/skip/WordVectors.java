package dev.tuvalu.table.skip;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.tuvalu.table.memory.NativeMemory;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/** Vector operations on records of words. None has a branch on a record's length, which the processor could not predict. */
final class WordVectors {
    static final int LANES = Math.clamp(LongVector.SPECIES_PREFERRED.length(), 2, 8);

    private static final VectorSpecies<Long> WORDS =
            VectorSpecies.of(long.class, VectorShape.forBitSize(LANES * Long.SIZE));
    private static final LongVector LANE_INDEXES = LongVector.zero(WORDS).addIndex(1);

    private WordVectors() {}

    static LongVector loadVector(long[] words, int index) {
        return LongVector.fromArray(WORDS, words, index);
    }

    /** For a vector from {@code start}, returns all bits in the lanes whose indexes are below {@code end}, and 0 in the others. */
    static LongVector maskIndexes(int start, int end) {
        return LANE_INDEXES.add(start - end).lanewise(VectorOperators.ASHR, Long.SIZE - 1);
    }

    /** Copies {@code width} words, a multiple of 8 below 64, and returns the number of those before the first 0. */
    static int loadWords(long address, long[] target, int width) {
        long zeroBits = 1L << width;
        for (int index = 0; index < width; index += LANES) {
            LongVector words = LongVector.fromMemorySegment(
                    WORDS, NativeMemory.ADDRESS_SPACE, address + (long) index * Long.BYTES, LITTLE_ENDIAN);
            words.intoArray(target, index);
            zeroBits |= words.eq(0).toLong() << index;
        }
        return Long.numberOfTrailingZeros(zeroBits);
    }

    /** Writes {@code length} words of {@code source}, and then zeros up to {@code width}, a multiple of 8. */
    static void storeWords(long[] source, int length, long address, int width) {
        for (int index = 0; index < width; index += LANES) {
            loadVector(source, index)
                    .and(maskIndexes(index, length))
                    .intoMemorySegment(NativeMemory.ADDRESS_SPACE, address + (long) index * Long.BYTES, LITTLE_ENDIAN);
        }
    }
}
