package dev.tuvalu.kafka;

import com.google.common.collect.Lists;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.core.request.JsonEventDecoder;
import dev.tuvalu.kafka.DeadLetterWriter.InvalidRecord;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** The records of a range of offsets: a batch with the events of the valid ones, and the invalid ones. */
record DecodedRecords(SendEventsRequest request, List<InvalidRecord> invalidRecords) {
    private static final byte[] EMPTY_VALUE = {};

    interface Decoder {
        DecodedRecords decodeRecords(SourceRange range, List<ConsumerRecord<byte[], byte[]>> records);
    }

    static DecodedRecords decodeRecords(
            Topology topology, SourceRange range, List<ConsumerRecord<byte[], byte[]>> records) {
        JsonEventDecoder.Result result = new JsonEventDecoder(topology)
                .decodeEvents(
                        Lists.transform(records, record -> Objects.requireNonNullElse(record.value(), EMPTY_VALUE)));
        return new DecodedRecords(
                result.events().toBuilder().setSource(range).build(),
                result.errors().entrySet().stream()
                        .map(error -> new InvalidRecord(records.get(error.getKey()), error.getValue()))
                        .toList());
    }
}
