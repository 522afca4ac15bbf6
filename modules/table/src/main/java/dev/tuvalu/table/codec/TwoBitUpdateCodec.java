package dev.tuvalu.table.codec;

import static dev.tuvalu.table.codec.SmallFloats.SCALE_MANTISSA_BITS;
import static dev.tuvalu.table.codec.UpdateRounder.FLOATS;
import static dev.tuvalu.table.codec.UpdateRounder.INTS;
import static dev.tuvalu.table.memory.RowFormat.SHORTS;
import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static jdk.incubator.vector.VectorOperators.ADD;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.LSHR;
import static jdk.incubator.vector.VectorOperators.UGT;

import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.table.memory.NativeMemory;
import dev.tuvalu.table.memory.RowFormat;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorMask;

/**
 * An update with 2 bits per embedding weight:
 *
 * <pre>
 * int8     scale in fixed-point units, as {@link SmallFloats} with a 4-bit mantissa
 * int8     bias update: a sign in the lowest bit, below a magnitude with a 3-bit mantissa
 * int16[]  eight codes each, lowest first; a weight changes by (2 * code - 3) * scale
 * </pre>
 *
 * <p>Each weight keeps its update's sign, and changes by one scale or, if its update is above the typical one, by three.
 * The scale is chosen so that the change along the exact update's direction is exact on average. Rounding each weight
 * stochastically instead has three times the error; see journal/step-encoding.md. Codes beyond the dimension are ignored.
 */
record TwoBitUpdateCodec(int dimension) implements UpdateCodec {
    static final int BITS = 2;

    private static final int CODES_OFFSET = 2 * Byte.BYTES;
    private static final int CODES_PER_WORD = Short.SIZE / BITS;
    private static final int MAX_CODE = (1 << BITS) - 1;
    private static final int LOW_CODE_BITS = 0x5555_5555;
    private static final int BIAS_MANTISSA_BITS = 3;
    /** Representable, and small enough that its fixed-point form fits an int. */
    private static final int MAX_SCALE = 1 << 14;
    /** Magnitudes become integers up to this value, so that their sums do not depend on the vector width. */
    private static final int MAX_MAGNITUDE = 1 << 10;
    /** Adding this float leaves a small non-negative number, rounded to an integer, in the mantissa. */
    private static final float ROUNDING_ADDEND = 0x1p23f;

    /** Multiplying stands for a shift by a different count in each lane, which most processors lack for 16-bit lanes. */
    private static final ShortVector UNPACKING_FACTORS =
            ShortVector.fromArray(SHORTS, new short[] {16_384, 4096, 1024, 256, 64, 16, 4, 1}, 0);

    @Override
    public int bits() {
        return BITS;
    }

    @Override
    public int getUpdateBytes() {
        return CODES_OFFSET + Math.ceilDiv(dimension, CODES_PER_WORD) * Short.BYTES;
    }

    @Override
    public boolean writeUpdate(UpdateRounder rounder, short[] weights, float[] update, byte[] output, int offset) {
        float maxUnits = Math.max(rounder.loadUpdate(update), 0x1p-20f);
        float scale = writeCodes(
                        rounder.getEmbeddingUpdate(), MAX_MAGNITUDE / RowBatch.WEIGHT_UNIT / maxUnits, output, offset)
                * maxUnits
                / MAX_MAGNITUDE;
        if (scale > MAX_SCALE) {
            return false;
        }
        short biasLevel = rounder.roundBias(weights[dimension]);
        output[offset + Byte.BYTES] = encodeBias(weights[dimension], biasLevel, rounder.drawRandomBits());
        int scaleCode = SmallFloats.encodeStochastically(
                (int) (scale * (1 << UpdateRounder.FRACTION_BITS)),
                UpdateRounder.FRACTION_BITS,
                SCALE_MANTISSA_BITS,
                rounder.drawRandomBits());
        output[offset] = (byte) scaleCode;
        return keepsWeightsInRange(weights, SmallFloats.decodeValue(scaleCode, SCALE_MANTISSA_BITS), output, offset);
    }

    @Override
    public void applyUpdate(byte[] input, int offset, long weightsAddress) {
        int scale = SmallFloats.decodeValue(Byte.toUnsignedInt(input[offset]), SCALE_MANTISSA_BITS);
        // The setup of the loops takes longer than the two words of the default dimension.
        if (dimension == 2 * CODES_PER_WORD) {
            applyWord(input, offset, 0, scale, weightsAddress);
            applyWord(input, offset, CODES_PER_WORD, scale, weightsAddress);
        } else {
            applyCodes(input, offset, scale, weightsAddress);
        }
        RowFormat.addToWeight(weightsAddress, dimension, decodeBias(input[offset + Byte.BYTES]));
    }

    private void applyCodes(byte[] input, int offset, int scale, long weightsAddress) {
        int index = 0;
        for (int vectorBound = dimension & -CODES_PER_WORD; index != vectorBound; index += CODES_PER_WORD) {
            applyWord(input, offset, index, scale, weightsAddress);
        }
        for (; index < dimension; index++) {
            RowFormat.addToWeight(weightsAddress, index, decodeChange(readCode(input, offset, index), scale));
        }
    }

    private static void applyWord(byte[] input, int offset, int index, int scale, long weightsAddress) {
        long address = weightsAddress + (long) index * Short.BYTES;
        UNPACKING_FACTORS
                .mul(Bytes.getShort(input, getWordOffset(offset, index)))
                .lanewise(LSHR, Short.SIZE - BITS)
                .mul((short) (2 * scale))
                .sub((short) (MAX_CODE * scale))
                .add(ShortVector.fromMemorySegment(SHORTS, NativeMemory.ADDRESS_SPACE, address, LITTLE_ENDIAN))
                .intoMemorySegment(NativeMemory.ADDRESS_SPACE, address, LITTLE_ENDIAN);
    }

    /** Writes the codes of {@code update}, and returns their scale in the unit of {@code update * factor}. */
    private float writeCodes(float[] update, float factor, byte[] output, int offset) {
        // A reduction takes longer than all other operations on a vector, so each sum has one.
        IntVector magnitudeSums = IntVector.zero(INTS);
        IntVector squareSums = IntVector.zero(INTS);
        for (int index = 0; index != update.length; index += FLOATS.length()) {
            IntVector magnitudes = FloatVector.fromArray(FLOATS, update, index)
                    .abs()
                    .mul(factor)
                    .add(ROUNDING_ADDEND)
                    .reinterpretAsInts()
                    .and(2 * MAX_MAGNITUDE - 1);
            magnitudeSums = magnitudeSums.add(magnitudes);
            squareSums = squareSums.add(magnitudes.mul(magnitudes));
        }
        int magnitudeSum = magnitudeSums.reduceLanes(ADD);
        IntVector largeSums = IntVector.zero(INTS);
        for (int index = 0; index != update.length; index += FLOATS.length()) {
            FloatVector values = FloatVector.fromArray(FLOATS, update, index);
            IntVector magnitudes = values.abs()
                    .mul(factor)
                    .add(ROUNDING_ADDEND)
                    .reinterpretAsInts()
                    .and(2 * MAX_MAGNITUDE - 1);
            // For a normal distribution the best threshold is the standard deviation, which is 5/4 of the mean
            // magnitude.
            VectorMask<Integer> isLarge = magnitudes.mul(4 * dimension).compare(GT, 5 * magnitudeSum);
            largeSums = largeSums.add(magnitudes, isLarge);
            int positiveBits = (int) values.compare(GT, 0).toLong();
            int lowBits = ~(positiveBits ^ (int) isLarge.toLong());
            // Every vector has a multiple of four lanes, so its codes start at a byte.
            Bytes.putInt(
                    output,
                    offset + CODES_OFFSET + index * BITS / Byte.SIZE,
                    Integer.expand(positiveBits, LOW_CODE_BITS << 1) | Integer.expand(lowBits, LOW_CODE_BITS));
        }
        return (float) squareSums.reduceLanes(ADD) / Math.max(1, magnitudeSum + 2 * largeSums.reduceLanes(ADD));
    }

    /** No code means "no change", so a weight at its limit could not saturate, but only move against its update. */
    private boolean keepsWeightsInRange(short[] weights, int scale, byte[] output, int offset) {
        int safeMagnitude = Short.MAX_VALUE - MAX_CODE * scale;
        int index = 0;
        while (safeMagnitude >= 0
                && index + SHORTS.length() <= dimension
                && !ShortVector.fromArray(SHORTS, weights, index)
                        .abs()
                        .compare(UGT, (short) safeMagnitude)
                        .anyTrue()) {
            index += SHORTS.length();
        }
        for (; index < dimension; index++) {
            int result = weights[index] + decodeChange(readCode(output, offset, index), scale);
            if (result != (short) result) {
                return false;
            }
        }
        return true;
    }

    /** {@code level} is the bias's change modulo 2^16, which keeps the bias in range. */
    private static byte encodeBias(short bias, short level, int randomBits) {
        int change = (short) (bias + level) - bias;
        int magnitudeCode = SmallFloats.encodeStochastically(
                Math.abs(change) << UpdateRounder.FRACTION_BITS,
                UpdateRounder.FRACTION_BITS,
                BIAS_MANTISSA_BITS,
                randomBits);
        byte code = (byte) (magnitudeCode << 1 | change >>> 31);
        int result = bias + decodeBias(code);
        // Only a magnitude that was rounded up can overflow.
        return result == (short) result ? code : (byte) (code - 2);
    }

    private static int decodeBias(byte code) {
        int signMask = -(code & 1);
        return (SmallFloats.decodeValue(Byte.toUnsignedInt(code) >>> 1, BIAS_MANTISSA_BITS) ^ signMask) - signMask;
    }

    private static int decodeChange(int code, int scale) {
        return (2 * code - MAX_CODE) * scale;
    }

    private static int readCode(byte[] input, int offset, int index) {
        return (Bytes.getShort(input, getWordOffset(offset, index)) >>> getCodeShift(index)) & MAX_CODE;
    }

    private static int getCodeShift(int index) {
        return index % CODES_PER_WORD * BITS;
    }

    private static int getWordOffset(int offset, int index) {
        return offset + CODES_OFFSET + (index >>> 3) * Short.BYTES;
    }
}
