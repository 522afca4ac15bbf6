package dev.tuvalu.table.codec;

import static java.lang.invoke.MethodHandles.byteArrayViewVarHandle;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.invoke.VarHandle;

/** Little-endian access to byte arrays, for the per-row loops in which a {@code ByteBuffer}'s state costs too much. */
public final class Bytes {
    private static final VarHandle INT16 = byteArrayViewVarHandle(short[].class, LITTLE_ENDIAN);
    private static final VarHandle INT32 = byteArrayViewVarHandle(int[].class, LITTLE_ENDIAN);
    private static final VarHandle INT64 = byteArrayViewVarHandle(long[].class, LITTLE_ENDIAN);

    private Bytes() {}

    public static short getShort(byte[] bytes, int offset) {
        return (short) INT16.get(bytes, offset);
    }

    public static int getInt(byte[] bytes, int offset) {
        return (int) INT32.get(bytes, offset);
    }

    public static long getLong(byte[] bytes, int offset) {
        return (long) INT64.get(bytes, offset);
    }

    public static void putShort(byte[] bytes, int offset, int value) {
        INT16.set(bytes, offset, (short) value);
    }

    public static void putInt(byte[] bytes, int offset, int value) {
        INT32.set(bytes, offset, value);
    }

    public static void putLong(byte[] bytes, int offset, long value) {
        INT64.set(bytes, offset, value);
    }
}
