package dev.tuvalu.model.math;

import static dev.tuvalu.model.math.VectorMath.FLOATS;
import static dev.tuvalu.model.math.VectorMath.LANES;
import static dev.tuvalu.model.math.VectorMath.MAX_LANES;

import jdk.incubator.vector.FloatVector;

/**
 * The matrix product.
 *
 * <p>In this package, each output element has its own sequence of operations in a fixed order, and lanes are never combined by the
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

    private MatrixMath() {}

    /** Computes {@code target = base + left * right}. The two factors are packed, and {@code depth} is a number of whole chunks' columns. */
    public static void addProduct(
            Matrix base, Matrix left, Matrix right, Matrix target, int rowCount, int depth, int columnCount) {
        for (int column = 0; column < columnCount; column += 2 * LANES) {
            addColumns(base, left, right, target, rowCount, depth, column);
        }
    }

    /** Computes two vectors of each row. Eight accumulators hide the latency of two FMA units and fit in the 16 registers of AVX2. */
    private static void addColumns(
            Matrix base, Matrix left, Matrix right, Matrix target, int rowCount, int depth, int column) {
        float[] baseValues = base.values();
        float[] leftValues = left.values();
        float[] rightValues = right.values();
        float[] targetValues = target.values();
        int baseStride = base.rowStride();
        int targetStride = target.rowStride();
        // The distances from a row's first vector to its second.
        int baseHigh = LANES < MAX_LANES ? LANES : base.chunkStride();
        int rightHigh = LANES < MAX_LANES ? LANES : right.chunkStride();
        int targetHigh = LANES < MAX_LANES ? LANES : target.chunkStride();
        int baseOffset = base.getOffset(0, column);
        int targetOffset = target.getOffset(0, column);
        int rightStart = right.getOffset(0, column);
        int rightEnd = rightStart + depth * MAX_LANES;
        for (int row = 0; row < rowCount; row += TILE_ROWS) {
            FloatVector low0 = FloatVector.fromArray(FLOATS, baseValues, baseOffset);
            FloatVector high0 = FloatVector.fromArray(FLOATS, baseValues, baseOffset + baseHigh);
            FloatVector low1 = FloatVector.fromArray(FLOATS, baseValues, baseOffset + baseStride);
            FloatVector high1 = FloatVector.fromArray(FLOATS, baseValues, baseOffset + baseStride + baseHigh);
            FloatVector low2 = FloatVector.fromArray(FLOATS, baseValues, baseOffset + 2 * baseStride);
            FloatVector high2 = FloatVector.fromArray(FLOATS, baseValues, baseOffset + 2 * baseStride + baseHigh);
            FloatVector low3 = FloatVector.fromArray(FLOATS, baseValues, baseOffset + 3 * baseStride);
            FloatVector high3 = FloatVector.fromArray(FLOATS, baseValues, baseOffset + 3 * baseStride + baseHigh);
            int leftOffset = left.offset() + row * MAX_LANES;
            for (int rightOffset = rightStart; rightOffset != rightEnd; rightOffset += MAX_LANES * MAX_LANES) {
                for (int lane = 0; lane < MAX_LANES; lane++) {
                    FloatVector low = FloatVector.fromArray(FLOATS, rightValues, rightOffset + lane * MAX_LANES);
                    FloatVector high =
                            FloatVector.fromArray(FLOATS, rightValues, rightOffset + lane * MAX_LANES + rightHigh);
                    FloatVector factor = FloatVector.broadcast(FLOATS, leftValues[leftOffset + lane]);
                    low0 = low.fma(factor, low0);
                    high0 = high.fma(factor, high0);
                    factor = FloatVector.broadcast(FLOATS, leftValues[leftOffset + lane + MAX_LANES]);
                    low1 = low.fma(factor, low1);
                    high1 = high.fma(factor, high1);
                    factor = FloatVector.broadcast(FLOATS, leftValues[leftOffset + lane + 2 * MAX_LANES]);
                    low2 = low.fma(factor, low2);
                    high2 = high.fma(factor, high2);
                    factor = FloatVector.broadcast(FLOATS, leftValues[leftOffset + lane + 3 * MAX_LANES]);
                    low3 = low.fma(factor, low3);
                    high3 = high.fma(factor, high3);
                }
                leftOffset += left.chunkStride();
            }
            low0.intoArray(targetValues, targetOffset);
            high0.intoArray(targetValues, targetOffset + targetHigh);
            low1.intoArray(targetValues, targetOffset + targetStride);
            high1.intoArray(targetValues, targetOffset + targetStride + targetHigh);
            low2.intoArray(targetValues, targetOffset + 2 * targetStride);
            high2.intoArray(targetValues, targetOffset + 2 * targetStride + targetHigh);
            low3.intoArray(targetValues, targetOffset + 3 * targetStride);
            high3.intoArray(targetValues, targetOffset + 3 * targetStride + targetHigh);
            baseOffset += TILE_ROWS * baseStride;
            targetOffset += TILE_ROWS * targetStride;
        }
    }
}
