package dev.tuvalu.kafka;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import dev.tuvalu.api.v1.Source;
import dev.tuvalu.client.TuvaluClient;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Decides where the consumption of each partition starts and stops. Confined to the polling thread. */
final class ConsumedRanges {
    private final ConsumedTopic topic;
    private final BatchExecutor executor;
    private final InitialOffsets initialOffsets;
    private final @Nullable Map<TopicPartition, Long> stopOffsets;

    /** Applies the skip position to every partition, once. */
    ConsumedRanges(ConsumedTopic topic, TuvaluClient client, BatchExecutor executor, ConsumerMetrics metrics) {
        this.topic = topic;
        this.executor = executor;
        initialOffsets = new InitialOffsets(
                topic, client, executor, metrics, topic.getCommits().marker());
        ClusterOffsets offsets = ClusterOffsets.fetchOffsets(client);
        LostRanges.checkNoGaps(topic, offsets);
        List<TopicPartition> partitions = topic.listPartitions(0);
        TopicPosition skipPosition = topic.settings().skipPosition();
        TopicPosition stopPosition = topic.settings().stopPosition();
        Map<TopicPartition, OffsetAndMetadata> skips =
                skipPosition == null ? Map.of() : topic.resolvePosition(skipPosition, partitions);
        stopOffsets = stopPosition == null
                ? null
                : Maps.transformValues(topic.resolvePosition(stopPosition, partitions), OffsetAndMetadata::offset);
        if (stopOffsets != null) {
            stopOffsets.forEach((partition, stopOffset) -> {
                OffsetAndMetadata skip = skips.get(partition);
                long offset = Math.max(getOffset(offsets, partition), skip == null ? 0 : skip.offset());
                checkArgument(
                        offset <= stopOffset,
                        "--stop-at is offset %s of %s; expected at least %s, where the command would start",
                        stopOffset,
                        partition,
                        offset);
            });
        }
        var _ = initialOffsets.storeOffsets(partitions, skips);
    }

    long getOffset(ClusterOffsets offsets, TopicPartition partition) {
        return topic.getSource(offsets, partition).getOffset();
    }

    boolean hasUnreportedRecords(ClusterOffsets offsets, TopicPartition partition) {
        return !RejectedRecords.listUnreported(topic.getSource(offsets, partition))
                .isEmpty();
    }

    /** Includes the partitions of other processes, which may yet be assigned to this one. */
    boolean isFinished(ClusterOffsets offsets) {
        return stopOffsets != null
                && stopOffsets.entrySet().stream()
                        .allMatch(stop -> getOffset(offsets, stop.getKey()) >= stop.getValue()
                                && !hasUnreportedRecords(offsets, stop.getKey()));
    }

    /** Returns {@code offsets}, or later ones if it lacks one of {@code partitions}. */
    ClusterOffsets storeAbsentOffsets(Collection<TopicPartition> partitions, ClusterOffsets offsets) {
        OptionalInt highestAbsentIndex = partitions.stream()
                .filter(partition ->
                        topic.getSource(offsets, partition).getName().isEmpty())
                .mapToInt(TopicPartition::partition)
                .max();
        return highestAbsentIndex.isEmpty()
                ? offsets
                : initialOffsets.storeOffsets(topic.listPartitions(highestAbsentIndex.getAsInt() + 1), Map.of());
    }

    /** Requires that {@code offsets} includes the partition. */
    PartitionPipeline createPipeline(TopicPartition partition, ClusterOffsets offsets) {
        String name = topic.formatSourceName(partition);
        Source source = offsets.getSource(name);
        long offset = source.getOffset();
        Optional<Integer> storedEpoch = source.hasEpoch() ? Optional.of(source.getEpoch()) : Optional.empty();
        // An offset from "tuvalu sources --set" has no epoch, without which a truncation would go undetected.
        Optional<Integer> epoch =
                storedEpoch.or(() -> offset == 0 ? Optional.empty() : topic.fetchEpoch(partition, offset));
        Source.Builder start = source.toBuilder().setName(name);
        epoch.ifPresent(start::setEpoch);
        var pipeline = new PartitionPipeline(
                start.build(),
                stopOffsets == null ? Long.MAX_VALUE : Math.max(offset, stopOffsets.getOrDefault(partition, 0L)),
                executor);
        if (!source.getName().equals(name) || !epoch.equals(storedEpoch) || hasUnreportedRecords(offsets, partition)) {
            pipeline.submitEmptyBatch();
        }
        return pipeline;
    }
}
