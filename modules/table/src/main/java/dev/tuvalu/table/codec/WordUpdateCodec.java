package dev.tuvalu.table.codec;

import static dev.tuvalu.table.codec.SmallFloats.SCALE_MANTISSA_BITS;
import static dev.tuvalu.table.memory.RowFormat.SHORTS;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.tuvalu.table.memory.NativeMemory;
import dev.tuvalu.table.memory.RowFormat;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.ShortVector;

/**
 * An update with 4 or 8 bits per embedding weight, in 64-bit words:
 *
 * <pre>
 * int8     scale in fixed-point units, as {@link SmallFloats} with a 4-bit mantissa
 * int16    bias update, modulo 2^16
 * int64[]  codes of 4 or 8 bits; a weight changes by (code - 2^(bits - 1)) * scale
 * </pre>
 *
 * <p>Within a code word, weight {@code i} is at bit {@code 16 * (i % 4) + bits * (i / 4)}. One shift and one mask thus
 * align four codes with four 16-bit weights. Codes beyond the dimension stand for no change.
 */
record WordUpdateCodec(int dimension, int bits) implements UpdateCodec {
    private static final int CODES_OFFSET = Byte.BYTES + Short.BYTES;
    private static final int GROUP_WEIGHTS = 4;

    @Override
    public int getUpdateBytes() {
        return CODES_OFFSET + Math.ceilDiv(dimension * bits, Long.SIZE) * Long.BYTES;
    }

    @Override
    public boolean writeUpdate(UpdateRounder rounder, short[] weights, float[] update, byte[] output, int offset) {
        int scaleCode = SmallFloats.encodeCeiling(
                (int) (rounder.loadUpdate(update) / (getZeroCode() - 1)) + 1, SCALE_MANTISSA_BITS);
        short[] levels = rounder.roundUpdate(weights, SmallFloats.decodeValue(scaleCode, SCALE_MANTISSA_BITS));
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
        return true;
    }

    @Override
    public void applyUpdate(byte[] input, int offset, long weightsAddress) {
        short scale = (short) SmallFloats.decodeValue(Byte.toUnsignedInt(input[offset]), SCALE_MANTISSA_BITS);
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
            RowFormat.addToWeight(weightsAddress, index, (code - getZeroCode()) * scale);
        }
        RowFormat.addToWeight(weightsAddress, dimension, Bytes.getShort(input, offset + Byte.BYTES));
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
}
