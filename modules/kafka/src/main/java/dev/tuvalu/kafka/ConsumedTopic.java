package dev.tuvalu.kafka;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetAndTimestamp;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.RetriableException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The identity of the topic, and the offsets of its logs. Calls block. Confined to the polling thread. */
record ConsumedTopic(ConsumerSettings settings, Uuid id, Consumer<byte[], byte[]> consumer, TopicAdmin admin) {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConsumedTopic.class);

    /** Clusters store offsets under this name, so its format must never change. */
    String formatSourceName(TopicPartition partition) {
        return "kafka/" + id + "/" + partition.partition() + "/" + settings.group();
    }

    /** Kafka's consumer keeps its offsets when a topic is recreated, so fetched records are valid only after this call. */
    void checkId() {
        while (true) {
            try {
                if (!admin.fetchTopicId(settings.topic()).equals(id)) {
                    throw new KafkaException(
                            "The topic \"%s\" was deleted with its unread records, and created again; restart the command to train on the new topic"
                                    .formatted(settings.topic()));
                }
                return;
            } catch (KafkaException error) {
                if (!(error.getCause() instanceof RetriableException cause)) {
                    throw error;
                }
                LOGGER.warn("{}: {}", error.getMessage(), cause.getMessage());
            }
        }
    }

    long fetchStartOffset(TopicPartition partition) {
        return requireNonNull(consumer.beginningOffsets(List.of(partition)).get(partition));
    }

    boolean hasRecordsBefore(TopicPartition partition, Instant time) {
        return requireNonNull(resolveTime(time, consumer.endOffsets(List.of(partition)))
                        .get(partition))
                > fetchStartOffset(partition);
    }

    Map<TopicPartition, Long> resolvePosition(TopicPosition position) {
        Map<TopicPartition, Long> endOffsets = consumer.endOffsets(consumer.partitionsFor(settings.topic()).stream()
                .map(info -> new TopicPartition(info.topic(), info.partition()))
                .toList());
        return switch (position) {
            case TopicPosition.Start _ -> consumer.beginningOffsets(endOffsets.keySet());
            case TopicPosition.End _ -> endOffsets;
            case TopicPosition.Time(Instant time) -> resolveTime(time, endOffsets);
            case TopicPosition.Offsets(var offsets) -> resolveOffsets(offsets, endOffsets);
        };
    }

    /** Says which records Kafka has lost, and how to continue. */
    KafkaException explainLoss(OffsetOutOfRangeException error) {
        checkId();
        TopicPartition partition = error.partitions().iterator().next();
        long offset = requireNonNull(error.offsetOutOfRangePartitions().get(partition));
        long startOffset = fetchStartOffset(partition);
        if (offset < startOffset) {
            return new KafkaException(
                    "Kafka deleted offsets %d to %d of %s before they were trained; pass --skip-to start to continue without them"
                            .formatted(offset, startOffset - 1, partition));
        }
        OffsetAndMetadata divergence = error instanceof LogTruncationException truncation
                ? truncation.divergentOffsets().get(partition)
                : null;
        return new KafkaException(
                "Kafka has truncated %s below the consumed offset %d; to train the records that replace the lost ones, use \"tuvalu sources --set\" to move %s to %s"
                        .formatted(
                                partition,
                                offset,
                                formatSourceName(partition),
                                divergence == null ? "the offset of the truncation" : "offset " + divergence.offset()));
    }

    private Map<TopicPartition, Long> resolveTime(Instant time, Map<TopicPartition, Long> endOffsets) {
        checkArgument(
                Range.closed(Instant.EPOCH, Instant.now()).contains(time),
                "The time is %s; expected one from 1970 until now",
                time);
        Map<TopicPartition, OffsetAndTimestamp> found =
                consumer.offsetsForTimes(Maps.toMap(endOffsets.keySet(), _ -> time.toEpochMilli()));
        return Maps.transformEntries(endOffsets, (partition, endOffset) -> {
            OffsetAndTimestamp first = found.get(partition);
            return first == null ? requireNonNull(endOffset) : first.offset();
        });
    }

    private Map<TopicPartition, Long> resolveOffsets(Map<Integer, Long> offsets, Map<TopicPartition, Long> endOffsets) {
        var resolved = new HashMap<TopicPartition, Long>();
        offsets.forEach((index, offset) -> {
            var partition = new TopicPartition(settings.topic(), index);
            checkArgument(
                    endOffsets.containsKey(partition),
                    "The partition is %s; expected 0 to %s",
                    index,
                    endOffsets.size() - 1);
            long endOffset = requireNonNull(endOffsets.get(partition));
            checkArgument(
                    offset <= endOffset,
                    "The offset for %s is %s; expected at most its end, %s",
                    partition,
                    offset,
                    endOffset);
            resolved.put(partition, offset);
        });
        return resolved;
    }
}
