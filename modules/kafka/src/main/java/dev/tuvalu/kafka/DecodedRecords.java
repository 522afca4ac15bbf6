package dev.tuvalu.kafka;

import com.google.common.collect.Lists;
import dev.tuvalu.api.v1.SendEventsRequest;
import dev.tuvalu.api.v1.SourceRange;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.core.data.DeletionFilter;
import dev.tuvalu.core.data.DeletionSet;
import dev.tuvalu.kafka.DeadLetterWriter.InvalidRecord;
import dev.tuvalu.request.JsonEventDecoder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;

/**
 * The records of a range of offsets.
 *
 * @param request has the events of the records that are neither invalid nor dropped
 * @param droppedCount the records that {@link DeletionFilter} omits
 */
record DecodedRecords(SendEventsRequest request, List<InvalidRecord> invalidRecords, int droppedCount) {
    private static final byte[] EMPTY_VALUE = {};

    interface Decoder {
        DecodedRecords decodeRecords(SourceRange range, List<ConsumerRecord<byte[], byte[]>> records);
    }

    /** The actions of {@code cachedTopology} may be older than the records, so only those of {@code fetchTopology} make one invalid. */
    static DecodedRecords decodeRecords(
            Topology cachedTopology,
            Supplier<Topology> fetchTopology,
            DeletionSet deletions,
            ConsumerSettings settings,
            SourceRange range,
            List<ConsumerRecord<byte[], byte[]>> records) {
        JsonEventDecoder.Result result = decodeValues(cachedTopology, records);
        Topology topology = result.errors().isEmpty() ? cachedTopology : fetchTopology.get();
        if (!topology.getActionLabelsMap().equals(cachedTopology.getActionLabelsMap())) {
            result = decodeValues(topology, records);
        }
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
        if (!settings.allowsUnrecordedDeletions()) {
            valid.forEach(record -> checkDeletionsAreRecorded(deletions, record));
        }
        var filter = new DeletionFilter<>(topology.getFeaturesList(), deletions, DecodedRecords::getTimestamp);
        List<ConsumerRecord<byte[], byte[]>> retained = filter.selectRetainedRecords(result.events(), valid);
        SendEventsRequest events = retained.size() == valid.size()
                ? result.events()
                : decodeValues(topology, retained).events();
        return new DecodedRecords(
                filter.removeDeletedIds(events, retained).setSource(range).build(),
                invalid,
                valid.size() - retained.size());
    }

    static JsonEventDecoder.Result decodeValues(Topology topology, List<ConsumerRecord<byte[], byte[]>> records) {
        return new JsonEventDecoder(topology)
                .decodeEvents(
                        Lists.transform(records, record -> Objects.requireNonNullElse(record.value(), EMPTY_VALUE)));
    }

    /** A dead letter has the timestamp of its original. A record may have no timestamp. */
    static long getTimestamp(ConsumerRecord<byte[], byte[]> record) {
        return Math.max(
                DeletionFilter.MIN_TIMESTAMP,
                Math.min(
                        record.timestamp(),
                        DeadLetterId.findOriginalTimestamp(record).orElse(Long.MAX_VALUE)));
    }

    private static void checkDeletionsAreRecorded(DeletionSet deletions, ConsumerRecord<byte[], byte[]> record) {
        if (getTimestamp(record) <= deletions.getTruncatedTimestamp()) {
            throw new KafkaException(
                    "Offset %d of %s-%d is older than the record of deletions, which is complete only after %s, so deleted rows could return; pass --skip-to, or --allow-unrecorded-deletions and repeat those deletions"
                            .formatted(
                                    record.offset(),
                                    record.topic(),
                                    record.partition(),
                                    Instant.ofEpochMilli(deletions.getTruncatedTimestamp())));
        }
    }
}
