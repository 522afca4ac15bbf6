package dev.tuvalu.model;

import static dev.tuvalu.model.VectorMath.FLOATS;
import static dev.tuvalu.model.VectorMath.LANES;
import static dev.tuvalu.model.VectorMath.MAX_LANES;
import static dev.tuvalu.model.VectorMath.SHORTS;

import dev.tuvalu.core.data.RowBatch;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Matrix kernels. Column counts are multiples of {@link VectorMath#MAX_LANES}.
 *
 * <p>Each output element has its own sequence of operations in a fixed order, and lanes are never combined by the
 * hardware. A result therefore depends neither on the vector width nor on its row's index.
 */
final class MatrixMath {
    /** A product is computed in tiles of this many rows, so its operands need rows up to the next multiple. */
    static final int TILE_ROWS = 4;
    /** The column count of a product is a multiple of this. */
    static final int TILE_COLUMNS = 2 * MAX_LANES;

    private static final float[] ONES = {1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1};

    private MatrixMath() {}

    /** Computes {@code target += left * right}, over {@code depth} rows of {@code right} from {@code rightRow}. */
    static void addProduct(
            Matrix left, Matrix right, int rightRow, Matrix target, int rowCount, int depth, int columnCount) {
        for (int row = 0; row < rowCount; row += TILE_ROWS) {
            for (int column = 0; column < columnCount; column += 2 * LANES) {
                addTile(
                        left.values(),
                        left.getRowOffset(row),
                        left.stride(),
                        1,
                        right,
                        rightRow,
                        target,
                        row,
                        column,
                        depth);
            }
        }
    }

    /** Computes {@code target += transpose(left) * right}. */
    static void addTransposedProduct(
            Matrix left, Matrix right, Matrix target, int rowCount, int depth, int columnCount) {
        for (int row = 0; row < rowCount; row += TILE_ROWS) {
            for (int column = 0; column < columnCount; column += 2 * LANES) {
                addTile(left.values(), left.offset() + row, 1, left.stride(), right, 0, target, row, column, depth);
            }
        }
    }

    /** Eight accumulators hide the latency of two FMA units and fit in the 16 registers of AVX2. */
    private static void addTile(
            float[] left,
            int leftOffset,
            int leftRowStride,
            int leftDepthStride,
            Matrix right,
            int rightRow,
            Matrix target,
            int row,
            int column,
            int depth) {
        float[] sums = target.values();
        int offset0 = target.getRowOffset(row) + column;
        int offset1 = offset0 + target.stride();
        int offset2 = offset1 + target.stride();
        int offset3 = offset2 + target.stride();
        FloatVector low0 = FloatVector.fromArray(FLOATS, sums, offset0);
        FloatVector high0 = FloatVector.fromArray(FLOATS, sums, offset0 + LANES);
        FloatVector low1 = FloatVector.fromArray(FLOATS, sums, offset1);
        FloatVector high1 = FloatVector.fromArray(FLOATS, sums, offset1 + LANES);
        FloatVector low2 = FloatVector.fromArray(FLOATS, sums, offset2);
        FloatVector high2 = FloatVector.fromArray(FLOATS, sums, offset2 + LANES);
        FloatVector low3 = FloatVector.fromArray(FLOATS, sums, offset3);
        FloatVector high3 = FloatVector.fromArray(FLOATS, sums, offset3 + LANES);
        float[] rightValues = right.values();
        int rightOffset = right.getRowOffset(rightRow) + column;
        int rightStride = right.stride();
        for (int step = 0; step < depth; step++) {
            FloatVector low = FloatVector.fromArray(FLOATS, rightValues, rightOffset + step * rightStride);
            FloatVector high = FloatVector.fromArray(FLOATS, rightValues, rightOffset + step * rightStride + LANES);
            int leftIndex = leftOffset + step * leftDepthStride;
            FloatVector factor = FloatVector.broadcast(FLOATS, left[leftIndex]);
            low0 = low.fma(factor, low0);
            high0 = high.fma(factor, high0);
            factor = FloatVector.broadcast(FLOATS, left[leftIndex + leftRowStride]);
            low1 = low.fma(factor, low1);
            high1 = high.fma(factor, high1);
            factor = FloatVector.broadcast(FLOATS, left[leftIndex + 2 * leftRowStride]);
            low2 = low.fma(factor, low2);
            high2 = high.fma(factor, high2);
            factor = FloatVector.broadcast(FLOATS, left[leftIndex + 3 * leftRowStride]);
            low3 = low.fma(factor, low3);
            high3 = high.fma(factor, high3);
        }
        low0.intoArray(sums, offset0);
        high0.intoArray(sums, offset0 + LANES);
        low1.intoArray(sums, offset1);
        high1.intoArray(sums, offset1 + LANES);
        low2.intoArray(sums, offset2);
        high2.intoArray(sums, offset2 + LANES);
        low3.intoArray(sums, offset3);
        high3.intoArray(sums, offset3 + LANES);
    }

    /**
     * Converts fixed-point rows to real units, which is exact. The column count may be any number.
     *
     * @param sourceOffsets the start in {@code source} of each row, by its index in {@code target}
     */
    static void convertRows(
            short[] source, int[] sourceOffsets, Matrix target, int fromRow, int toRow, int columnCount) {
        int column = 0;
        for (; column <= columnCount - LANES; column += LANES) {
            for (int row = fromRow; row < toRow; row++) {
                var converted = (FloatVector) ShortVector.fromArray(SHORTS, source, sourceOffsets[row] + column)
                        .convertShape(VectorOperators.S2F, FLOATS, 0);
                storeVector(converted.mul(RowBatch.WEIGHT_UNIT), target, row, column);
            }
        }
        for (; column < columnCount; column++) {
            for (int row = fromRow; row < toRow; row++) {
                target.values()[target.getRowOffset(row) + column] =
                        source[sourceOffsets[row] + column] * RowBatch.WEIGHT_UNIT;
            }
        }
    }

    static void copyRows(Matrix source, Matrix target, int rowCount, int columnCount) {
        for (int column = 0; column < columnCount; column += LANES) {
            for (int row = 0; row < rowCount; row++) {
                storeVector(loadVector(source, row, column), target, row, column);
            }
        }
    }

    /** Computes {@code target = base + factor * source}. */
    static void addScaledRows(Matrix base, float factor, Matrix source, Matrix target, int rowCount, int columnCount) {
        FloatVector factors = FloatVector.broadcast(FLOATS, factor);
        for (int column = 0; column < columnCount; column += LANES) {
            for (int row = 0; row < rowCount; row++) {
                storeVector(
                        loadVector(source, row, column).fma(factors, loadVector(base, row, column)),
                        target,
                        row,
                        column);
            }
        }
    }

    /** Adds the rows of {@code source}, each multiplied by its factor, to the first row of {@code target}. */
    static void addWeightedSum(float[] factors, Matrix source, Matrix target, int rowCount, int columnCount) {
        for (int column = 0; column < columnCount; column += LANES) {
            FloatVector sum = loadVector(target, 0, column);
            for (int row = 0; row < rowCount; row++) {
                sum = loadVector(source, row, column).fma(FloatVector.broadcast(FLOATS, factors[row]), sum);
            }
            storeVector(sum, target, 0, column);
        }
    }

    /** Multiplies each row by its factor. */
    static void scaleRows(float[] factors, Matrix target, int rowCount, int columnCount) {
        for (int column = 0; column < columnCount; column += LANES) {
            for (int row = 0; row < rowCount; row++) {
                storeVector(loadVector(target, row, column).mul(factors[row]), target, row, column);
            }
        }
    }

    /** Copies the elements of {@code source} where {@code condition} is positive, and writes 0 elsewhere. */
    static void selectWherePositive(Matrix condition, Matrix source, Matrix target, int rowCount, int columnCount) {
        for (int column = 0; column < columnCount; column += LANES) {
            for (int row = 0; row < rowCount; row++) {
                var inactive = loadVector(condition, row, column).compare(VectorOperators.LE, 0f);
                storeVector(loadVector(source, row, column).blend(0f, inactive), target, row, column);
            }
        }
    }

    /** Adds {@code factor} times the dot product of each pair of rows to that row's {@code MAX_LANES} partial sums. */
    static void addPartialDotProducts(
            float factor, Matrix left, Matrix right, Matrix partialSums, int rowCount, int columnCount) {
        for (int column = 0; column < columnCount; column += LANES) {
            int lane = column % MAX_LANES;
            for (int row = 0; row < rowCount; row++) {
                FloatVector sum = loadVector(left, row, column)
                        .mul(factor)
                        .fma(loadVector(right, row, column), loadVector(partialSums, row, lane));
                storeVector(sum, partialSums, row, lane);
            }
        }
    }

    /** Adds each row's partial sums to its element of {@code totals}. */
    static void addPartialSums(Matrix partialSums, float[] totals, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            totals[row] +=
                    VectorMath.sumProducts(partialSums.values(), partialSums.getRowOffset(row), ONES, 0, MAX_LANES);
        }
    }

    static void computeSquaredNorms(Matrix rows, float[] norms, int rowCount, int columnCount) {
        for (int row = 0; row < rowCount; row++) {
            int offset = rows.getRowOffset(row);
            norms[row] = VectorMath.computeDotProduct(rows.values(), offset, rows.values(), offset, columnCount);
        }
    }

    private static FloatVector loadVector(Matrix matrix, int row, int column) {
        return FloatVector.fromArray(FLOATS, matrix.values(), matrix.getRowOffset(row) + column);
    }

    private static void storeVector(FloatVector vector, Matrix matrix, int row, int column) {
        vector.intoArray(matrix.values(), matrix.getRowOffset(row) + column);
    }
}
