package dev.tuvalu.table.step;

/**
 * Encodes the change of an optimizer state, whose two 16-bit halves usually change little. Each half's difference, modulo 2^16, has its sign
 * in its lowest bit. The lower half takes the even bits of the result and the upper half the odd ones, so small changes give a small number.
 */
final class StateDifferences {
    private static final int EVEN_BITS = 0x5555_5555;

    private StateDifferences() {}

    /** Returns an unsigned 32-bit value. */
    static long encodeDifference(int previousState, int state) {
        int lower = encodeHalf(state - previousState);
        int upper = encodeHalf((state >>> Short.SIZE) - (previousState >>> Short.SIZE));
        return Integer.toUnsignedLong(lower | upper << 1);
    }

    static int addDifference(int previousState, int difference) {
        int lower = previousState + decodeHalf(difference);
        int upper = (previousState >>> Short.SIZE) + decodeHalf(difference >>> 1);
        return upper << Short.SIZE | (char) lower;
    }

    private static int encodeHalf(int difference) {
        var signed = (short) difference;
        return Integer.expand(signed << 1 ^ signed >> 31, EVEN_BITS);
    }

    private static int decodeHalf(int bits) {
        int value = Integer.compress(bits, EVEN_BITS);
        return value >>> 1 ^ -(value & 1);
    }
}
