package dev.tuvalu.model.math;

import static dev.tuvalu.model.math.VectorMath.FLOATS;
import static dev.tuvalu.model.math.VectorMath.LANES;
import static dev.tuvalu.model.math.VectorMath.MAX_LANES;
import static dev.tuvalu.model.math.VectorMath.SHORTS;

import dev.tuvalu.core.data.RowBatch;
import java.util.Arrays;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Converts fixed-point rows to real units, under the rules of {@link MatrixMath}. A target is a block that starts with the embedding, and has the biases
 * {@code biasDistance} columns later. Its padding stays 0.
 */
public final class RowConversion {
    /** A pass over the rows converts this many vectors of each, which is all of a default row with AVX2. */
    private static final int GROUP_SIZE = 3;

    // By vector of a row: its column there, its offset in the target, and for each lane the value of a fixed-point
    // unit, or 0 for padding.
    private final int[] sourceColumns;
    private final int[] targetOffsets;
    private final float[] units;
    private final int vectorCount;
    private final int embeddingVectorCount;

    public RowConversion(int dimension, int objectiveCount, int biasDistance) {
        embeddingVectorCount = Math.ceilDiv(dimension, LANES);
        vectorCount = embeddingVectorCount + Math.ceilDiv(objectiveCount, LANES);
        sourceColumns = new int[Math.ceilDiv(vectorCount, GROUP_SIZE) * GROUP_SIZE];
        targetOffsets = new int[sourceColumns.length];
        units = new float[sourceColumns.length * LANES];
        for (int index = 0; index < sourceColumns.length; index++) {
            // The last group repeats its last vector.
            int vector = Math.min(index, vectorCount - 1);
            boolean isBias = vector >= embeddingVectorCount;
            int column = (isBias ? vector - embeddingVectorCount : vector) * LANES;
            sourceColumns[index] = (isBias ? dimension : 0) + column;
            targetOffsets[index] =
                    ((isBias ? biasDistance : 0) + column) / MAX_LANES * Matrix.BLOCK_STRIDE + column % MAX_LANES;
            int laneCount = Math.min(LANES, (isBias ? objectiveCount : dimension) - column);
            Arrays.fill(units, index * LANES, index * LANES + laneCount, RowBatch.WEIGHT_UNIT);
        }
    }

    /** Converts the rows whose indexes start at {@code indexOffset}, which is exact. */
    public void convertRows(RowBatch rows, int[] indexes, int indexOffset, Matrix target, int rowCount) {
        short[] source = rows.getWeights();
        int rowLength = rows.getRowLength();
        for (int vector = 0; vector < vectorCount; vector++) {
            FloatVector unit = FloatVector.fromArray(FLOATS, units, vector * LANES);
            int column = sourceColumns[vector];
            int targetOffset = target.offset() + targetOffsets[vector];
            for (int row = 0; row < rowCount; row++) {
                ((FloatVector) ShortVector.fromArray(SHORTS, source, column + indexes[indexOffset + row] * rowLength)
                                .convertShape(VectorOperators.S2F, FLOATS, 0))
                        .mul(unit)
                        .intoArray(target.values(), targetOffset + row * MAX_LANES);
            }
        }
    }

    /** Adds {@code factor} times the embedding at the start of {@code source}, which is padded like a {@link RowBatch}, to one row of {@code target}. */
    public void addEmbedding(short[] source, float factor, Matrix target, int row) {
        for (int vector = 0; vector != embeddingVectorCount; vector++) {
            int offset = target.offset() + targetOffsets[vector] + row * MAX_LANES;
            ((FloatVector) ShortVector.fromArray(SHORTS, source, vector * LANES)
                            .convertShape(VectorOperators.S2F, FLOATS, 0))
                    .fma(
                            FloatVector.fromArray(FLOATS, units, vector * LANES).mul(factor),
                            FloatVector.fromArray(FLOATS, target.values(), offset))
                    .intoArray(target.values(), offset);
        }
    }

    /**
     * Writes each target row as a weighted sum of {@code rows}, times its factor. With weights of 1, the sum of up to 512 rows is exact.
     *
     * @param terms for each term of the sums, the index of its row and the bits of its weight
     * @param ends for each target row, the end of its part of {@code terms}
     */
    public void poolRows(RowBatch rows, int[] terms, int[] ends, float[] factors, Matrix target, int rowCount) {
        short[] source = rows.getWeights();
        float[] values = target.values();
        int rowLength = rows.getRowLength();
        for (int vector = 0; vector != sourceColumns.length; vector += GROUP_SIZE) {
            FloatVector unit0 = FloatVector.fromArray(FLOATS, units, vector * LANES);
            int column0 = sourceColumns[vector];
            int targetOffset0 = target.offset() + targetOffsets[vector];
            FloatVector unit1 = FloatVector.fromArray(FLOATS, units, (vector + 1) * LANES);
            int column1 = sourceColumns[vector + 1];
            int targetOffset1 = target.offset() + targetOffsets[vector + 1];
            FloatVector unit2 = FloatVector.fromArray(FLOATS, units, (vector + 2) * LANES);
            int column2 = sourceColumns[vector + 2];
            int targetOffset2 = target.offset() + targetOffsets[vector + 2];
            int term = 0;
            for (int row = 0; row != rowCount; row++) {
                FloatVector sum0 = FloatVector.zero(FLOATS);
                FloatVector sum1 = sum0;
                FloatVector sum2 = sum0;
                for (int end = ends[row]; term != end; term += 2) {
                    int offset = terms[term] * rowLength;
                    FloatVector weight = FloatVector.broadcast(FLOATS, Float.intBitsToFloat(terms[term + 1]));
                    sum0 = ((FloatVector) ShortVector.fromArray(SHORTS, source, offset + column0)
                                    .convertShape(VectorOperators.S2F, FLOATS, 0))
                            .fma(weight, sum0);
                    sum1 = ((FloatVector) ShortVector.fromArray(SHORTS, source, offset + column1)
                                    .convertShape(VectorOperators.S2F, FLOATS, 0))
                            .fma(weight, sum1);
                    sum2 = ((FloatVector) ShortVector.fromArray(SHORTS, source, offset + column2)
                                    .convertShape(VectorOperators.S2F, FLOATS, 0))
                            .fma(weight, sum2);
                }
                FloatVector factor = FloatVector.broadcast(FLOATS, factors[row]);
                sum0.mul(unit0).mul(factor).intoArray(values, targetOffset0 + row * MAX_LANES);
                sum1.mul(unit1).mul(factor).intoArray(values, targetOffset1 + row * MAX_LANES);
                sum2.mul(unit2).mul(factor).intoArray(values, targetOffset2 + row * MAX_LANES);
            }
        }
    }
}
