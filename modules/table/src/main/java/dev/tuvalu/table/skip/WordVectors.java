package dev.tuvalu.table.skip;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.tuvalu.table.memory.NativeMemory;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/** Operations on records of words. Those on vectors have no branch on a record's length, which the processor could not predict. */
final class WordVectors {
    static final int LANES = Math.clamp(LongVector.SPECIES_PREFERRED.length(), 2, 8);

    /** Slots of this width, the usual one of histories, are copied in whole vectors. */
    private static final int VECTOR_WIDTH = SkipHistory.DEFAULT_LENGTH;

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

    /** Copies the record in the slot of {@code width} words at {@code address}, and returns its length. */
    static int readWords(long address, int width, long[] target) {
        if (width != VECTOR_WIDTH) {
            int length = 0;
            for (long word;
                    length < width && (word = NativeMemory.getLong(address + (long) length * Long.BYTES)) != 0; ) {
                target[length++] = word;
            }
            return length;
        }
        long zeroBits = 1L << VECTOR_WIDTH;
        for (int index = 0; index < VECTOR_WIDTH; index += LANES) {
            LongVector words = LongVector.fromMemorySegment(
                    WORDS, NativeMemory.ADDRESS_SPACE, address + (long) index * Long.BYTES, LITTLE_ENDIAN);
            words.intoArray(target, index);
            zeroBits |= words.eq(0).toLong() << index;
        }
        return Long.numberOfTrailingZeros(zeroBits);
    }

    /** Writes {@code length} words of {@code source} from {@code offset} to the slot of {@code width} words at {@code address}. */
    static void writeWords(long[] source, int offset, int length, long address, int width) {
        if (width != VECTOR_WIDTH || offset + VECTOR_WIDTH > source.length) {
            for (int index = 0; index != Math.min(length + 1, width); index++) {
                NativeMemory.putLong(address + (long) index * Long.BYTES, index < length ? source[offset + index] : 0);
            }
            return;
        }
        for (int index = 0; index < VECTOR_WIDTH; index += LANES) {
            loadVector(source, offset + index)
                    .and(maskIndexes(index, length))
                    .intoMemorySegment(NativeMemory.ADDRESS_SPACE, address + (long) index * Long.BYTES, LITTLE_ENDIAN);
        }
    }
}
