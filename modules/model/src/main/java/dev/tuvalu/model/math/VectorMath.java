package dev.tuvalu.model.math;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;
import jdk.incubator.vector.VectorShape;
import jdk.incubator.vector.VectorShuffle;
import jdk.incubator.vector.VectorSpecies;

/**
 * Operations on array ranges of any length. Results do not depend on the vector width.
 *
 * <p>Most ranges are one vector long, so the loops end on {@code !=}. With {@code <} the JIT prepares a loop for
 * unrolling, and that preparation costs more than the one iteration.
 */
public final class VectorMath {
    /** The widest supported vector, in floats. Padded lengths are multiples of it. */
    public static final int MAX_LANES = 16;

    public static final int LANES = Math.clamp(FloatVector.SPECIES_PREFERRED.length(), 4, MAX_LANES);
    public static final VectorSpecies<Float> FLOATS =
            VectorSpecies.of(float.class, VectorShape.forBitSize(LANES * Float.SIZE));
    static final VectorSpecies<Short> SHORTS =
            VectorSpecies.of(short.class, VectorShape.forBitSize(LANES * Short.SIZE));

    private static final VectorShuffle<Float> SWAP_SINGLES = createSwap(1);
    private static final VectorShuffle<Float> SWAP_PAIRS = createSwap(2);
    private static final VectorShuffle<Float> SWAP_FOURS = createSwap(4);
    private static final VectorShuffle<Float> SWAP_EIGHTS = createSwap(8);

    private static final float MAX_LOGIT = 30;

    /** Adding this rounds a small float to the nearest integer, which then fills the sum's lowest bits. */
    public static final float ROUNDING_OFFSET = 0x1.8p23f;

    private VectorMath() {}

    /** Computes {@code target += factor * source}. */
    public static void addScaled(
            float factor, float[] source, int sourceOffset, float[] target, int targetOffset, int length) {
        FloatVector factors = FloatVector.broadcast(FLOATS, factor);
        int index = 0;
        for (; index != (length & -LANES); index += LANES) {
            FloatVector.fromArray(FLOATS, source, sourceOffset + index)
                    .fma(factors, FloatVector.fromArray(FLOATS, target, targetOffset + index))
                    .intoArray(target, targetOffset + index);
        }
        for (; index < length; index++) {
            target[targetOffset + index] = Math.fma(source[sourceOffset + index], factor, target[targetOffset + index]);
        }
    }

    /** Computes {@code target = factor * source}, limited to {@code [-limit, limit]}, with 0 in place of NaN. */
    public static void scaleAndClip(
            float factor, float limit, float[] source, int sourceOffset, float[] target, int targetOffset, int length) {
        int index = 0;
        for (; index != (length & -LANES); index += LANES) {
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

    public static float computeDotProduct(float[] left, int leftOffset, float[] right, int rightOffset, int length) {
        float sum = 0;
        int index = 0;
        for (; index != (length & -MAX_LANES); index += MAX_LANES) {
            sum += sumChunkProducts(left, leftOffset + index, right, rightOffset + index);
        }
        for (; index < length; index++) {
            sum += left[leftOffset + index] * right[rightOffset + index];
        }
        return sum;
    }

    /**
     * Adds {@link #MAX_LANES} products by repeatedly adding the upper half to the lower one. The order of {@code reduceLanes} differs between
     * processors and JIT tiers.
     */
    private static float sumChunkProducts(float[] left, int leftOffset, float[] right, int rightOffset) {
        FloatVector sums =
                FloatVector.fromArray(FLOATS, left, leftOffset).mul(FloatVector.fromArray(FLOATS, right, rightOffset));
        sums = sums.add(
                LANES > 8
                        ? sums.rearrange(SWAP_EIGHTS)
                        : FloatVector.fromArray(FLOATS, left, leftOffset + 8)
                                .mul(FloatVector.fromArray(FLOATS, right, rightOffset + 8)));
        if (LANES > 4) {
            sums = sums.add(sums.rearrange(SWAP_FOURS));
        } else {
            sums = sums.add(FloatVector.fromArray(FLOATS, left, leftOffset + 4)
                    .mul(FloatVector.fromArray(FLOATS, right, rightOffset + 4))
                    .add(FloatVector.fromArray(FLOATS, left, leftOffset + 12)
                            .mul(FloatVector.fromArray(FLOATS, right, rightOffset + 12))));
        }
        sums = sums.add(sums.rearrange(SWAP_PAIRS));
        return sums.add(sums.rearrange(SWAP_SINGLES)).lane(0);
    }

    public static float clipValue(float value, float limit) {
        if (Math.abs(value) <= limit) {
            return value;
        }
        return Float.isNaN(value) ? 0 : Math.copySign(limit, value);
    }

    /**
     * Replaces finite logits by their logistic function, to a relative error of 1e-6; Math.exp differs between
     * processors. It overwrites the elements up to the next multiple of {@link #LANES}.
     */
    public static void computeSigmoids(float[] values, int count) {
        FloatVector ones = FloatVector.broadcast(FLOATS, 1);
        for (int index = 0; index < count; index += LANES) {
            FloatVector logit = FloatVector.fromArray(FLOATS, values, index);
            FloatVector exponent = logit.blend(MAX_LOGIT, logit.compare(VectorOperators.GT, MAX_LOGIT))
                    .blend(-MAX_LOGIT, logit.compare(VectorOperators.LT, -MAX_LOGIT))
                    .mul(-1.442695f);
            FloatVector rounded = exponent.add(ROUNDING_OFFSET);
            FloatVector remainder = exponent.sub(rounded.sub(ROUNDING_OFFSET)).mul(0.6931472f);
            FloatVector series = remainder.fma(1f / 720, 1f / 120);
            series = remainder.fma(series, FloatVector.broadcast(FLOATS, 1f / 24));
            series = remainder.fma(series, FloatVector.broadcast(FLOATS, 1f / 6));
            series = remainder.fma(series, FloatVector.broadcast(FLOATS, 1f / 2));
            series = remainder.fma(series, ones);
            series = remainder.fma(series, ones);
            FloatVector powerOfTwo = rounded.reinterpretAsInts()
                    .add(Float.MAX_EXPONENT)
                    .lanewise(VectorOperators.LSHL, Float.PRECISION - 1)
                    .reinterpretAsFloats();
            ones.div(series.fma(powerOfTwo, ones)).intoArray(values, index);
        }
    }

    private static VectorShuffle<Float> createSwap(int distance) {
        return VectorShuffle.fromOp(FLOATS, lane -> (lane ^ distance) % LANES);
    }
}
