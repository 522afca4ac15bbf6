package dev.tuvalu.api;

import dev.tuvalu.api.v1.Column;

/** Interprets the lengths in a {@link Column}. A <i>value</i> is the IDs of one event or candidate. */
public final class IdColumns {
    private IdColumns() {}

    public static int countIds(Column column) {
        return column.getIdsCount() + column.getStringIdsCount();
    }

    /** Returns 0 for an empty column, which stands for any number of values without IDs. */
    public static int countValues(Column column) {
        return column.getIdCountsCount() > 0 ? column.getIdCountsCount() : countIds(column);
    }

    public static int getIdCount(Column column, int valueIndex) {
        return column.getIdCountsCount() > 0 ? column.getIdCounts(valueIndex) : Math.min(1, countIds(column));
    }
}
