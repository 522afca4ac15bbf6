package dev.tuvalu.core.data;

import dev.tuvalu.api.IdColumns;
import dev.tuvalu.api.NumericValues;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.Topology;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Finds the IDs that were deleted after their records, whose rows those would create again. A number counts as a deleted ID if either of
 * its rows was deleted. Each event has the record at its index.
 *
 * @param getTimestamp returns a record's Unix time in milliseconds, which is {@link #MIN_TIMESTAMP} or more
 */
public record DeletionFilter<R>(
        List<Topology.Feature> features, DeletionSet deletions, ToLongFunction<R> getTimestamp) {
    /** The time of a record without a timestamp, which precedes every deletion. 0 stands for no deletion. */
    public static final long MIN_TIMESTAMP = 1;

    /** Omits each record with a deleted ID that {@link #removeDeletedIds} would leave. */
    public List<R> selectRetainedRecords(SendEventsRequest events, List<R> records) {
        var dropped = new BitSet();
        for (Column column : events.getColumnsList()) {
            if (!hasRemovableIds(column)) {
                findEventsByDeletedIndex(column, records).values().forEach(dropped::set);
            }
        }
        return IntStream.range(0, records.size())
                .filter(event -> !dropped.get(event))
                .mapToObj(records::get)
                .toList();
    }

    public SendEventsRequest.Builder removeDeletedIds(SendEventsRequest events, List<R> records) {
        SendEventsRequest.Builder request = events.toBuilder().clearColumns();
        events.getColumnsList()
                .forEach(
                        column -> request.addColumns(hasRemovableIds(column) ? filterColumn(column, records) : column));
        return request;
    }

    private Column filterColumn(Column column, List<R> records) {
        Map<Integer, Integer> eventsByIndex = findEventsByDeletedIndex(column, records);
        if (eventsByIndex.isEmpty()) {
            return column;
        }
        Column.Builder filtered = column.toBuilder().clearIds().clearNumbers();
        if (column.getIdCountsCount() == 0) {
            filtered.addAllIdCounts(Collections.nCopies(records.size(), 1));
        }
        eventsByIndex.values().forEach(event -> filtered.setIdCounts(event, filtered.getIdCounts(event) - 1));
        IntPredicate isRetained = index -> !eventsByIndex.containsKey(index);
        IntStream.range(0, column.getIdsCount())
                .filter(isRetained)
                .mapToLong(column::getIds)
                .forEach(filtered::addIds);
        IntStream.range(0, column.getNumbersCount())
                .filter(isRetained)
                .mapToDouble(column::getNumbers)
                .forEach(filtered::addNumbers);
        return filtered.build();
    }

    private Map<Integer, Integer> findEventsByDeletedIndex(Column column, List<R> records) {
        Topology.Feature feature = findFeature(column);
        String tableName = feature.getTable().isEmpty() ? feature.getName() : feature.getTable();
        var eventsByIndex = new HashMap<Integer, Integer>();
        for (int event = 0, startIndex = 0; event < records.size(); event++) {
            long timestamp = getTimestamp.applyAsLong(records.get(event));
            int endIndex = startIndex + IdColumns.getIdCount(column, event);
            for (int index = startIndex; index < endIndex && timestamp <= deletions.getLatestTimestamp(); index++) {
                if (timestamp <= findDeletionTimestamp(tableName, column, index)) {
                    eventsByIndex.put(index, event);
                }
            }
            startIndex = endIndex;
        }
        return eventsByIndex;
    }

    private long findDeletionTimestamp(String tableName, Column column, int index) {
        if (column.getNumbersCount() == 0) {
            return deletions.findTimestamp(tableName, column.getIds(index));
        }
        return NumberKnots.listRowIds(NumericValues.encodeNumber(column.getNumbers(index)))
                .map(id -> deletions.findTimestamp(tableName, id))
                .max()
                .orElseThrow();
    }

    /** The event is valid without such an ID, which is not its subject. */
    private boolean hasRemovableIds(Column column) {
        Topology.Feature feature = findFeature(column);
        return feature.getMaxIds() > 0 || (feature.getNumeric() && feature.getOptional());
    }

    private Topology.Feature findFeature(Column column) {
        return features.stream()
                .filter(feature -> feature.getName().equals(column.getFeature()))
                .findFirst()
                .orElseThrow();
    }
}
