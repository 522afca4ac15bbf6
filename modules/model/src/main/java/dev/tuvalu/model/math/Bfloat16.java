package dev.tuvalu.model.math;

import static dev.tuvalu.model.math.VectorMath.FLOATS;
import static dev.tuvalu.model.math.VectorMath.LANES;
import static dev.tuvalu.model.math.VectorMath.SHORTS;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorSpecies;

/** Converts between floats and their rounded upper halves, which are stored little-endian. */
public final class Bfloat16 {
    public static final VarHandle INT16_LE =
            MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);

    /** A row has four values after its embedding, and the JIT unrolls a loop of constant length completely. */
    private static final int TAIL_GROUP = 4;

    private static final int ROUNDING_BIAS = 0x8000;
    private static final VectorSpecies<Byte> BYTES = SHORTS.withLanes(byte.class);
    private static final VectorSpecies<Integer> INTS = FLOATS.withLanes(int.class);

    private Bfloat16() {}

    public static void encodeValues(float[] source, int sourceOffset, byte[] target, int targetOffset, int length) {
        int index = 0;
        for (; index != (length & -LANES); index += LANES) {
            FloatVector.fromArray(FLOATS, source, sourceOffset + index)
                    .reinterpretAsInts()
                    .add(ROUNDING_BIAS)
                    .lanewise(VectorOperators.LSHR, Short.SIZE)
                    .convertShape(VectorOperators.I2S, SHORTS, 0)
                    .reinterpretAsBytes()
                    .intoArray(target, targetOffset + index * Short.BYTES);
        }
        for (; index != (length & -TAIL_GROUP); index += TAIL_GROUP) {
            for (int lane = 0; lane < TAIL_GROUP; lane++) {
                writeValue(source[sourceOffset + index + lane], target, targetOffset + (index + lane) * Short.BYTES);
            }
        }
        for (; index != length; index++) {
            writeValue(source[sourceOffset + index], target, targetOffset + index * Short.BYTES);
        }
    }

    public static void addValues(byte[] source, int sourceOffset, float[] target, int targetOffset, int length) {
        int index = 0;
        for (; index != (length & -LANES); index += LANES) {
            ((IntVector) ByteVector.fromArray(BYTES, source, sourceOffset + index * Short.BYTES)
                            .reinterpretAsShorts()
                            .convertShape(VectorOperators.S2I, INTS, 0))
                    .lanewise(VectorOperators.LSHL, Short.SIZE)
                    .reinterpretAsFloats()
                    .add(FloatVector.fromArray(FLOATS, target, targetOffset + index))
                    .intoArray(target, targetOffset + index);
        }
        for (; index != (length & -TAIL_GROUP); index += TAIL_GROUP) {
            for (int lane = 0; lane < TAIL_GROUP; lane++) {
                target[targetOffset + index + lane] += readValue(source, sourceOffset + (index + lane) * Short.BYTES);
            }
        }
        for (; index != length; index++) {
            target[targetOffset + index] += readValue(source, sourceOffset + index * Short.BYTES);
        }
    }

    public static void writeValue(float value, byte[] target, int offset) {
        INT16_LE.set(target, offset, (short) ((Float.floatToRawIntBits(value) + ROUNDING_BIAS) >>> Short.SIZE));
    }

    public static float readValue(byte[] source, int offset) {
        return Float.intBitsToFloat((short) INT16_LE.get(source, offset) << Short.SIZE);
    }
}
