package dev.tuvalu.kafka;

import dev.tuvalu.api.IdColumns;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.core.data.DeletionSet;
import dev.tuvalu.core.data.Schema;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Finds the IDs that were deleted after their records, whose rows those would create again. Each event has the record at its index. */
record DeletionFilter(Schema schema, DeletionSet deletions) {
    /** A dead letter has the timestamp of its original. A record may have no timestamp, and 0 stands for no deletion. */
    static long getTimestamp(ConsumerRecord<byte[], byte[]> record) {
        return Math.max(
                1,
                Math.min(
                        record.timestamp(),
                        DeadLetterId.findOriginalTimestamp(record).orElse(Long.MAX_VALUE)));
    }

    /** Omits each record with a deleted ID outside a list. The rows of a number belong to no record. */
    List<ConsumerRecord<byte[], byte[]>> selectRetainedRecords(
            SendEventsRequest events, List<ConsumerRecord<byte[], byte[]>> records) {
        var dropped = new BitSet();
        for (Column column : events.getColumnsList()) {
            if (!isList(column) && column.getNumbersCount() == 0) {
                findEventsByDeletedIndex(column, records).values().forEach(dropped::set);
            }
        }
        return IntStream.range(0, records.size())
                .filter(event -> !dropped.get(event))
                .mapToObj(records::get)
                .toList();
    }

    SendEventsRequest.Builder removeDeletedListIds(
            SendEventsRequest events, List<ConsumerRecord<byte[], byte[]>> records) {
        SendEventsRequest.Builder request = events.toBuilder().clearColumns();
        events.getColumnsList()
                .forEach(column -> request.addColumns(isList(column) ? removeDeletedIds(column, records) : column));
        return request;
    }

    private Column removeDeletedIds(Column column, List<ConsumerRecord<byte[], byte[]>> records) {
        Map<Integer, Integer> eventsByIndex = findEventsByDeletedIndex(column, records);
        if (eventsByIndex.isEmpty()) {
            return column;
        }
        Column.Builder filtered = column.toBuilder().clearIds();
        eventsByIndex.values().forEach(event -> filtered.setIdCounts(event, filtered.getIdCounts(event) - 1));
        IntStream.range(0, column.getIdsCount())
                .filter(index -> !eventsByIndex.containsKey(index))
                .forEach(index -> filtered.addIds(column.getIds(index)));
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
                if (timestamp <= deletions.findTimestamp(tableName, column.getIds(index))) {
                    eventsByIndex.put(index, event);
                }
            }
            startIndex = endIndex;
        }
        return eventsByIndex;
    }

    private boolean isList(Column column) {
        return schema.getFeature(schema.findFeature(column.getFeature())).isList();
    }
}
