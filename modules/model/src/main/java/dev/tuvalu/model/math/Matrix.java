package dev.tuvalu.model.math;

import static dev.tuvalu.model.math.VectorMath.MAX_LANES;

import java.util.Arrays;

/**
 * A view of a float array, whose columns form <i>chunks</i> of {@link VectorMath#MAX_LANES}. The values of one row and chunk are
 * consecutive. It does not need the vector module.
 *
 * <p>A <i>packed</i> matrix has the row stride {@code MAX_LANES}, so that each chunk is contiguous. A <i>block</i> is a packed matrix with a row per
 * event and the chunk stride {@link #BLOCK_STRIDE}. Strides that are constants let the JIT remove most bounds checks.
 */
@SuppressWarnings("ArrayRecordComponent") // A view: it shares the array on purpose and is never compared.
public record Matrix(float[] values, int offset, int rowStride, int chunkStride) {
    public static final int BLOCK_ROWS = 64;

    /** The further rows keep the chunks of one event out of the same cache sets. */
    static final int BLOCK_STRIDE = (BLOCK_ROWS + 4) * MAX_LANES;

    public static Matrix allocateBlock(int columnCount) {
        return allocatePacked(BLOCK_STRIDE / MAX_LANES, columnCount);
    }

    public static Matrix allocatePacked(int rowCount, int columnCount) {
        int chunkStride = rowCount * MAX_LANES;
        return new Matrix(new float[Math.ceilDiv(columnCount, MAX_LANES) * chunkStride], 0, MAX_LANES, chunkStride);
    }

    /** Returns one row that repeats. */
    public static Matrix allocateRow(int columnCount) {
        return wrapRows(new float[columnCount], 0, 0);
    }

    /** Views row-major values. A {@code rowStride} of 0 repeats one row. */
    public static Matrix wrapRows(float[] values, int offset, int rowStride) {
        return new Matrix(values, offset, rowStride, MAX_LANES);
    }

    /** Requires whole chunks. */
    public Matrix skipColumns(int columnCount) {
        return new Matrix(values, getOffset(0, columnCount), rowStride, chunkStride);
    }

    public Matrix skipRows(int rowCount) {
        return new Matrix(values, getOffset(rowCount, 0), rowStride, chunkStride);
    }

    /** Returns a view in which every chunk is the first one, so that a kernel sums the chunks of its results. */
    public Matrix repeatFirstChunk() {
        return new Matrix(values, offset, rowStride, 0);
    }

    public int getOffset(int row, int column) {
        return offset + row * rowStride + (column >>> 4) * chunkStride + (column & (MAX_LANES - 1));
    }

    public float getValue(int row, int column) {
        return values[getOffset(row, column)];
    }

    /** Requires whole chunks. */
    public void copyTo(Matrix target, int rowCount, int columnCount) {
        for (int column = 0; column < columnCount; column += MAX_LANES) {
            for (int row = 0; row < rowCount; row++) {
                System.arraycopy(
                        values, getOffset(row, column), target.values, target.getOffset(row, column), MAX_LANES);
            }
        }
    }

    /** The counts are those of this matrix. */
    public void transposeTo(Matrix target, int rowCount, int columnCount) {
        for (int column = 0; column < columnCount; column += MAX_LANES) {
            int laneCount = Math.min(MAX_LANES, columnCount - column);
            for (int row = 0; row < rowCount; row++) {
                int sourceOffset = getOffset(row, column);
                int targetOffset = target.getOffset(column, row);
                for (int lane = 0; lane != laneCount; lane++, targetOffset += target.rowStride) {
                    target.values[targetOffset] = values[sourceOffset + lane];
                }
            }
        }
    }

    /** Zeroes a range of rows of a packed matrix. */
    public void clearRows(int fromRow, int toRow, int columnCount) {
        for (int column = 0; column < columnCount; column += MAX_LANES) {
            Arrays.fill(values, getOffset(fromRow, column), getOffset(toRow, column), 0);
        }
    }
}
