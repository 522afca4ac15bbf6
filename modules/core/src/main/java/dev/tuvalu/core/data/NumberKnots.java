package dev.tuvalu.core.data;

import dev.tuvalu.api.NumericValues;
import java.util.stream.LongStream;

/**
 * The encoding of a numeric feature, which training and scoring share. Stored models depend on it, so it must never change.
 *
 * <p>A row belongs to each <i>knot</i> {@code k}, which is the number {@code sign(k) * (2^|k| - 1)}. So the knots are the
 * integers of {@code sign(x) * log2(1 + |x|)}. A number is the linear interpolation of the two knots around it. That takes only
 * the exponent and the mantissa of {@code 1 + |x|}, so it is equal on every processor. See journal/numeric-features.md.
 *
 * <p>Each method takes a number as its {@link NumericValues}.
 */
public final class NumberKnots {
    /** The largest finite number lies below this knot. */
    public static final int MAX_KNOT = Double.MAX_EXPONENT + 1;

    /** A negative knot's row has its magnitude plus this as its ID. */
    private static final int NEGATIVE_ID_OFFSET = 2000;

    private static final int MANTISSA_BITS = Double.PRECISION - 1;
    private static final int SHARE_BITS = 16;

    private NumberKnots() {}

    /** Returns the knot at the number, or else the next one toward 0. */
    public static int getInnerKnot(long number) {
        return (int) ((computeShiftedBits(number) >>> MANTISSA_BITS) - Double.MAX_EXPONENT) * getSign(number);
    }

    /** Returns the knot that follows the inner one, away from 0. */
    public static int getOuterKnot(long number) {
        return getInnerKnot(number) + getSign(number);
    }

    /** Returns the outer knot's share, from 0 to below 1. The inner one has the rest. At 0, the number has only one row. */
    public static float getOuterShare(long number) {
        int share = (int) (computeShiftedBits(number) >>> (MANTISSA_BITS - SHARE_BITS)) & ((1 << SHARE_BITS) - 1);
        return share * (1f / (1 << SHARE_BITS));
    }

    public static long getRowId(int knot) {
        return knot < 0 ? NEGATIVE_ID_OFFSET - knot : knot;
    }

    /** Returns the IDs of the one or two rows that the number selects. */
    public static LongStream listRowIds(long number) {
        long innerId = getRowId(getInnerKnot(number));
        return getOuterShare(number) == 0
                ? LongStream.of(innerId)
                : LongStream.of(innerId, getRowId(getOuterKnot(number)));
    }

    private static int getSign(long number) {
        return (int) (number >> (Long.SIZE - 1)) | 1;
    }

    /** Returns the bits of {@code 1 + |x|}. */
    private static long computeShiftedBits(long number) {
        return Double.doubleToRawLongBits(1 + Math.abs(NumericValues.decodeNumber(number)));
    }
}
