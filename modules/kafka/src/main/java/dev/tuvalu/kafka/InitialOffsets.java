package dev.tuvalu.kafka;

import static java.util.Objects.requireNonNull;

import dev.tuvalu.api.SourceNames;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.client.TuvaluClient;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives every partition of the topic an offset in the cluster, and applies the skip position. Calls block.
 *
 * <p>A new group starts at the first retained records. A partition that is added later starts at offset 0, so that the
 * deletion of its unread records is detected. A partition counts as added if the group has offsets, and all are of lower
 * partitions. That holds after an interruption and beside other consumers, because a new group stores its highest
 * partition first, and added partitions are stored in ascending order.
 */
record InitialOffsets(
        ConsumedTopic topic,
        TuvaluClient client,
        BatchExecutor executor,
        ConsumerMetrics metrics,
        String commitMetadata) {
    private static final Logger LOGGER = LoggerFactory.getLogger(InitialOffsets.class);

    /** Returns offsets that include all of {@code partitions}, which are the topic's in ascending order. */
    ClusterOffsets storeOffsets(List<TopicPartition> partitions, Map<TopicPartition, OffsetAndMetadata> skipPositions) {
        var pendingSkips = new LinkedHashMap<>(skipPositions);
        while (true) {
            ClusterOffsets offsets = ClusterOffsets.fetchOffsets(client);
            Map<TopicPartition, Long> startOffsets = selectFirstOffsets(partitions, offsets, pendingSkips);
            pendingSkips
                    .entrySet()
                    .removeIf(skip -> !startOffsets.containsKey(skip.getKey())
                            && topic.getSource(offsets, skip.getKey()).getOffset()
                                    >= skip.getValue().offset());
            pendingSkips
                    .keySet()
                    .forEach(partition -> startOffsets.putIfAbsent(
                            partition, topic.getSource(offsets, partition).getOffset()));
            if (startOffsets.isEmpty()) {
                return offsets;
            }
            startOffsets.forEach((partition, startOffset) -> {
                OffsetAndMetadata skip = pendingSkips.get(partition);
                var position = skip != null && skip.offset() > startOffset ? skip : new OffsetAndMetadata(startOffset);
                if (tryMoveOffset(partition, topic.getSource(offsets, partition), position)) {
                    pendingSkips.remove(partition);
                    reportSkip(partition, startOffset, position.offset());
                }
            });
        }
    }

    /** Returns the partitions without an offset, in the order in which they must be stored. */
    private Map<TopicPartition, Long> selectFirstOffsets(
            List<TopicPartition> partitions, ClusterOffsets offsets, Map<TopicPartition, OffsetAndMetadata> skips) {
        var absent = new ArrayList<TopicPartition>();
        int highestStoredIndex = -1;
        for (TopicPartition partition : partitions) {
            if (topic.getSource(offsets, partition).getName().isEmpty()) {
                absent.add(partition);
            } else {
                highestStoredIndex = partition.partition();
            }
        }
        var firstOffsets = new LinkedHashMap<TopicPartition, Long>();
        if (absent.isEmpty()) {
            return firstOffsets;
        }
        boolean isNewGroup = highestStoredIndex < 0;
        Map<TopicPartition, Long> startOffsets = topic.fetchStartOffsets(absent);
        Map<TopicPartition, OffsetAndMetadata> committed = topic.fetchCommittedOffsets(absent);
        for (TopicPartition partition : isNewGroup ? absent.reversed() : absent) {
            long startOffset = requireNonNull(startOffsets.get(partition));
            if (!skips.containsKey(partition)) {
                checkNotConsumed(partition, startOffset, committed.get(partition));
                checkNotRestoredWithoutOffset(partition, offsets);
            }
            firstOffsets.put(partition, !isNewGroup && partition.partition() > highestStoredIndex ? 0 : startOffset);
        }
        return firstOffsets;
    }

    private void checkNotRestoredWithoutOffset(TopicPartition partition, ClusterOffsets offsets) {
        Optional<Instant> snapshotTime =
                SourceNames.findUnknownOffsetsTime(offsets.sources().values());
        if (snapshotTime.isPresent() && topic.hasRecordsBefore(partition, snapshotTime.get())) {
            throw new KafkaException(
                    "The cluster was restored from a snapshot without offsets, or has lost offsets in a recovery, and may have trained the records of %s before %s; pass --skip-to with that time, with offsets, or with start"
                            .formatted(partition, snapshotTime.get()));
        }
    }

    private void checkNotConsumed(TopicPartition partition, long startOffset, @Nullable OffsetAndMetadata committed) {
        if (committed == null || committed.offset() == startOffset) {
            return;
        }
        // Another consumer may have stored the first offset and committed it since the cluster's offsets were read.
        ClusterOffsets offsets = ClusterOffsets.fetchOffsets(client);
        if (!topic.getSource(offsets, partition).getName().isEmpty()) {
            return;
        }
        // A copy of this cluster commits with the same metadata.
        if (committed.metadata().equals(commitMetadata) && !offsets.isExhaustive()) {
            throw new KafkaException(
                    "The cluster had consumed %s up to offset %d, but that offset was removed or lost; pass --skip-to with the offsets at which to continue, or with start. If the cluster is a copy, the offset may be its original's; start then omits no record"
                            .formatted(partition, committed.offset()));
        }
        LOGGER.warn(
                "The cluster has no offset for {}, so it is trained from its start, and not from the group's offset {}",
                partition,
                committed.offset());
    }

    /** Returns false if the cluster's offset is no longer that of {@code stored}. */
    private boolean tryMoveOffset(TopicPartition partition, Source stored, OffsetAndMetadata position) {
        var pipeline = new PartitionPipeline(
                ConsumerStates.prepareSkip(stored, topic.formatSourceName(partition)), position.offset(), executor);
        pipeline.addRecords(List.of(), position);
        pipeline.submitEmptyBatch();
        pipeline.awaitBatches(0);
        return !pipeline.isRefused();
    }

    private void reportSkip(TopicPartition partition, long startOffset, long endOffset) {
        if (endOffset > startOffset) {
            LOGGER.warn("Skipping offsets {} to {} of {}", startOffset, endOffset - 1, partition);
            metrics.skippedOffsets.increment((double) (endOffset - startOffset));
        }
    }
}
