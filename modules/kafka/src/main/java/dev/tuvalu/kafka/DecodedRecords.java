package dev.tuvalu.kafka;

import com.google.common.collect.Lists;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.core.request.JsonEventDecoder;
import dev.tuvalu.kafka.DeadLetterWriter.InvalidRecord;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** One or more consecutive records of a partition, with the events of the valid ones. Immutable. */
final class DecodedRecords {
    private static final byte[] EMPTY_VALUE = {};

    private final List<ConsumerRecord<byte[], byte[]>> records;
    private final JsonEventDecoder decoder;
    private final JsonEventDecoder.Result result;

    DecodedRecords(List<ConsumerRecord<byte[], byte[]>> records, JsonEventDecoder decoder) {
        this.records = records;
        this.decoder = decoder;
        result = decoder.decodeEvents(
                Lists.transform(records, record -> Objects.requireNonNullElse(record.value(), EMPTY_VALUE)));
    }

    long getEndOffset() {
        return records.getLast().offset() + 1;
    }

    int getEventCount() {
        return records.size() - result.errors().size();
    }

    List<InvalidRecord> listInvalidRecords() {
        return result.errors().entrySet().stream()
                .map(error -> new InvalidRecord(records.get(error.getKey()), error.getValue()))
                .toList();
    }

    /** {@code offset} must be below {@link #getEndOffset}. */
    DecodedRecords dropRecordsBelow(long offset) {
        return offset <= records.getFirst().offset()
                ? this
                : new DecodedRecords(
                        records.stream()
                                .dropWhile(record -> record.offset() < offset)
                                .toList(),
                        decoder);
    }

    SendEventsRequest buildRequest(String sourceName) {
        return result.events().toBuilder()
                .setSource(SourceRange.newBuilder()
                        .setName(sourceName)
                        .setStartOffset(records.getFirst().offset())
                        .setEndOffset(getEndOffset()))
                .build();
    }
}
