package dev.tuvalu.table.codec;

/**
 * Non-negative integers in 7-bit groups, lowest first; the high bit of a byte announces another group.
 *
 * <p>Lengths are unpredictable, so a value is processed as one 64-bit word without branches. An array must have 8 bytes
 * from a value's offset on, and a write may overwrite all of them.
 */
public final class Varints {
    public static final int MAX_BYTES = 5;

    private static final long VALUE_BITS = 0x7F_7F7F_7F7FL;
    private static final long CONTINUATION_BITS = 0x80_8080_8080L;

    private Varints() {}

    /** Writes a value and returns the offset after it. */
    public static int writeVarint(byte[] output, int offset, int value) {
        long groups = Long.expand(value, VALUE_BITS);
        int lastIndex = (Long.SIZE - 1 - Long.numberOfLeadingZeros(groups | 1)) >>> 3;
        Bytes.putLong(output, offset, groups | (CONTINUATION_BITS & ((1L << (lastIndex * Byte.SIZE)) - 1)));
        return offset + lastIndex + 1;
    }

    /**
     * Returns the length of the value that starts {@code word}, which exceeds {@link #MAX_BYTES} if it is malformed.
     */
    public static int getLength(long word) {
        return (Long.numberOfTrailingZeros(~word & CONTINUATION_BITS) >>> 3) + 1;
    }

    /** Returns the value that starts {@code word}, which is negative if it is malformed. */
    public static long getValue(long word) {
        long lastBytes = ~word & CONTINUATION_BITS;
        return lastBytes == 0 ? -1 : Long.compress(word & (lastBytes ^ (lastBytes - 1)), VALUE_BITS);
    }
}
