package dev.tuvalu.client;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tuvalu.api.v1.Column;
import java.util.List;

/** Transposes rows of IDs into one column per feature. */
final class ColumnsBuilder {
    private final List<String> features;
    private final List<Column.Builder> columns;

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
            columns.get(index).addIds(ids[index]);
        }
    }

    List<Column> build() {
        return columns.stream().map(Column.Builder::build).toList();
    }
}
