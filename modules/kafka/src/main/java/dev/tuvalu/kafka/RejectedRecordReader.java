package dev.tuvalu.kafka;

import static java.util.Objects.requireNonNull;

import dev.tuvalu.api.v1.RejectedRecord;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.api.v1.Topology;
import dev.tuvalu.kafka.DeadLetterWriter.InvalidRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the rejected records of another consumer's batch again. It uses a Kafka consumer of its own per call. Thread-safe; calls block. */
record RejectedRecordReader(
        ConsumerSettings settings, Supplier<Consumer<byte[], byte[]>> createConsumer, Supplier<Topology> getTopology) {
    private static final Logger LOGGER = LoggerFactory.getLogger(RejectedRecordReader.class);
    private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

    /** Returns, by ascending offset, the source's unreported records that Kafka still has. Requires that there is one. */
    List<InvalidRecord> readRecords(Source source) {
        var partition = new TopicPartition(settings.topic(), ConsumedTopic.parsePartition(source.getName()));
        Set<RejectedRecord> rejections = Set.copyOf(RejectedRecords.listUnreported(source));
        List<ConsumerRecord<byte[], byte[]>> records = KafkaCalls.retryCall(() -> fetchRecords(partition, rejections));
        if (records.size() < rejections.size()) {
            LOGGER.warn(
                    "Kafka no longer has {} invalid records below offset {} of {}, which may lack a dead letter",
                    rejections.size() - records.size(),
                    source.getOffset(),
                    partition);
        }
        Map<Integer, String> errors =
                DecodedRecords.decodeValues(getTopology.get(), records).errors();
        return IntStream.range(0, records.size())
                .mapToObj(index -> new InvalidRecord(
                        records.get(index), errors.getOrDefault(index, RejectedRecords.EARLIER_ERROR)))
                .toList();
    }

    private List<ConsumerRecord<byte[], byte[]>> fetchRecords(
            TopicPartition partition, Set<RejectedRecord> rejections) {
        var offsets = rejections.stream().mapToLong(RejectedRecord::getOffset).summaryStatistics();
        try (var consumer = createConsumer.get()) {
            consumer.assign(List.of(partition));
            long startOffset =
                    requireNonNull(consumer.beginningOffsets(List.of(partition)).get(partition));
            if (offsets.getMin() < startOffset && settings.skipPosition() == null) {
                throw new KafkaException(
                        "Kafka deleted offsets %d to %d of %s before their invalid records were known to be in \"%s\"; pass --skip-to start to continue without them"
                                .formatted(offsets.getMin(), startOffset - 1, partition, settings.deadLetterTopic()));
            }
            long endOffset = Math.min(
                    offsets.getMax() + 1,
                    requireNonNull(consumer.endOffsets(List.of(partition)).get(partition)));
            consumer.seek(partition, Math.max(startOffset, offsets.getMin()));
            var records = new ArrayList<ConsumerRecord<byte[], byte[]>>();
            while (consumer.position(partition) < endOffset) {
                consumer.poll(POLL_TIMEOUT).records(partition).stream()
                        .filter(record -> RejectedRecords.isRejected(record, rejections))
                        .forEach(records::add);
            }
            return records;
        }
    }
}
