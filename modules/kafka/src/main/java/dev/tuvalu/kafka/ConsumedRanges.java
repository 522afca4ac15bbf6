package dev.tuvalu.kafka;

import static com.google.common.base.Preconditions.checkArgument;

import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.client.TuvaluClient;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides where the consumption of each partition starts and stops. Confined to the polling thread. */
final class ConsumedRanges {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConsumedRanges.class);

    private final ConsumedTopic topic;
    private final BatchExecutor executor;
    private final ConsumerMetrics metrics;
    private final String commitMetadata;
    private final Map<TopicPartition, Long> skipOffsets;
    private final @Nullable Map<TopicPartition, Long> stopOffsets;

    ConsumedRanges(ConsumedTopic topic, TuvaluClient client, BatchExecutor executor, ConsumerMetrics metrics) {
        this.topic = topic;
        this.executor = executor;
        this.metrics = metrics;
        commitMetadata = client.getTopology().getClusterId() + "/" + topic.id();
        ClusterOffsets offsets = ClusterOffsets.fetchOffsets(client);
        TopicPosition skipPosition = topic.settings().skipPosition();
        TopicPosition stopPosition = topic.settings().stopPosition();
        skipOffsets = skipPosition == null ? Map.of() : topic.resolvePosition(skipPosition);
        stopOffsets = stopPosition == null ? null : topic.resolvePosition(stopPosition);
        if (stopOffsets != null) {
            stopOffsets.forEach((partition, stopOffset) -> {
                long offset = Math.max(getOffset(offsets, partition), skipOffsets.getOrDefault(partition, 0L));
                checkArgument(
                        offset <= stopOffset,
                        "--stop-at is offset %s of %s; expected at least %s, where the command would start",
                        stopOffset,
                        partition,
                        offset);
            });
        }
    }

    /** Marks the group's offsets in Kafka as copies of this cluster's. */
    String getCommitMetadata() {
        return commitMetadata;
    }

    long getOffset(ClusterOffsets offsets, TopicPartition partition) {
        return offsets.getSource(topic.formatSourceName(partition)).getOffset();
    }

    /** Includes the partitions of other processes, which may yet be assigned to this one. */
    boolean isFinished(ClusterOffsets offsets) {
        return stopOffsets != null
                && stopOffsets.entrySet().stream()
                        .allMatch(stop -> getOffset(offsets, stop.getKey()) >= stop.getValue());
    }

    PartitionPipeline createPipeline(TopicPartition partition, ClusterOffsets offsets) {
        String name = topic.formatSourceName(partition);
        Source source = offsets.getSource(name);
        long offset = source.getName().isEmpty() ? selectFirstOffset(partition, offsets) : source.getOffset();
        long skipOffset = skipOffsets.getOrDefault(partition, 0L);
        if (skipOffset > offset) {
            LOGGER.warn("Skipping offsets {} to {} of {}", offset, skipOffset - 1, partition);
            metrics.skippedOffsets.increment((double) (skipOffset - offset));
            offset = skipOffset;
        }
        var pipeline = new PartitionPipeline(
                name,
                new OffsetAndMetadata(
                        source.getOffset(), source.hasEpoch() ? Optional.of(source.getEpoch()) : Optional.empty(), ""),
                stopOffsets == null ? Long.MAX_VALUE : Math.max(offset, stopOffsets.getOrDefault(partition, 0L)),
                executor);
        if (offset > source.getOffset()) {
            pipeline.addRecords(List.of(), new OffsetAndMetadata(offset));
        }
        if (!source.getName().equals(name)) {
            // Even an empty partition gets an offset, so that the deletion of its first records is detected.
            pipeline.submitEmptyBatch();
        }
        return pipeline;
    }

    private long selectFirstOffset(TopicPartition partition, ClusterOffsets offsets) {
        long startOffset = topic.fetchStartOffset(partition);
        if (skipOffsets.containsKey(partition)) {
            return startOffset;
        }
        Optional<Instant> snapshotTime =
                SourceNames.findUnknownOffsetsTime(offsets.sources().values());
        if (snapshotTime.isPresent() && topic.hasRecordsBefore(partition, snapshotTime.get())) {
            throw new KafkaException(
                    "The cluster was restored from a snapshot without offsets, which may have trained the records of %s before %s; pass --skip-to with that time, with offsets, or with start"
                            .formatted(partition, snapshotTime.get()));
        }
        OffsetAndMetadata committed =
                topic.consumer().committed(Set.of(partition)).get(partition);
        if (committed != null && committed.offset() > startOffset) {
            if (committed.metadata().equals(commitMetadata)) {
                throw new KafkaException(
                        "The cluster had consumed %s up to offset %d, but that offset was removed or lost; pass --skip-to with the offsets at which to continue, or with start"
                                .formatted(partition, committed.offset()));
            }
            LOGGER.warn(
                    "The cluster has no offset for {}, so it is trained from its start, and not from the group's offset {}",
                    partition,
                    committed.offset());
        }
        return startOffset;
    }
}
