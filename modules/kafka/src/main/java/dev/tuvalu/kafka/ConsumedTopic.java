package dev.tuvalu.kafka;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import dev.tuvalu.api.v1.Source;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** The identity of the topic, and the offsets of its logs. Calls block. Confined to the polling thread. */
record ConsumedTopic(
        ConsumerSettings settings, Uuid id, String clusterId, Consumer<byte[], byte[]> consumer, TopicAdmin admin) {
    /** Clusters store offsets under this name, so its format must never change. */
    String formatSourceName(TopicPartition partition) {
        return "kafka/" + id + "/" + partition.partition() + "/" + settings.group();
    }

    /** Returns the partition in a result of {@link #formatSourceName}. */
    static int parsePartition(String sourceName) {
        return Integer.parseInt(Splitter.on('/').splitToList(sourceName).get(2));
    }

    static boolean isKafkaSource(String sourceName) {
        return sourceName.matches("(?s)kafka/[^/]+/\\d+/.*");
    }

    static boolean isSourceOfGroup(String sourceName, String group) {
        List<String> parts = Splitter.on('/').limit(4).splitToList(sourceName);
        return parts.size() == 4
                && parts.getFirst().equals("kafka")
                && parts.getLast().equals(group);
    }

    Source getSource(ClusterOffsets offsets, TopicPartition partition) {
        return offsets.getSource(formatSourceName(partition));
    }

    /** Kafka's consumer keeps its offsets when a topic is recreated, so fetched records are valid only after this call. */
    void checkId() {
        if (!KafkaCalls.retryCall(() -> admin.fetchTopicId(settings.topic())).equals(id)) {
            throw new KafkaException(
                    "The topic \"%s\" was deleted with its unread records, and created again; restart the command to train on the new topic"
                            .formatted(settings.topic()));
        }
    }

    /** Returns them in ascending order. The broker that responds may not know the latest ones, hence {@code minCount}. */
    List<TopicPartition> listPartitions(int minCount) {
        int partitionCount = retryCall(() -> admin.describeTopic(settings.topic()))
                .partitions()
                .size();
        return IntStream.range(0, Math.max(minCount, partitionCount))
                .mapToObj(index -> new TopicPartition(settings.topic(), index))
                .toList();
    }

    Map<TopicPartition, Long> fetchStartOffsets(Collection<TopicPartition> partitions) {
        return Maps.transformValues(listOffsets(partitions, OffsetSpec.earliest()), ListOffsetsResultInfo::offset);
    }

    GroupCommits getCommits() {
        return new GroupCommits(consumer, clusterId + "/" + id);
    }

    /** Prefers this cluster's commit to a later one of another cluster. */
    Map<TopicPartition, OffsetAndMetadata> fetchCommittedOffsets(Collection<TopicPartition> partitions) {
        var commits = new HashMap<TopicPartition, OffsetAndMetadata>();
        retryCall(() -> consumer.committed(Set.copyOf(partitions))).forEach((partition, commit) -> {
            if (commit != null) {
                commits.put(partition, getCommits().selectOwnCommit(commit));
            }
        });
        return commits;
    }

    /** Returns an epoch with which a later truncation below {@code offset} is detected, unless the log ends before it. */
    Optional<Integer> fetchEpoch(TopicPartition partition, long offset) {
        ListOffsetsResultInfo end = requireNonNull(
                listOffsets(List.of(partition), OffsetSpec.latest()).get(partition));
        return offset <= end.offset() ? end.leaderEpoch() : Optional.empty();
    }

    boolean hasRecordsBefore(TopicPartition partition, Instant time) {
        return requireNonNull(resolvePosition(new TopicPosition.Time(time), List.of(partition))
                                .get(partition))
                        .offset()
                > fetchStartOffset(partition);
    }

    /** Each result has the current leader's epoch, whose log contains every offset up to the end. */
    Map<TopicPartition, OffsetAndMetadata> resolvePosition(TopicPosition position, List<TopicPartition> partitions) {
        Map<TopicPartition, ListOffsetsResultInfo> ends = listOffsets(partitions, OffsetSpec.latest());
        Map<TopicPartition, Long> endOffsets = Maps.transformValues(ends, ListOffsetsResultInfo::offset);
        Map<TopicPartition, Long> offsets = switch (position) {
            case TopicPosition.Start _ -> fetchStartOffsets(partitions);
            case TopicPosition.End _ -> endOffsets;
            case TopicPosition.Time(Instant time) -> resolveTime(time, endOffsets);
            case TopicPosition.Offsets(var byPartition) -> resolveOffsets(byPartition, endOffsets);
        };
        return Map.copyOf(Maps.transformEntries(offsets, (partition, offset) -> {
            ListOffsetsResultInfo end = requireNonNull(ends.get(partition));
            return new OffsetAndMetadata(Math.min(requireNonNull(offset), end.offset()), end.leaderEpoch(), "");
        }));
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
                "Kafka has truncated %s below the consumed offset %d; to train the records that replace the lost ones, first consume the dead letters that should be trained, and then use \"tuvalu sources --set\" to move %s to %s"
                        .formatted(
                                partition,
                                offset,
                                formatSourceName(partition),
                                divergence == null ? "the offset of the truncation" : "offset " + divergence.offset()));
    }

    private long fetchStartOffset(TopicPartition partition) {
        return requireNonNull(fetchStartOffsets(List.of(partition)).get(partition));
    }

    private Map<TopicPartition, ListOffsetsResultInfo> listOffsets(
            Collection<TopicPartition> partitions, OffsetSpec spec) {
        return retryCall(() -> admin.listOffsets(settings.topic(), partitions, spec));
    }

    /** A call about a deleted topic would time out forever. */
    private <R> R retryCall(Supplier<R> call) {
        return KafkaCalls.retryCall(() -> {
            checkId();
            return call.get();
        });
    }

    private Map<TopicPartition, Long> resolveTime(Instant time, Map<TopicPartition, Long> endOffsets) {
        checkArgument(
                Range.closed(Instant.EPOCH, Instant.now()).contains(time),
                "The time is %s; expected one from 1970 until now",
                time);
        Map<TopicPartition, ListOffsetsResultInfo> found =
                listOffsets(endOffsets.keySet(), OffsetSpec.forTimestamp(time.toEpochMilli()));
        return Maps.transformEntries(endOffsets, (partition, endOffset) -> {
            long firstOffset = requireNonNull(found.get(partition)).offset();
            return firstOffset < 0 ? requireNonNull(endOffset) : firstOffset;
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
