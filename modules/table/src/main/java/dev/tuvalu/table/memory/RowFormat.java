package dev.tuvalu.table.memory;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import dev.tuvalu.table.TableLayout;
import java.lang.foreign.Arena;
import java.lang.invoke.VarHandle;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * Accesses the fields of a row by its address. The layout is the same in memory and in exported segments:
 *
 * <pre>
 * int64    ID
 * int16[]  embedding and bias
 * int8     feature + 1; 0 marks a free row, which is all zeros
 *          padding to a multiple of 4 bytes, where a replica's row ends: 44 bytes at dimension 16
 * int32    optimizer state
 * int64    event count
 * int64    shard clock at the last update, where a trainer's row ends: 64 bytes at dimension 16
 * </pre>
 */
public record RowFormat(int weightCount, int featureOffset, int replicaRowBytes, int rowBytes) {
    public static final int WEIGHTS_OFFSET = Long.BYTES;
    public static final int NO_FEATURE = -1;
    /** The vector size that every supported processor has. */
    public static final VectorSpecies<Short> SHORTS = ShortVector.SPECIES_128;

    private static final int DEFAULT_WEIGHT_COUNT = 17;
    private static final int EVENT_COUNT_OFFSET = Integer.BYTES;
    private static final int UPDATE_TIME_OFFSET = EVENT_COUNT_OFFSET + Long.BYTES;
    public static final int OPTIMIZER_BYTES = UPDATE_TIME_OFFSET + Long.BYTES;

    /** The address of a free row of any layout, which stands for every absent row. It is never written. */
    public static final long ABSENT_ROW = Arena.global()
            .allocate(createFormat(TableLayout.MAX_DIMENSION, true).rowBytes, Long.BYTES)
            .address();

    static RowFormat fromLayout(TableLayout layout) {
        return createFormat(layout.dimension(), layout.hasOptimizerState());
    }

    public static RowFormat createFormat(int dimension, boolean hasOptimizerState) {
        return new RowFormat(
                dimension + 1,
                WEIGHTS_OFFSET + (dimension + 1) * Short.BYTES,
                TableLayout.computeRowBytes(dimension, false),
                TableLayout.computeRowBytes(dimension, hasOptimizerState));
    }

    public boolean hasOptimizerState() {
        return rowBytes > replicaRowBytes;
    }

    public long getId(long row) {
        return NativeMemory.getLong(row);
    }

    /** Returns the row's feature, or {@link #NO_FEATURE} for a free row. */
    public int getFeature(long row) {
        return Byte.toUnsignedInt(NativeMemory.getByte(row + featureOffset)) - 1;
    }

    /** Compares without a fence, for a caller that discards the result if the writer has changed any row meanwhile. */
    boolean hasKeyWithoutFence(long row, int feature, long id) {
        return getId(row) == id && getFeature(row) == feature;
    }

    /** Loads in the opposite order of {@link #writeKey}, so that a half-written key matches nothing. */
    boolean hasKey(long row, int feature, long id) {
        int rowFeature = getFeature(row);
        VarHandle.loadLoadFence();
        return rowFeature == feature && getId(row) == id;
    }

    void writeKey(long row, int feature, long id) {
        NativeMemory.putLong(row, id);
        VarHandle.storeStoreFence();
        NativeMemory.putByte(row + featureOffset, feature + 1);
    }

    void markFree(long row) {
        NativeMemory.putByte(row + featureOffset, 0);
    }

    public void readWeights(long row, short[] weights, int offset) {
        // For so few bytes MemorySegment.copy takes several times as long, and even a loop's setup exceeds the copy.
        if (weightCount == DEFAULT_WEIGHT_COUNT) {
            readWeightVector(row, 0, weights, offset);
            readWeightVector(row, SHORTS.length(), weights, offset);
            readWeight(row, DEFAULT_WEIGHT_COUNT - 1, weights, offset);
            return;
        }
        int index = 0;
        for (; index + SHORTS.length() <= weightCount; index += SHORTS.length()) {
            readWeightVector(row, index, weights, offset);
        }
        for (; index < weightCount; index++) {
            readWeight(row, index, weights, offset);
        }
    }

    /** Adds {@code change} to a weight, modulo 2^16. */
    public static void addToWeight(long weightsAddress, int index, int change) {
        long address = weightsAddress + (long) index * Short.BYTES;
        NativeMemory.putShort(address, NativeMemory.getShort(address) + change);
    }

    public int getOptimizerState(long row) {
        return NativeMemory.getInt(row + replicaRowBytes);
    }

    /** Returns the row's event count, or 0 without optimizer state. */
    public long getEventCount(long row) {
        return hasOptimizerState() ? NativeMemory.getLong(row + replicaRowBytes + EVENT_COUNT_OFFSET) : 0;
    }

    public long getUpdateMillis(long row) {
        return NativeMemory.getLong(row + replicaRowBytes + UPDATE_TIME_OFFSET);
    }

    void writeOptimizerFields(long row, int optimizerState, long eventCount, long updateMillis) {
        NativeMemory.putInt(row + replicaRowBytes, optimizerState);
        NativeMemory.putLong(row + replicaRowBytes + EVENT_COUNT_OFFSET, eventCount);
        NativeMemory.putLong(row + replicaRowBytes + UPDATE_TIME_OFFSET, updateMillis);
    }

    private static void readWeightVector(long row, int index, short[] weights, int offset) {
        long address = row + WEIGHTS_OFFSET + (long) index * Short.BYTES;
        ShortVector.fromMemorySegment(SHORTS, NativeMemory.ADDRESS_SPACE, address, LITTLE_ENDIAN)
                .intoArray(weights, offset + index);
    }

    private static void readWeight(long row, int index, short[] weights, int offset) {
        weights[offset + index] = NativeMemory.getShort(row + WEIGHTS_OFFSET + (long) index * Short.BYTES);
    }
}
