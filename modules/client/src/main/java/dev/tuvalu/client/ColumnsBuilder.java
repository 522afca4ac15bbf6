package dev.tuvalu.client;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tuvalu.api.IdColumns;
import dev.tuvalu.api.v1.Column;
import java.util.Collections;
import java.util.List;

/** Transposes rows of IDs into one column per feature. */
final class ColumnsBuilder {
    private final List<String> features;
    private final List<Column.Builder> columns;
    private int rowCount;

    ColumnsBuilder(List<String> features) {
        this.features = List.copyOf(features);
        columns = features.stream()
                .map(feature -> Column.newBuilder().setFeature(feature))
                .toList();
    }

    void addRow(long[] ids) {
        checkArgument(
                ids.length == columns.size(), "ids has %s elements; expected one for each of %s", ids.length, features);
        for (int index = 0; index < ids.length; index++) {
            addIdCount(columns.get(index).addIds(ids[index]), 1);
        }
        rowCount++;
    }

    void addRow(FeatureValues values) {
        checkArgument(
                features.containsAll(values.getFeatures()),
                "The values have the features %s; expected only %s",
                values.getFeatures(),
                features);
        for (Column.Builder column : columns) {
            Column value = values.getColumn(column.getFeature());
            addIdCount(
                    column.addAllIds(value.getIdsList())
                            .addAllStringIds(value.getStringIdsList())
                            .addAllNumbers(value.getNumbersList()),
                    IdColumns.countIds(value));
        }
        rowCount++;
    }

    List<Column> build() {
        return columns.stream().map(Column.Builder::build).toList();
    }

    /** The field id_counts stays empty while every row has one ID. */
    private void addIdCount(Column.Builder column, int idCount) {
        if (idCount != 1 || column.getIdCountsCount() > 0) {
            column.addAllIdCounts(Collections.nCopies(rowCount - column.getIdCountsCount(), 1))
                    .addIdCounts(idCount);
        }
    }
}
