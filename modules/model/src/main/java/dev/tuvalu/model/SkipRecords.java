package dev.tuvalu.model;

import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.model.dense.DenseNetwork;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A growable list of what {@link SkipRuns} needs of each event, in the order of the events.
 *
 * <p>A record is three int64 values. The first has, from its lowest bit: the unit of the others as a float16 without its
 * sign and its 4 lowest bits, the float16 logit of the category without a user, 14 bits of the category's hash, a bit that marks a
 * skip, and the index of the user's row in the push. The others are the category's <i>Jacobian</i>, the derivative of its
 * logit by the user's embedding, as int8 values.
 */
public final class SkipRecords {
    private static final int RECORD_WORDS = 3;
    public static final int RECORD_BYTES = RECORD_WORDS * Long.BYTES;
    static final int HASH_COUNT = 1 << 14;

    /** A Jacobian covers this many leading values of the embedding, which bounds the cost at any dimension. */
    static final int JACOBIAN_LENGTH = 16;

    private static final int DROPPED_UNIT_BITS = 4;
    private static final int BIAS_SHIFT = Short.SIZE - 1 - DROPPED_UNIT_BITS;
    private static final long UNIT_MASK = (1 << BIAS_SHIFT) - 1;
    private static final int HASH_SHIFT = BIAS_SHIFT + Short.SIZE;
    private static final long SKIP_BIT = 1L << 41;
    private static final int ROW_SHIFT = 42;

    private long[] words = new long[0];
    private int size;

    /** Hashes the key at {@code index} with its feature's seed, which a restore keeps even if it changes the feature's ID. */
    static int hashCategory(DenseNetwork network, KeyBatch keys, int index) {
        int seed = Byte.toUnsignedInt(network.getEmbeddingSeeds().byteAt(keys.getFeature(index)));
        return (int) KeyBatch.hashKey(seed, keys.getId(index)) & (HASH_COUNT - 1);
    }

    void clear() {
        size = 0;
    }

    public int getSize() {
        return size;
    }

    /** Adds a record without an event, and returns its index. */
    int addCategory(int categoryHash, float bias, float[] jacobian) {
        float maxMagnitude = 0;
        for (float value : jacobian) {
            maxMagnitude = Math.max(maxMagnitude, Math.abs(value));
        }
        // Rounded up, so that no value exceeds its range.
        long unitCode = ((encodeFloat(maxMagnitude / Byte.MAX_VALUE) >>> DROPPED_UNIT_BITS) + 1) & UNIT_MASK;
        int index = size;
        growTo(index + 1);
        words[RECORD_WORDS * index] = (long) categoryHash << HASH_SHIFT | encodeFloat(bias) << BIAS_SHIFT | unitCode;
        float unit = getUnit(index);
        for (int column = 0; column < JACOBIAN_LENGTH; column++) {
            int word = RECORD_WORDS * index + 1 + column / Long.BYTES;
            words[word] = words[word] << Byte.SIZE | (Math.round(jacobian[column] / unit) & 0xFF);
        }
        return index;
    }

    /** Adds an event of the category that {@code categories.addCategory} returned as {@code category}. */
    void addEvent(int userRow, boolean isSkip, SkipRecords categories, int category) {
        int index = size;
        setRecord(index, categories, category);
        words[RECORD_WORDS * index] |= (long) userRow << ROW_SHIFT | (isSkip ? SKIP_BIT : 0);
    }

    /** Overwrites the record at {@code index}, or appends one if that is the size. */
    void setRecord(int index, SkipRecords source, int sourceIndex) {
        growTo(index + 1);
        for (int word = 0; word < RECORD_WORDS; word++) {
            words[RECORD_WORDS * index + word] = source.words[RECORD_WORDS * sourceIndex + word];
        }
    }

    public void encodeTo(ByteBuffer target) {
        target.order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().put(words, 0, RECORD_WORDS * size);
    }

    void addEncoded(ByteBuffer source) {
        int start = size;
        growTo(size + source.remaining() / RECORD_BYTES);
        source.order(ByteOrder.LITTLE_ENDIAN)
                .asLongBuffer()
                .get(words, RECORD_WORDS * start, RECORD_WORDS * (size - start));
    }

    int getUserRow(int index) {
        return (int) (words[RECORD_WORDS * index] >>> ROW_SHIFT);
    }

    boolean isSkip(int index) {
        return (words[RECORD_WORDS * index] & SKIP_BIT) != 0;
    }

    int getCategoryHash(int index) {
        return (int) (words[RECORD_WORDS * index] >>> HASH_SHIFT) & (HASH_COUNT - 1);
    }

    float getBias(int index) {
        return Float.float16ToFloat((short) (words[RECORD_WORDS * index] >>> BIAS_SHIFT));
    }

    void readJacobian(int index, float[] target, int offset) {
        float unit = getUnit(index);
        for (int column = 0; column < JACOBIAN_LENGTH; column++) {
            long word = words[RECORD_WORDS * index + 1 + column / Long.BYTES];
            target[offset + column] =
                    unit * (int) (word << (column % Long.BYTES * Byte.SIZE) >> (Long.SIZE - Byte.SIZE));
        }
    }

    private float getUnit(int index) {
        return Float.float16ToFloat((short) ((words[RECORD_WORDS * index] & UNIT_MASK) << DROPPED_UNIT_BITS));
    }

    private static long encodeFloat(float value) {
        return Short.toUnsignedLong(Float.floatToFloat16(value));
    }

    private void growTo(int count) {
        size = Math.max(size, count);
        if (RECORD_WORDS * size > words.length) {
            words = Arrays.copyOf(words, 2 * RECORD_WORDS * size);
        }
    }
}
