package dev.tuvalu.model.row;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Maps the IDs of events or candidates to the rows of a {@link dev.tuvalu.core.data.RowBatch}. The row indexes of a
 * feature are consecutive in one array, event by event. When scoring, a request-side feature has a single event.
 */
public final class RowIndexes {
    private final int[] featureOffsets;
    private final int[] @Nullable [] idStarts;
    private int[] indexes;
    private int size;

    /** Creates an empty mapping for an expected {@code capacity} IDs of all features. */
    public RowIndexes(int featureCount, int capacity) {
        featureOffsets = new int[featureCount];
        idStarts = new int[featureCount][];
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
