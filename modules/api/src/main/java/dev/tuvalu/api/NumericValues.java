package dev.tuvalu.api;

/**
 * Maps the value of a numeric feature to the 64 bits that take the position of an ID in fingerprints, event logs and batches.
 * Stored data depends on this mapping, so it must never change.
 */
public final class NumericValues {
    private NumericValues() {}

    /** Returns the IEEE 754 bits of a finite {@code number}, with those of 0 for -0. */
    public static long encodeNumber(double number) {
        return Double.doubleToRawLongBits(number + 0.0);
    }

    public static double decodeNumber(long bits) {
        return Double.longBitsToDouble(bits);
    }
}
