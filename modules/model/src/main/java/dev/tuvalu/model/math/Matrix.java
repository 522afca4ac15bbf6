package dev.tuvalu.model.math;

/** A row-major view of a float array. A stride of 0 repeats one row. */
@SuppressWarnings("ArrayRecordComponent")
public // A view: it shares the array on purpose and is never compared.
record Matrix(float[] values, int offset, int stride) {
    public static Matrix allocate(int rowCount, int columnCount) {
        return new Matrix(new float[rowCount * columnCount], 0, columnCount);
    }

    public Matrix skipColumns(int columnCount) {
        return new Matrix(values, offset + columnCount, stride);
    }

    public Matrix skipRows(int rowCount) {
        return new Matrix(values, getRowOffset(rowCount), stride);
    }

    public Matrix repeatFirstRow() {
        return new Matrix(values, offset, 0);
    }

    public int getOffset(int row, int column) {
        return getRowOffset(row) + column;
    }

    public int getRowOffset(int row) {
        return offset + row * stride;
    }
}
