package dev.tuvalu.model.ranking;

/**
 * Maps the weighted sums of one request to demoted scores, in their order. Each depth has its own range of the negative floats below every sum, and
 * each sign that a sum can have gets an equal part of that range.
 *
 * <p>A sum is scaled by a power of two until its bits fit that part. The scaling is exact for the largest sums, and smaller ones become subnormal.
 * With four depths and factors of up to 1,000, sums above 2^-12 of their sign's limit keep all digits, or above 2^-27 if all factors have one sign.
 */
final class SumDemoter {
    /** Before this cluster version, each depth subtracts twice the width of the sums' range, which rounds them. */
    private static final int MIN_CLUSTER_VERSION = 2;

    private static final int MANTISSA_BITS = 23;
    private static final int MAX_BITS = Float.floatToRawIntBits(Float.MAX_VALUE);

    private final boolean isSubtracting;
    private final double rangeWidth;
    /** The bits of the magnitude of the highest demoted score. */
    private final int firstBits;

    private final int depthSize;
    /** The offset of the sum 0 within a depth. */
    private final int zeroOffset;

    private final int positiveExponent;
    private final int negativeExponent;

    /** A sum adds, in the order of {@code factors}, each factor times a probability. {@code maxDepth} is positive. */
    SumDemoter(float[] factors, int maxDepth, int clusterVersion) {
        float maxSum = 0;
        float minSum = 0;
        double width = 0;
        for (float factor : factors) {
            maxSum += Math.max(0, factor);
            minSum += Math.min(0, factor);
            width += Math.abs(factor);
        }
        isSubtracting = clusterVersion < MIN_CLUSTER_VERSION;
        rangeWidth = width;
        firstBits = Float.floatToRawIntBits(maxSum - minSum) + 1;
        depthSize = (MAX_BITS - firstBits) / maxDepth;
        int signSize = (depthSize - 1) / (maxSum > 0 && minSum < 0 ? 2 : 1);
        zeroOffset = maxSum > 0 ? signSize : 0;
        positiveExponent = computeExponent(maxSum, signSize);
        negativeExponent = computeExponent(minSum, signSize);
    }

    float demoteSum(float sum, int depth) {
        if (depth == 0 || isSubtracting) {
            return (float) (sum - depth * 2 * rangeWidth);
        }
        int offset = sum > 0 ? -scaleToBits(sum, positiveExponent) : scaleToBits(sum, negativeExponent);
        return -Float.intBitsToFloat(firstBits + (depth - 1) * depthSize + zeroOffset + offset);
    }

    /** Returns the highest exponent with which the bits of {@code limit} are at most {@code maxBits}. */
    private static int computeExponent(float limit, int maxBits) {
        int exponent = (maxBits >> MANTISSA_BITS) + Float.MIN_EXPONENT - Math.getExponent(limit);
        while (scaleToBits(limit, exponent) > maxBits) {
            exponent--;
        }
        return exponent;
    }

    private static int scaleToBits(float value, int exponent) {
        return Float.floatToRawIntBits(Math.scalb(Math.abs(value), exponent));
    }
}
