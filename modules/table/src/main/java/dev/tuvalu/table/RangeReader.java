package dev.tuvalu.table;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tuvalu.api.v1.KeyRange;
import dev.tuvalu.api.v1.RowOperation;
import dev.tuvalu.core.data.RowValuesBuilder;

/**
 * Reads a readable table with optimizer state as operations that each replace one key range with its current rows. Use it
 * on the table's writer thread.
 */
public final class RangeReader {
    /** Bounds the rows that an operation deletes when it replaces a range of a much larger table. */
    private static final int MIN_RANGES_PER_TABLE = 16;

    private RangeReader() {}

    /**
     * Returns a prefix of {@code range} with at most {@code maxRowCount} rows: some of its segments, or the lower hashes of
     * its first segment. The range must have the table's segment count.
     */
    public static KeyRange selectPrefix(ShardTable table, KeyRange range, int maxRowCount) {
        RowStore store = table.getStore();
        int segmentLimit = Math.min(
                range.getEndSegment(), range.getFirstSegment() + range.getSegmentCount() / MIN_RANGES_PER_TABLE);
        int endSegment = range.getFirstSegment();
        long rowCount = 0;
        do {
            rowCount += store.getSegment(endSegment++).getRowCount();
        } while (endSegment < segmentLimit
                && rowCount + store.getSegment(endSegment).getRowCount() <= maxRowCount);
        KeyRange prefix = range.toBuilder().setEndSegment(endSegment).build();
        return rowCount <= maxRowCount ? prefix : limitHashes(store, prefix, maxRowCount);
    }

    public static RowOperation readRange(ShardTable table, KeyRange range, long clockMillis) {
        RowStore store = table.getStore();
        RowFormat format = store.getFormat();
        checkArgument(format.hasOptimizerState(), "table has no optimizer state");
        var rows = new RowValuesBuilder(format.weightCount());
        var weights = new short[format.weightCount()];
        store.visitRange(range, position -> {
            long row = store.getAddress(position);
            format.readWeights(row, weights, 0);
            rows.addRow(
                    format.getFeature(row),
                    format.getId(row),
                    weights,
                    format.getOptimizerState(row),
                    format.getEventCount(row),
                    clockMillis - format.getUpdateMillis(row));
            return true;
        });
        return RowOperation.newBuilder()
                .setReplacedRange(range)
                .setWrittenRows(rows.takeRows())
                .build();
    }

    private static KeyRange limitHashes(RowStore store, KeyRange range, int maxRowCount) {
        var rowCount = new int[1];
        store.visitRange(range, _ -> ++rowCount[0] > 0);
        if (rowCount[0] <= maxRowCount || range.getMinHash() == range.getMaxHash()) {
            return range;
        }
        long width =
                Long.divideUnsigned(range.getMaxHash() - range.getMinHash(), Math.ceilDiv(rowCount[0], maxRowCount));
        return limitHashes(
                store, range.toBuilder().setMaxHash(range.getMinHash() + width).build(), maxRowCount);
    }
}
