package dev.tuvalu.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import java.util.List;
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

    private final Producer<byte[], byte[]> producer;
    private final ConsumerSettings settings;

    DeadLetterWriter(Producer<byte[], byte[]> producer, ConsumerSettings settings) {
        this.producer = producer;
        this.settings = settings;
    }

    /** Returns when the brokers have acknowledged every record, after any outage. One that is too large is written without its content. */
    void writeRecords(List<InvalidRecord> records) {
        Lists.partition(records, MAX_WRITES_IN_FLIGHT).forEach(this::writeChunk);
    }

    private void writeChunk(List<InvalidRecord> records) {
        List<Future<RecordMetadata>> writes =
                records.stream().map(this::sendCopy).toList();
        for (int index = 0; index < records.size(); index++) {
            InvalidRecord invalid = records.get(index);
            if (awaitFailure(writes.get(index)) != null) {
                KafkaCalls.retryCall(() -> writeRecord(invalid));
            }
        }
    }

    private boolean writeRecord(InvalidRecord invalid) {
        Throwable failure = awaitFailure(sendCopy(invalid));
        if (failure instanceof RecordTooLargeException) {
            failure = awaitFailure(
                    sendRecord(new ProducerRecord<>(settings.deadLetterTopic(), PARTITION, null, null), invalid));
        }
        if (failure != null) {
            throw new KafkaException(
                    "Cannot write an invalid record (%s) to the topic \"%s\""
                            .formatted(invalid.describeError(), settings.deadLetterTopic()),
                    failure);
        }
        return true;
    }

    private Future<RecordMetadata> sendCopy(InvalidRecord invalid) {
        ConsumerRecord<byte[], byte[]> original = invalid.original();
        var copy = new ProducerRecord<>(settings.deadLetterTopic(), PARTITION, original.key(), original.value());
        original.headers().forEach(copy.headers()::add);
        return sendRecord(copy, invalid);
    }

    private Future<RecordMetadata> sendRecord(ProducerRecord<byte[], byte[]> deadLetter, InvalidRecord invalid) {
        deadLetter
                .headers()
                .add(DeadLetterId.TOPIC_HEADER, encodeText(invalid.original().topic()))
                .add(
                        DeadLetterId.PARTITION_HEADER,
                        encodeText(invalid.original().partition()))
                .add(DeadLetterId.OFFSET_HEADER, encodeText(invalid.original().offset()))
                .add(DeadLetterId.TIMESTAMP_HEADER, encodeText(DeletionFilter.getTimestamp(invalid.original())))
                .add(DeadLetterId.DESTINATION_HEADER, encodeText(settings.deadLetterTopic()))
                .add("tuvalu.group", encodeText(settings.group()))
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
