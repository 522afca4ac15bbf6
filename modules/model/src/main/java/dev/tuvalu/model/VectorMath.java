package dev.tuvalu.model;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorSpecies;

/** Element-wise operations on array ranges of any length. Results do not depend on the vector width. */
final class VectorMath {
    /** The widest supported vector, in floats. Padded lengths are multiples of it. */
    static final int MAX_LANES = 16;

    static final VectorSpecies<Float> FLOATS = FloatVector.SPECIES_PREFERRED.length() > MAX_LANES
            ? FloatVector.SPECIES_512
            : FloatVector.SPECIES_PREFERRED;
    static final int LANES = FLOATS.length();

    static final VectorSpecies<Short> SHORTS =
            VectorSpecies.of(short.class, VectorShape.forBitSize(Math.max(64, LANES * Short.SIZE)));

    private VectorMath() {}

    static int roundUp(int value, int multiple) {
        return Math.ceilDiv(value, multiple) * multiple;
    }

    /** Computes {@code target += factor * source}. */
    static void addScaled(
            float factor, float[] source, int sourceOffset, float[] target, int targetOffset, int length) {
        FloatVector factors = FloatVector.broadcast(FLOATS, factor);
        int index = 0;
        for (; index <= length - LANES; index += LANES) {
            FloatVector.fromArray(FLOATS, source, sourceOffset + index)
                    .fma(factors, FloatVector.fromArray(FLOATS, target, targetOffset + index))
                    .intoArray(target, targetOffset + index);
        }
        for (; index < length; index++) {
            target[targetOffset + index] = Math.fma(source[sourceOffset + index], factor, target[targetOffset + index]);
        }
    }

    /** Computes {@code target = factor * source}, limited to {@code [-limit, limit]}, with 0 in place of NaN. */
    static void scaleAndClip(
            float factor, float limit, float[] source, int sourceOffset, float[] target, int targetOffset, int length) {
        int index = 0;
        for (; index <= length - LANES; index += LANES) {
            FloatVector scaled =
                    FloatVector.fromArray(FLOATS, source, sourceOffset + index).mul(factor);
            // Comparisons are several times cheaper than min and max, which must order NaN and signed zeros.
            scaled.blend(0, scaled.compare(VectorOperators.NE, scaled))
                    .blend(limit, scaled.compare(VectorOperators.GT, limit))
                    .blend(-limit, scaled.compare(VectorOperators.LT, -limit))
                    .intoArray(target, targetOffset + index);
        }
        for (; index < length; index++) {
            target[targetOffset + index] = clipValue(source[sourceOffset + index] * factor, limit);
        }
    }

    static float clipValue(float value, float limit) {
        if (Math.abs(value) <= limit) {
            return value;
        }
        return Float.isNaN(value) ? 0 : Math.copySign(limit, value);
    }

    /** Computes the logistic function to a relative error of 1e-6. Math.exp differs between processors. */
    static float computeSigmoid(float logit) {
        float exponent = clipValue(-logit, 30) * 1.442695f;
        float whole = (float) Math.rint(exponent);
        float remainder = (exponent - whole) * 0.6931472f;
        float series = Math.fma(remainder, 1f / 720, 1f / 120);
        series = Math.fma(remainder, series, 1f / 24);
        series = Math.fma(remainder, series, 1f / 6);
        series = Math.fma(remainder, series, 1f / 2);
        series = Math.fma(remainder, series, 1f);
        series = Math.fma(remainder, series, 1f);
        float powerOfTwo = Float.intBitsToFloat(((int) whole + Float.MAX_EXPONENT) << (Float.PRECISION - 1));
        return 1 / Math.fma(series, powerOfTwo, 1f);
    }
}
