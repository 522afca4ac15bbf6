package dev.tuvalu.kafka;

import dev.tuvalu.api.IdColumns;
import dev.tuvalu.api.NumericValues;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.core.data.DeletionSet;
import dev.tuvalu.core.data.NumberKnots;
import dev.tuvalu.core.data.Schema;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Finds the IDs that were deleted after their records, whose rows those would create again. A number counts as a deleted ID if either of
 * its rows was deleted. Each event has the record at its index.
 */
record DeletionFilter(Schema schema, DeletionSet deletions) {
    /** A dead letter has the timestamp of its original. A record may have no timestamp, and 0 stands for no deletion. */
    static long getTimestamp(ConsumerRecord<byte[], byte[]> record) {
        return Math.max(
                1,
                Math.min(
                        record.timestamp(),
                        DeadLetterId.findOriginalTimestamp(record).orElse(Long.MAX_VALUE)));
    }

    /** Omits each record with a deleted ID that {@link #removeDeletedIds} would leave. */
    List<ConsumerRecord<byte[], byte[]>> selectRetainedRecords(
            SendEventsRequest events, List<ConsumerRecord<byte[], byte[]>> records) {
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

    SendEventsRequest.Builder removeDeletedIds(SendEventsRequest events, List<ConsumerRecord<byte[], byte[]>> records) {
        SendEventsRequest.Builder request = events.toBuilder().clearColumns();
        events.getColumnsList()
                .forEach(
                        column -> request.addColumns(hasRemovableIds(column) ? filterColumn(column, records) : column));
        return request;
    }

    private Column filterColumn(Column column, List<ConsumerRecord<byte[], byte[]>> records) {
        Map<Integer, Integer> eventsByIndex = findEventsByDeletedIndex(column, records);
        if (eventsByIndex.isEmpty()) {
            return column;
        }
        Column.Builder filtered = column.toBuilder().clearIds().clearNumbers();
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

    private Map<Integer, Integer> findEventsByDeletedIndex(
            Column column, List<ConsumerRecord<byte[], byte[]>> records) {
        String tableName =
                schema.getFeature(schema.findTable(column.getFeature())).name();
        var eventsByIndex = new HashMap<Integer, Integer>();
        for (int event = 0, startIndex = 0; event < records.size(); event++) {
            long timestamp = getTimestamp(records.get(event));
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
        Schema.Feature feature = schema.getFeature(schema.findFeature(column.getFeature()));
        return feature.isList() || (feature.isNumeric() && feature.optional());
    }
}
