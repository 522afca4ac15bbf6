package dev.tuvalu.model;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A growable list of what {@link SkipRuns} needs of each event, in the order of the events.
 *
 * <p>A record is two int64 values. The first has, from its lowest bit: the float16 unit of the second, the float16 scaled
 * bias of the category, 9 bits of the category's hash, a bit that marks a skip, and the index of the user's row in the
 * push. The second is the category's <i>Jacobian</i>, the derivative of its logit by the user's embedding, as int4 values.
 */
public final class SkipRecords {
    public static final int RECORD_BYTES = 2 * Long.BYTES;
    static final int HASH_COUNT = 1 << 9;

    /** A Jacobian covers this many leading values of the embedding, which bounds the cost at any dimension. */
    static final int JACOBIAN_LENGTH = 16;

    private static final int HASH_SHIFT = 32;
    private static final long SKIP_BIT = 1L << 41;
    private static final int ROW_SHIFT = 42;
    private static final int VALUE_BITS = 4;
    private static final int MAX_VALUE = 7;

    private long[] words = new long[0];
    private int size;

    void clear() {
        size = 0;
    }

    public int getSize() {
        return size;
    }

    /** Adds a record without an event, and returns its index. */
    int addCategory(long keyHash, float bias, float[] jacobian) {
        float unit = 0;
        for (float value : jacobian) {
            unit = Math.max(unit, Math.abs(value) / MAX_VALUE);
        }
        long packed = 0;
        for (float value : jacobian) {
            packed = packed << VALUE_BITS | (Math.round(value / unit) & 0xF);
        }
        long header = (keyHash & (HASH_COUNT - 1)) << HASH_SHIFT | encodeFloat(bias) << Short.SIZE | encodeFloat(unit);
        return addRecord(header, packed);
    }

    /** Adds an event of the category that {@code categories.addCategory} returned as {@code category}. */
    void addEvent(int userRow, boolean isSkip, SkipRecords categories, int category) {
        long header = (long) userRow << ROW_SHIFT | (isSkip ? SKIP_BIT : 0) | categories.words[2 * category];
        addRecord(header, categories.words[2 * category + 1]);
    }

    /** Overwrites the record at {@code index}, or appends one if that is the size. */
    void setRecord(int index, SkipRecords source, int sourceIndex) {
        growTo(index + 1);
        words[2 * index] = source.words[2 * sourceIndex];
        words[2 * index + 1] = source.words[2 * sourceIndex + 1];
    }

    public void encodeTo(ByteBuffer target) {
        target.order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().put(words, 0, 2 * size);
    }

    void addEncoded(ByteBuffer source) {
        int start = size;
        growTo(size + source.remaining() / RECORD_BYTES);
        source.order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().get(words, 2 * start, 2 * (size - start));
    }

    int getUserRow(int index) {
        return (int) (words[2 * index] >>> ROW_SHIFT);
    }

    boolean isSkip(int index) {
        return (words[2 * index] & SKIP_BIT) != 0;
    }

    int getCategoryHash(int index) {
        return (int) (words[2 * index] >>> HASH_SHIFT) & (HASH_COUNT - 1);
    }

    float getBias(int index) {
        return Float.float16ToFloat((short) (words[2 * index] >>> Short.SIZE));
    }

    void readJacobian(int index, float[] target, int offset) {
        float unit = Float.float16ToFloat((short) words[2 * index]);
        long packed = words[2 * index + 1];
        for (int column = 0; column < JACOBIAN_LENGTH; column++, packed <<= VALUE_BITS) {
            target[offset + column] = unit * (int) (packed >> (Long.SIZE - VALUE_BITS));
        }
    }

    private static long encodeFloat(float value) {
        return Short.toUnsignedLong(Float.floatToFloat16(value));
    }

    private int addRecord(long header, long jacobian) {
        int index = size;
        growTo(index + 1);
        words[2 * index] = header;
        words[2 * index + 1] = jacobian;
        return index;
    }

    private void growTo(int count) {
        size = Math.max(size, count);
        if (2 * size > words.length) {
            words = Arrays.copyOf(words, 4 * size);
        }
    }
}
