package dev.tuvalu.kafka;

import com.google.common.collect.Lists;
import dev.tuvalu.api.IdColumns;
import dev.tuvalu.api.v1.Column;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.core.data.DeletionSet;
import dev.tuvalu.core.data.Schema;
import dev.tuvalu.core.request.JsonEventDecoder;
import dev.tuvalu.kafka.DeadLetterWriter.InvalidRecord;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * The records of a range of offsets.
 *
 * @param request has the events of the records that are neither invalid nor dropped
 * @param droppedCount the records that name an ID that was deleted after them, whose row they would create again
 */
record DecodedRecords(SendEventsRequest request, List<InvalidRecord> invalidRecords, int droppedCount) {
    private static final byte[] EMPTY_VALUE = {};

    interface Decoder {
        DecodedRecords decodeRecords(SourceRange range, List<ConsumerRecord<byte[], byte[]>> records);
    }

    static DecodedRecords decodeRecords(
            Topology topology, DeletionSet deletions, SourceRange range, List<ConsumerRecord<byte[], byte[]>> records) {
        JsonEventDecoder.Result result = decodeValues(topology, records);
        var invalid = new ArrayList<InvalidRecord>();
        var valid = new ArrayList<ConsumerRecord<byte[], byte[]>>(records.size());
        for (int index = 0; index < records.size(); index++) {
            String error = result.errors().get(index);
            if (error == null) {
                valid.add(records.get(index));
            } else {
                invalid.add(new InvalidRecord(records.get(index), error));
            }
        }
        SendEventsRequest events = result.events();
        BitSet dropped = findDeletedEvents(Schema.fromTopology(topology), deletions, events, valid);
        if (!dropped.isEmpty()) {
            var retained = IntStream.range(0, valid.size())
                    .filter(event -> !dropped.get(event))
                    .mapToObj(valid::get)
                    .toList();
            events = decodeValues(topology, retained).events();
        }
        return new DecodedRecords(events.toBuilder().setSource(range).build(), invalid, dropped.cardinality());
    }

    private static JsonEventDecoder.Result decodeValues(
            Topology topology, List<ConsumerRecord<byte[], byte[]>> records) {
        return new JsonEventDecoder(topology)
                .decodeEvents(
                        Lists.transform(records, record -> Objects.requireNonNullElse(record.value(), EMPTY_VALUE)));
    }

    private static BitSet findDeletedEvents(
            Schema schema,
            DeletionSet deletions,
            SendEventsRequest events,
            List<ConsumerRecord<byte[], byte[]>> records) {
        var deleted = new BitSet();
        for (Column column : events.getColumnsList()) {
            int table =
                    schema.getFeature(schema.findFeature(column.getFeature())).table();
            String tableName = schema.getFeature(table).name();
            for (int event = 0, startIndex = 0; event < records.size(); event++) {
                // A record may have no timestamp, and 0 stands for no deletion.
                long timestamp = Math.max(1, records.get(event).timestamp());
                int endIndex = startIndex + IdColumns.getIdCount(column, event);
                for (int index = startIndex; index < endIndex && timestamp <= deletions.getLatestTimestamp(); index++) {
                    if (timestamp <= deletions.findTimestamp(tableName, column.getIds(index))) {
                        deleted.set(event);
                    }
                }
                startIndex = endIndex;
            }
        }
        return deleted;
    }
}
