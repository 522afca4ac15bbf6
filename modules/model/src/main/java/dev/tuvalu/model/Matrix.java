package dev.tuvalu.model;

/** A row-major view of a float array. A stride of 0 repeats one row. */
@SuppressWarnings("ArrayRecordComponent") // A view: it shares the array on purpose and is never compared.
record Matrix(float[] values, int offset, int stride) {
    static Matrix allocate(int rowCount, int columnCount) {
        return new Matrix(new float[rowCount * columnCount], 0, columnCount);
    }

    Matrix skipColumns(int columnCount) {
        return new Matrix(values, offset + columnCount, stride);
    }

    Matrix skipRows(int rowCount) {
        return new Matrix(values, getRowOffset(rowCount), stride);
    }

    Matrix repeatFirstRow() {
        return new Matrix(values, offset, 0);
    }

    int getOffset(int row, int column) {
        return getRowOffset(row) + column;
    }

    int getRowOffset(int row) {
        return offset + row * stride;
    }
}
