package dev.tuvalu.serving;

import static java.util.Objects.requireNonNull;

import dev.tuvalu.api.IdColumns;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.ScoreRequest;
import dev.tuvalu.core.data.KeyBatch;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.model.row.RowIndexes;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Converts the columns of a validated scoring request to row keys. Not thread-safe. */
final class RequestKeyCollector {
    private final Schema schema;
    private final Map<String, Integer> featuresByName = new HashMap<>();
    private final ColumnDeduplicator deduplicator = new ColumnDeduplicator();

    /** By feature; an omitted one has an empty column. */
    private final Column[] columns;

    private long[] ids = new long[0];

    RequestKeyCollector(Schema schema) {
        this.schema = schema;
        columns = new Column[schema.getFeatureCount()];
        Arrays.fill(columns, Column.getDefaultInstance());
        for (int feature = 0; feature < columns.length; feature++) {
            featuresByName.put(schema.getFeature(feature).name(), feature);
        }
    }

    /** Adds the request's keys, and replaces the contents of {@code rowIndexes} with the key index of each ID, in schema order. */
    void collectKeys(ScoreRequest request, int candidateCount, KeyBatch keys, RowIndexes rowIndexes) {
        for (Column column : request.getColumnsList()) {
            columns[requireNonNull(featuresByName.get(column.getFeature()))] = column;
        }
        rowIndexes.clear();
        for (int feature = 0; feature < columns.length; feature++) {
            addFeature(feature, columns[feature], candidateCount, keys, rowIndexes);
        }
        Arrays.fill(columns, Column.getDefaultInstance());
    }

    private void addFeature(int feature, Column column, int candidateCount, KeyBatch keys, RowIndexes rowIndexes) {
        Schema.Feature definition = schema.getFeature(feature);
        int idCount = IdColumns.countIds(column);
        if (ids.length < idCount) {
            ids = new long[Math.max(idCount, 2 * ids.length)];
        }
        IdColumns.copyIds(column, ids);
        int[] starts = computeIdStarts(definition, column, candidateCount);
        if (definition.isNumeric()) {
            int valueCount = definition.side() == Schema.Side.REQUEST ? 1 : candidateCount;
            rowIndexes.addNumbers(feature, ids, starts, valueCount, id -> {
                keys.add(definition.table(), id);
                return keys.getSize() - 1;
            });
            return;
        }
        int offset = rowIndexes.addFeature(feature, idCount, starts);
        if (idCount > 0) {
            deduplicator.addKeys(definition.table(), ids, idCount, keys, rowIndexes.getIndexes(), offset);
        }
    }

    /** Returns the {@code starts} of {@link RowIndexes#addFeature}. */
    private static int @Nullable [] computeIdStarts(Schema.Feature feature, Column column, int candidateCount) {
        if (!feature.hasVariableIdCount()) {
            return null;
        }
        if (feature.side() == Schema.Side.REQUEST) {
            return new int[] {0, IdColumns.countIds(column)};
        }
        var starts = new int[candidateCount + 1];
        for (int candidate = 0; candidate < candidateCount; candidate++) {
            starts[candidate + 1] = starts[candidate] + IdColumns.getIdCount(column, candidate);
        }
        return starts;
    }
}
