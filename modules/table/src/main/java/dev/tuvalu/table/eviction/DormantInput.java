package dev.tuvalu.table.eviction;

import dev.tuvalu.table.dormant.StoredRows;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;

/**
 * The dormant rows that one step may change, which a {@link DormantLoader} has read at the version before it. Each element is one
 * row.
 */
public final class DormantInput {
    /** Comparable, so that a {@link HashMap} takes logarithmic time for keys with equal hash codes. */
    public record RowKey(long hash, int feature) implements Comparable<RowKey> {
        RowKey(StoredRows row) {
            this(row.getHash(0), row.getFeature(0));
        }

        @Override
        public int compareTo(RowKey other) {
            return hash != other.hash ? Long.compare(hash, other.hash) : Integer.compare(feature, other.feature);
        }
    }

    /** The rows of the step's keys. */
    final Map<RowKey, StoredRows> rowsByKey = new HashMap<>();

    /** The rows that have expired, or that are in the range that an operation replaces. */
    final List<StoredRows> obsoleteRows = new ArrayList<>();

    /** Idle rows in the order of their eviction. The loader keeps this map for later steps. */
    final SequencedMap<RowKey, StoredRows> idleRows;

    final Set<Integer> rewrittenSegments = new TreeSet<>();

    /** Whether the table has more than half of its row capacity. */
    boolean isNearCapacity;

    /** False if {@link #obsoleteRows} covers only some segments of the replaced range. */
    public boolean isRangeComplete = true;

    /** The step leaves no row of the replaced range in the segments below this one; 0 if it makes no such claim. */
    int rangeEndSegment;

    /** Creates the input for a table without dormant rows. */
    public DormantInput() {
        this(new LinkedHashMap<>());
    }

    DormantInput(SequencedMap<RowKey, StoredRows> idleRows) {
        this.idleRows = idleRows;
    }
}
