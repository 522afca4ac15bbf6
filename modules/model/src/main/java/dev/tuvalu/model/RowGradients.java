package dev.tuvalu.model;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Per-row sums over events: the gradient of the embedding and of the bias, the curvature of each, and the event count.
 *
 * <p>A row's values are encoded in that order as little-endian bfloat16 numbers. That type has the range of a float,
 * which a sum over any number of events needs.
 */
public final class RowGradients {
    private static final VarHandle INT16_LE =
            MethodHandles.byteArrayViewVarHandle(short[].class, ByteOrder.LITTLE_ENDIAN);

    private final int dimension;
    private final int valueCount;
    private float[] values = new float[0];
    private int[] eventCounts = new int[0];
    private int rowCount;

    public RowGradients(int dimension) {
        this.dimension = dimension;
        this.valueCount = dimension + 3;
    }

    /** Adds rows of zeros until there are {@code count}; existing rows keep their sums. */
    public void growTo(int count) {
        if (count > eventCounts.length) {
            int capacity = Math.max(count, eventCounts.length * 2);
            values = Arrays.copyOf(values, capacity * valueCount);
            eventCounts = Arrays.copyOf(eventCounts, capacity);
        }
        rowCount = Math.max(rowCount, count);
    }

    public void clear() {
        Arrays.fill(values, 0, rowCount * valueCount, 0);
        Arrays.fill(eventCounts, 0, rowCount, 0);
        rowCount = 0;
    }

    public int getEventCount(int row) {
        return eventCounts[row];
    }

    /** Returns the size of one row's encoded values. */
    public int getEncodedBytes() {
        return valueCount * Short.BYTES;
    }

    public void encodeValues(int row, byte[] target, int targetOffset) {
        int offset = getRowOffset(row);
        for (int index = 0; index < valueCount; index++) {
            int bits = Float.floatToRawIntBits(values[offset + index]);
            INT16_LE.set(target, targetOffset + index * Short.BYTES, (short) ((bits + 0x8000) >>> Short.SIZE));
        }
    }

    public void addEncodedValues(int row, int eventCount, byte[] source, int sourceOffset) {
        int offset = getRowOffset(row);
        for (int index = 0; index < valueCount; index++) {
            short bits = (short) INT16_LE.get(source, sourceOffset + index * Short.BYTES);
            values[offset + index] += Float.intBitsToFloat(bits << Short.SIZE);
        }
        eventCounts[row] += eventCount;
    }

    /**
     * Adds one event.
     *
     * @param error the derivative of the loss by the logit
     * @param curvature the second derivative of the loss by the logit
     * @param jacobian holds the derivative of the logit by the row's embedding at {@code jacobianOffset}
     */
    void addEvent(int row, float error, float curvature, float[] jacobian, int jacobianOffset, float squaredNorm) {
        int offset = getRowOffset(row);
        VectorMath.addScaled(error, jacobian, jacobianOffset, values, offset, dimension);
        values[offset + dimension] += error;
        values[offset + dimension + 1] += curvature * squaredNorm;
        values[offset + dimension + 2] += curvature;
        eventCounts[row]++;
    }

    float[] getValues() {
        return values;
    }

    int getRowOffset(int row) {
        return row * valueCount;
    }

    float getEmbeddingCurvature(int row) {
        return values[getRowOffset(row) + dimension + 1];
    }

    float getBiasCurvature(int row) {
        return values[getRowOffset(row) + dimension + 2];
    }
}
