package dev.tuvalu.model.math;

import static dev.tuvalu.model.math.VectorMath.FLOATS;
import static dev.tuvalu.model.math.VectorMath.LANES;
import static dev.tuvalu.model.math.VectorMath.MAX_LANES;

import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Element-wise kernels for packed matrices, under the rules of {@link MatrixMath}. Only an operand of one row may have any layout. A column count is
 * rounded up to whole vectors.
 */
public final class BlockMath {
    private BlockMath() {}

    /** Copies the first row of {@code source} to each row of {@code target}. */
    public static void fillRows(Matrix source, Matrix target, int rowCount, int columnCount) {
        for (int column = 0; column < columnCount; column += LANES) {
            int targetOffset = target.getOffset(0, column);
            FloatVector values = FloatVector.fromArray(FLOATS, source.values(), source.getOffset(0, column));
            for (int row = 0; row < rowCount; row++) {
                values.intoArray(target.values(), targetOffset + row * MAX_LANES);
            }
        }
    }

    public static void applyRelu(Matrix target, int rowCount, int columnCount) {
        for (int column = 0; column < columnCount; column += LANES) {
            int targetOffset = target.getOffset(0, column);
            for (int row = 0; row < rowCount; row++) {
                FloatVector values = FloatVector.fromArray(FLOATS, target.values(), targetOffset + row * MAX_LANES);
                values.blend(0f, values.compare(VectorOperators.LE, 0f))
                        .intoArray(target.values(), targetOffset + row * MAX_LANES);
            }
        }
    }

    /** Writes the first row of {@code source} where {@code condition} is positive, and 0 elsewhere. */
    public static void selectWherePositive(
            Matrix condition, Matrix source, Matrix target, int rowCount, int columnCount) {
        for (int column = 0; column < columnCount; column += LANES) {
            int conditionOffset = condition.getOffset(0, column);
            int targetOffset = target.getOffset(0, column);
            FloatVector values = FloatVector.fromArray(FLOATS, source.values(), source.getOffset(0, column));
            for (int row = 0; row < rowCount; row++) {
                values.blend(
                                0f,
                                FloatVector.fromArray(FLOATS, condition.values(), conditionOffset + row * MAX_LANES)
                                        .compare(VectorOperators.LE, 0f))
                        .intoArray(target.values(), targetOffset + row * MAX_LANES);
            }
        }
    }

    /** Adds {@code source} to {@code target}, with each column multiplied by its element in the first row of {@code factors}. */
    public static void addScaledColumns(Matrix factors, Matrix source, Matrix target, int rowCount, int columnCount) {
        for (int column = 0; column < columnCount; column += LANES) {
            int sourceOffset = source.getOffset(0, column);
            int targetOffset = target.getOffset(0, column);
            FloatVector factor = FloatVector.fromArray(FLOATS, factors.values(), factors.getOffset(0, column));
            for (int row = 0; row < rowCount; row++) {
                FloatVector.fromArray(FLOATS, source.values(), sourceOffset + row * MAX_LANES)
                        .fma(factor, FloatVector.fromArray(FLOATS, target.values(), targetOffset + row * MAX_LANES))
                        .intoArray(target.values(), targetOffset + row * MAX_LANES);
            }
        }
    }

    /** Adds {@code source} to {@code target}, with each row multiplied by its factor. */
    public static void addScaledRows(float[] factors, Matrix source, Matrix target, int rowCount, int columnCount) {
        for (int column = 0; column < columnCount; column += LANES) {
            int sourceOffset = source.getOffset(0, column);
            int targetOffset = target.getOffset(0, column);
            for (int row = 0; row < rowCount; row++) {
                FloatVector.fromArray(FLOATS, source.values(), sourceOffset + row * MAX_LANES)
                        .fma(
                                FloatVector.broadcast(FLOATS, factors[row]),
                                FloatVector.fromArray(FLOATS, target.values(), targetOffset + row * MAX_LANES))
                        .intoArray(target.values(), targetOffset + row * MAX_LANES);
            }
        }
    }

    /** Adds the element-wise product of {@code left} and {@code right} to {@code target}, with each row multiplied by its factor. */
    public static void addScaledProducts(
            float[] factors, Matrix left, Matrix right, Matrix target, int rowCount, int columnCount) {
        for (int column = 0; column < columnCount; column += LANES) {
            int leftOffset = left.getOffset(0, column);
            int rightOffset = right.getOffset(0, column);
            int targetOffset = target.getOffset(0, column);
            for (int row = 0; row < rowCount; row++) {
                FloatVector.fromArray(FLOATS, left.values(), leftOffset + row * MAX_LANES)
                        .mul(FloatVector.fromArray(FLOATS, right.values(), rightOffset + row * MAX_LANES))
                        .fma(
                                FloatVector.broadcast(FLOATS, factors[row]),
                                FloatVector.fromArray(FLOATS, target.values(), targetOffset + row * MAX_LANES))
                        .intoArray(target.values(), targetOffset + row * MAX_LANES);
            }
        }
    }

    /** Adds the rows of {@code source}, each multiplied by its factor, to the first row of {@code target}. */
    public static void addWeightedSum(float[] factors, Matrix source, Matrix target, int rowCount, int columnCount) {
        for (int column = 0; column < columnCount; column += LANES) {
            int sourceOffset = source.getOffset(0, column);
            FloatVector sum = FloatVector.fromArray(FLOATS, target.values(), target.getOffset(0, column));
            for (int row = 0; row < rowCount; row++) {
                sum = FloatVector.fromArray(FLOATS, source.values(), sourceOffset + row * MAX_LANES)
                        .fma(FloatVector.broadcast(FLOATS, factors[row]), sum);
            }
            sum.intoArray(target.values(), target.getOffset(0, column));
        }
    }

    /** Writes the sum of each row's first chunk, which it adds in a binary tree of neighbors. */
    public static void sumRows(Matrix source, float[] sums, int rowCount) {
        float[] values = source.values();
        for (int row = 0; row < rowCount; row++) {
            int offset = source.offset() + row * MAX_LANES;
            sums[row] = (sumFour(values, offset) + sumFour(values, offset + 4))
                    + (sumFour(values, offset + 8) + sumFour(values, offset + 12));
        }
    }

    private static float sumFour(float[] values, int offset) {
        return (values[offset] + values[offset + 1]) + (values[offset + 2] + values[offset + 3]);
    }
}
