package dev.tuvalu.api;

import dev.tuvalu.api.v1.Column;

/** Interprets the lengths in a {@link Column}. A <i>value</i> is the IDs of one event or candidate. A number counts as an ID. */
public final class IdColumns {
    private IdColumns() {}

    public static int countIds(Column column) {
        return column.getIdsCount() + column.getStringIdsCount() + column.getNumbersCount();
    }

    /** Returns an equivalent column whose ids are the hashes of its string_ids, or the {@link NumericValues} of its numbers. */
    public static Column convertToIds(Column column) {
        if (column.getStringIdsCount() + column.getNumbersCount() == 0) {
            return column;
        }
        Column.Builder converted = column.toBuilder().clearStringIds().clearNumbers();
        for (String id : column.getStringIdsList()) {
            converted.addIds(StringIds.hashId(id));
        }
        for (int index = 0; index < column.getNumbersCount(); index++) {
            converted.addIds(NumericValues.encodeNumber(column.getNumbers(index)));
        }
        return converted.build();
    }

    /** Returns 0 for an empty column, which stands for any number of values without IDs. */
    public static int countValues(Column column) {
        return column.getIdCountsCount() > 0 ? column.getIdCountsCount() : countIds(column);
    }

    public static int getIdCount(Column column, int valueIndex) {
        return column.getIdCountsCount() > 0 ? column.getIdCounts(valueIndex) : Math.min(1, countIds(column));
    }
}
