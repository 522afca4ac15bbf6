package dev.tuvalu.table.codec;

/**
 * Non-negative integers as floating-point codes: an exponent above {@code mantissaBits} of mantissa. Values up to {@code
 * 2^(mantissaBits + 1)} are their own codes, and consecutive codes have ascending values.
 */
final class SmallFloats {
    /** The precision of an update's scale, which is then exact up to 32 and at most 6% too large above. */
    static final int SCALE_MANTISSA_BITS = 4;

    private SmallFloats() {}

    /** Returns the code of the smallest representable value that is at least {@code value}. */
    static int encodeCeiling(int value, int mantissaBits) {
        int shift = getDroppedBits(value, mantissaBits);
        return (shift << mantissaBits) + ((value + (1 << shift) - 1) >>> shift);
    }

    /**
     * Returns the code of one of the two neighbors of a fixed-point {@code value}, so that their mean is that value.
     *
     * @param randomBits {@code fractionBits} uniform bits
     */
    static int encodeStochastically(int value, int fractionBits, int mantissaBits, int randomBits) {
        int shift = getDroppedBits(value >>> fractionBits, mantissaBits);
        return (shift << mantissaBits) + (((value >>> shift) + randomBits) >>> fractionBits);
    }

    static int decodeValue(int code, int mantissaBits) {
        int shift = Math.max(0, (code >>> mantissaBits) - 1);
        return (code - (shift << mantissaBits)) << shift;
    }

    private static int getDroppedBits(int value, int mantissaBits) {
        return Math.max(0, Integer.SIZE - Integer.numberOfLeadingZeros(value) - mantissaBits - 1);
    }
}
