package dev.tuvalu.dataset.reader;

import com.google.common.collect.ImmutableMap;

/**
 * One value per objective, such as its label, which a row has in a column of its own or in a field of an object.
 *
 * @param objectName the name of the object, which is also the prefix of its flattened fields
 * @param objectColumn -1 if the object is not read
 * @param columnsByObjective in the schema's order; -1 for a value that is not read
 */
public record ObjectiveColumns(String objectName, int objectColumn, ImmutableMap<String, Integer> columnsByObjective) {
    /** Returns the column that a field of the object names by its objective or by its own name, or -1. */
    public int findFieldColumn(String fieldName, Columns columns) {
        int column = columnsByObjective.getOrDefault(Columns.normalizeName(fieldName), columns.findColumn(fieldName));
        return columnsByObjective.containsValue(column) ? column : -1;
    }
}
