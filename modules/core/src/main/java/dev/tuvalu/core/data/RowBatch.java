package dev.tuvalu.core.data;

/**
 * Row values in the order of a {@link KeyBatch}. A row is its embedding followed by one bias per objective, as 16-bit fixed-point
 * numbers that are identical on trainers and replicas. An absent row is all zeros.
 */
public final class RowBatch {
    /** The value of one fixed-point unit, which gives weights a range of [-8, 8). */
    public static final float WEIGHT_UNIT = 1f / 4096;

    /** The array has this many further weights, so that a vector load may start anywhere in a row. */
    public static final int PADDING_WEIGHTS = 16;

    private final int rowLength;
    private short[] weights = new short[0];
    private boolean[] presence = new boolean[0];
    private long[] eventCounts = new long[0];

    public RowBatch(Schema schema) {
        this(schema.getTableDimension());
    }

    public RowBatch(int tableDimension) {
        this.rowLength = tableDimension + 1;
    }

    /** Reserves capacity for {@code rowCount} rows; the contents are undefined afterwards. */
    public void reserveRows(int rowCount) {
        if (rowCount > presence.length) {
            int capacity = Math.max(rowCount, presence.length * 2);
            weights = new short[capacity * rowLength + PADDING_WEIGHTS];
            presence = new boolean[capacity];
            eventCounts = new long[capacity];
        }
    }

    /** Returns the number of weights per row: the table's dimension plus one. */
    public int getRowLength() {
        return rowLength;
    }

    /** Returns the backing array, in which row {@code i} starts at {@code i * getRowLength()}. */
    public short[] getWeights() {
        return weights;
    }

    public boolean[] getPresence() {
        return presence;
    }

    /** Returns the backing array of event counts, which only a read that requests them fills. */
    public long[] getEventCounts() {
        return eventCounts;
    }
}
