package dev.tuvalu.table.memory;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_LONG_UNALIGNED;
import static java.lang.foreign.ValueLayout.JAVA_SHORT_UNALIGNED;
import static java.nio.ByteOrder.LITTLE_ENDIAN;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;

/**
 * Little-endian access by absolute address. Addresses come only from {@link TableMemory}, which keeps them mapped while
 * it is reachable. One constant segment spans them all, so the compiler removes the liveness and type checks.
 */
public final class NativeMemory {
    public static final MemorySegment ADDRESS_SPACE = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);
    private static final ValueLayout.OfShort INT16 = JAVA_SHORT_UNALIGNED.withOrder(LITTLE_ENDIAN);
    private static final ValueLayout.OfInt INT32 = JAVA_INT_UNALIGNED.withOrder(LITTLE_ENDIAN);
    private static final ValueLayout.OfLong INT64 = JAVA_LONG_UNALIGNED.withOrder(LITTLE_ENDIAN);

    private NativeMemory() {}

    static byte getByte(long address) {
        return ADDRESS_SPACE.get(JAVA_BYTE, address);
    }

    static short getShort(long address) {
        return ADDRESS_SPACE.get(INT16, address);
    }

    public static int getInt(long address) {
        return ADDRESS_SPACE.get(INT32, address);
    }

    public static long getLong(long address) {
        return ADDRESS_SPACE.get(INT64, address);
    }

    static void putByte(long address, int value) {
        ADDRESS_SPACE.set(JAVA_BYTE, address, (byte) value);
    }

    public static void putShort(long address, int value) {
        ADDRESS_SPACE.set(INT16, address, (short) value);
    }

    static void putInt(long address, int value) {
        ADDRESS_SPACE.set(INT32, address, value);
    }

    public static void putLong(long address, long value) {
        ADDRESS_SPACE.set(INT64, address, value);
    }

    public static void copyBytes(long sourceAddress, long targetAddress, long byteCount) {
        MemorySegment.copy(ADDRESS_SPACE, sourceAddress, ADDRESS_SPACE, targetAddress, byteCount);
    }

    static void clearBytes(long address, long byteCount) {
        ADDRESS_SPACE.asSlice(address, byteCount).fill((byte) 0);
    }
}
