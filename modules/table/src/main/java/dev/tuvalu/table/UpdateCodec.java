package dev.tuvalu.table;

import java.nio.ByteBuffer;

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
 * align four codes with four 16-bit weights. The encoder keeps each weight in range, so the decoder adds them as one
 * 64-bit number without carries between weights.
 */
record UpdateCodec(int dimension, int bits) {
    private static final int CODES_OFFSET = Byte.BYTES + Short.BYTES;
    private static final int LANE_COUNT = 4;
    private static final long LANE_LOW_BITS = 0x0001_0001_0001_0001L;
    private static final long LANE_SIGN_BITS = LANE_LOW_BITS << 15;
    private static final int MANTISSA_BITS = 4;

    int getUpdateBytes() {
        return CODES_OFFSET + Math.ceilDiv(dimension * bits, Long.SIZE) * Long.BYTES;
    }

    /** Quantizes an update of {@code weights} and writes it at {@code offset}. */
    void writeUpdate(UpdateRounder rounder, short[] weights, float[] update, ByteBuffer output, int offset) {
        int zeroCode = 1 << (bits - 1);
        int scaleCode = encodeScale(Math.ceilDiv(rounder.boundChanges(update), zeroCode - 1));
        int[] levels = rounder.roundUpdate(weights, update, decodeScale(scaleCode));
        output.put(offset, (byte) scaleCode).putShort(offset + Byte.BYTES, (short) levels[dimension]);
        // From here on the levels are padded with zeros.
        levels[dimension] = 0;
        int groupsPerWord = Short.SIZE / bits;
        for (int index = 0, wordOffset = offset + CODES_OFFSET; index < dimension; wordOffset += Long.BYTES) {
            long codes = 0;
            for (int group = 0; group < groupsPerWord && index < dimension; group++, index += LANE_COUNT) {
                long lanes = levels[index]
                        + ((long) levels[index + 1] << 16)
                        + ((long) levels[index + 2] << 32)
                        + ((long) levels[index + 3] << 48);
                codes |= (lanes + zeroCode * LANE_LOW_BITS) << (group * bits);
            }
            output.putLong(wordOffset, codes);
        }
    }

    /** Adds the quantized update at {@code offset} to the weights at {@code weightsAddress}. */
    void applyUpdate(ByteBuffer input, int offset, long weightsAddress) {
        long scale = decodeScale(Byte.toUnsignedInt(input.get(offset)));
        long codeMask = ((1L << bits) - 1) * LANE_LOW_BITS;
        long zeroCodes = LANE_LOW_BITS << (bits - 1);
        long biasAddress = weightsAddress + (long) dimension * Short.BYTES;
        int bias = NativeMemory.getShort(biasAddress) + input.getShort(offset + Byte.BYTES);
        // The last word may cover the bias and the feature, but its surplus codes are zero and leave them unchanged.
        for (int index = 0; index < dimension; index += LANE_COUNT) {
            int bitOffset = index * bits;
            long codes = input.getLong(offset + CODES_OFFSET + (bitOffset >>> 6) * Long.BYTES);
            int groupShift = (bitOffset & (Long.SIZE - 1)) >>> 2;
            long changes = (((codes >>> groupShift) & codeMask) - zeroCodes) * scale;
            long address = weightsAddress + (long) index * Short.BYTES;
            long unsignedWeights = NativeMemory.getLong(address) ^ LANE_SIGN_BITS;
            NativeMemory.putLong(address, (unsignedWeights + changes) ^ LANE_SIGN_BITS);
        }
        NativeMemory.putShort(biasAddress, bias);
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
