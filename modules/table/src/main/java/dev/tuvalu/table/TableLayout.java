package dev.tuvalu.table;

import static com.google.common.base.Preconditions.checkArgument;

/**
 * The shape of a table. Copies of a shard may differ only in {@code hasOptimizerState}, which is true on trainers and
 * adds the optimizer state, the event count and the update time to each row.
 */
public record TableLayout(int dimension, int featureCount, int segmentCount, boolean hasOptimizerState) {
    static final int MAX_DIMENSION = 1024;
    private static final int MAX_FEATURE_COUNT = 127;
    private static final int MAX_SEGMENT_COUNT = 1 << SegmentIndex.SEGMENT_HASH_BITS;

    public TableLayout {
        checkArgument(
                dimension >= 1 && dimension <= MAX_DIMENSION,
                "model.dimension is %s; expected 1 to %s",
                dimension,
                MAX_DIMENSION);
        checkArgument(
                featureCount >= 1 && featureCount <= MAX_FEATURE_COUNT,
                "model.features has %s entries; expected 1 to %s",
                featureCount,
                MAX_FEATURE_COUNT);
        checkSegmentCount(segmentCount);
    }

    static void checkSegmentCount(int segmentCount) {
        checkArgument(
                Integer.bitCount(segmentCount) == 1 && segmentCount > 0 && segmentCount <= MAX_SEGMENT_COUNT,
                "table.segments is %s; expected a power of two from 1 to %s",
                segmentCount,
                MAX_SEGMENT_COUNT);
    }

    /** Returns the approximate memory of a table of {@code rowCount} rows, with each segment's last page half empty. */
    public long estimateTableBytes(long rowCount) {
        long unusedRowCount = Math.min(rowCount, segmentCount) * RowPages.ROWS_PER_PAGE / 2;
        return (rowCount + unusedRowCount) * (getRowBytes() + ShardTable.INDEX_BYTES_PER_ROW);
    }

    /** Returns the size of one row in memory, without its index entry. */
    public int getRowBytes() {
        return RowFormat.fromLayout(this).rowBytes();
    }
}
