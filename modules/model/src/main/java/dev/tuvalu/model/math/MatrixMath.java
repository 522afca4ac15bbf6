package dev.tuvalu.model.math;

import static dev.tuvalu.model.math.VectorMath.FLOATS;
import static dev.tuvalu.model.math.VectorMath.LANES;
import static dev.tuvalu.model.math.VectorMath.MAX_LANES;
import static dev.tuvalu.model.math.VectorMath.SHORTS;

import dev.tuvalu.core.data.RowBatch;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.ShortVector;
import jdk.incubator.vector.VectorOperators;

/**
 * Matrix kernels. Column counts are multiples of {@link VectorMath#MAX_LANES}.
 *
 * <p>Each output element has its own sequence of operations in a fixed order, and lanes are never combined by the
 * hardware. A result therefore depends neither on the vector width nor on its row's index.
 *
 * <p>No method takes or returns a vector. When the JIT inlines a kernel into a large caller, it may stop inlining such a
 * method, and then allocates every vector that passes through it; see journal/kernel-speed.md.
 */
public final class MatrixMath {
    /** A product is computed in tiles of this many rows, so its operands need rows up to the next multiple. */
    static final int TILE_ROWS = 4;
    /** The column count of a product is a multiple of this. */
    public static final int TILE_COLUMNS = 2 * MAX_LANES;

    private static final float[] ONES = {1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1};

    private MatrixMath() {}

    /** Computes {@code target = base + left * right}, over {@code depth} rows of {@code right}. */
    public static void addProduct(
            Matrix base, Matrix left, Matrix right, Matrix target, int rowCount, int depth, int columnCount) {
        for (int row = 0; row < rowCount; row += TILE_ROWS) {
            for (int column = 0; column < columnCount; column += 2 * LANES) {
                addTile(
                        base,
                        left.values(),
                        left.getRowOffset(row),
                        left.stride(),
                        1,
                        right,
                        target,
                        row,
                        column,
                        depth);
            }
        }
    }

    /** Computes {@code target += transpose(left) * right}. */
    public static void addTransposedProduct(
            Matrix left, Matrix right, Matrix target, int rowCount, int depth, int columnCount) {
        for (int row = 0; row < rowCount; row += TILE_ROWS) {
            for (int column = 0; column < columnCount; column += 2 * LANES) {
                addTile(
                        target,
                        left.values(),
                        left.offset() + row,
                        1,
                        left.stride(),
                        right,
                        target,
                        row,
                        column,
                        depth);
            }
        }
    }

    /** Eight accumulators hide the latency of two FMA units and fit in the 16 registers of AVX2. */
    private static void addTile(
            Matrix base,
            float[] left,
            int leftOffset,
            int leftRowStride,
            int leftDepthStride,
            Matrix right,
            Matrix target,
            int row,
            int column,
            int depth) {
        FloatVector low0 = FloatVector.fromArray(FLOATS, base.values(), base.getOffset(row, column));
        FloatVector high0 = FloatVector.fromArray(FLOATS, base.values(), base.getOffset(row, column + LANES));
        FloatVector low1 = FloatVector.fromArray(FLOATS, base.values(), base.getOffset(row + 1, column));
        FloatVector high1 = FloatVector.fromArray(FLOATS, base.values(), base.getOffset(row + 1, column + LANES));
        FloatVector low2 = FloatVector.fromArray(FLOATS, base.values(), base.getOffset(row + 2, column));
        FloatVector high2 = FloatVector.fromArray(FLOATS, base.values(), base.getOffset(row + 2, column + LANES));
        FloatVector low3 = FloatVector.fromArray(FLOATS, base.values(), base.getOffset(row + 3, column));
        FloatVector high3 = FloatVector.fromArray(FLOATS, base.values(), base.getOffset(row + 3, column + LANES));
        float[] rightValues = right.values();
        int rightOffset = right.offset() + column;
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
        low0.intoArray(target.values(), target.getOffset(row, column));
        high0.intoArray(target.values(), target.getOffset(row, column + LANES));
        low1.intoArray(target.values(), target.getOffset(row + 1, column));
        high1.intoArray(target.values(), target.getOffset(row + 1, column + LANES));
        low2.intoArray(target.values(), target.getOffset(row + 2, column));
        high2.intoArray(target.values(), target.getOffset(row + 2, column + LANES));
        low3.intoArray(target.values(), target.getOffset(row + 3, column));
        high3.intoArray(target.values(), target.getOffset(row + 3, column + LANES));
    }

    /**
     * Converts fixed-point rows to real units, which is exact. The column count may be any number.
     *
     * @param sourceOffsets the start in {@code source} of each row, by its index in {@code target}
     */
    public static void convertRows(short[] source, int[] sourceOffsets, Matrix target, int rowCount, int columnCount) {
        int column = 0;
        for (; column <= columnCount - LANES; column += LANES) {
            for (int row = 0; row < rowCount; row++) {
                var converted = (FloatVector) ShortVector.fromArray(SHORTS, source, sourceOffsets[row] + column)
                        .convertShape(VectorOperators.S2F, FLOATS, 0);
                converted.mul(RowBatch.WEIGHT_UNIT).intoArray(target.values(), target.getOffset(row, column));
            }
        }
        for (; column < columnCount; column++) {
            for (int row = 0; row < rowCount; row++) {
                target.values()[target.getRowOffset(row) + column] =
                        source[sourceOffsets[row] + column] * RowBatch.WEIGHT_UNIT;
            }
        }
    }

    /**
     * Writes {@code factor} times the sum of the fixed-point rows that start at {@code sourceOffsets[from]} to {@code
     * sourceOffsets[to - 1]}. The sum of up to 512 rows is exact. The column count may be any number.
     */
    public static void sumRows(
            short[] source,
            int[] sourceOffsets,
            int from,
            int to,
            float factor,
            float[] target,
            int targetOffset,
            int columnCount) {
        int column = 0;
        for (; column != (columnCount & -LANES); column += LANES) {
            FloatVector sum = FloatVector.zero(FLOATS);
            for (int index = from; index != to; index++) {
                sum = sum.add(ShortVector.fromArray(SHORTS, source, sourceOffsets[index] + column)
                        .convertShape(VectorOperators.S2F, FLOATS, 0));
            }
            sum.mul(factor).intoArray(target, targetOffset + column);
        }
        for (; column < columnCount; column++) {
            target[targetOffset + column] = sumColumn(source, sourceOffsets, from, to, column) * factor;
        }
    }

    /** Returns the sum of one column of the rows of {@link #sumRows}. */
    public static int sumColumn(short[] source, int[] sourceOffsets, int from, int to, int column) {
        int sum = 0;
        for (int index = from; index != to; index++) {
            sum += source[sourceOffsets[index] + column];
        }
        return sum;
    }

    /** Adds the rows of {@code source}, each multiplied by its factor, to the first row of {@code target}. */
    public static void addWeightedSum(float[] factors, Matrix source, Matrix target, int rowCount, int columnCount) {
        for (int column = 0; column < columnCount; column += LANES) {
            FloatVector sum = FloatVector.fromArray(FLOATS, target.values(), target.getOffset(0, column));
            for (int row = 0; row < rowCount; row++) {
                sum = FloatVector.fromArray(FLOATS, source.values(), source.getOffset(row, column))
                        .fma(FloatVector.broadcast(FLOATS, factors[row]), sum);
            }
            sum.intoArray(target.values(), target.getOffset(0, column));
        }
    }

    /** Multiplies each row of {@code source} by its factor, and adds it to {@code target} or overwrites that. */
    public static void addScaledRows(
            boolean accumulates, float[] factors, Matrix source, Matrix target, int rowCount, int columnCount) {
        for (int column = 0; column < columnCount; column += LANES) {
            for (int row = 0; row < rowCount; row++) {
                FloatVector scaled = FloatVector.fromArray(FLOATS, source.values(), source.getOffset(row, column))
                        .mul(factors[row]);
                if (accumulates) {
                    scaled.add(FloatVector.fromArray(FLOATS, target.values(), target.getOffset(row, column)))
                            .intoArray(target.values(), target.getOffset(row, column));
                } else {
                    scaled.intoArray(target.values(), target.getOffset(row, column));
                }
            }
        }
    }

    /** Copies the elements of {@code source} where {@code condition} is positive, and writes 0 elsewhere. */
    public static void selectWherePositive(
            Matrix condition, Matrix source, Matrix target, int rowCount, int columnCount) {
        for (int column = 0; column < columnCount; column += LANES) {
            for (int row = 0; row < rowCount; row++) {
                var inactive = FloatVector.fromArray(FLOATS, condition.values(), condition.getOffset(row, column))
                        .compare(VectorOperators.LE, 0f);
                FloatVector.fromArray(FLOATS, source.values(), source.getOffset(row, column))
                        .blend(0f, inactive)
                        .intoArray(target.values(), target.getOffset(row, column));
            }
        }
    }

    /** Computes {@code target += dot(left, right)} for each row, in {@code MAX_LANES} partial sums. */
    public static void addPartialDotProducts(Matrix left, Matrix right, Matrix target, int rowCount, int columnCount) {
        for (int column = 0; column < columnCount; column += MAX_LANES) {
            addElementProducts(1, left.skipColumns(column), right.skipColumns(column), target, rowCount, MAX_LANES);
        }
    }

    /** Computes {@code target += scale * left * right}, element by element. */
    public static void addElementProducts(
            float scale, Matrix left, Matrix right, Matrix target, int rowCount, int columnCount) {
        for (int column = 0; column < columnCount; column += LANES) {
            for (int row = 0; row < rowCount; row++) {
                FloatVector.fromArray(FLOATS, left.values(), left.getOffset(row, column))
                        .mul(scale)
                        .fma(
                                FloatVector.fromArray(FLOATS, right.values(), right.getOffset(row, column)),
                                FloatVector.fromArray(FLOATS, target.values(), target.getOffset(row, column)))
                        .intoArray(target.values(), target.getOffset(row, column));
            }
        }
    }

    /** Applies the ReLU to {@code activations}, and adds their dot product with one row of weights to partial sums. */
    public static void addOutputLayer(
            Matrix activations, Matrix weights, Matrix partialSums, int rowCount, int columnCount) {
        for (int column = 0; column < columnCount; column += LANES) {
            int lane = column % MAX_LANES;
            FloatVector factors = FloatVector.fromArray(FLOATS, weights.values(), weights.getOffset(0, column));
            for (int row = 0; row < rowCount; row++) {
                FloatVector inputs =
                        FloatVector.fromArray(FLOATS, activations.values(), activations.getOffset(row, column));
                FloatVector outputs = inputs.blend(0f, inputs.compare(VectorOperators.LE, 0f));
                outputs.intoArray(activations.values(), activations.getOffset(row, column));
                outputs.fma(
                                factors,
                                FloatVector.fromArray(FLOATS, partialSums.values(), partialSums.getOffset(row, lane)))
                        .intoArray(partialSums.values(), partialSums.getOffset(row, lane));
            }
        }
    }

    /** Adds each row's partial sums to its element of {@code totals}. */
    public static void addPartialSums(Matrix partialSums, float[] totals, int rowCount) {
        for (int row = 0; row < rowCount; row++) {
            totals[row] +=
                    VectorMath.sumProducts(partialSums.values(), partialSums.getRowOffset(row), ONES, 0, MAX_LANES);
        }
    }

    /** Writes the dot product of each row of {@code left} with that of {@code right}. */
    public static void computeDotProducts(Matrix left, Matrix right, float[] products, int rowCount, int columnCount) {
        for (int row = 0; row < rowCount; row++) {
            products[row] = VectorMath.computeDotProduct(
                    left.values(), left.getRowOffset(row), right.values(), right.getRowOffset(row), columnCount);
        }
    }
}
