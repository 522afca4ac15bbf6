package dev.tuvalu.table;

import static dev.tuvalu.table.RowFormat.SHORTS;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;

/**
 * Writes and applies a quantized update, which every copy adds exactly:
 *
 * <pre>
 * int8     scale: a 4-bit exponent and a 4-bit mantissa, in fixed-point units
 * int16    bias update, modulo 2^16
 * int64[]  codes of 4 or 8 bits; a weight changes by (code - 2^(bits - 1)) * scale
 * </pre>
 *
 * <p>Within a code word, weight {@code i} is at bit {@code 16 * (i % 4) + bits * (i / 4)}. One shift and one mask thus
 * align four codes with four 16-bit weights. The encoder keeps each weight in range, so the decoder never saturates.
 * Codes beyond the dimension stand for no change.
 */
record UpdateCodec(int dimension, int bits) {
    private static final int CODES_OFFSET = Byte.BYTES + Short.BYTES;
    private static final int GROUP_WEIGHTS = 4;
    private static final int MANTISSA_BITS = 4;

    int getUpdateBytes() {
        return CODES_OFFSET + Math.ceilDiv(dimension * bits, Long.SIZE) * Long.BYTES;
    }

    /** Quantizes an update of {@code weights} and writes it at {@code offset}. */
    void writeUpdate(UpdateRounder rounder, short[] weights, float[] update, byte[] output, int offset) {
        int scaleCode = encodeScale((int) (rounder.loadUpdate(update) / (getZeroCode() - 1)) + 1);
        short[] levels = rounder.roundUpdate(weights, decodeScale(scaleCode));
        output[offset] = (byte) scaleCode;
        Bytes.putShort(output, offset + Byte.BYTES, levels[dimension]);
        // From here on the levels are padded with zeros.
        levels[dimension] = 0;
        for (int index = 0, wordOffset = offset + CODES_OFFSET; index < dimension; wordOffset += Long.BYTES) {
            long codes = packLevels(levels, index);
            index += SHORTS.length();
            if (bits < Byte.SIZE) {
                codes |= packLevels(levels, index) << Byte.SIZE;
                index += SHORTS.length();
            }
            Bytes.putLong(output, wordOffset, codes);
        }
    }

    /** Adds the quantized update at {@code offset} to the weights at {@code weightsAddress}. */
    void applyUpdate(byte[] input, int offset, long weightsAddress) {
        short scale = (short) decodeScale(Byte.toUnsignedInt(input[offset]));
        int index = 0;
        for (int vectorBound = dimension & -SHORTS.length(); index != vectorBound; index += SHORTS.length()) {
            long address = weightsAddress + (long) index * Short.BYTES;
            long codes = readGroup(input, offset, index);
            LongVector.broadcast(LongVector.SPECIES_128, codes)
                    .withLane(1, codes >>> bits)
                    .reinterpretAsShorts()
                    .and(getCodeMask())
                    .sub(getZeroCode())
                    .mul(scale)
                    .add(ShortVector.fromMemorySegment(SHORTS, NativeMemory.ADDRESS_SPACE, address, LITTLE_ENDIAN))
                    .intoMemorySegment(NativeMemory.ADDRESS_SPACE, address, LITTLE_ENDIAN);
        }
        for (; index < dimension; index++) {
            int code = (int) (readGroup(input, offset, index) >>> (index % GROUP_WEIGHTS * Short.SIZE)) & getCodeMask();
            addToWeight(weightsAddress, index, (code - getZeroCode()) * scale);
        }
        addToWeight(weightsAddress, dimension, Bytes.getShort(input, offset + Byte.BYTES));
    }

    /** Returns the codes of two groups, at the bits of a word's first two. */
    private long packLevels(short[] levels, int index) {
        LongVector groups = ShortVector.fromArray(SHORTS, levels, index)
                .add(getZeroCode())
                .and(getCodeMask())
                .reinterpretAsLongs();
        return groups.lane(0) | groups.lane(1) << bits;
    }

    /** Returns the code word of the weight at {@code index}, shifted so that the weight's group is the first. */
    private long readGroup(byte[] input, int offset, int index) {
        int bitOffset = (index & -GROUP_WEIGHTS) * bits;
        long codes = Bytes.getLong(input, offset + CODES_OFFSET + (bitOffset >>> 6) * Long.BYTES);
        return codes >>> ((bitOffset & (Long.SIZE - 1)) >>> 2);
    }

    private short getZeroCode() {
        return (short) (1 << (bits - 1));
    }

    private short getCodeMask() {
        return (short) ((1 << bits) - 1);
    }

    private static void addToWeight(long weightsAddress, int index, int change) {
        long address = weightsAddress + (long) index * Short.BYTES;
        NativeMemory.putShort(address, NativeMemory.getShort(address) + change);
    }

    /** Returns the code of the smallest representable scale that is at least {@code minScale}. */
    private static int encodeScale(int minScale) {
        int shift = Math.max(0, Integer.SIZE - Integer.numberOfLeadingZeros(minScale) - MANTISSA_BITS - 1);
        return (shift << MANTISSA_BITS) + ((minScale + (1 << shift) - 1) >>> shift);
    }

    private static int decodeScale(int code) {
        int shift = Math.max(0, (code >>> MANTISSA_BITS) - 1);
        return (code - (shift << MANTISSA_BITS)) << shift;
    }
}
