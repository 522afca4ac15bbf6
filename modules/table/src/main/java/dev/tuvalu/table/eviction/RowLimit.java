package dev.tuvalu.table.eviction;

/**
 * The row count that one step may leave in a table, and the evictions and omissions that follow from it.
 *
 * @param rowCount the rows before the step
 * @param maxRowCount the shard's part of {@code table.max_rows}, to which a larger table shrinks
 * @param rowCapacity the rows that fit in the nodes' memory; a larger table only stops growing
 */
public record RowLimit(long rowCount, long maxRowCount, long rowCapacity) {
    public long getLimit() {
        return Math.min(maxRowCount, getHardLimit());
    }

    /** Returns the number of new rows that fit without an eviction, in a step that removes {@code removedCount}. */
    public long countFreeRows(long removedCount) {
        return Math.max(0, getLimit() - (rowCount - removedCount));
    }

    /** Returns the number of new rows that fit if a step evicts all rows but the {@code updatedCount} that it updates. */
    public long countInsertableRows(long updatedCount) {
        return Math.max(0, getLimit() - updatedCount);
    }

    /** Returns the number of rows that a step must evict. It cannot evict the rows that it updates. */
    public long countExcessRows(long insertedCount, long updatedCount, long removedCount) {
        long remainingCount = rowCount - removedCount;
        return Math.clamp(remainingCount + insertedCount - getLimit(), 0, remainingCount - updatedCount);
    }

    private long getHardLimit() {
        return Math.max(rowCapacity, rowCount);
    }
}
