package dev.tuvalu.model.row;

import static dev.tuvalu.model.row.Int4Gradients.BLOCK_BYTES;
import static dev.tuvalu.model.row.Int4Gradients.BLOCK_LENGTH;

import dev.tuvalu.core.data.RowBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.math.Bfloat16;
import dev.tuvalu.model.math.Matrix;
import dev.tuvalu.model.math.VectorMath;
import java.util.Arrays;

/**
 * Per-row sums over events: the event count, the gradients of the embedding and the biases, and the curvatures that
 * {@link RowOptimizer} needs.
 *
 * <p>A row's <i>share</i> of an event is 1 over the length of the list that names it. Its gradient is proportional to the
 * share, and its curvature to the share's square. The curvatures that limit a step's length are instead proportional to
 * the share, because all rows of a list correct the same error.
 *
 * <p>A row is encoded, little-endian, as bfloat16 values and then the int16 biases at which they were computed. The
 * values are the embedding's gradient, each bias's gradient, each bias's limiting curvature, the embedding's total
 * curvature and its limiting curvature along the gradient. The <i>weighted</i> encoding adds the biases' total
 * curvature and the sum of share times weight; without it, every share and weight is 1. bfloat16 has the range of a
 * float, which a sum over any number of events needs. Each whole block of the embedding's gradient is instead encoded by
 * {@link Int4Gradients}.
 */
public final class RowGradients {
    // The indexes of a row's values after the curvatures of its biases.
    private static final int EMBEDDING_CURVATURE = 0;
    private static final int DIRECTIONAL_CURVATURE = 1;
    private static final int TOTAL_BIAS_CURVATURE = 2;
    private static final int WEIGHT_SUM = 3;

    /** For each objective, the sum of the encoded biases, each multiplied by its curvature. */
    private static final int WEIGHTED_BIASES = 4;

    private final int dimension;
    private final int objectiveCount;
    private final int summaryOffset;
    private final int valueCount;
    private final int blockCount;
    private float[] values = new float[0];
    private int[] eventCounts = new int[0];
    private int rowCount;

    /** Receives the prefetching loads, which the compiler would otherwise remove. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchSink;

    public RowGradients(Schema schema) {
        dimension = schema.dimension();
        objectiveCount = schema.getObjectiveCount();
        summaryOffset = dimension + 2 * objectiveCount;
        valueCount = summaryOffset + WEIGHTED_BIASES + objectiveCount;
        blockCount = dimension / BLOCK_LENGTH;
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
        clearRows(0, rowCount);
        rowCount = 0;
    }

    public void clearRows(int fromRow, int toRow) {
        Arrays.fill(values, fromRow * valueCount, toRow * valueCount, 0);
        Arrays.fill(eventCounts, fromRow, toRow, 0);
    }

    public void countEvent(int row) {
        eventCounts[row]++;
    }

    public int getEventCount(int row) {
        return eventCounts[row];
    }

    /** Returns the size of one row's encoded values. */
    public int getEncodedBytes(boolean weighted) {
        return blockCount * BLOCK_BYTES + (countBfloat16Values(weighted) + objectiveCount) * Short.BYTES;
    }

    /** Encodes one row. {@code pulledRows} are the rows at which the sums were computed, in the same order. */
    public void encodeValues(int row, boolean weighted, RowBatch pulledRows, byte[] target, int targetOffset) {
        int floatCount = countBfloat16Values(weighted);
        int valueOffset = getRowOffset(row);
        int byteOffset = targetOffset;
        for (int block = 0; block != blockCount; block++, valueOffset += BLOCK_LENGTH, byteOffset += BLOCK_BYTES) {
            Int4Gradients.encodeBlock(values, valueOffset, target, byteOffset);
        }
        Bfloat16.encodeValues(values, valueOffset, target, byteOffset, floatCount);
        int biasOffset = row * pulledRows.getRowLength() + dimension;
        for (int objective = 0; objective != objectiveCount; objective++) {
            short pulledBias = pulledRows.getWeights()[biasOffset + objective];
            Bfloat16.INT16_LE.set(target, byteOffset + (floatCount + objective) * Short.BYTES, pulledBias);
        }
    }

    public void addEncodedValues(int row, boolean weighted, int eventCount, byte[] source, int sourceOffset) {
        int floatCount = countBfloat16Values(weighted);
        int summary = getRowOffset(row) + summaryOffset;
        int valueOffset = getRowOffset(row);
        int byteOffset = sourceOffset;
        for (int block = 0; block != blockCount; block++, valueOffset += BLOCK_LENGTH, byteOffset += BLOCK_BYTES) {
            Int4Gradients.addBlock(source, byteOffset, values, valueOffset);
        }
        Bfloat16.addValues(source, byteOffset, values, valueOffset, floatCount);
        int curvatureOffset = byteOffset + (dimension % BLOCK_LENGTH + objectiveCount) * Short.BYTES;
        float curvatureSum = 0;
        for (int objective = 0; objective != objectiveCount; objective++) {
            float curvature = Bfloat16.readValue(source, curvatureOffset + objective * Short.BYTES);
            var pulledBias = (short) Bfloat16.INT16_LE.get(source, byteOffset + (floatCount + objective) * Short.BYTES);
            values[summary + WEIGHTED_BIASES + objective] += curvature * pulledBias;
            curvatureSum += curvature;
        }
        if (!weighted) {
            values[summary + TOTAL_BIAS_CURVATURE] += curvatureSum;
            values[summary + WEIGHT_SUM] += eventCount;
        }
        eventCounts[row] += eventCount;
    }

    /** Returns how far {@code bias} is, in real units, from the mean bias at which a row's sums were computed. */
    public float getBiasDrift(int row, int objective, short bias) {
        float curvature = getBiasCurvature(row, objective);
        float weightedBias = getSummary(row, WEIGHTED_BIASES + objective);
        return curvature > 0 ? (bias - weightedBias / curvature) * RowBatch.WEIGHT_UNIT : 0;
    }

    /** Loads the rows whose indexes start at {@code offset} into the cache, so that their misses overlap. */
    public void prefetchRows(int[] rows, int offset, int count) {
        int sink = 0;
        for (int index = offset; index < offset + count; index++) {
            int rowOffset = getRowOffset(rows[index]);
            sink += Float.floatToRawIntBits(
                    values[rowOffset] + values[rowOffset + dimension] + values[rowOffset + summaryOffset + WEIGHT_SUM]);
        }
        prefetchSink = sink;
    }

    /**
     * Adds one event's part for the embedding. The last four arguments describe the pooled embedding.
     *
     * @param gradients has the derivative of the weighted loss in row {@code event}
     * @param curvature the second derivative of the weighted loss, summed over all directions
     * @param dampingFactor multiplies the curvature that limits the step
     */
    public void addEmbeddingGradient(
            int row, float share, float weight, Matrix gradients, int event, float curvature, float dampingFactor) {
        int offset = getRowOffset(row);
        int summary = offset + summaryOffset;
        float alignment = values[summary + WEIGHT_SUM] == 0 ? 1 : computeAlignment(offset, gradients, event);
        for (int column = 0; column < dimension; column += VectorMath.MAX_LANES) {
            int length = Math.min(VectorMath.MAX_LANES, dimension - column);
            VectorMath.addScaled(
                    share, gradients.values(), gradients.getOffset(event, column), values, offset + column, length);
        }
        values[summary + EMBEDDING_CURVATURE] += share * share * curvature;
        values[summary + DIRECTIONAL_CURVATURE] += share * dampingFactor * alignment * curvature;
        values[summary + WEIGHT_SUM] += share * weight;
    }

    /**
     * Adds one event's part for the biases.
     *
     * @param scales by objective, the derivative of the logit by the pooled bias
     * @param derivatives from {@code derivativeOffset} on, the first and the second derivative of the weighted loss by each logit
     */
    public void addBiasGradients(int row, float share, float[] scales, float[] derivatives, int derivativeOffset) {
        int offset = getRowOffset(row) + dimension;
        float curvatureSum = 0;
        for (int objective = 0; objective != objectiveCount; objective++) {
            float factor = share * scales[objective];
            float curvature = factor * scales[objective] * derivatives[derivativeOffset + 2 * objective + 1];
            values[offset + objective] += factor * derivatives[derivativeOffset + 2 * objective];
            values[offset + objectiveCount + objective] += curvature;
            curvatureSum += curvature;
        }
        values[getRowOffset(row) + summaryOffset + TOTAL_BIAS_CURVATURE] += share * curvatureSum;
    }

    /** Returns the backing array, in which a row's gradient starts at {@link #getRowOffset}, in the row's layout. */
    public float[] getValues() {
        return values;
    }

    public int getRowOffset(int row) {
        return row * valueCount;
    }

    float getBiasGradient(int row, int objective) {
        return values[getRowOffset(row) + dimension + objective];
    }

    /** Returns the curvature that limits the step of one bias. */
    float getBiasCurvature(int row, int objective) {
        return values[getRowOffset(row) + dimension + objectiveCount + objective];
    }

    /** Returns the curvature of the biases, summed over the objectives. */
    float getTotalBiasCurvature(int row) {
        return getSummary(row, TOTAL_BIAS_CURVATURE);
    }

    /** Returns the embedding's curvature, summed over all directions. */
    float getEmbeddingCurvature(int row) {
        return getSummary(row, EMBEDDING_CURVATURE);
    }

    /** Returns the curvature that limits the embedding's step: an estimate of that in the direction of its gradient. */
    float getDirectionalCurvature(int row) {
        return getSummary(row, DIRECTIONAL_CURVATURE);
    }

    /** Returns the sum of the events' weights, each multiplied by the row's share. */
    float getWeightSum(int row) {
        return getSummary(row, WEIGHT_SUM);
    }

    /** Returns the squared cosine between an event's gradient and the row's gradient so far, or 1 if either is zero. */
    private float computeAlignment(int offset, Matrix gradients, int event) {
        float[] source = gradients.values();
        float product = 0;
        float squaredSum = 0;
        float squaredGradient = 0;
        for (int column = 0; column < dimension; column += VectorMath.MAX_LANES) {
            int length = Math.min(VectorMath.MAX_LANES, dimension - column);
            int sourceOffset = gradients.getOffset(event, column);
            product += VectorMath.computeDotProduct(values, offset + column, source, sourceOffset, length);
            squaredSum += VectorMath.computeDotProduct(values, offset + column, values, offset + column, length);
            squaredGradient += VectorMath.computeDotProduct(source, sourceOffset, source, sourceOffset, length);
        }
        float alignment = product * product / (squaredSum * squaredGradient);
        return alignment < 1 ? alignment : 1;
    }

    private int countBfloat16Values(boolean weighted) {
        return summaryOffset - blockCount * BLOCK_LENGTH + (weighted ? WEIGHTED_BIASES : TOTAL_BIAS_CURVATURE);
    }

    private float getSummary(int row, int index) {
        return values[getRowOffset(row) + summaryOffset + index];
    }
}
