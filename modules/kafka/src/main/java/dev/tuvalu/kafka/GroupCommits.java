package dev.tuvalu.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The copies of a cluster's offsets in the Kafka group, which prove that an absent offset was lost. Calls block.
 *
 * <p>Kafka keeps one commit per group and partition, so each carries those of the group's other clusters. Its metadata is the
 * committer's marker, followed by {@code ;MARKER=OFFSET} for each of those, the latest first. A commit that falls between
 * another cluster's read and write is lost, and the next one replaces it.
 *
 * @param marker identifies the cluster and the topic
 */
record GroupCommits(Consumer<byte[], byte[]> consumer, String marker) {
    /** Keeps the metadata within the brokers' default limit of 4,096 bytes. */
    static final int MAX_OTHER_CLUSTERS = 32;

    private static final Duration READ_TIMEOUT = Duration.ofSeconds(2);

    /** Returns the commits of {@code offsets}, or throws if the current ones cannot be read. */
    Map<TopicPartition, OffsetAndMetadata> prepareCommits(Map<TopicPartition, Long> offsets) {
        Map<TopicPartition, OffsetAndMetadata> current = consumer.committed(offsets.keySet(), READ_TIMEOUT);
        return Map.copyOf(Maps.transformEntries(
                offsets,
                (partition, offset) ->
                        new OffsetAndMetadata(requireNonNull(offset), formatMetadata(current.get(partition)))));
    }

    /** Returns this cluster's offset with its marker as the metadata, or else {@code commit} itself. */
    OffsetAndMetadata selectOwnCommit(OffsetAndMetadata commit) {
        Long offset = parseOffsets(commit).get(marker);
        return offset == null ? commit : new OffsetAndMetadata(offset, marker);
    }

    private String formatMetadata(@Nullable OffsetAndMetadata current) {
        Map<String, Long> offsets = current == null ? Map.of() : parseOffsets(current);
        return offsets.entrySet().stream()
                .filter(entry -> !entry.getKey().equals(marker))
                .limit(MAX_OTHER_CLUSTERS)
                .map(entry -> ";" + entry.getKey() + "=" + entry.getValue())
                .collect(Collectors.joining("", marker, ""));
    }

    /** Omits the metadata of other programs, and the markers of an earlier topic with the same name. */
    private Map<String, Long> parseOffsets(OffsetAndMetadata commit) {
        String topicSuffix = marker.substring(marker.lastIndexOf('/'));
        var offsets = new LinkedHashMap<String, Long>();
        for (String entry : Splitter.on(';').split(commit.metadata())) {
            List<String> fields = Splitter.on('=').splitToList(entry);
            Long offset = fields.size() == 1 ? Long.valueOf(commit.offset()) : Longs.tryParse(fields.getLast());
            if (offset != null && offset >= 0 && fields.getFirst().endsWith(topicSuffix)) {
                offsets.putIfAbsent(fields.getFirst(), offset);
            }
        }
        return offsets;
    }
}
