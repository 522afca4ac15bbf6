package dev.tuvalu.model;

import dev.tuvalu.core.data.RowBatch;
import java.util.Arrays;

/**
 * Per-row sums over events: the gradient of the embedding and of the bias, the curvature of each, and the event count.
 *
 * <p>A row is encoded, little-endian, as its gradients and curvatures in bfloat16, then the int16 bias at which they
 * were computed. bfloat16 has the range of a float, which a sum over any number of events needs.
 */
public final class RowGradients {
    private final int dimension;
    /** The gradients, the two curvatures, and the pulled biases weighted by their curvature. */
    private final int valueCount;

    private float[] values = new float[0];
    private int[] eventCounts = new int[0];
    private int rowCount;

    public RowGradients(int dimension) {
        this.dimension = dimension;
        this.valueCount = dimension + 4;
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

    public void encodeValues(int row, short pulledBias, byte[] target, int targetOffset) {
        int sumCount = valueCount - 1;
        Bfloat16.encodeValues(values, getRowOffset(row), target, targetOffset, sumCount);
        Bfloat16.INT16_LE.set(target, targetOffset + sumCount * Short.BYTES, pulledBias);
    }

    public void addEncodedValues(int row, int eventCount, byte[] source, int sourceOffset) {
        int sumCount = valueCount - 1;
        int offset = getRowOffset(row);
        Bfloat16.addValues(source, sourceOffset, values, offset, sumCount);
        float biasCurvature = Bfloat16.readValue(source, sourceOffset + (sumCount - 1) * Short.BYTES);
        values[offset + sumCount] +=
                biasCurvature * (short) Bfloat16.INT16_LE.get(source, sourceOffset + sumCount * Short.BYTES);
        eventCounts[row] += eventCount;
    }

    /** Returns how far {@code bias} is from the mean bias at which a row's encoded values were computed. */
    public float getBiasDrift(int row, short bias) {
        float curvature = getBiasCurvature(row);
        float weightedBias = values[getRowOffset(row) + valueCount - 1];
        return curvature > 0 ? (bias - weightedBias / curvature) * RowBatch.WEIGHT_UNIT : 0;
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
