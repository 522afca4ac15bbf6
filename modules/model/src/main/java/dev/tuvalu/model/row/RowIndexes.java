package dev.tuvalu.model.row;

import static java.util.Objects.requireNonNull;

import dev.tuvalu.core.data.NumberKnots;
import java.util.Arrays;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Maps the IDs of events or candidates to the rows of a {@link dev.tuvalu.core.data.RowBatch}. The row indexes of a
 * feature are consecutive in one array, event by event. When scoring, a request-side feature has a single event.
 */
public final class RowIndexes {
    private final int[] featureOffsets;
    private final int[] @Nullable [] idStarts;

    /** By feature; null unless it is numeric. */
    private final @Nullable NumberRows[] numberRows;

    private int[] indexes;
    private int size;

    /** Creates an empty mapping for an expected {@code capacity} IDs of all features. */
    public RowIndexes(int featureCount, int capacity) {
        featureOffsets = new int[featureCount];
        idStarts = new int[featureCount][];
        numberRows = new NumberRows[featureCount];
        indexes = new int[capacity];
    }

    public void clear() {
        size = 0;
    }

    /**
     * Appends a feature, and returns the offset in {@link #getIndexes} at which the caller writes its row indexes.
     *
     * @param starts the number of the feature's IDs before each event and after the last one, or null if each event
     *     has one ID; not copied
     */
    public int addFeature(int feature, int idCount, int @Nullable [] starts) {
        if (size + idCount > indexes.length) {
            indexes = Arrays.copyOf(indexes, Math.max(size + idCount, 2 * indexes.length));
        }
        featureOffsets[feature] = size;
        idStarts[feature] = starts;
        size += idCount;
        return featureOffsets[feature];
    }

    /**
     * Appends a numeric feature with the row indexes of its {@link NumberKnots}.
     *
     * @param numbers the {@code NumericValues} of the events that have a number
     * @param starts as in {@link #addFeature}, for {@code numbers}
     * @param findRow returns the row index for an ID of the feature's table, and is called once per distinct ID
     */
    public void addNumbers(
            int feature, long[] numbers, int @Nullable [] starts, int eventCount, LongToIntFunction findRow) {
        NumberRows rows = numberRows[feature];
        if (rows == null) {
            rows = new NumberRows();
            numberRows[feature] = rows;
        }
        int idCount = rows.encodeNumbers(numbers, starts, eventCount);
        int offset = addFeature(feature, idCount, rows.getStarts());
        rows.writeRowIndexes(findRow, indexes, offset);
    }

    /**
     * Returns the <i>share</i> of the row at {@code offset} in {@link #getIndexes}, which belongs to {@code event}. An event's input is the sum of its rows, each
     * multiplied by its share: 1 over the length of a list, or a number's weight of interpolation.
     */
    public float getShare(int feature, int event, int offset) {
        return isNumeric(feature)
                ? getNumberShare(feature, offset)
                : 1f / (getStart(feature, event + 1) - getStart(feature, event));
    }

    /** Like {@link #getShare}, for a numeric feature. */
    public float getNumberShare(int feature, int offset) {
        return requireNonNull(numberRows[feature]).getShares()[offset - featureOffsets[feature]];
    }

    public boolean isNumeric(int feature) {
        return numberRows[feature] != null;
    }

    /** Returns the backing array, which is valid up to {@link #getSize}, and until the next {@link #addFeature}. */
    public int[] getIndexes() {
        return indexes;
    }

    public int getSize() {
        return size;
    }

    /** Returns the offset of an event's first row index. Its indexes end at the next event's start. */
    public int getStart(int feature, int event) {
        int[] starts = idStarts[feature];
        return featureOffsets[feature] + (starts == null ? event : starts[event]);
    }

    /** Returns -1 unless the event has exactly one ID of the feature. */
    public int findOnlyRow(int feature, int event) {
        int start = getStart(feature, event);
        return getStart(feature, event + 1) == start + 1 ? indexes[start] : -1;
    }

    public boolean hasOneIdPerEvent(int feature) {
        return idStarts[feature] == null;
    }
}
