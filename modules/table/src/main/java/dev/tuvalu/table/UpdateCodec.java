package dev.tuvalu.table;

import dev.tuvalu.core.data.RowBatch;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;

/**
 * Converts real-valued updates to integers that every copy adds exactly. Rounding is stochastic, so updates below the
 * resolution still move a weight by the right amount on average. A quantized update is:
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

    /** Converts an update to fixed-point units, drops its non-finite values and keeps each weight in range. */
    static void normalizeUpdate(short[] weights, float[] update) {
        for (int index = 0; index < update.length; index++) {
            float units = Float.isFinite(update[index]) ? update[index] / RowBatch.WEIGHT_UNIT : 0;
            if (Math.abs(weights[index] + units) > Short.MAX_VALUE) {
                units = Math.clamp(units, Short.MIN_VALUE - weights[index], Short.MAX_VALUE - weights[index]);
            }
            update[index] = units;
        }
    }

    /** Writes the weights that result from a normalized update. */
    static void writeAbsoluteWeights(short[] weights, float[] update, SplittableRandom random, ByteBuffer output) {
        for (int index = 0; index < update.length; index++) {
            output.putShort((short) (weights[index] + roundUpdate(update[index], random.nextInt())));
        }
    }

    int getUpdateBytes() {
        return CODES_OFFSET + Math.ceilDiv(dimension * bits, Long.SIZE) * Long.BYTES;
    }

    /** Writes a normalized update in quantized form. */
    void writeUpdate(short[] weights, float[] update, SplittableRandom random, ByteBuffer output) {
        int maxMagnitudeBits = 0;
        for (int index = 0; index < dimension; index++) {
            maxMagnitudeBits = Math.max(maxMagnitudeBits, Float.floatToRawIntBits(update[index]) & Integer.MAX_VALUE);
        }
        int zeroCode = 1 << (bits - 1);
        int scaleCode = encodeScale((int) (Float.intBitsToFloat(maxMagnitudeBits) / (zeroCode - 1)) + 1);
        int scale = decodeScale(scaleCode);
        float inverseScale = 1f / scale;
        output.put((byte) scaleCode).putShort((short) roundUpdate(update[dimension], random.nextInt()));
        int codesPerWord = Long.SIZE / bits;
        for (int start = 0; start < dimension; start += codesPerWord) {
            long codes = 0;
            for (int offset = 0; offset < codesPerWord; offset++) {
                int index = start + offset;
                int level = 0;
                if (index < dimension) {
                    level = Math.min(roundUpdate(update[index] * inverseScale, random.nextInt()), zeroCode - 1);
                    int weight = weights[index] + level * scale;
                    if (weight != (short) weight) {
                        level -= Integer.signum(level);
                    }
                }
                codes |= (long) (level + zeroCode)
                        << (Short.SIZE * (offset % LANE_COUNT) + bits * (offset / LANE_COUNT));
            }
            output.putLong(codes);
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
            long changes = ((codes >>> ((bitOffset & 63) >>> 2) & codeMask) - zeroCodes) * scale;
            long address = weightsAddress + (long) index * Short.BYTES;
            NativeMemory.putLong(address, (NativeMemory.getLong(address) ^ LANE_SIGN_BITS) + changes ^ LANE_SIGN_BITS);
        }
        NativeMemory.putShort(biasAddress, bias);
    }

    /** Rounds up with a probability equal to the fraction. The magnitude of {@code value} is below 2^16. */
    private static int roundUpdate(float value, int randomBits) {
        return ((int) (value * (1 << 15)) + (randomBits >>> 17)) >> 15;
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
