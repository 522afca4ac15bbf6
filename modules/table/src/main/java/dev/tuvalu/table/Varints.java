package dev.tuvalu.table;

import java.nio.ByteBuffer;

/** Non-negative integers in 7-bit groups, lowest first; the high bit of a byte announces another group. */
final class Varints {
    static final int MAX_BYTES = 5;

    private Varints() {}

    static void writeVarint(ByteBuffer output, int value) {
        int remainder = value;
        for (; remainder >>> 7 != 0; remainder >>>= 7) {
            output.put((byte) (remainder | 0x80));
        }
        output.put((byte) remainder);
    }

    /** Returns the next value, which is negative if it is malformed. */
    static int readVarint(ByteBuffer input) {
        int value = 0;
        for (int shift = 0; shift < Integer.SIZE; shift += 7) {
            byte group = input.get();
            value |= (group & 0x7F) << shift;
            if (group >= 0) {
                return value;
            }
        }
        return -1;
    }
}
