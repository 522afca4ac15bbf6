package dev.tuvalu.model.row;

import static dev.tuvalu.model.math.VectorMath.FLOATS;
import static dev.tuvalu.model.math.VectorMath.LANES;

import dev.tuvalu.model.math.Bfloat16;
import dev.tuvalu.model.math.VectorMath;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/**
 * Quantizes blocks of 16 floats. A block is encoded, little-endian, as a bfloat16 unit and a 4-bit code for each value,
 * which is {@code (code - 7.5) * unit}. A value that is not finite makes its whole block NaN.
 *
 * <p>Rounding is stochastic, so a sum of many blocks is unbiased. The dither is a hash of the value and the block's largest
 * magnitude, so the result is reproducible at any vector width. No code means 0, because the {@code int2} update encoding
 * rounds 0 downward.
 */
final class Int4Gradients {
    static final int BLOCK_LENGTH = 16;
    static final int BLOCK_BYTES = Short.BYTES + Long.BYTES;

    private static final float CODE_OFFSET = 7.5f;

    /** Below {@link #CODE_OFFSET}, so that no floating-point error can overflow a code. */
    private static final float MAX_UNITS = 7.499f;

    private static final int HASH_MULTIPLIER = 0x9E3779B9;

    /** A long lane holds the codes of two floats. This shift moves the second one next to the first. */
    private static final int PAIR_SHIFT = 28;

    private static final long PAIR_MASK = 0xF_0000_000FL;
    private static final VectorSpecies<Long> PAIRS = FLOATS.withLanes(long.class);
    private static final LongVector BYTE_SHIFTS = LongVector.zero(PAIRS).addIndex(Byte.SIZE);
    private static final VarHandle INT64_LE =
            MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private Int4Gradients() {}

    static void encodeBlock(float[] source, int sourceOffset, byte[] target, int targetOffset) {
        int maxBits = findMaxMagnitudeBits(source, sourceOffset);
        float unit = computeUnit(Float.intBitsToFloat(maxBits));
        long codes = 0;
        for (int index = 0; index < BLOCK_LENGTH; index += LANES) {
            FloatVector values = FloatVector.fromArray(FLOATS, source, sourceOffset + index);
            var hashes = (FloatVector)
                    values.reinterpretAsInts().add(maxBits).mul(HASH_MULTIPLIER).convert(VectorOperators.I2F, 0);
            LongVector pairs = values.mul(1 / unit)
                    .add(hashes.mul(0x1p-32f))
                    .add(CODE_OFFSET)
                    .add(VectorMath.ROUNDING_OFFSET)
                    .reinterpretAsLongs()
                    .and(PAIR_MASK);
            long packed = pairs.or(pairs.lanewise(VectorOperators.LSHR, PAIR_SHIFT))
                    .and(0xFF)
                    .lanewise(VectorOperators.LSHL, BYTE_SHIFTS)
                    .reduceLanes(VectorOperators.OR);
            codes |= packed << (4 * index);
        }
        Bfloat16.writeValue(unit, target, targetOffset);
        INT64_LE.set(target, targetOffset + Short.BYTES, codes);
    }

    static void addBlock(byte[] source, int sourceOffset, float[] target, int targetOffset) {
        FloatVector units = FloatVector.broadcast(FLOATS, Bfloat16.readValue(source, sourceOffset));
        var codes = (long) INT64_LE.get(source, sourceOffset + Short.BYTES);
        for (int index = 0; index < BLOCK_LENGTH; index += LANES) {
            LongVector pairs = LongVector.broadcast(PAIRS, codes >>> (4 * index))
                    .lanewise(VectorOperators.LSHR, BYTE_SHIFTS)
                    .and(0xFF);
            pairs.or(pairs.lanewise(VectorOperators.LSHL, PAIR_SHIFT))
                    .and(PAIR_MASK)
                    .reinterpretAsInts()
                    .convert(VectorOperators.I2F, 0)
                    .reinterpretAsFloats()
                    .sub(CODE_OFFSET)
                    .fma(units, FloatVector.fromArray(FLOATS, target, targetOffset + index))
                    .intoArray(target, targetOffset + index);
        }
    }

    private static int findMaxMagnitudeBits(float[] source, int offset) {
        int maxBits = 0;
        for (int index = 0; index < BLOCK_LENGTH; index += LANES) {
            int bits = FloatVector.fromArray(FLOATS, source, offset + index)
                    .reinterpretAsInts()
                    .and(Integer.MAX_VALUE)
                    .reduceLanes(VectorOperators.MAX);
            maxBits = Math.max(maxBits, bits);
        }
        return maxBits;
    }

    /** Returns a unit that is rounded up to a bfloat16, and whose reciprocal does not overflow. */
    private static float computeUnit(float maxMagnitude) {
        float unit = maxMagnitude * (1 / MAX_UNITS) + Float.MIN_NORMAL;
        return Float.intBitsToFloat((Float.floatToIntBits(unit) | 0xFFFF) + 1);
    }
}
