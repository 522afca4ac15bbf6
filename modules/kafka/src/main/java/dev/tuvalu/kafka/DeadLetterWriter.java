package dev.tuvalu.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.kafka.proto.ConsumerState.Span;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.jspecify.annotations.Nullable;

/**
 * Copies invalid records to the dead-letter topic, with headers that name their origin and their error. Thread-safe.
 *
 * <p>The {@link DeadLetterIndex} relies on two invariants: all copies of a record are in one partition, and no record is sent before
 * each one that is at least {@link #MAX_WRITES_IN_FLIGHT} positions earlier is acknowledged.
 */
final class DeadLetterWriter {
    static final int MAX_WRITES_IN_FLIGHT = 32;

    /** The only partition that is independent of the topic's partition count. */
    private static final int PARTITION = 0;

    record InvalidRecord(ConsumerRecord<byte[], byte[]> original, String error) {
        String describeError() {
            return "partition %d, offset %d: %s".formatted(original.partition(), original.offset(), error);
        }
    }

    /** The source that has rejected the records, as it is stored after their batch. */
    private record Rejecter(String clusterId, String sourceName, List<Span> spans) {}

    private final Producer<byte[], byte[]> producer;
    private final ConsumerSettings settings;

    DeadLetterWriter(Producer<byte[], byte[]> producer, ConsumerSettings settings) {
        this.producer = producer;
        this.settings = settings;
    }

    /** Returns when the brokers have acknowledged every record, after any outage. One that is too large is written without its content. */
    void writeRecords(String clusterId, Source source, List<InvalidRecord> records) {
        var rejecter = new Rejecter(clusterId, source.getName(), ConsumerStates.listSpans(source));
        Lists.partition(records, MAX_WRITES_IN_FLIGHT).forEach(chunk -> writeChunk(rejecter, chunk));
    }

    private void writeChunk(Rejecter rejecter, List<InvalidRecord> records) {
        List<Future<RecordMetadata>> writes =
                records.stream().map(invalid -> sendCopy(rejecter, invalid)).toList();
        for (int index = 0; index < records.size(); index++) {
            InvalidRecord invalid = records.get(index);
            if (awaitFailure(writes.get(index)) != null) {
                KafkaCalls.retryCall(() -> writeRecord(rejecter, invalid));
            }
        }
    }

    private boolean writeRecord(Rejecter rejecter, InvalidRecord invalid) {
        Throwable failure = awaitFailure(sendCopy(rejecter, invalid));
        if (failure instanceof RecordTooLargeException) {
            failure = awaitFailure(sendRecord(
                    new ProducerRecord<>(settings.deadLetterTopic(), PARTITION, null, null), rejecter, invalid));
        }
        if (failure != null) {
            throw new KafkaException(
                    "Cannot write an invalid record (%s) to the topic \"%s\""
                            .formatted(invalid.describeError(), settings.deadLetterTopic()),
                    failure);
        }
        return true;
    }

    private Future<RecordMetadata> sendCopy(Rejecter rejecter, InvalidRecord invalid) {
        ConsumerRecord<byte[], byte[]> original = invalid.original();
        var copy = new ProducerRecord<>(settings.deadLetterTopic(), PARTITION, original.key(), original.value());
        original.headers().forEach(copy.headers()::add);
        return sendRecord(copy, rejecter, invalid);
    }

    private Future<RecordMetadata> sendRecord(
            ProducerRecord<byte[], byte[]> deadLetter, Rejecter rejecter, InvalidRecord invalid) {
        Optional<Span> span =
                ConsumerStates.findSpan(rejecter.spans(), invalid.original().offset());
        deadLetter
                .headers()
                .add(DeadLetterId.TOPIC_HEADER, encodeText(invalid.original().topic()))
                .add(
                        DeadLetterId.PARTITION_HEADER,
                        encodeText(invalid.original().partition()))
                .add(DeadLetterId.OFFSET_HEADER, encodeText(invalid.original().offset()))
                .add(DeadLetterId.TIMESTAMP_HEADER, encodeText(DecodedRecords.getTimestamp(invalid.original())))
                .add(DeadLetterId.DESTINATION_HEADER, encodeText(settings.deadLetterTopic()))
                .add(DeadLetterId.GROUP_HEADER, encodeText(settings.group()))
                .add(DeadLetterId.SOURCE_HEADER, encodeText(rejecter.sourceName()))
                .add(DeadLetterId.CLUSTER_HEADER, encodeText(rejecter.clusterId()))
                .add(
                        DeadLetterId.SPAN_HEADER,
                        encodeText(span.map(Span::getId)
                                .map(ConsumerStates::formatId)
                                .orElse("")))
                .add(
                        DeadLetterId.RUN_HEADER,
                        encodeText(span.map(Span::getRunId).orElse(0L)))
                .add(DeadLetterId.CHECKSUM_HEADER, encodeText(DeadLetterId.formatChecksum(deadLetter.value())))
                .add("tuvalu.error", encodeText(invalid.error()));
        return producer.send(deadLetter);
    }

    private static byte[] encodeText(Object value) {
        return value.toString().getBytes(UTF_8);
    }

    private static @Nullable Throwable awaitFailure(Future<RecordMetadata> write) {
        try {
            Uninterruptibles.getUninterruptibly(write);
            return null;
        } catch (ExecutionException error) {
            return error.getCause();
        }
    }
}
