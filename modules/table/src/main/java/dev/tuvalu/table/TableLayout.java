package dev.tuvalu.table;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tuvalu.table.dormant.RowShape;
import dev.tuvalu.table.memory.RowFormat;
import dev.tuvalu.table.memory.Segment;
import dev.tuvalu.table.memory.SegmentIndex;

/**
 * The shape of a table. Copies of a shard may differ only in the last two components.
 *
 * @param hasOptimizerState true on trainers; adds the optimizer state, the event count and the update time to each row
 * @param rowsPerPage the unit in which a segment allocates memory; no position or format depends on it
 */
public record TableLayout(
        int dimension, int featureCount, int segmentCount, boolean hasOptimizerState, int rowsPerPage) {
    /** Capacities are computed for this page size, and so hold for every smaller one. */
    public static final int MAX_ROWS_PER_PAGE = 128;

    /** Within the spare rows of a segment at the lowest row capacity. */
    public static final int MIN_ROWS_PER_PAGE = 32;

    public static final int MAX_DIMENSION = 1024;
    private static final int MAX_FEATURE_COUNT = 127;
    private static final int MAX_SEGMENT_COUNT = 1 << SegmentIndex.SEGMENT_HASH_BITS;

    /**
     * A segment's row count is Poisson-distributed, and the segment keeps the pages of its highest count, which is about
     * this many standard deviations above the mean after a thousand replacements of every row.
     */
    public static final double PEAK_DEVIATIONS = 4;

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

    public TableLayout(int dimension, int featureCount, int segmentCount, boolean hasOptimizerState) {
        this(dimension, featureCount, segmentCount, hasOptimizerState, MAX_ROWS_PER_PAGE);
    }

    static void checkSegmentCount(int segmentCount) {
        checkArgument(
                Integer.bitCount(segmentCount) == 1 && segmentCount > 0 && segmentCount <= MAX_SEGMENT_COUNT,
                "table.segments is %s; expected a power of two from 1 to %s",
                segmentCount,
                MAX_SEGMENT_COUNT);
    }

    /**
     * Returns this layout with the largest pages that fit in a segment's spare rows at the row capacity of {@code maxBytes}. A compact
     * segment wastes less than one page, so that capacity then fits however the segments divide its rows.
     */
    TableLayout withPagesFor(long maxBytes) {
        int spareRowCount = (int) (PEAK_DEVIATIONS * Math.sqrt((double) computeRowCapacity(maxBytes) / segmentCount));
        int rowCount = Math.clamp(Integer.highestOneBit(spareRowCount), MIN_ROWS_PER_PAGE, MAX_ROWS_PER_PAGE);
        return new TableLayout(dimension, featureCount, segmentCount, hasOptimizerState, rowCount);
    }

    /**
     * Returns the row count at which a table stays within {@code maxBytes} while new rows keep replacing old ones. It is
     * at least what one page of the largest size per segment holds.
     */
    public long computeRowCapacity(long maxBytes) {
        int peakRowCount = computeSegmentCapacity(maxBytes);
        // Solves mean + PEAK_DEVIATIONS * sqrt(mean) = peakRowCount for sqrt(mean).
        double deviation = Math.sqrt(peakRowCount + PEAK_DEVIATIONS * PEAK_DEVIATIONS / 4) - PEAK_DEVIATIONS / 2;
        long meanRowCount = (long) (deviation * deviation);
        return meanRowCount * segmentCount;
    }

    /** Returns the most rows that every segment can have within {@code maxBytes} in total, and at least {@link #MAX_ROWS_PER_PAGE}. */
    public int computeSegmentCapacity(long maxBytes) {
        int low = MAX_ROWS_PER_PAGE;
        // The margin keeps the largest segment, and not only the typical one, within its addressable rows.
        int high = Segment.getMaxRowCount(segmentCount) / 32 * 31;
        while (low < high) {
            int peakRowCount = (low + high + 1) >>> 1;
            if (computeSegmentBytes(peakRowCount) <= maxBytes / segmentCount) {
                low = peakRowCount;
            } else {
                high = peakRowCount - 1;
            }
        }
        return low;
    }

    public RowShape getRowShape() {
        return new RowShape(featureCount, dimension + 1, computeRowBytes(dimension, false), hasOptimizerState);
    }

    /** Returns the size of one row in memory, without its index entry. */
    public int getRowBytes() {
        return computeRowBytes(dimension, hasOptimizerState);
    }

    /** Is not in {@link RowFormat}, because that needs the vector module, which a coordinator's JVM lacks. */
    public static int computeRowBytes(int dimension, boolean hasOptimizerState) {
        int fieldBytes = RowFormat.WEIGHTS_OFFSET + (dimension + 1) * Short.BYTES + Byte.BYTES;
        return Math.ceilDiv(fieldBytes, Integer.BYTES) * Integer.BYTES
                + (hasOptimizerState ? RowFormat.OPTIMIZER_BYTES : 0);
    }

    /** Returns the memory of the whole pages of the largest size that {@code rowCount} rows of one segment take. */
    public static long computePageBytes(int rowCount, int rowBytes) {
        return (long) Math.ceilDiv(rowCount, MAX_ROWS_PER_PAGE) * MAX_ROWS_PER_PAGE * rowBytes;
    }

    public long computeSegmentBytes(int rowCount) {
        return computePageBytes(rowCount, getRowBytes())
                + SegmentIndex.computeSizeBytes(Segment.computeIndexCapacity(rowCount));
    }
}
