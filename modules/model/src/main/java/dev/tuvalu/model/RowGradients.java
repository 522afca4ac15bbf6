package dev.tuvalu.model;

import dev.tuvalu.core.data.RowBatch;
import java.util.Arrays;

/**
 * Per-row sums over events: the event count, the gradients of the embedding and the bias, and the curvatures that
 * {@link RowOptimizer} needs.
 *
 * <p>A row is encoded, little-endian, as bfloat16 values (the embedding's gradient, the bias's gradient, the bias's
 * curvature, the embedding's total curvature and its curvature along the gradient), then the int16 bias at which they
 * were computed. bfloat16 has the range of a float, which a sum over any number of events needs.
 */
public final class RowGradients {
    // The indexes of a row's values after the embedding's gradient.
    private static final int BIAS_GRADIENT = 0;
    private static final int BIAS_CURVATURE = 1;
    private static final int TOTAL_CURVATURE = 2;
    private static final int DIRECTIONAL_CURVATURE = 3;
    /** The sum of the encoded biases, each multiplied by its curvature. */
    private static final int WEIGHTED_BIAS = 4;

    private final int dimension;
    private final int valueCount;
    private float[] values = new float[0];
    private int[] eventCounts = new int[0];
    private int rowCount;

    public RowGradients(int dimension) {
        this.dimension = dimension;
        this.valueCount = dimension + WEIGHTED_BIAS + 1;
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
        Bfloat16.encodeValues(values, getRowOffset(row), target, targetOffset, dimension);
        int offset = targetOffset + dimension * Short.BYTES;
        // The JIT unrolls a loop of constant length completely.
        for (int index = 0; index < WEIGHTED_BIAS; index++) {
            Bfloat16.writeValue(values[findValue(row, index)], target, offset + index * Short.BYTES);
        }
        Bfloat16.INT16_LE.set(target, offset + WEIGHTED_BIAS * Short.BYTES, pulledBias);
    }

    public void addEncodedValues(int row, int eventCount, byte[] source, int sourceOffset) {
        Bfloat16.addValues(source, sourceOffset, values, getRowOffset(row), dimension);
        int offset = sourceOffset + dimension * Short.BYTES;
        for (int index = 0; index < WEIGHTED_BIAS; index++) {
            values[findValue(row, index)] += Bfloat16.readValue(source, offset + index * Short.BYTES);
        }
        float curvature = Bfloat16.readValue(source, offset + BIAS_CURVATURE * Short.BYTES);
        short pulledBias = (short) Bfloat16.INT16_LE.get(source, offset + WEIGHTED_BIAS * Short.BYTES);
        values[findValue(row, WEIGHTED_BIAS)] += curvature * pulledBias;
        eventCounts[row] += eventCount;
    }

    /** Returns how far {@code bias} is, in real units, from the mean bias at which a row's sums were computed. */
    public float getBiasDrift(int row, short bias) {
        float curvature = getBiasCurvature(row);
        return curvature > 0 ? (bias - values[findValue(row, WEIGHTED_BIAS)] / curvature) * RowBatch.WEIGHT_UNIT : 0;
    }

    /**
     * Adds one event.
     *
     * @param error the derivative of the loss by the logit
     * @param curvature the second derivative of the loss by the logit
     * @param jacobian holds the derivative of the logit by the row's embedding at {@code jacobianOffset}
     * @param squaredNorm the squared length of that derivative
     */
    void addEvent(int row, float error, float curvature, float[] jacobian, int jacobianOffset, float squaredNorm) {
        float squaredProjection =
                eventCounts[row] == 0 ? squaredNorm : projectOnGradient(row, jacobian, jacobianOffset, squaredNorm);
        VectorMath.addScaled(error, jacobian, jacobianOffset, values, getRowOffset(row), dimension);
        values[findValue(row, BIAS_GRADIENT)] += error;
        values[findValue(row, BIAS_CURVATURE)] += curvature;
        values[findValue(row, TOTAL_CURVATURE)] += curvature * squaredNorm;
        values[findValue(row, DIRECTIONAL_CURVATURE)] += curvature * squaredProjection;
        eventCounts[row]++;
    }

    /** Returns the backing array, in which a row's embedding gradient starts at {@link #getRowOffset}. */
    float[] getValues() {
        return values;
    }

    int getRowOffset(int row) {
        return row * valueCount;
    }

    float getBiasGradient(int row) {
        return values[findValue(row, BIAS_GRADIENT)];
    }

    float getBiasCurvature(int row) {
        return values[findValue(row, BIAS_CURVATURE)];
    }

    /** Returns the embedding's curvature, summed over all directions. */
    float getTotalCurvature(int row) {
        return values[findValue(row, TOTAL_CURVATURE)];
    }

    /** Returns an estimate of the embedding's curvature in the direction of its gradient. */
    float getDirectionalCurvature(int row) {
        return values[findValue(row, DIRECTIONAL_CURVATURE)];
    }

    /** Returns the squared length of a Jacobian along the row's gradient so far, or its upper bound without one. */
    private float projectOnGradient(int row, float[] jacobian, int jacobianOffset, float squaredNorm) {
        int offset = getRowOffset(row);
        float product = VectorMath.computeDotProduct(values, offset, jacobian, jacobianOffset, dimension);
        float squaredGradient = VectorMath.computeDotProduct(values, offset, values, offset, dimension);
        return squaredGradient > 0 ? product * product / squaredGradient : squaredNorm;
    }

    private int findValue(int row, int index) {
        return getRowOffset(row) + dimension + index;
    }
}
